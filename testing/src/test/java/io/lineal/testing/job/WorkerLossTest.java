package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.StageStatus;
import io.lineal.testing.process.AttributionData;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sends SIGKILL to a worker during each stage of the main job, and checks the output with DuckDB.
 */
class WorkerLossTest {
  private static final String[] CLUSTER_OPTIONS = {
    "--workers=3", "--worker-cores=1", "--restart-delay=200ms"
  };
  private static final int SCAN_CLICKS = 1;
  private static final int SALT = 2;
  private static final int SCAN_ORDERS = 3;
  private static final int JOIN = 4;
  private static final int WRITE = 6;

  /** A short stage can end between the status request and the kill; the job then runs again. */
  private static final int MAX_RUN_COUNT = 10;

  @TempDir static Path directory;
  private static AttributionData data;
  private static ProcessCluster cluster;

  @TempDir Path warehouse;

  @BeforeAll
  static void startCluster() {
    data = AttributionData.generateData(directory.resolve("data"), 5_000_000, 11);
    cluster =
        new ProcessCluster(LinealCommand.DEFAULT, directory.resolve("cluster"), CLUSTER_OPTIONS);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void recomputesOrRollsBackWithoutCheckpoints(int stageNumber) throws Exception {
    JobStatus status = runUntilKillHitsStage(stageNumber, "never");

    List<StageStatus> stages = getMainStages(status);
    if (stageNumber >= JOIN) {
      assertThat(status.rollbackCount()).isEqualTo(1);
      assertThat(stages).extracting(StageStatus::attemptCount).containsExactly(1, 2, 1, 2, 2, 2);
    } else if (stageNumber == SALT) {
      assertThat(status.rollbackCount()).isEqualTo(1);
      assertThat(stages.getFirst().recomputedTaskCount())
          .isBetween(1L, stages.getFirst().taskCount() - 1L);
    } else {
      assertThat(status.rollbackCount()).isZero();
      assertThat(
              stages.get(SCAN_CLICKS - 1).recomputedTaskCount()
                  + stages.get(SCAN_ORDERS - 1).recomputedTaskCount())
          .isPositive();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void readsCheckpointsInsteadOfRollingBack(int stageNumber) throws Exception {
    JobStatus status = runUntilKillHitsStage(stageNumber, "always");

    assertThat(status.rollbackCount()).isZero();
    assertThat(status.stages().stream().mapToLong(StageStatus::checkpointReadCount).sum())
        .isPositive();
  }

  /** Proves that the tests above can fail: a partial rerun draws new salts, as Spark 3.5 does. */
  @Test
  void checkerRejectsNullsWhenRollbackIsDisabled() throws Exception {
    LinealCommand command =
        new LinealCommand(
            Map.of("LINEAL_JAVA_OPTIONS", "-Dlineal.test.disabledProtections=ROLLBACK"));
    try (ProcessCluster unsafeCluster =
        new ProcessCluster(command, directory.resolve("unsafe-cluster"), CLUSTER_OPTIONS)) {
      JobStatus status = runWithKill(unsafeCluster, WRITE, "never");

      assertThat(status.state()).isEqualTo(JobState.SUCCEEDED);
      LinealCommand.Result check = data.checkOutput(warehouse);
      assertThat(check.exitCode()).isEqualTo(1);
      assertThat(check.output()).contains("credited_click_count: expected");
    }
  }

  private JobStatus runUntilKillHitsStage(int stageNumber, String checkpoint) throws Exception {
    for (int run = 0; run < MAX_RUN_COUNT; run++) {
      JobStatus status = runWithKill(cluster, stageNumber, checkpoint);
      assertThat(status.state()).as(status.errorMessage()).isEqualTo(JobState.SUCCEEDED);
      assertThat(data.checkOutput(warehouse).getCheckedOutput())
          .contains("output matches the reference");
      double endSeconds = getMainStages(status).get(stageNumber - 1).endSeconds();
      if (status.timeline().stream()
          .anyMatch(event -> event.kind().equals("WORKER_LOST") && event.seconds() < endSeconds)) {
        return status;
      }
    }
    throw new AssertionError("No kill hit stage " + stageNumber + " in " + MAX_RUN_COUNT + " runs");
  }

  /** Kills a worker once half of the stage's tasks are complete, so that it holds some output. */
  private JobStatus runWithKill(ProcessCluster target, int stageNumber, String checkpoint)
      throws Exception {
    ProcessHandle worker = ProcessHandle.of(target.waitForWorkers().getFirst()).orElseThrow();
    JobService client = target.createClient();
    JobStatus status =
        client.submitJob(
            data.createRequest(
                warehouse, Map.of("checkpoint", checkpoint, "join.broadcast_threshold", "4m")));
    while (!status.state().isTerminal()
        && !isHalfComplete(getMainStages(status).get(stageNumber - 1))) {
      status = client.waitForJob(status.jobId(), Duration.ofMillis(1));
    }
    worker.destroyForcibly();
    return client.followJob(status.jobId(), Duration.ofSeconds(1), _ -> {});
  }

  private static boolean isHalfComplete(StageStatus stage) {
    return 2 * stage.completedTaskCount() >= stage.taskCount();
  }

  /** Returns the six stages, without the single-task broadcasts. */
  private static List<StageStatus> getMainStages(JobStatus status) {
    return status.stages().stream().filter(stage -> stage.taskCount() > 1).toList();
  }
}
