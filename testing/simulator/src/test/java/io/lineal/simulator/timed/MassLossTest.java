package io.lineal.simulator.timed;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.StageStatus;
import io.lineal.scheduler.api.SchedulerConfig;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The main job's default plan, as the first job of 40 one-core workers, in virtual time. */
class MassLossTest {
  private static final Hardware HARDWARE =
      new Hardware(40, 1, 55e6, 720e6, 9000).withOverheads(LossStudy.HARDWARE.overheads());
  private static final int WIDE_STAGE_ID = 3;

  private static TimedCluster createCluster() {
    return new TimedCluster(
        new TimedWorkload(JobShape.EXCEPTION_ROWS, 1, 2000, 2),
        HARDWARE,
        SchedulerConfig.DEFAULT,
        0);
  }

  private static JobStatus runJob(TimedCluster cluster) {
    JobStatus status = LossStudy.runJob(cluster, Map.of());
    assertThat(status.state()).isEqualTo(JobState.SUCCEEDED);
    return status;
  }

  @Test
  void copiesTheNarrowStagesButNotTheWideShuffle() {
    JobStatus status = runJob(createCluster());

    assertThat(status.stages())
        .filteredOn(StageStatus::checkpointed)
        .extracting(StageStatus::id)
        .contains(6, 7, 8, 9, 10)
        .doesNotContain(WIDE_STAGE_ID);
    assertThat(status.wallSeconds())
        .isLessThan(
            1.05 * LossStudy.runJob(createCluster(), Map.of("checkpoint", "never")).wallSeconds());
  }

  @ParameterizedTest
  @CsvSource({"2, true", "8, false"})
  void peersTakeAWideRandomStageFromASlowStoreOnlyUntilAMassLoss(
      int lossCount, boolean expectedPeers) {
    TimedCluster cluster =
        new TimedCluster(
            new TimedWorkload(20, 2000),
            new Hardware(40, 4, 1.25e9, 2e9, 9000),
            SchedulerConfig.DEFAULT,
            0);

    JobStatus status = runJob(cluster.addLoss(1000, lossCount, 0, 2000));

    assertThat(
            status.timeline().stream()
                .anyMatch(
                    event ->
                        event.kind().equals("SLOW_STORE") && Objects.equals(event.stageId(), 2)))
        .isEqualTo(expectedPeers);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6, 7, 8, 9, 10, 11})
  void losingMostWorkersInAnyStageCausesNoRollback(int stageId) {
    JobStatus base = runJob(createCluster());
    StageStatus stage = base.stages().get(stageId - 1);
    long timeMillis =
        (long)
            (500
                * (Objects.requireNonNull(stage.startSeconds())
                    + Objects.requireNonNull(stage.endSeconds())));

    JobStatus status = runJob(createCluster().addLoss(timeMillis, 24, 0, 2000));

    assertThat(status.rollbackCount()).isZero();
    assertThat(status.wallSeconds()).isBetween(base.wallSeconds(), 2 * base.wallSeconds());
    if (stageId > JobShape.EXCEPTION_ROWS.getRandomStageId()) {
      assertThat(status.stages().get(WIDE_STAGE_ID - 1).recomputedTaskCount()).isZero();
    }
  }
}
