package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.StagePlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that seeded draws repeat, and that they are nevertheless independent. */
class SeededDrawTest {
  /**
   * Both views have 7 distinct rows. Equal rows of {@code grouped} share a task, and those of
   * {@code scattered} do not.
   */
  private static final String VIEWS =
      """
      WITH grouped AS (SELECT id % 7 k FROM range(12800) DISTRIBUTE BY k),
           scattered AS (SELECT id % 7 k FROM (SELECT * FROM range(12800) DISTRIBUTE BY id))
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT rand(42), randn(NULL), random(-1)",
        "SELECT id, rand(1) FROM range(9000)",
        "SELECT * FROM range(9000) TABLESAMPLE (30 PERCENT) REPEATABLE (5) WHERE id % 2 = 0",
        "SELECT k, rand(1), randn(1), stage_attempt_id() * 0 FROM grouped",
        "SELECT k, if(k < 3, rand(1), 0) FROM scattered WHERE k > 0 AND rand(2) < 0.5 AND k < 6",
        "SELECT k FROM scattered WHERE rand(2) BETWEEN 0.2 AND randn(3)",
        "SELECT k, id, rand(1) FROM scattered JOIN range(14) ON k = id % 7",
        "SELECT r, id FROM (SELECT k, rand(1) r FROM grouped) JOIN range(14) ON k = id % 7",
        "SELECT floor(rand(1) * 9) b, count(*), max(rand(2)) FROM scattered GROUP BY b",
        "SELECT k, rand(1) FROM grouped GROUP BY k HAVING rand(2) < 2",
        "SELECT k, rank() OVER (PARTITION BY k ORDER BY rand(1)) * rand(2) FROM scattered",
        "SELECT k, rand(1) FROM (SELECT k FROM scattered UNION ALL SELECT id FROM range(99))",
        "SELECT k FROM scattered ORDER BY rand(1) LIMIT 500",
        "SELECT k, rand(1) FROM scattered ORDER BY k",
        "SELECT k, rand(1) FROM (SELECT k FROM scattered ORDER BY k LIMIT 3000)",
        "SELECT k, rand(1) FROM (SELECT k FROM scattered DISTRIBUTE BY rand(2))",
        "SELECT e, rand(1) FROM grouped LATERAL VIEW explode(array(k, k)) x AS e",
        "SELECT k, (SELECT rand(1)) FROM grouped WHERE k IN (SELECT id FROM range(7) WHERE rand(3) < 0.9)"
      })
  void repeatsInAnyArrivalOrderWithSpillsAndSplits(String query) {
    for (String threshold : List.of("0", "32m")) {
      JobPlan plan = planQuery(query, 5, threshold);
      PlanRunner.Outcome expected = PlanRunner.runPlan(plan, 1, 1L << 30, directory);

      PlanRunner.Outcome spilled =
          PlanRunner.runPlan(planQuery(query, 5, threshold), 2, 0, directory);
      List<List<Object>> splitRows = PlanRunner.runPlanWithSplits(plan, 3, directory);

      assertThat(plan.stages())
          .extracting(StagePlan::determinism)
          .containsOnly(Determinism.DETERMINISTIC);
      assertThat(expected.rows()).isNotEmpty();
      assertThat(spilled.fingerprints()).isEqualTo(expected.fingerprints());
      assertThat(countRows(splitRows).equals(countRows(expected.rows()))).isTrue();
    }
  }

  @Test
  void seedsShareTheKeyColumnOfAView() {
    String query =
        IntStream.range(0, 20)
            .mapToObj("SELECT k FROM joined WHERE rand(%d) < 0.5"::formatted)
            .collect(
                Collectors.joining(
                    " UNION ALL ",
                    ", joined AS (SELECT k FROM scattered JOIN range(7) ON k = id) ",
                    ""));

    assertThat(planQuery(query, 5, "0").stages())
        .allMatch(stage -> stage.root().outputTypes().size() <= 3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, rand(%s) * 0, rand(2) FROM scattered JOIN range(7) ON k = id",
        "SELECT k, rand(2) FROM (SELECT k, rand(%s) r FROM scattered) WHERE r < 2",
        "SELECT k, rand(%s) * 0 FROM scattered UNION ALL SELECT k, rand(2) FROM scattered WHERE rand(2) < 0.5",
        "SELECT k, rand(2) FROM (SELECT k, max(rand(%s)) r FROM scattered GROUP BY k) WHERE r < 2",
        "SELECT a.k, rand(2) FROM (SELECT k FROM scattered WHERE rand(%s) < 2) a JOIN (SELECT DISTINCT k FROM scattered) b USING (k)"
      })
  void drawsDoNotDependOnOtherSeeds(String query) {
    List<List<Object>> expected =
        PlanRunner.runPlanWithSplits(planQuery(query.formatted(""), 5, "0"), 3, directory);

    List<List<Object>> rows =
        PlanRunner.runPlanWithSplits(planQuery(query.formatted("1"), 5, "0"), 3, directory);

    assertThat(countRows(rows).equals(countRows(expected))).isTrue();
  }

  @Test
  void drawsOfGroupedRowsDoNotDependOnThePartitionCount() {
    String query = "SELECT k, rand(1) FROM grouped";

    assertThat(countRows(runQuery(query, 2)).equals(countRows(runQuery(query, 9)))).isTrue();
  }

  @Test
  void complementaryFiltersPartitionAScan() {
    String query = "SELECT %s FROM range(1000) WHERE rand(7) %s 0.8";

    long lowSum = (Long) getValue(query.formatted("sum(id)", "<"));
    long lowCount = (Long) getValue(query.formatted("count(*)", "<"));
    List<List<Object>> highRows = runQuery(query.formatted("id", ">="), 5);

    assertThat(lowCount + highRows.size()).isEqualTo(1000);
    assertThat(lowSum + highRows.stream().mapToLong(row -> (Long) row.getFirst()).sum())
        .isEqualTo(499_500);
  }

  /**
   * Each expression has 64 equally likely values. With 63 degrees of freedom, the statistic leaves
   * the bounds with a probability below 10^-4; the lower bound rejects draws that are too even.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT floor(rand(42) * 64) b FROM range(12800)
          SELECT floor(rand(42) * 64) b FROM grouped
          SELECT floor(rand(42) * 64) b FROM scattered
          SELECT floor(rand(1) * 8) * 8 + floor(rand(2) * 8) b FROM scattered
          SELECT floor(rand(1) * 32) * 2 + if(randn(1) < 0, 0, 1) b FROM grouped
          SELECT floor(rand(9) * 64) b FROM grouped TABLESAMPLE (50 PERCENT) REPEATABLE (9)
          SELECT floor(r * 8) * 8 + floor(lag(r, 1, 0) OVER (ORDER BY id) * 8) b FROM (SELECT id, rand(3) r FROM range(12800))
          """)
  void passesAChiSquareTest(String query) {
    List<Long> counts = List.copyOf(countRows(runQuery(query, 5)).values());
    double expectedCount = counts.stream().mapToLong(Long::longValue).sum() / 64.0;

    assertThat(counts).hasSize(64);
    assertThat(
            counts.stream().mapToDouble(n -> Math.pow(n - expectedCount, 2)).sum() / expectedCount)
        .isBetween(27.0, 118.0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          12800 | 12800 | SELECT count(DISTINCT r) FROM (SELECT k, rand(1) r FROM grouped)
          12800 | 12800 | SELECT count(DISTINCT r + k) FROM (SELECT k, rand(1) r FROM scattered)
          2900  | 3500  | SELECT count(*) FROM scattered WHERE rand(1) < 0.5 AND rand(2) < 0.5
          8400  | 9100  | SELECT count(*) FROM grouped WHERE abs(randn(1)) < 1
          2900  | 3500  | SELECT count(*) FROM (SELECT rand(1) r FROM grouped) WHERE r < 0.5 AND rand(1) < 0.5
          2900  | 3500  | SELECT count_if(rand(1) < 0.5) FROM (SELECT k FROM grouped ORDER BY rand(1) LIMIT 6400)
          2900  | 3500  | SELECT count_if(rand(1) < 0.5) FROM (SELECT rand(1) r FROM grouped) SEMI JOIN range(1) ON r < id + 0.5
          0     | 0     | SELECT count_if(r >= 0.5) FROM (SELECT rand(1) r FROM grouped) WHERE r < 0.5
          """)
  void drawsOncePerRowAndCall(long minimum, long maximum, String query) {
    assertThat((Long) getValue(query)).isBetween(minimum, maximum);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT rand(42) = rand(42) FROM range(900)",
        "SELECT randn(0) = randn(NULL) FROM scattered",
        "SELECT r = rand(1) FROM (SELECT rand(1) r FROM grouped)",
        "SELECT rand(7) = max(rand(7)) OVER (PARTITION BY id) FROM range(900)",
        "SELECT r = rand(7) FROM (SELECT rand(7) r FROM range(900) ORDER BY 1)",
        "SELECT count(*) = 12800 FROM (SELECT k FROM grouped WHERE rand(1) < 0.8 UNION ALL SELECT 1 FROM grouped WHERE rand(1) >= 0.8)",
        "SELECT a = b FROM (SELECT rand(4) a, rand(4) b FROM grouped)",
        "SELECT r = rand(4) FROM (SELECT rand(4) r FROM range(900) WHERE rand(4) < 0.5)",
        "SELECT r < 0.5 FROM (SELECT rand(4) r FROM range(900)) WHERE rand(4) < 0.5",
        "SELECT if(k < 3, rand(4), 0) = if(k < 3, rand(4), 0) FROM grouped",
        "SELECT if(rand(4) < 0.8, 1, 0) + if(rand(4) >= 0.8, 1, 0) = 1 FROM grouped",
        "SELECT count(k) = 12800 FROM (SELECT k FROM grouped WHERE rand(4) < 0.8 UNION ALL SELECT k FROM grouped WHERE rand(4) >= 0.8)"
      })
  void callsWithOneSeedOverTheSameRowsAreEqual(String query) {
    assertThat(countRows(runQuery(query, 5))).containsOnlyKeys(List.of(List.<Object>of(true)));
  }

  @Test
  void complementaryFiltersPartitionAScanWhoseTaskCountAUnionRaises() {
    JobPlan plan =
        PlanRunner.planQuery(
            """
            SELECT count(*), sum(id) FROM (
              SELECT id FROM range(1000) WHERE rand(7) < 0.8
              UNION ALL
              (SELECT id FROM (
                 SELECT id FROM range(1000) WHERE rand(7) >= 0.8
                 UNION ALL SELECT id FROM range(1000, 900000) WHERE id % 2 = 2)
               DISTRIBUTE BY id))""",
            PlanRunner.createCatalog(directory), Map.of("shuffle.partitions", "3"));

    assertThat(PlanRunner.runPlan(plan, directory)).containsExactly(List.of(1000L, 499_500L));
  }

  @Test
  void anotherSeedGivesOtherDraws() {
    assertThat(getValue("SELECT max(rand(1)) FROM grouped"))
        .isNotEqualTo(getValue("SELECT max(rand(2)) FROM grouped"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT rand(1), rand() FROM grouped",
        "SELECT rand(1), monotonically_increasing_id() FROM grouped",
        "SELECT first(k) + rand(1) FROM grouped GROUP BY k",
        "SELECT stage_attempt_id() FROM grouped"
      })
  void stageWithAnotherOriginIsRandom(String query) {
    assertThat(planQuery(query, 5, "32m").stages().getLast().determinism())
        .isEqualTo(Determinism.RANDOM);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT transform(array(k), x -> x + rand(1)) FROM grouped            | rand(1) cannot repeat
          SELECT k FROM grouped LEFT JOIN range(9) ON k = id AND rand(1) < 0.5 | rand(1) cannot repeat
          SELECT * FROM VALUES (randn(1))                                      | randn(1) cannot repeat
          SELECT CASE WHEN rand(1) < 0.8 THEN 1 WHEN rand(1) < 0.9 THEN 2 END  | under another condition
          SELECT k FROM grouped WHERE rand(1) >= 0.8 AND rand(1) < 0.9         | under another condition
          SELECT rand(1) FROM grouped UNION ALL SELECT rand(1) FROM grouped, range(2) | is repeated at line 3
          SELECT rand(1) FROM grouped UNION ALL SELECT rand(1) FROM grouped GROUP BY k | is repeated at line 3
          SELECT rand(1) FROM grouped UNION ALL SELECT rand(1) FROM (TABLE grouped UNION ALL TABLE grouped) | is repeated at line 3
          SELECT rand(k) FROM grouped                                          | must be a constant
          SELECT k FROM grouped TABLESAMPLE (3 ROWS) REPEATABLE (1)            | needs a sample in PERCENT
          SELECT k FROM grouped TABLESAMPLE (3 PERCENT) REPEATABLE (NULL)      | REPEATABLE
          """)
  void refusesADrawThatCannotRepeat(String query, String expectedMessage) {
    assertThatThrownBy(() -> planQuery(query, 5, "32m"))
        .hasMessageStartingWith("line 3, column ")
        .hasMessageContaining(expectedMessage);
  }

  private Object getValue(String query) {
    return runQuery(query, 5).getFirst().getFirst();
  }

  private List<List<Object>> runQuery(String query, int partitionCount) {
    return PlanRunner.runPlan(planQuery(query, partitionCount, "32m"), directory);
  }

  private JobPlan planQuery(String query, int partitionCount, String broadcastThreshold) {
    return PlanRunner.planQuery(
        VIEWS + query,
        PlanRunner.createCatalog(directory),
        Map.of(
            "shuffle.partitions",
            String.valueOf(partitionCount),
            "scan.tasks",
            "3",
            "join.broadcast_threshold",
            broadcastThreshold));
  }

  private static Map<List<Object>, Long> countRows(List<List<Object>> rows) {
    return rows.stream().collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
  }

  /** The hashes of these two names differ by 317,146. */
  @Test
  void filesWithCloseHashesDrawIndependently() throws SQLException, IOException {
    Path table = Files.createDirectory(directory.resolve("clicks"));
    try (ReferenceDatabase database = new ReferenceDatabase()) {
      for (String name : List.of("part-5383896.parquet", "part-8037543.parquet")) {
        database.execute("COPY (FROM range(320000)) TO '%s'".formatted(table.resolve(name)));
      }
    }
    JobPlan plan =
        PlanRunner.planQuery(
            "SELECT count(DISTINCT rand(7)) FROM clicks",
            PlanRunner.createCatalog(directory),
            Map.of());

    assertThat(PlanRunner.runPlan(plan, directory)).containsExactly(List.of(640_000L));
  }
}
