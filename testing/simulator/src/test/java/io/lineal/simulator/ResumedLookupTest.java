package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.task.TaskRange;
import io.lineal.simulator.ManualCluster.Assignment;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ResumedLookupTest {
  private static final int TASK_COUNT = 600;

  @Test
  void aNewLeaderLooksUpRowsOnTheWorkersThatScannedThem() {
    ManualCluster cluster = new ManualCluster(3);
    StageGraphBuilder plan = new StageGraphBuilder(TASK_COUNT).setSetting("checkpoint", "never");
    plan.addStage(DETERMINISTIC).addPairedScan().setEstimatedBytes((long) TASK_COUNT << 20);
    plan.addStage(DETERMINISTIC, 1).addPairedScan().writeTable("output", 0);
    cluster.submitJob(plan);
    long[] scannerIds = new long[TASK_COUNT];
    while (cluster.assignments.getFirst().getStageId() == 1) {
      Assignment scan = cluster.assignments.getFirst();
      TaskRange tasks = scan.getBatch().tasks();
      Arrays.fill(scannerIds, tasks.start(), tasks.end(), scan.workerId());
      cluster.reportSuccess(scan);
    }
    cluster.replaceLeader();
    LongStream.rangeClosed(1, 3).forEach(cluster::registerWorker);
    List.copyOf(cluster.assignments).forEach(cluster::reportSuccess);

    cluster.advanceTime(1000);

    assertThat(cluster.assignments)
        .hasSizeGreaterThanOrEqualTo(6)
        .allMatch(lookup -> scannerIds[lookup.getBatch().tasks().start()] == lookup.workerId());
  }
}
