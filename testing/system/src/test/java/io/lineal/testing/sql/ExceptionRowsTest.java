package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.StageInput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.Catalog;
import io.lineal.functions.FunctionRegistry;
import io.lineal.functions.Functions;
import io.lineal.planner.explain.Explainer;
import io.lineal.testing.faults.workload.FunctionJars;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only exceptions pass the stages between the shuffle of the keys and the lookup. */
class ExceptionRowsTest {
  private static final String SALTED_QUERY =
      """
      WITH s AS (SELECT u.*, CASE WHEN h.k IS NULL THEN 0 ELSE int(rand() * 2) END AS salt, stage_attempt_id() AS tag
                 FROM (SELECT DISTINCT * FROM clicks) u LEFT JOIN hot h USING (k)),
      best AS (SELECT s.k, s.id FROM s JOIN orders o ON s.k = o.k AND s.id <= o.n
               QUALIFY row_number() OVER (PARTITION BY o.n ORDER BY s.id DESC) = 1)
      SELECT tag, s.k, salt, url, b.id FROM s LEFT JOIN best b ON s.k = b.k AND s.id = b.id
      """;

  private static final String UNTAGGED_QUERY =
      SALTED_QUERY.replace("rand() * 2", "rand()").replace("SELECT tag,", "SELECT");

  @TempDir static Path directory;
  private static Catalog catalog;

  /**
   * Of 10,000 distinct clicks, 500 occur twice and 200 are hot. Each of 30 orders has a best one.
   */
  @BeforeAll
  static void createTables() throws SQLException, IOException {
    try (ReferenceDatabase database = new ReferenceDatabase()) {
      database.execute(
          """
          CREATE TABLE clicks AS SELECT range % 10000 AS id, range % 1000 AS k, repeat('u', 40) || range % 10000 AS url FROM range(10500);
          CREATE TABLE skewed AS SELECT id, if(id % 2 = 0, 500, k) AS k, url FROM clicks;
          CREATE TABLE hot AS SELECT range AS k FROM range(20);
          CREATE TABLE orders AS SELECT 500 + range AS k, 9000 + range AS n FROM range(30)
          """);
      database.exportTables(directory, 3);
    }
    catalog = PlanRunner.createCatalog(directory);
  }

  @Test
  void randomStageHoldsTheHotRowsTheBestMatchesAndADefaultRowPerTask() {
    JobPlan plan = planQuery(SALTED_QUERY, "exceptions");
    StagePlan draw = findStage(plan, "s: ");

    long[][] rowCounts = PlanRunner.countShuffledRows(plan, draw.id(), directory);

    assertThat(draw.determinism()).isEqualTo(Determinism.RANDOM);
    assertThat(Arrays.stream(rowCounts).flatMapToLong(Arrays::stream).sum())
        .isEqualTo(200 + 30 + 3);
  }

  @Test
  void drawReadsTheExceptionsInTheirTasksAndTheLookupReadsOneShuffle() {
    JobPlan plan = planQuery(SALTED_QUERY, "exceptions");
    StagePlan search = findStage(plan, "deduplicate");

    long[][] rowCounts = PlanRunner.countShuffledRows(plan, search.id(), directory);

    assertThat(search.hasAlignedOutput(search.taskCount())).isTrue();
    for (int task = 0; task < search.taskCount(); task++) {
      assertThat(rowCounts[task][task])
          .isPositive()
          .isEqualTo(Arrays.stream(rowCounts[task]).sum());
    }
    assertThat(plan.stages().getLast().inputs()).hasSize(1);
  }

  /** An anti join drops exceptions, which must not get the default row's values instead. */
  @ParameterizedTest
  @CsvSource({"LEFT, 0", "LEFT ANTI, 200"})
  void lookupGetsTheIdsOfKeptExceptionsOnlyIfAJoinCanDropThem(String kind, int keptIdCount) {
    String sql = UNTAGGED_QUERY.replace("b.id FROM s LEFT", "0 FROM s " + kind);
    JobPlan plan = planQuery(sql, "exceptions");

    long[][] rowCounts = PlanRunner.countShuffledRows(plan, plan.stages().size() - 1, directory);

    // There are 233 exceptions and default rows, and 500 duplicates.
    assertThat(Arrays.stream(rowCounts).flatMapToLong(Arrays::stream).sum())
        .isEqualTo(233 + 500 + keptIdCount);
    givesTheSameRows(true, sql);
  }

