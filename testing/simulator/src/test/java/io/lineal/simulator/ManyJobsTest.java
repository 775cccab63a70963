package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static io.lineal.core.plan.Determinism.RANDOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.lineal.core.message.WorkerMessage;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Allocated bytes stand for the leader's work, because the machine's load does not change them. */
class ManyJobsTest {
  /** The first jobs have random segments, so each of as many later jobs starts with a trial. */
  private static long measureHeartbeatBytes(int jobCount) {
    ManualCluster cluster = new ManualCluster(1);
    StageGraphBuilder plan = new StageGraphBuilder(4);
    plan.addStage(RANDOM);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    for (int index = 0; index < jobCount; index++) {
      cluster.submitJob("job" + index, plan);
    }
    // No commit ends, so the worker keeps all segments.
    while (!cluster.assignments.isEmpty()) {
      ManualCluster.Assignment batch = cluster.assignments.getFirst();
      cluster.reportSuccess(batch);
      if (batch.getStageId() == 1) {
        cluster.sendMessage(1, new WorkerMessage.CheckpointSucceeded(batch.getBatch()));
      }
    }

    for (int index = 0; index < jobCount; index++) {
      cluster.submitJob("later" + index, plan);
    }
    // The first heartbeat loads classes.
    cluster.sendMessage(1, new WorkerMessage.Heartbeat(0, Long.MAX_VALUE, 0, List.of()));

    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    cluster.sendMessage(1, new WorkerMessage.Heartbeat(0, Long.MAX_VALUE, 0, List.of()));
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }

  /** The time stands still, so no tick visits the jobs that the other events have omitted. */
  @Test
  void everyFreeSlotGoesToTheJobThatHasWaitedLongest() {
    ManualCluster cluster = new ManualCluster(1);
    StageGraphBuilder plan = new StageGraphBuilder(1);
    plan.addStage(DETERMINISTIC).writeTable("output", 0);
    List<String> jobIds = IntStream.range(0, 100).mapToObj(index -> "job" + index).toList();
    jobIds.forEach(jobId -> cluster.submitJob(jobId, plan));

    cluster.completeBatches(_ -> true);

    assertThat(cluster.getRecords(LogRecord.BatchAccepted.class))
        .extracting(LogRecord::jobId)
        .isEqualTo(jobIds);
  }

  @Test
  void anEventCostsTheSameWithManyJobs() {
    long small = measureHeartbeatBytes(20);
    long large = measureHeartbeatBytes(500);
    assertThat(large).isLessThan(small * 3 / 2);
  }
}
