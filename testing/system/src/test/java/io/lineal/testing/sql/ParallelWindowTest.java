package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.LinealException;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StagePlan;
import io.lineal.planner.Planner;
import io.lineal.planner.explain.Explainer;
import io.lineal.planner.stage.PlanningContext;
import io.lineal.testsupport.KnownIssue;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compares windows over key ranges with the same windows on one task. */
class ParallelWindowTest {
  private static final int SLOT_COUNT = 4;
  private static final String ROWS =
      """
      WITH t AS (
        SELECT id, if(id % 7 = 0, NULL, id % 5 = 0) flag, id < 0 never, id % 3 = 0 third,
               nullif(id * 37 % 23, 3) tied, if(id % 9 = 0, NULL, repeat('ab', id % 6)) name,
               CASE id % 5 WHEN 0 THEN 0D WHEN 1 THEN CAST('-0.0' AS DOUBLE)
                           WHEN 2 THEN CAST('NaN' AS DOUBLE) WHEN 3 THEN id % 4 END x,
               if(id < 40 OR id % 4 = 0, NULL, id * 31 % 101 - 50) amount,
               CAST(id % 13 / 8 AS DECIMAL(12, 7)) price
        FROM range(ROW_COUNT))
      """;
  private static final List<String> PARTITIONINGS =
      List.of("", "PARTITION BY flag", "PARTITION BY never");
  private static final List<String> ORDERINGS =
      List.of(
          "id",
          "tied",
          "tied DESC",
          "x",
          "name NULLS LAST, x DESC",
          "flag, tied",
          "flag",
          "array(x, tied)");
  private static final List<String> PEER_FUNCTIONS =
      List.of("rank()", "dense_rank()", "percent_rank()", "cume_dist()");
  private static final List<String> POSITION_FUNCTIONS =
      List.of("row_number()", "ntile(1)", "ntile(7)", "ntile(1000)");
  private static final List<String> RUNNING_AGGREGATES =
      List.of(
          "count(*)",
          "count(amount)",
          "count_if(third)",
          "sum(amount)",
          "sum(CAST(amount AS INT))",
          "sum(price)",
          "min(amount)",
          "max(name)",
          "sum(amount) FILTER (WHERE third)");
  private static final List<String> PARTITION_AGGREGATES =
      List.of(
          "count(*)", "avg(amount)", "avg(price)", "min(x)", "bool_or(third)", "median(amount)");

