package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.BatchProgress.StoreWait;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.WorkerMessage;
import io.lineal.simulator.ManualCluster.Assignment;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The last three batches of a scan on 40 workers wait for the store. */
class SlowServerTest {
  private static final long HEARTBEAT_MILLIS = 250;

  private final ManualCluster cluster = new ManualCluster(40);
  private final Map<Assignment, Long> waitMillis = new HashMap<>();
  private List<Assignment> originals = List.of();
  private int maxExecutionCount;

  @BeforeEach
  void finishOtherBatches() {
    StageGraphBuilder plan = new StageGraphBuilder(320).setSetting("checkpoint", "never");
    plan.addStage(DETERMINISTIC).writeTable("output", 0);
    cluster.submitJob(plan);
    originals = List.of(1L, 2L, 3L).stream().map(cluster::getAssignmentOn).toList();
    cluster.completeBatches(assignment -> assignment.workerId() > 3);
    answerCancellations();
    cluster.completeBatches(assignment -> !originals.contains(assignment));
  }

  @Test
  void saturatedServerGetsOneShortProbeAtATime() {
    waitForServer(60_000, false, _ -> true);

    assertThat(maxExecutionCount).isEqualTo(originals.size() + 1);
    assertThat(cluster.getStage(1).speculativeBatchCount()).isBetween(1, 6);
    assertThat(cluster.assignments).containsExactlyInAnyOrderElementsOf(originals);
  }

  @Test
  void throttledBatchesGetNoAlternative() {
    waitForServer(60_000, true, _ -> true);

    assertThat(cluster.getStage(1).speculativeBatchCount()).isZero();
  }

  @Test
  void batchOfTheOnlyThrottledWorkerIsReplaced() {
    waitForServer(3000, true, originals.getFirst()::equals);

    assertThat(cluster.getStage(1).speculativeBatchCount()).isOne();
    assertThat(cluster.assignments).doesNotContain(originals.getFirst());
  }

  @Test
  void throttledJobWritesItsTableInOneWave() {
    assertThat(countWriteBatches(true)).isEqualTo(8);
    assertThat(countWriteBatches(false)).isGreaterThan(2 * 8);
  }

  /** Runs a scan and a write on four workers of two slots; one batch of the scan reports a wait. */
  private static long countWriteBatches(boolean isThrottled) {
    ManualCluster small = new ManualCluster(4);
    StageGraphBuilder plan = new StageGraphBuilder(320).setSetting("checkpoint", "never");
    plan.addStage(DETERMINISTIC);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    small.submitJob(plan);
    reportWait(small, small.getAssignmentOn(1), new StoreWait("s3://input#0", 1, isThrottled));
    small.completeBatches(_ -> true);
    return small.getStage(2).batchCount();
  }

  private static void reportWait(ManualCluster target, Assignment assignment, StoreWait wait) {
    BatchProgress progress =
        new BatchProgress(assignment.getBatch().executionId(), 0, 0, List.of(), wait);
    target.sendMessage(
        assignment.workerId(),
        new WorkerMessage.Heartbeat(0, Long.MAX_VALUE, 1L << 40, List.of(progress)));
  }

  @Test
  void batchesBehindSlowLinksAreAllReplacedAfterOneProbe() {
    waitForServer(3000, false, originals::contains);

    assertThat(cluster.getStage(1).speculativeBatchCount()).isEqualTo(originals.size());
    assertThat(cluster.assignments).doesNotContainAnyElementsOf(originals);
  }

  @Test
  void batchOfASilentWorkerIsReplacedAlthoughItsServerWasSaturated() {
    waitForServer(5000, true, _ -> true);

    cluster.pauseWorker(1);
    cluster.advanceTime(1500);

    assertThat(cluster.assignments)
        .anyMatch(
            assignment ->
                assignment.workerId() > 3
                    && originals
                        .getFirst()
                        .getBatch()
                        .tasks()
                        .contains(assignment.getBatch().tasks()));
  }

  /** The batches that {@code isBlocked} accepts make no step, and all others succeed at once. */
  private void waitForServer(
      long durationMillis, boolean isThrottled, Predicate<Assignment> isBlocked) {
    for (long elapsedMillis = 0;
        elapsedMillis < durationMillis;
        elapsedMillis += HEARTBEAT_MILLIS) {
      cluster.completeBatches(isBlocked.negate());
      for (Assignment assignment : List.copyOf(cluster.assignments)) {
        long waitNanos = waitMillis.merge(assignment, HEARTBEAT_MILLIS, Long::sum) * 1_000_000;
        reportWait(cluster, assignment, new StoreWait("s3://input#0", waitNanos, isThrottled));
      }
      cluster.advanceTime(HEARTBEAT_MILLIS);
      answerCancellations();
      maxExecutionCount = Math.max(maxExecutionCount, cluster.assignments.size());
    }
  }

  private void answerCancellations() {
    var cancellations = cluster.getMessages(CoordinatorMessage.CancelBatch.class);
    for (Assignment assignment : List.copyOf(cluster.assignments)) {
      if (cancellations.contains(new CoordinatorMessage.CancelBatch(assignment.getBatch()))) {
        cluster.reportFailure(assignment, ErrorCode.CANCELLED);
      }
    }
  }
}
