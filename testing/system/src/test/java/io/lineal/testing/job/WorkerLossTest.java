package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.StageStatus;
import io.lineal.testing.process.AttributionData;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import java.nio.file.Path;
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
    assertRecovery(checkOutput(runWithLoss(cluster, stageNumber)), stageNumber);
  }

  @Test
  void rollsBackALastStageWithPrefetchedInputWholeOrNotAtAll() throws Exception {
    KilledRun run = runAndCheckOutput(WRITE, "never");

    StageStatus salts = getMainStages(run.finalStatus()).get(SALT - 1);
    if (salts.attemptCount() > 1 || salts.recomputedTaskCount() > 0) {
      assertRecovery(run, WRITE);
    } else {
      assertThat(run.finalStatus().rollbackCount()).isZero();
    }
  }

  private static void assertRecovery(KilledRun run, int stageNumber) {
    List<StageStatus> stages = getMainStages(run.finalStatus());
    List<Integer> attemptCounts = stages.stream().map(StageStatus::attemptCount).toList();
    if (stageNumber == SALT || stageNumber >= JOIN) {
      // A consumer that has not started has no attempt to discard.
      assertThat(attemptCounts.subList(0, stageNumber))
          .isEqualTo(List.of(1, 2, 1, 2, 2, 2).subList(0, stageNumber));
      assertThat(run.finalStatus().rollbackCount()).isEqualTo(1);
      assertThat(stages.getFirst().recomputedTaskCount())
          .isBetween(1L, stages.getFirst().taskCount() - 1L);
    } else {
      // The orders may be scanned while the salts are drawn.
      boolean saltStarted = getMainStages(run.statusAtKill()).get(SALT - 1).startSeconds() != null;
      assertThat(run.finalStatus().rollbackCount()).isLessThanOrEqualTo(saltStarted ? 1 : 0);
      assertThat(run.sumOverStages(StageStatus::recomputedTaskCount)).isPositive();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void readsCheckpointsInsteadOfRollingBack(int stageNumber) throws Exception {
    KilledRun run = runAndCheckOutput(stageNumber, "always");

    assertThat(run.finalStatus().rollbackCount()).isZero();
    long checkpointReadCount = run.sumOverStages(StageStatus::checkpointReadCount);
    if (stageNumber == SCAN_CLICKS || stageNumber == SCAN_ORDERS) {
      // A deterministic stage is copied in the background, and lineage covers the delay.
      assertThat(checkpointReadCount + run.sumOverStages(StageStatus::recomputedTaskCount))
          .isPositive();
    } else {
      assertThat(checkpointReadCount).isPositive();
    }
  }

  /** The newest worker may hold no output yet, so its loss need not cause a rollback. */
  @ParameterizedTest
  @CsvSource({"never, 1", "always, 0"})
  void survivesTheLossOfTheNewestWorker(String checkpoint, int maxRollbackCount) throws Exception {
    KilledRun run =
        checkOutput(runWithKill(cluster, JOIN, Map.of("checkpoint", checkpoint), KilledRun.NEWEST));

    assertThat(run.finalStatus().rollbackCount()).isLessThanOrEqualTo(maxRollbackCount);
  }

  /** Proves that the tests above can fail: a partial rerun draws new salts, as Spark 3.5 does. */
  @Test
  void checkerRejectsNullsWhenRollbackIsDisabled() throws Exception {
    LinealCommand command =
        new LinealCommand(
            Map.of(
                "LINEAL_JAVA_OPTIONS",
                RollbackDisabler.createAgentOption(directory),
                "LINEAL_AOT",
                "off"));
    try (ProcessCluster unsafeCluster =
        new ProcessCluster(command, directory.resolve("unsafe-cluster"), CLUSTER_OPTIONS)) {
      assertThat(runWithLoss(unsafeCluster, WRITE).finalStatus().state())
          .isEqualTo(JobState.SUCCEEDED);
      LinealCommand.Result check = data.checkOutput(warehouse);
      assertThat(check.exitCode()).isEqualTo(1);
      assertThat(check.output()).contains("credited_click_count: expected");
    }
  }

  private KilledRun runAndCheckOutput(int stageNumber, String checkpoint) throws Exception {
    return checkOutput(
        runWithKill(
            cluster, stageNumber, Map.of("checkpoint", checkpoint), selectVictim(stageNumber)));
  }

  /** Kills a worker whose output has no copy, and is still needed. */
  private KilledRun runWithLoss(ProcessCluster target, int stageNumber) throws Exception {
    // With prefetching, the survivors may have the input of all remaining tasks of the last stage.
    Map<String, String> settings =
        Map.of("checkpoint", "never", "shuffle.prefetch", stageNumber == WRITE ? "never" : "auto");
    KilledRun.Victim victim =
        stageNumber == SALT || stageNumber == WRITE
            ? new LargestHolder(status -> getMainStages(status).get(SALT - 1), stageNumber == WRITE)
            : selectVictim(stageNumber);
    return runWithKill(target, stageNumber, settings, victim);
  }

  /** Two workers can finish half of the first stage before the third finishes a batch. */
  private static KilledRun.Victim selectVictim(int stageNumber) {
    return stageNumber == SCAN_CLICKS
        ? new LargestHolder(status -> getMainStages(status).get(SCAN_CLICKS - 1), false)
        : KilledRun.OLDEST;
  }

  private KilledRun checkOutput(KilledRun run) {
    assertThat(run.finalStatus().state())
        .as(run.finalStatus().errorMessage())
        .isEqualTo(JobState.SUCCEEDED);
    assertThat(data.checkOutput(warehouse).getCheckedOutput())
        .contains("output matches the reference");
    return run;
  }

  private KilledRun runWithKill(
      ProcessCluster target, int stageNumber, Map<String, String> settings, KilledRun.Victim victim)
      throws Exception {
    Map<String, String> allSettings = new HashMap<>(settings);
    allSettings.put("join.broadcast_threshold", "4m");
    return KilledRun.runWithKill(
        target,
        data.createRequest(warehouse, allSettings),
        status -> getMainStages(status).get(stageNumber - 1),
        victim);
  }

  /** Returns the six stages, without the single-task broadcasts. */
  private static List<StageStatus> getMainStages(JobStatus status) {
    return status.stages().stream().filter(stage -> stage.taskCount() > 1).toList();
  }
}
