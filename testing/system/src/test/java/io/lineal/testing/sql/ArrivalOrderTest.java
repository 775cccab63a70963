package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.StagePlan;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks that a stage labelled deterministic gives identical rows for any arrival order, task
 * count, memory budget and skew split. {@code -Dlineal.query_count} and {@code -Dlineal.first_seed}
 * widen the test.
 */
class ArrivalOrderTest {
  private static final long AMPLE_MEMORY_BYTES = 1L << 30;

  /** Each k has one 0.0 and one -0.0. */
  private static final String ZEROS =
      """
      WITH zeros AS (
        SELECT id DIV 2 k, if(id % 2 = 0, 0D, CAST('-0.0' AS DOUBLE)) x
        FROM (SELECT * FROM range(40) DISTRIBUTE BY id))
      """;

  @TempDir static Path directory;

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("lineal.first_seed", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("lineal.query_count", 150));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void generatedQueryGivesIdenticalRows(int seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    String sql = new TiedQueries(random).generateQuery();

    assertDoesNotThrow(
        () -> compareRuns(sql, random, ArrivalOrderTest::isDeterministic),
        "seed %d:%n%s%n".formatted(seed, sql));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT x FROM (SELECT x, row_number() OVER (PARTITION BY k ORDER BY x) n FROM zeros) WHERE n = 1 | [-0.0]
          SELECT x FROM (SELECT x, row_number() OVER (PARTITION BY k, x ORDER BY k) n FROM zeros) WHERE n = 1 | [-0.0]
          SELECT x FROM (SELECT x, row_number() OVER (PARTITION BY k ORDER BY x) n FROM zeros) WHERE n % 2 = 0 | [0.0]
          SELECT x FROM zeros ORDER BY x LIMIT 20                                   | [-0.0]
          SELECT max(struct(x)), min(array(x)) FROM zeros GROUP BY k                | [[0.0], [-0.0]]
          SELECT collect_set(struct(x)), mode(array(x)) FROM zeros GROUP BY k       | [[[0.0]], [0.0]]
          SELECT DISTINCT array(struct(x)) FROM zeros                               | [[[0.0]]]
          SELECT rank() OVER w, count(*) OVER w FROM zeros WINDOW w AS (ORDER BY x) | [1, 40]
          """)
  void choosesTheSameZeroInEveryRow(String query, String expectedRow) {
    JobPlan plan = planQuery(ZEROS + query, new Random(0));

    assertThat(plan.stages()).allMatch(ArrivalOrderTest::isDeterministic);
    assertThat(PlanRunner.runPlan(plan, directory))
        .extracting(List::toString)
        .containsOnly(expectedRow);
    compareRuns(ZEROS + query, new Random(0), ArrivalOrderTest::isDeterministic);
  }

  /** Proves that the check can fail when runs differ only in the sign of a zero. */
  @ParameterizedTest
  @ValueSource(strings = {"first(x)", "first(array(struct(x)))"})
  void rejectsAnOrderSensitiveStageThatIsTakenAsDeterministic(String call) {
    String sql = ZEROS + "SELECT k, " + call + " FROM zeros GROUP BY k";
    Predicate<StagePlan> returnsRows = stage -> stage.description().contains("return rows");

    assertThatThrownBy(() -> compareRuns(sql, new Random(0), returnsRows))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("surplus rows");
  }

  /** Runs two plans of {@code sql}, each with ample memory, with spills and with skew splits. */
  private static void compareRuns(String sql, Random random, Predicate<StagePlan> isCompared) {
    List<List<Object>> expected = null;
    for (JobPlan plan : List.of(planQuery(sql, random), planQuery(sql, random))) {
      PlanRunner.Outcome inMemory =
          PlanRunner.runPlan(plan, random.nextLong(), AMPLE_MEMORY_BYTES, directory);
      PlanRunner.Outcome spilled =
          PlanRunner.runPlan(plan, random.nextLong(), random.nextInt(2) * 200_000L, directory);
      if (isCompared.test(plan.stages().getLast())) {
        expected = expected == null ? inMemory.rows() : expected;
        assertSameRows(inMemory.rows(), expected, "other task counts");
        assertSameRows(spilled.rows(), expected, "spills");
        assertSameRows(
            PlanRunner.runPlanWithSplits(plan, random.nextLong(), directory), expected, "splits");
      }
      for (StagePlan stage : plan.stages().stream().filter(isCompared).toList()) {
        assertThat(spilled.fingerprints().get(stage.id() - 1))
            .as("fingerprints of stage %d", stage.id())
            .isEqualTo(inMemory.fingerprints().get(stage.id() - 1));
      }
    }
  }

  private static boolean isDeterministic(StagePlan stage) {
    return stage.effectiveDeterminism() == Determinism.DETERMINISTIC;
  }

  private static JobPlan planQuery(String sql, Random random) {
    return PlanRunner.planQuery(
        sql,
        PlanRunner.createCatalog(directory),
        Map.of(
            "shuffle.partitions",
            String.valueOf(random.nextInt(1, 8)),
            "shuffle.copartition",
            "always",
            "scan.tasks",
            String.valueOf(random.nextInt(1, 5)),
            "join.broadcast_threshold",
            random.nextBoolean() ? "0" : "32m"));
  }

  /** Compares multisets with {@link Double#equals}, for which -0.0 differs from 0.0. */
  private static void assertSameRows(
      List<List<Object>> actual, List<List<Object>> expected, String variation) {
    Map<List<Object>, Integer> surplus = new HashMap<>();
    actual.forEach(row -> surplus.merge(row, 1, Integer::sum));
    expected.forEach(row -> surplus.merge(row, -1, Integer::sum));
    assertThat(surplus.entrySet().stream().filter(entry -> entry.getValue() != 0).limit(6))
        .as("surplus rows with %s", variation)
        .isEmpty();
  }
}
