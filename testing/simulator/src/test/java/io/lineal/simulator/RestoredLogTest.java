package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static io.lineal.core.plan.Determinism.RANDOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.simulator.ManualCluster.Assignment;
import io.lineal.simulator.plan.StageGraphBuilder;
import org.junit.jupiter.api.Test;

/** A worker may hold work from a part of the log that a restore has removed. */
class RestoredLogTest {
  @Test
  void aBatchThatReadsAnEarlierDrawIsNotAdopted() {
    ManualCluster cluster = new ManualCluster(1);
    StageGraphBuilder plan = new StageGraphBuilder(1);
    plan.addStage(RANDOM);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
    int backupRecordCount = cluster.log.size();
    cluster.completeStagesBelow(2);
    Assignment stale = cluster.assignments.getFirst();

    cluster.log.subList(backupRecordCount, cluster.log.size()).clear();
    cluster.replaceLeader();
    long replacementId = cluster.addWorker();
    cluster.advanceTime(5000);
    cluster.completeStagesBelow(2);
    assertThat(cluster.getAssignmentOn(replacementId).getStageId()).isEqualTo(2);
    cluster.registerWorker(stale.workerId());

    assertThat(cluster.getMessages(CoordinatorMessage.CancelBatch.class))
        .extracting(CoordinatorMessage.CancelBatch::batch)
        .contains(stale.getBatch());
  }
}