  /** Both halves of a split read all ids, and a repeated one would fail the lookup. */
  @Test
  void skewSplitOfTheLastJoinEmitsEachIdOnce() {
    JobPlan plan = planQuery(UNTAGGED_QUERY, "exceptions");
    StagePlan lastJoin = plan.getStage(plan.stages().size() - 1);

    assertThat(Explainer.formatStage(lastJoin)).contains("OncePerPartition");
    assertThat(lastJoin.inputs())
        .contains(
            new StageInput(findStage(plan, "s: ").id(), false, true),
            new StageInput(findStage(plan, "deduplicate").id(), false, false));
    assertThat(
            PlanRunner.runPlanWithSplits(plan, 1, directory).stream()
                .map(Object::toString)
                .sorted()
                .toList())
        .isEqualTo(runQuery(planQuery(UNTAGGED_QUERY, "never")));
  }

  @Test
  void idsHaveTheirOwnShuffleIfAHintFixesThePartitionsOfTheLastJoin() {
    String sql =
        """
        WITH u AS (SELECT DISTINCT * FROM clicks),
        matched AS (SELECT DISTINCT u.k, u.id FROM u JOIN hot h ON u.k = h.k)
        SELECT u.*, m.id FROM u
        LEFT JOIN (SELECT /*+ REPARTITION(5, k, id) */ * FROM matched) m ON u.k = m.k AND u.id = m.id
        """;

    assertThat(planQuery(sql, "exceptions").stages().getLast().inputs()).hasSize(2);
    givesTheSameRows(true, sql);
  }

  @Test
  void mixedAttemptsShowInDrawnRowsOfEachSaltAndInAllOtherRows() {
    JobPlan plan = planQuery(SALTED_QUERY, "exceptions");
    long firstTag = 2L * findStage(plan, "s: ").id();

    Map<String, Set<Object>> tagsByKind =
        PlanRunner.runPlanInTwoAttempts(plan, directory).stream()
            .collect(
                Collectors.groupingBy(
                    row -> (long) row.get(1) < 20 ? "salt " + row.get(2) : "default",
                    Collectors.mapping(List::getFirst, Collectors.toSet())));

    assertThat(tagsByKind).containsOnlyKeys("salt 0", "salt 1", "default");
    assertThat(tagsByKind.values()).allMatch(Set.of(firstTag, firstTag + 1)::equals);
  }

  @Test
  void spreadsAnUnlistedFrequentKey() {
    JobPlan plan = planQuery(SALTED_QUERY.replace("clicks", "skewed"), "exceptions");

    long[][] rowCounts =
        PlanRunner.countShuffledRows(plan, findStage(plan, "scan skewed").id(), directory);

    // Each task has 3,500 rows for 7 partitions, and half of them have one key.
    assertThat(Arrays.stream(rowCounts).flatMapToLong(Arrays::stream).max().orElseThrow())
        .isBetween(500L, 800L);
  }

  /** Key 3 has 4% of the rows, which is too few to count as frequent among 7 partitions. */
  @Test
  void spreadsTheRowsOfAListedKey() {
    String sql =
        SALTED_QUERY.replace(
            "SELECT DISTINCT * FROM clicks",
            "SELECT DISTINCT id, if(k >= 960, 3, k) AS k, url FROM clicks");
    JobPlan plan = planQuery(sql, "exceptions");

    long[][] rowCounts =
        PlanRunner.countShuffledRows(plan, findStage(plan, "deduplicate").id(), directory);

    // The 7 tasks share 600 hot rows, 30 best matches and 500 duplicates.
    assertThat(Arrays.stream(rowCounts).flatMapToLong(Arrays::stream).max().orElseThrow())
        .isLessThan(300L);
  }

