package io.lineal.simulator.timed;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.StageStatus;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.testsupport.KnownIssue;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** {@code checkpoint=auto} on 60 workers that have run no job and seen no loss, in virtual time. */
class FirstJobTest {
  private static final Hardware HARDWARE = new Hardware(60, 1, 55e6, 720e6, 9000);
  private static final KillSchedule NO_KILLS = KillPattern.NONE.createSchedule(1);
  private static final double ONE_MINUTE_CPU_FACTOR = 4;

  private static TimedCluster createCluster() {
    TimedWorkload workload =
        new TimedWorkload(JobShape.REALISTIC_ROWS, 1, 2000, ONE_MINUTE_CPU_FACTOR);
    return new TimedCluster(workload, HARDWARE, SchedulerConfig.DEFAULT, 0);
  }

  private static double getBaseSeconds() {
    return runJob(createCluster(), Map.of("checkpoint", "never")).wallSeconds();
  }

  private static JobStatus runJob(TimedCluster cluster, Map<String, String> settings) {
    JobStatus status = cluster.runJob(settings, NO_KILLS, 7_200_000).status();
    assertThat(status.state()).isEqualTo(JobState.SUCCEEDED);
    return status;
  }

  private static JobStatus runJob(
      double cpuFactor, String checkpointMode, KillSchedule kills, long seed) {
    TimedWorkload workload = new TimedWorkload(JobShape.REALISTIC_ROWS, 1, 2000, cpuFactor);
    JobStatus status =
        new TimedCluster(workload, HARDWARE, SchedulerConfig.DEFAULT, seed)
            .runJob(Map.of("checkpoint", checkpointMode), kills, 7_200_000)
            .status();
    assertThat(status.state()).isEqualTo(JobState.SUCCEEDED);
    return status;
  }

  @ParameterizedTest
  @ValueSource(strings = {"auto", "store"})
  void aJobOfAMinuteCopiesItsRandomStageBesideItsWork(String target) {
    JobStatus status = runJob(createCluster(), Map.of("checkpoint.target", target));

    assertThat(status.timeline())
        .anyMatch(event -> event.kind().equals("CHECKPOINT") && Objects.equals(event.stageId(), 2));
    assertThat(status.wallSeconds()).isLessThan(1.08 * getBaseSeconds());
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.SLOW_RECOVERY,
      trigger = "Checkpoints",
      effect = "They cost about 5% instead of 3% for a job of a minute")
  @ExpectedToFail(
      value = "The copy of the random stage costs over 3%",
      withExceptions = AssertionError.class)
  void aShortJobPaysAlmostNothingForCopies() {
    assertThat(runJob(createCluster(), Map.of()).wallSeconds()).isLessThan(1.03 * getBaseSeconds());
  }

  /** With these seeds, the first of P5's bursts falls within the job's four seconds. */
  @Test
  void aJobOfSecondsKeepsPromiseP5() {
    double baseSeconds = runJobOfSeconds(KillPattern.NONE, 0);

    for (long seed : List.of(541, 596, 722, 1085, 1171)) {
      assertThat(runJobOfSeconds(KillPattern.BURSTS, seed)).isLessThan(2.5 * baseSeconds);
    }
  }

  private static double runJobOfSeconds(KillPattern kills, long seed) {
    return new TimedCluster(
            new TimedWorkload(JobShape.REALISTIC_ROWS, 0.5, 500, 1),
            new Hardware(20, 4, 1e9, 20e9, 9000),
            SchedulerConfig.DEFAULT,
            seed)
        .runJob(Map.of(), kills, 7_200_000)
        .status()
        .wallSeconds();
  }

  @Test
  void fourWorkersCopyTheRandomStageButNoWideScanInAJobOfSeconds() {
    TimedCluster cluster =
        new TimedCluster(
            new TimedWorkload(JobShape.REALISTIC_ROWS, 0.5, 500, 1),
            new Hardware(4, 4, 1e9, 4e9, 9000),
            SchedulerConfig.DEFAULT,
            0);

    JobStatus status = runJob(cluster, Map.of());

    assertThat(status.wallSeconds()).isBetween(5.0, 15.0);
    assertThat(status.stages())
        .filteredOn(StageStatus::checkpointed)
        .extracting(StageStatus::id)
        .contains(2)
        .doesNotContain(1);
  }

  @ParameterizedTest
  @EnumSource
  void aGrayFailureCostsLittleAndNoRollback(GrayFailure failure) {
    JobStatus status = runJob(createCluster().addGrayFailures(List.of(failure)), Map.of());

    assertThat(status.rollbackCount()).isZero();
    assertThat(status.wallSeconds()).isLessThan(1.15 * getBaseSeconds());
  }

  @Test
  void aLongJobCopiesItsRandomStageBeforeAnyLoss() {
    assertThat(runJob(200, "auto", NO_KILLS, 0).stages())
        .filteredOn(StageStatus::checkpointed)
        .extracting(StageStatus::id)
        .contains(2);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4})
  void frequentSilentLossesCauseNoRollback(long seed) {
    double baseSeconds = runJob(ONE_MINUTE_CPU_FACTOR, "never", NO_KILLS, 0).wallSeconds();
    KillSchedule kills = new KillSchedule(3, (long) (1000 * baseSeconds / 6), 2000);

    JobStatus status = runJob(ONE_MINUTE_CPU_FACTOR, "auto", kills, seed);

    assertThat(status.rollbackCount()).isZero();
    assertThat(status.wallSeconds()).isLessThan(1.3 * baseSeconds);
  }

  /** With these seeds, a burst takes two of three workers that hold each other's copies. */
  @ParameterizedTest
  @ValueSource(longs = {17, 39, 74})
  void aNewClustersFirstBurstCausesNoRollback(long seed) {
    KillSchedule kills = new KillSchedule(3, (long) (1000 * getBaseSeconds() / 2), 2000);

    assertThat(runJob(ONE_MINUTE_CPU_FACTOR, "auto", kills, seed).rollbackCount()).isZero();
  }

  @Test
  void aBurstOfSilentLossesCausesNoRollbackWithAnySeed() {
    KillSchedule kills = new KillSchedule(3, (long) (1000 * getBaseSeconds() / 2), 2000);

    for (long seed = 0; seed < 200; seed++) {
      assertThat(runJob(ONE_MINUTE_CPU_FACTOR, "auto", kills, seed).rollbackCount())
          .as("seed %d", seed)
          .isZero();
    }
  }
}
