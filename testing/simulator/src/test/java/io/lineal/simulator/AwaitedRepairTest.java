package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.simulator.ManualCluster.Assignment;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers keep their slots and their input during a repair that needs no further slot. */
class AwaitedRepairTest {
  private static final int WORKER_COUNT = 16;
  private static final int TASK_COUNT = 64;

  private final ManualCluster cluster = new ManualCluster(WORKER_COUNT);
  private List<Assignment> readers = List.of();

  /** Starts the readers, and then loses the first workers with their segments. */
  private void loseWorkers(int lostCount) {
    StageGraphBuilder plan =
        new StageGraphBuilder(5 * TASK_COUNT).setSetting("checkpoint", "never");
    plan.addStage(DETERMINISTIC).setTaskCount(TASK_COUNT);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
    cluster.completeStagesBelow(2);
    readers = cluster.assignments.stream().filter(next -> next.workerId() > lostCount).toList();
    LongStream.rangeClosed(1, lostCount).forEach(cluster::pauseWorker);
    cluster.advanceTime(1500);
  }

  private void submitOtherJob() {
    StageGraphBuilder other = new StageGraphBuilder(1);
    other.addStage(DETERMINISTIC).writeTable("other", 0);
    cluster.submitJob("other", other);
  }

  private void reportWait(Assignment reader) {
    cluster.reportProgress(reader, 0, 0, new BatchProgress.SourceWait(1, "w1", 1, true));
  }

  private List<BatchId> listCancelledBatches() {
    return cluster.getMessages(CoordinatorMessage.CancelBatch.class).stream()
        .map(CoordinatorMessage.CancelBatch::batch)
        .toList();
  }

  private boolean isAnySegmentListedAsLost() {
    return cluster.getMessages(CoordinatorMessage.UpdateSegments.class).stream()
        .flatMap(update -> update.sources().stream())
        .anyMatch(source -> source.worker() == null);
  }

  private List<Assignment> listRepairs() {
    return cluster.assignments.stream()
        .filter(
            next ->
                next.getStageId() == 1
                    && next.getBatch().stage().jobId().equals(ManualCluster.JOB_ID))
        .toList();
  }

  @Test
  void readersWaitBeyondTheLeaseAndNewOnesStart() {
    loseWorkers(1);
    reportWait(readers.getFirst());
    cluster.reportSuccess(listRepairs().getFirst());
    cluster.advanceTime(11_000);
    int batchCount = cluster.getMessages(CoordinatorMessage.RunBatch.class).size();

    cluster.reportSuccess(readers.getLast());

    assertThat(cluster.getWorkerStates()).hasSize(WORKER_COUNT - 1);
    assertThat(listRepairs()).isNotEmpty();
    assertThat(listCancelledBatches()).doesNotContain(readers.getFirst().getBatch());
    assertThat(isAnySegmentListedAsLost()).isFalse();
    assertThat(cluster.getMessages(CoordinatorMessage.RunBatch.class))
        .hasSizeGreaterThan(batchCount);
  }

  @Test
  void aRepairThatNeedsMoreSlotsTakesThoseOfItsReaders() {
    loseWorkers(WORKER_COUNT / 2);

    reportWait(readers.getFirst());

    assertThat(listCancelledBatches()).contains(readers.getFirst().getBatch());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShortRepairRunsOnANewWorkerOnlyBesideAnotherJob(boolean hasOtherJob) {
    cluster.advanceTime(60_000);
    loseWorkers(0);
    if (hasOtherJob) {
      submitOtherJob();
    }
    long newWorkerId = cluster.addWorker();
    cluster.completeBatches(next -> next.workerId() == newWorkerId && next.getStageId() == 2);

    cluster.disconnectWorker(1);

    assertThat(cluster.getWorkerStates().getLast()).isEqualTo("ACTIVE");
    assertThat(listRepairs()).isNotEmpty();
    assertThat(listRepairs().stream().anyMatch(next -> next.workerId() == newWorkerId))
        .isEqualTo(hasOtherJob);
  }

  @Test
  void readersFreeTheirSlotsForAnotherJob() {
    loseWorkers(1);
    cluster.advanceTime(11_000);
    assertThat(isAnySegmentListedAsLost()).isFalse();

    submitOtherJob();
    cluster.advanceTime(250);

    assertThat(isAnySegmentListedAsLost()).isTrue();
  }
}
