package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.StageStatus;
import io.lineal.core.plan.Determinism;
import io.lineal.testing.process.AttributionData;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Like {@link WorkerLossTest}, on realistic logs with the late-materialized plan. */
class RealisticWorkerLossTest {
  enum KilledStage {
    SALT,
    LOOKUP;

    StageStatus selectStage(JobStatus status) {
      List<StageStatus> stages = status.stages();
      return switch (this) {
        case SALT ->
            stages.stream()
                .filter(stage -> stage.determinism() == Determinism.RANDOM)
                .findFirst()
                .orElseThrow();
        case LOOKUP -> stages.getLast();
      };
    }
  }

  @TempDir static Path directory;
  private static AttributionData data;
  private static ProcessCluster cluster;

  @TempDir Path warehouse;

  @BeforeAll
  static void startCluster() {
    data = AttributionData.generateRealisticData(directory.resolve("data"), 400_000, 12);
    cluster =
        new ProcessCluster(
            LinealCommand.DEFAULT,
            directory.resolve("cluster"),
            "--workers=3",
            "--worker-cores=1",
            "--restart-delay=200ms");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "always, SALT, never, 1",
    "always, LOOKUP, never, 1",
    "always, LOOKUP, always, 0",
    "exceptions, SALT, never, 1",
    "exceptions, LOOKUP, never, 1",
    "exceptions, LOOKUP, always, 0"
  })
  void commitsOutputThatMatchesReference(
      String lateMode, KilledStage killedStage, String checkpoint, int expectedRollbackCount)
      throws Exception {
    Map<String, String> settings = new HashMap<>(createSettings(checkpoint));
    settings.put("scan.late_materialization", lateMode);

    JobRequest request = data.createRequest(warehouse, settings);

    JobStatus status =
        checkpoint.equals("never")
            ? runWithLossOfSalts(request, killedStage)
            : runAndCheckOutput(request, killedStage, KilledRun.OLDEST);

    assertThat(status.rollbackCount()).isEqualTo(expectedRollbackCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"always", "exceptions"})
  void survivesAKillInALastStageWithPrefetchedInput(String lateMode) throws Exception {
    Map<String, String> settings = new HashMap<>(createSettings("never"));
    settings.putAll(Map.of("scan.late_materialization", lateMode, "shuffle.prefetch", "always"));

    JobStatus status =
        runAndCheckOutput(
            data.createRequest(warehouse, settings), KilledStage.LOOKUP, KilledRun.OLDEST);

    assertThat(status.rollbackCount()).isLessThanOrEqualTo(1);
    assertThat(getSaltStage(status).attemptCount()).isEqualTo(1 + status.rollbackCount());
    assertThat(getSaltStage(status).recomputedTaskCount()).isZero();
  }

  @Test
  void seededJobRepeatsTheSaltsOfAnotherJobWithoutRollback(@TempDir Path intactWarehouse)
      throws Exception {
    JobService client = cluster.createClient();
    cluster.waitForWorkers();
    String intactJobId = client.submitJob(createSeededRequest(intactWarehouse)).jobId();
    assertThat(client.followJob(intactJobId, Duration.ofSeconds(1), _ -> {}).state())
        .isEqualTo(JobState.SUCCEEDED);

    JobStatus status = runWithLossOfSalts(createSeededRequest(warehouse), KilledStage.LOOKUP);

    assertThat(status.stages())
        .extracting(StageStatus::determinism)
        .containsOnly(Determinism.DETERMINISTIC);
    assertThat(getSaltStage(status).recomputedTaskCount()).isPositive();
    assertThat(status.rollbackCount()).isZero();
    assertThat(hashSalts(warehouse)).isEqualTo(hashSalts(intactWarehouse));
  }

  /**
   * With prefetching, the survivors may have the input of all remaining tasks of the last stage.
   */
  private JobStatus runWithLossOfSalts(JobRequest request, KilledStage killedStage)
      throws Exception {
    boolean isLastStage = killedStage == KilledStage.LOOKUP;
    Map<String, String> settings = new HashMap<>(request.settings());
    settings.put("shuffle.prefetch", isLastStage ? "never" : "auto");
    return runAndCheckOutput(
        request.withSettings(settings),
        killedStage,
        new LargestHolder(RealisticWorkerLossTest::getSaltStage, isLastStage));
  }

  private JobStatus runAndCheckOutput(
      JobRequest request, KilledStage killedStage, KilledRun.Victim victim) throws Exception {
    JobStatus status =
        KilledRun.runWithKill(cluster, request, killedStage::selectStage, victim).finalStatus();
    assertThat(status.state()).as(status.errorMessage()).isEqualTo(JobState.SUCCEEDED);
    assertThat(status.stages().getLast().description()).contains("look up clicks");
    // The check includes that all rows have one attempt tag.
    assertThat(data.checkOutput(warehouse).getCheckedOutput())
        .contains("output matches the reference");
    return status;
  }

  /** A seeded job has no RANDOM stage. */
  private static StageStatus getSaltStage(JobStatus status) {
    return status.stages().stream().anyMatch(stage -> stage.determinism() == Determinism.RANDOM)
        ? KilledStage.SALT.selectStage(status)
        : status.stages().stream()
            .filter(stage -> stage.description().startsWith("salted_clicks"))
            .collect(MoreCollectors.onlyElement());
  }

  private static Map<String, String> createSettings(String checkpoint) {
    return Map.of(
        "checkpoint", checkpoint,
        "scan.late_materialization", "always",
        "join.shared_filter", checkpoint.equals("never") ? "always" : "never",
        "join.broadcast_threshold", "256k",
        "scan.tasks", "48",
        "shuffle.partitions", "48");
  }

  private static JobRequest createSeededRequest(Path warehouse) throws IOException {
    JobRequest request = data.createRequest(warehouse, Map.of());
    return new JobRequest(
            request.sql().replace("RAND()", "RAND(42)"), request.tables(), request.warehouse())
        .withSettings(createSettings("never"));
  }

  private static String hashSalts(Path warehouse) {
    return LinealCommand.DEFAULT
        .runCommand(
            "query",
            "SELECT sum(xxhash64(click_id, salt) % 1000000007) FROM attributed_clicks",
            "--warehouse=" + warehouse,
            "--format=csv")
        .getCheckedOutput();
  }
}
