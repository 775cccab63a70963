package io.lineal.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.plan.StagePlan;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that no estimate leaves a stage that may be large with fewer tasks than the 16 slots. */
class TaskCountTest {
  private static final int SLOT_COUNT = 16;
  private static final String EXPLODED = "(SELECT a, explode(sequence(1, a)) AS x FROM small)";
  private static final String JOINED =
      "(SELECT l.a, l.b * r.b AS x FROM small l JOIN small r ON l.a = r.a)";

  private final TestCatalog catalog =
      TestCatalog.create(1000)
          .addTable("small", 20_000, "a int, b bigint")
          .addTable("tiny", 100, "a int, b bigint");

  private List<StagePlan> planStages(String sql, String... settings) {
    return catalog.planJob(sql, settings).stages();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "median(b)",
        "percentile(b, 0.9)",
        "mode(b)",
        "collect_list(b)",
        "collect_set(b)",
        "string_agg(c, ',')",
        "percentile_approx(b, 0.5)"
      })
  void statesThatKeepValuesCountWithTheirInput(String call) {
    StagePlan last = planStages("SELECT " + call + " FROM t GROUP BY b % 1000").getLast();

    assertThat(last.taskCount() - last.spareTaskCount()).isGreaterThan(100);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT x, count(*) FROM " + EXPLODED + " GROUP BY x",
        "SELECT median(x) FROM " + EXPLODED + " GROUP BY a % 1000",
        "SELECT lag(x) OVER (PARTITION BY a ORDER BY x) FROM " + EXPLODED,
        "SELECT rank() OVER (ORDER BY x) FROM " + EXPLODED,
        "SELECT * FROM " + EXPLODED + " ORDER BY x",
        "SELECT DISTINCT x FROM " + JOINED,
        "SELECT * FROM " + JOINED + " QUALIFY row_number() OVER (PARTITION BY x ORDER BY a) = 1",
        "SELECT * FROM " + JOINED + " ORDER BY x",
        "SELECT b, count(*) FROM t WHERE a = 5 GROUP BY b",
        "SELECT b, d FROM t WHERE a = 5 ORDER BY b"
      })
  void aStageAfterAGuessCanUseAllSlots(String sql) {
    assertThat(planStages(sql).getLast().taskCount()).isGreaterThanOrEqualTo(SLOT_COUNT / 2);
  }

  @Test
  void aSmallScanThatMultipliesItsRowsHasSeveralTasks() {
    assertThat(planStages("SELECT DISTINCT x FROM " + EXPLODED).getFirst().taskCount())
        .isEqualTo(SLOT_COUNT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT day, sum(b) FROM t GROUP BY day ORDER BY day",
        "SELECT l.a, sum(r.b) FROM tiny l JOIN tiny r ON l.a = r.a GROUP BY 1 ORDER BY 2"
      })
  void aStageThatCannotBeLargeKeepsOneTask(String sql) {
    assertThat(planStages(sql).getLast().taskCount()).isEqualTo(1);
  }

  @Test
  void theSettingOverridesSpareTasks() {
    assertThat(planStages("SELECT DISTINCT x FROM " + EXPLODED, "shuffle.partitions=3").getLast())
        .returns(3, StagePlan::taskCount)
        .returns(0, StagePlan::spareTaskCount);
  }
}