  @TempDir static Path directory;

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("lineal.first_seed", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("lineal.query_count", 120));
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger = "One row occurs 2^31 times in an input of `EXCEPT ALL` or `INTERSECT ALL`",
      effect =
          "Its copies are sorted in one task, which fails with `SQL_UNSUPPORTED`. Count them with `GROUP BY`")
  @ExpectedToFail(value = "A window numbers the equal rows", withExceptions = AssertionError.class)
  void exceptAllSendsNoTaskAllCopiesOfARow() {
    JobPlan plan =
        PlanRunner.planQuery(
            "SELECT if(id < 90000, 0, id) FROM range(100000) EXCEPT ALL SELECT 1L",
            PlanRunner.createCatalog(directory),
            Map.of("scan.tasks", "1", "shuffle.partitions", "8"));
    int stageId =
        plan.stages().stream()
            .filter(stage -> stage.description().startsWith("range"))
            .findFirst()
            .orElseThrow()
            .id();

    long[] rowCounts = PlanRunner.countShuffledRows(plan, stageId, directory)[0];

    assertThat(Arrays.stream(rowCounts).max().orElseThrow()).isLessThan(90_000);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void generatedWindowMatchesOneTask(int seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    String window =
        chooseElement(random, PARTITIONINGS) + " ORDER BY " + chooseElement(random, ORDERINGS);
    // Peers and positions in one window would make the result depend on arrival order.
    boolean usesPeers = random.nextBoolean();
    String unit = usesPeers ? " RANGE" : " ROWS";
    List<String> calls =
        List.of(
            chooseElement(random, usesPeers ? PEER_FUNCTIONS : POSITION_FUNCTIONS) + " OVER (%s)",
            chooseElement(random, RUNNING_AGGREGATES)
                + " OVER (%s"
                + unit
                + " UNBOUNDED PRECEDING)",
            chooseElement(random, RUNNING_AGGREGATES)
                + " OVER (%s"
                + unit
                + " BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)",
            chooseElement(random, PARTITION_AGGREGATES)
                + " OVER (%s ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)");
    int callMask = random.nextInt(1, 1 << calls.size());
    List<String> items =
        IntStream.range(0, calls.size())
            .filter(index -> (callMask >> index & 1) == 1)
            .mapToObj(index -> calls.get(index).formatted(window))
            .toList();
    String sql =
        ROWS.replace(
                "ROW_COUNT", chooseElement(random, List.of("0", "1", "5", "300", "300", "300")))
            + "SELECT id, x, %s FROM t".formatted(String.join(", ", items));
    JobPlan reference = planQuery(sql, 1);
    JobPlan plan = planQuery(sql, random.nextInt(2, 20));
    List<String> expected = formatRows(PlanRunner.runPlan(reference, directory));

    assertThat(Explainer.formatText(plan)).as(sql).contains("BroadcastRead");
    assertThat(getLastStage(plan).effectiveDeterminism())
        .isEqualTo(getLastStage(reference).effectiveDeterminism());
    assertThat(
            formatRows(PlanRunner.runPlan(plan, seed, random.nextInt(2) << 30, directory).rows()))
        .as(sql)
        .isEqualTo(expected);
    assertThat(formatRows(PlanRunner.runPlanWithSplits(plan, seed, directory)))
        .as(sql)
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lag(amount) OVER (ORDER BY id)",
        "sum(x) OVER (ORDER BY id)",
        "min(x) OVER (ORDER BY id)",
        "sum(amount) OVER (ORDER BY id ROWS 2 PRECEDING)",
        "sum(CAST(price AS DECIMAL(28, 20))) OVER (ORDER BY id)",
        "rank() OVER (PARTITION BY id ORDER BY tied)"
      })
  void keepsEachPartitionInOneTask(String call) {
    JobPlan plan = planQuery(ROWS.replace("ROW_COUNT", "3000") + "SELECT " + call + " FROM t", 4);

    assertThat(Explainer.formatText(plan)).doesNotContain("BroadcastRead");
  }

  @Test
  void tiesBetweenRankAndRowNumberRemainOrderSensitive() {
    String sql =
        "SELECT id, rank() OVER w, ntile(3) OVER w FROM range(99) WINDOW w AS (ORDER BY id % 4)";

    assertThat(getLastStage(planQuery(sql, 4)).origins())
        .extracting(origin -> origin.expression() + " " + origin.determinism())
        .containsExactly("ntile(3) OVER w ORDER_SENSITIVE");
  }

  /** The rows 1 and 2 sum to 2^64 - 2, although no running sum exceeds BIGINT. */
  @Test
  void subtotalOfARangeMayExceedTheResultType() {
    String sql =
        """
        SELECT sum(if(id % 4 IN (0, 3), -9223372036854775807, 9223372036854775807)) OVER (ORDER BY id)
        FROM range(100)""";

    assertThat(formatRows(PlanRunner.runPlan(planQuery(sql, 7), directory)))
        .isEqualTo(formatRows(PlanRunner.runPlan(planQuery(sql, 1), directory)));
  }

  @Test
  void overflowAcrossRangesFails() {
    JobPlan plan =
        planQuery("SELECT sum(100000000000000000 + id) OVER (ORDER BY id) FROM range(100)", 7);

    assertThatThrownBy(() -> PlanRunner.runPlan(plan, directory))
        .isInstanceOf(LinealException.class)
        .hasMessageContaining("BIGINT");
  }

  private static JobPlan planQuery(String sql, int partitionCount) {
    // The input of the reference is one task, so its window needs no shuffle.
    return Planner.planJob(
        partitionCount == 1 ? sql.replaceAll("range\\((\\d+)\\)", "range(0, $1, 1, 1)") : sql,
        PlanRunner.createCatalog(directory),
        PlanRunner.FUNCTIONS,
        Settings.parse(
            Map.of("shuffle.partitions", String.valueOf(partitionCount), "scan.tasks", "3")),
        new PlanningContext(Map.of(), SLOT_COUNT, 0, List.of()));
  }

  private static StagePlan getLastStage(JobPlan plan) {
    return plan.stages().getLast();
  }

  private static List<String> formatRows(List<List<Object>> rows) {
    return rows.stream().map(List::toString).sorted().toList();
  }

  private static String chooseElement(Random random, List<String> values) {
    return values.get(random.nextInt(values.size()));
  }
}
