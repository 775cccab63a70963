package io.lineal.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobState;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.plan.Determinism;
import io.lineal.scheduler.Scheduler;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.List;
import org.junit.jupiter.api.Test;

class JobStateLimitTest {
  private static final SchedulerConfig LIMITED = SchedulerConfig.DEFAULT.withMaxJobStateBytes(2000);

  @Test
  void leaderFailsOnlyTheLargestJob() {
    ManualCluster cluster = runFirstStages(LIMITED);
    cluster.advanceTime(100);

    assertThat(cluster.getScheduler().findJobStatus("large", 0).errorCode())
        .isEqualTo(ErrorCode.OUT_OF_MEMORY);
    assertThat(cluster.getScheduler().findJobStatus("small", 0).state())
        .isEqualTo(JobState.RUNNING);
  }

  @Test
  void standbyWithASmallerHeapDropsTheBatchesOfTheLargestJob() {
    Scheduler standby = new Scheduler(LIMITED);
    runFirstStages(SchedulerConfig.DEFAULT).log.forEach(standby::replayRecord);

    List<LogRecord> records = standby.createSnapshot();
    assertThat(records)
        .filteredOn(LogRecord.BatchAccepted.class::isInstance)
        .extracting(LogRecord::jobId)
        .containsExactly("small");
    assertThat(records)
        .filteredOn(LogRecord.PlanDiscarded.class::isInstance)
        .extracting(LogRecord::jobId)
        .containsExactly("large");
  }

  private static ManualCluster runFirstStages(SchedulerConfig config) {
    ManualCluster cluster = new ManualCluster(3, config);
    cluster.submitJob("small", createPlan(1));
    cluster.submitJob("large", createPlan(12));
    cluster.completeStagesBelow(2);
    return cluster;
  }

  private static StageGraphBuilder createPlan(int taskCount) {
    StageGraphBuilder plan = new StageGraphBuilder(taskCount).setSetting("checkpoint", "never");
    plan.addStage(Determinism.DETERMINISTIC);
    plan.addStage(Determinism.DETERMINISTIC, 1);
    plan.getStage(2).writeTable("output", 0);
    return plan;
  }
}
