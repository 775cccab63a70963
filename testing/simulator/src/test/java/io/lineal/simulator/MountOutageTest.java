package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobState;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.BatchMetrics;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.table.Volume;
import io.lineal.simulator.ManualCluster.Assignment;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers that miss a volume are misconfigured only if the leader has that mount. */
class MountOutageTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7})
  void jobWaitsForEachOutageThatTheLeaderShares(int workerCount) {
    ManualCluster cluster = startWrite(workerCount);

    for (int outageSeconds : new int[] {60, 1, 60}) {
      cluster.setWarehouseMounted(false);
      reportMissingVolume(cluster, outageSeconds);
      cluster.setWarehouseMounted(true);
      cluster.advanceTime(1000);
      assertThat(cluster.getStatus().state()).isEqualTo(JobState.RUNNING);
      cluster.reportSuccess(cluster.assignments.getFirst());
    }

    cluster.completeBatches(_ -> true);
    cluster.completeCommit();
    assertThat(cluster.getStatus().state()).isEqualTo(JobState.SUCCEEDED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7})
  void jobFailsIfOnlyTheLeaderHasTheMount(int workerCount) {
    ManualCluster cluster = startWrite(workerCount);

    reportMissingVolume(cluster, 5);

    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.ACCESS_DENIED);
  }

  private static ManualCluster startWrite(int workerCount) {
    ManualCluster cluster = new ManualCluster(workerCount);
    StageGraphBuilder plan = new StageGraphBuilder(320);
    plan.addStage(DETERMINISTIC).writeTable("output", 0);
    plan.getStage(1).setEstimatedBytes(1L << 30);
    cluster.submitJob(plan);
    return cluster;
  }

  private static void reportMissingVolume(ManualCluster cluster, int durationSeconds) {
    for (int tickIndex = 0; tickIndex < 4 * durationSeconds; tickIndex++) {
      for (Assignment assignment : List.copyOf(cluster.assignments)) {
        cluster.assignments.remove(assignment);
        cluster.sendMessage(
            assignment.workerId(),
            new WorkerMessage.BatchFailed(
                assignment.getBatch(),
                ErrorCode.ACCESS_DENIED,
                Volume.WORKER_ERROR_PREFIX + "file:///warehouse",
                new BatchMetrics(0, 0, 0, 0, 0, 0, 0, 0, 0)));
      }
      cluster.advanceTime(250);
    }
  }
}