  @Test
  void asOfJoinIgnoresTheRowsThatAJoinBackHasDropped() {
    String sql =
        """
        WITH u AS (SELECT DISTINCT * FROM clicks),
        best AS (SELECT u.k, u.id FROM u JOIN orders o ON u.k = o.k AND u.id <= o.n
                 QUALIFY row_number() OVER (PARTITION BY o.n ORDER BY u.id DESC) = 1),
        r AS (SELECT * FROM u LEFT ANTI JOIN best USING (k, id)),
        second_best AS (SELECT r.k, r.id, o.n FROM r JOIN orders o ON r.k = o.k AND r.id <= o.n
                        QUALIFY row_number() OVER (PARTITION BY o.n ORDER BY r.id DESC) = 1)
        SELECT u.*, n FROM u LEFT JOIN second_best USING (k, id)
        """;

    givesTheSameRows(true, sql);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | SELECT DISTINCT * FROM clicks
          false | SELECT DISTINCT id, upper(url), -0D * k FROM clicks WHERE k > 10
          true  | SELECT * FROM clicks LEFT JOIN orders USING (k)
          true  | SELECT * FROM skewed LEFT ANTI JOIN orders USING (k)
          true  | SELECT u.*, n FROM (SELECT DISTINCT * FROM skewed) u LEFT JOIN orders USING (k) ORDER BY id LIMIT 600
          true  | SELECT *, EXISTS (SELECT 1 FROM hot WHERE hot.k = u.k) FROM (SELECT DISTINCT * FROM clicks) u
          false | SELECT *, k IN (SELECT k FROM hot) FROM (SELECT DISTINCT * FROM clicks)
          true  | SELECT *, int(rand()) FROM (SELECT DISTINCT * FROM clicks)
          false | SELECT *, count(*) FROM clicks GROUP BY ALL
          false | SELECT * FROM clicks c LEFT JOIN orders o ON c.k <=> o.k
          false | SELECT * FROM clicks WHERE k NOT IN (SELECT k FROM orders)
          """)
  void givesTheSameRows(boolean usesExceptions, String sql) {
    JobPlan plan = planQuery(sql, "exceptions");

    assertThat(Explainer.formatText(plan).contains("ExceptionMerge")).isEqualTo(usesExceptions);
    assertThat(runQuery(plan)).isNotEmpty().isEqualTo(runQuery(planQuery(sql, "never")));
  }

  @Test
  void seededDrawsAreEqualWithoutExceptions() {
    String sql =
        SALTED_QUERY.replace("rand() * 2", "rand(7) * 1000").replace("SELECT tag,", "SELECT");

    givesTheSameRows(true, sql);
  }

  /** Neither the second scan nor the default row may add a call. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          10500 | SELECT DISTINCT * FROM clicks WHERE count_deterministic(0, id) >= 0
          10500 | SELECT DISTINCT *, count_deterministic(0, id) FROM clicks
          10000 | SELECT *, count_deterministic(0, n) FROM (SELECT DISTINCT * FROM clicks) LEFT JOIN orders USING (k)
          300   | SELECT *, if(n > 0, count_deterministic(0, n), 0) FROM (SELECT DISTINCT * FROM clicks) LEFT JOIN orders USING (k)
          10000 | SELECT * FROM (SELECT *, count_deterministic(0, k) AS j FROM (SELECT DISTINCT * FROM clicks)) LEFT JOIN orders o ON j = o.k
          30    | SELECT * FROM (SELECT DISTINCT * FROM clicks) LEFT JOIN (SELECT count_deterministic(0, k) AS k, n FROM orders) USING (k)
          """)
  void callsAUserFunctionOncePerRow(int callCount, String sql, @TempDir Path jarDirectory)
      throws IOException {
    Path jar =
        Files.write(jarDirectory.resolve("f.jar"), FunctionJars.createJar(CountingFunctions.class));
    Functions functions = FunctionRegistry.create(List.of(jar));
    JobPlan plan =
        PlanRunner.planQuery(
            sql, catalog, Map.of("scan.late_materialization", "exceptions"), functions);
    CountingFunctions.CALL_COUNTS.clear();

    assertThat(PlanRunner.runPlanWithFunctions(plan, functions, 0, directory)).hasSize(10_000);
    assertThat(CountingFunctions.CALL_COUNTS).isEqualTo(Map.of(0, callCount));
  }

  private static List<String> runQuery(JobPlan plan) {
    return PlanRunner.runPlan(plan, directory).stream().map(Object::toString).sorted().toList();
  }

  private static StagePlan findStage(JobPlan plan, String prefix) {
    return plan.stages().stream()
        .filter(stage -> stage.description().startsWith(prefix))
        .findFirst()
        .orElseThrow();
  }

  private static JobPlan planQuery(String sql, String mode) {
    return PlanRunner.planQuery(
        sql,
        catalog,
        Map.of(
            "scan.late_materialization",
            mode,
            "scan.tasks",
            "3",
            "shuffle.partitions",
            "7",
            "join.broadcast_threshold",
            "300"));
  }
}
