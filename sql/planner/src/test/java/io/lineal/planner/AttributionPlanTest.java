package io.lineal.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.Serialization;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.StagePlan;
import io.lineal.planner.explain.Explainer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AttributionPlanTest {
  private static JobPlan planAttribution(long clickCount, String... settings) throws IOException {
    String sql =
        Files.readString(Path.of(System.getProperty("lineal.home"), "examples", "attribution.sql"));
    return TestCatalog.create(clickCount).planJob(sql, settings);
  }

  private static List<StagePlan> listMainStages(JobPlan plan) {
    return plan.stages().stream()
        .filter(stage -> !stage.description().endsWith("broadcast"))
        .filter(stage -> !stage.description().startsWith("sample"))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(longs = {5_000_000, 100_000_000, 150_000_000_000L})
  void hasSixStagesOfWhichOnlyTheSecondIsRandom(long clickCount) throws IOException {
    JobPlan plan =
        planAttribution(
            clickCount, "join.broadcast_threshold=4m", "scan.late_materialization=never");

    assertThat(listMainStages(plan))
        .extracting(StagePlan::description)
        .containsExactly(
            "scan clicks",
            "salted_clicks: deduplicate, outer join",
            "scan orders, outer join",
            "join",
            "top 1 per order_id",
            "aggregate, outer join, write attributed_clicks");
    assertThat(plan.stages())
        .filteredOn(stage -> stage.determinism() != Determinism.DETERMINISTIC)
        .containsExactly(listMainStages(plan).get(1));
    assertThat(plan.stages()).allMatch(stage -> stage.taskCount() <= 60_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {5_000_000, 100_000_000, 150_000_000_000L})
  void drawsOnlyAfterADeterministicStageHasFoundTheExceptions(long clickCount) throws IOException {
    List<StagePlan> stages =
        listMainStages(planAttribution(clickCount, "scan.late_materialization=exceptions"));

    assertThat(stages)
        .filteredOn(stage -> stage.effectiveDeterminism() == Determinism.DETERMINISTIC)
        .extracting(StagePlan::description)
        .containsExactly(
            "scan clicks, join", "scan orders, outer join", "deduplicate, join, find exceptions");
    assertThat(stages)
        .filteredOn(stage -> stage.determinism() == Determinism.RANDOM)
        .extracting(StagePlan::description)
        .containsExactly("salted_clicks: outer join");
    assertThat(Explainer.formatStage(stages.getLast()))
        .contains("salt <- draw <- RAND()", "attempt_tag <- STAGE_ATTEMPT_ID()", "ExceptionMerge");
  }

  @ParameterizedTest
  @ValueSource(longs = {26_000_000, 1_500_000_000, 150_000_000_000L})
  void needsNoSizeCheck(long clickCount) throws IOException {
    assertThat(planAttribution(clickCount).sizeChecks()).isEmpty();
  }

  /** A sample would delay the job, and could not improve its plan. */
  @Test
  void samplesTheClicksOnlyForAFurtherFilter() throws IOException {
    String sql =
        Files.readString(Path.of(System.getProperty("lineal.home"), "examples", "attribution.sql"));
    TestCatalog catalog = TestCatalog.create(1_500_000_000);

    catalog.planJob(sql);
    assertThat(catalog.sampledTableNames).doesNotContain("clicks");
    catalog.planJob(sql.replace("WHERE is_valid", "WHERE is_valid AND landing_url LIKE '%utm%'"));
    assertThat(catalog.sampledTableNames).contains("clicks");
  }

  @Test
  void tracesTheSaltToItsRandomCall() throws IOException {
    JobPlan plan = planAttribution(100_000_000, "scan.late_materialization=never");
    StagePlan last = plan.stages().getLast();

    assertThat(last.effectiveDeterminism()).isEqualTo(Determinism.RANDOM);
    assertThat(Explainer.formatStage(last))
        .contains("salt <- draw <- RAND() at 11:64, stage " + listMainStages(plan).get(1).id());
    assertThat(Explainer.toJson(plan).at("/stages/2/origins/0/expression").asText())
        .isEqualTo("RAND()");
  }

  @Test
  void usesExactTaskCountsFromTheSettings() throws IOException {
    JobPlan plan = planAttribution(100_000_000, "shuffle.partitions=60000", "scan.tasks=60000");

    assertThat(listMainStages(plan)).extracting(StagePlan::taskCount).containsOnly(60_000);
  }

  @Test
  void usesOneTaskPerStageForATinyInput() throws IOException {
    assertThat(planAttribution(1000).stages()).extracting(StagePlan::taskCount).containsOnly(1);
  }

  @Test
  void survivesSerialization() throws IOException {
    JobPlan plan = planAttribution(100_000_000);

    assertThat(
            Serialization.BINARY.readValue(
                Serialization.BINARY.writeValueAsBytes(plan), JobPlan.class))
        .isEqualTo(plan);
  }
}
