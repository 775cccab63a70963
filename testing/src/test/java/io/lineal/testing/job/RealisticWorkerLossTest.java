package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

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

    JobStatus status =
        KilledRun.runWithKill(
                cluster, data.createRequest(warehouse, settings), killedStage::selectStage)
            .finalStatus();

    assertThat(status.state()).as(status.errorMessage()).isEqualTo(JobState.SUCCEEDED);
    assertThat(status.stages().getLast().description()).contains("look up clicks");
    assertThat(status.rollbackCount()).isEqualTo(expectedRollbackCount);
    assertThat(data.checkOutput(warehouse).getCheckedOutput())
        .contains("output matches the reference");
  }

  @Test
  void seededJobRepeatsTheSaltsOfAnotherJobWithoutRollback(@TempDir Path intactWarehouse)
      throws Exception {
    JobService client = cluster.createClient();
    cluster.waitForWorkers();
    String intactJobId = client.submitJob(createSeededRequest(intactWarehouse)).jobId();
    assertThat(client.followJob(intactJobId, Duration.ofSeconds(1), _ -> {}).state())
        .isEqualTo(JobState.SUCCEEDED);

    JobStatus status =
        KilledRun.runWithKill(
                cluster, createSeededRequest(warehouse), KilledStage.LOOKUP::selectStage)
            .finalStatus();

    assertThat(status.state()).as(status.errorMessage()).isEqualTo(JobState.SUCCEEDED);
    assertThat(status.stages().getLast().description()).contains("look up clicks");
    assertThat(status.stages())
        .extracting(StageStatus::determinism)
        .containsOnly(Determinism.DETERMINISTIC);
    assertThat(status.stages())
        .filteredOn(stage -> stage.description().startsWith("salted_clicks"))
        .singleElement()
        .satisfies(stage -> assertThat(stage.recomputedTaskCount()).isPositive());
    assertThat(status.rollbackCount()).isZero();
    // The check includes that all rows have one attempt tag.
    assertThat(data.checkOutput(warehouse).getCheckedOutput())
        .contains("output matches the reference");
    assertThat(hashSalts(warehouse)).isEqualTo(hashSalts(intactWarehouse));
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
