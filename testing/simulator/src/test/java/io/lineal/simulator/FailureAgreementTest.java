package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static io.lineal.core.plan.Determinism.RANDOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.TimelineEvent;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.api.Command;
import io.lineal.simulator.model.RemovedProtection;
import io.lineal.simulator.model.SimulatedClient;
import io.lineal.simulator.model.SimulatedWorker;
import io.lineal.simulator.model.Simulation;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whether a failure is attributed to the job or to a worker. */
class FailureAgreementTest {
  private static final long FOREVER_MILLIS = 100_000_000;

  enum Fault {
    BAD_CREDENTIALS,
    UNREACHABLE_STORE,
    EXHAUSTED_DESCRIPTORS,
    CORRUPT_READS
  }

  @ParameterizedTest
  @CsvSource({"never, false", "never, true", "auto, false", "auto, true"})
  void aJobResumesAfterTenMinutesOfFullDisks(String checkpoint, boolean hasSegments) {
    ManualCluster cluster = new ManualCluster(2);
    StageGraphBuilder plan = new StageGraphBuilder(1).setSetting("checkpoint", checkpoint);
    plan.addStage(DETERMINISTIC);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
    if (hasSegments) {
      cluster.completeStagesBelow(2);
    }

    reportFullDisks(cluster, 600);

    assertJobResumes(cluster);
  }

  @Test
  void disksThatStayUnwritableFailAJobAtTheProgressTimeout() {
    ManualCluster cluster = new ManualCluster(2);
    cluster.submitJob(
        createSingleTask()
            .setSetting("checkpoint", "never")
            .setSetting("progress.timeout_seconds", "100"));

    reportFullDisks(cluster, 120);

    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.NO_PROGRESS);
    assertThat(cluster.getStatus().errorMessage()).contains("DISK_FULL");
  }

  private static ManualCluster startShuffle(
      int workerCount, long totalDiskBytes, String checkpoint) {
    return startShuffle(workerCount, 2, totalDiskBytes, checkpoint);
  }

  /** Each task writes 1,000 bytes before it fails. */
  private static ManualCluster startShuffle(
      int workerCount, int taskCount, long totalDiskBytes, String checkpoint) {
    ManualCluster cluster = new ManualCluster(workerCount);
    cluster.setTotalDiskBytes(totalDiskBytes);
    StageGraphBuilder plan = new StageGraphBuilder(taskCount).setSetting("checkpoint", checkpoint);
    plan.addStage(DETERMINISTIC);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
    return cluster;
  }

  @Test
  void disksThatAreTooSmallFailAJobWithinAMinute() {
    ManualCluster cluster = startShuffle(2, 999, "never");

    reportFullDisks(cluster, 60);

    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.DISK_FULL);
    assertThat(cluster.getStatus().errorMessage()).contains("2000 bytes", "1998 bytes");
  }

  @ParameterizedTest
  @CsvSource({"never", "auto", "always"})
  void aTaskThatFitsNoDiskFailsItsJobWithinAMinute(String checkpoint) {
    ManualCluster cluster = startShuffle(3, 999, checkpoint);

    reportFullDisks(cluster, 60);

    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.DISK_FULL);
    assertThat(cluster.getStatus().errorMessage()).contains("1000 bytes", "999 bytes");
  }

  @ParameterizedTest
  @CsvSource({"2, 1000, never", "2, 0, never", "2, 0, auto", "3, 1000, auto"})
  void aJobThatMayFitWaitsForSpace(int taskCount, long totalDiskBytes, String checkpoint) {
    ManualCluster cluster = startShuffle(2, taskCount, totalDiskBytes, checkpoint);

    reportFullDisks(cluster, 600);

    assertJobResumes(cluster);
  }

  /** The disks have 100 GiB, and each batch of the last stage fails with files of spilledGib. */
  private static ManualCluster failWithSpill(long initiallyFreeGib, long spilledGib) {
    ManualCluster cluster = startShuffle(3, 40, 100L << 30, "auto");
    cluster.setFreeDiskBytes(initiallyFreeGib << 30);
    cluster.advanceTime(1000);
    cluster.completeBatches(batch -> batch.getStageId() == 1);
    cluster.setFreeDiskBytes(0);
    for (int second = 0; second < 90; second++) {
      List.copyOf(cluster.assignments)
          .forEach(batch -> cluster.reportFailure(batch, ErrorCode.DISK_FULL, 0, spilledGib << 30));
      cluster.advanceTime(1000);
    }
    return cluster;
  }

  @ParameterizedTest
  @CsvSource({"100, 95", "70, 68"})
  void aTaskWhoseSpillFillsEveryDiskFailsItsJob(long initiallyFreeGib, long spilledGib) {
    JobStatus status = failWithSpill(initiallyFreeGib, spilledGib).getStatus();

    assertThat(status.errorCode()).isEqualTo(ErrorCode.DISK_FULL);
    assertThat(status.errorMessage())
        .contains("One task of stage 2 needs at least " + (spilledGib << 30) + " bytes");
  }

  @ParameterizedTest
  @CsvSource({"100, 68", "10, 10"})
  void aSpillingTaskWaitsForTheDeletionOfOtherFiles(long initiallyFreeGib, long spilledGib) {
    assertJobResumes(failWithSpill(initiallyFreeGib, spilledGib));
  }

  @Test
  void batchesShrinkUntilTheyFitOnTheDisks() {
    ManualCluster cluster = startShuffle(2, 1000, 2500, "auto");

    for (int second = 0; second < 600; second++) {
      cluster.completeBatches(
          batch -> batch.getStageId() > 1 || batch.getBatch().tasks().getTaskCount() <= 2);
      List.copyOf(cluster.assignments)
          .forEach(batch -> cluster.reportFailure(batch, ErrorCode.DISK_FULL, 2500));
      cluster.advanceTime(1000);
    }

    assertThat(cluster.getStage(1).completedTaskCount()).isEqualTo(1000);
  }

  @Test
  void batchesRegainTheirSizeAfterOtherFilesHaveFilledTheDisks() {
    ManualCluster cluster = startShuffle(2, 1000, 1L << 40, "auto");

    reportFullDisks(cluster, 600);
    int failedCount = cluster.getMessages(CoordinatorMessage.RunBatch.class).size();

    assertJobResumes(cluster);
    assertThat(cluster.getMessages(CoordinatorMessage.RunBatch.class))
        .hasSizeLessThan(failedCount + 200);
  }

  @Test
  void aJobWaitsForTheDiskOfALostWorkersReplacement() {
    ManualCluster cluster = startShuffle(3, 999, "never");
    cluster.killWorker(3);

    reportFullDisks(cluster, 240);
    cluster.addWorker();

    assertJobResumes(cluster);
  }

  private static void assertJobResumes(ManualCluster cluster) {
    assertThat(cluster.getStatus().state()).isEqualTo(JobState.RUNNING);
    cluster.advanceTime(10_000);
    cluster.completeBatches(_ -> true);
    cluster.completeCommit();
    assertThat(cluster.getStatus().state()).isEqualTo(JobState.SUCCEEDED);
  }

  private static void reportFullDisks(ManualCluster cluster, int durationSeconds) {
    for (int second = 0; second < durationSeconds; second++) {
      List.copyOf(cluster.assignments)
          .forEach(
              batch ->
                  cluster.reportFailure(
                      batch, ErrorCode.DISK_FULL, 1000L * batch.getBatch().tasks().getTaskCount()));
      cluster.advanceTime(1000);
    }
  }

  @Test
  void aJobThatKillsWorkersCostsAnotherJobNoRollback() {
    assertNoRollbackBesideFatalJob(true);
  }

  @Test
  void aJobWithoutAJarThatKillsWorkersCostsAnotherJobNoRollback() {
    assertNoRollbackBesideFatalJob(false);
  }

  private static void assertNoRollbackBesideFatalJob(boolean hasJar) {
    for (int seed = 0; seed < 60; seed++) {
      Simulation simulation = new Simulation(seed, 3, 2, RemovedProtection.NONE, true);
      SimulatedClient client =
          simulation.submitJob(StageGraphBuilder.createAttributionJob(96).buildPlan());
      simulation.getLoop().runFor(50L * seed);

      StageGraphBuilder plan =
          hasJar ? new StageGraphBuilder(48).addJar() : new StageGraphBuilder(48);
      plan.addStage(DETERMINISTIC).writeTable("fatal", 0);
      simulation.submitJob(plan.buildPlan()).setFatalBatches(_ -> true);

      JobStatus status = awaitStatus(simulation, client);
      assertThat(status.rollbackCount()).as("seed %d: %s", seed, status.timeline()).isZero();
    }
  }

  private static void injectFault(Fault fault, SimulatedWorker worker) {
    switch (fault) {
      case BAD_CREDENTIALS -> worker.failStoreRequests(ErrorCode.ACCESS_DENIED, FOREVER_MILLIS);
      case UNREACHABLE_STORE ->
          worker.failStoreRequests(ErrorCode.STORE_UNAVAILABLE, FOREVER_MILLIS);
      case EXHAUSTED_DESCRIPTORS -> worker.exhaustDescriptors(FOREVER_MILLIS);
      case CORRUPT_READS -> worker.corruptReads(FOREVER_MILLIS);
    }
  }

  private static JobStatus awaitStatus(Simulation simulation, SimulatedClient client) {
    simulation.getLoop().runUntil(simulation::haveAllJobsEnded, 600_000);
    return Objects.requireNonNull(client.findStatus());
  }

  private static List<String> listMessages(JobStatus status, String kind) {
    return status.timeline().stream()
        .filter(event -> event.kind().equals(kind))
        .map(TimelineEvent::message)
        .toList();
  }

  private static StageGraphBuilder createSingleTask() {
    StageGraphBuilder plan = new StageGraphBuilder(1);
    plan.addStage(DETERMINISTIC).writeTable("output", 0);
    return plan;
  }

  @ParameterizedTest
  @EnumSource
  void theJobCommitsWithATenthOfItsWorkersBroken(Fault fault) {
    for (int seed = 0; seed < 40; seed++) {
      int workerCount = seed % 10 == 0 ? 100 : 2 + seed;
      Simulation simulation = new Simulation(seed, workerCount, 2, RemovedProtection.NONE, true);
      SimulatedClient client =
          simulation.submitJob(StageGraphBuilder.createAttributionJob(48).buildPlan());
      simulation.getLoop().runFor(seed % 4 == 0 ? 0 : 20L * seed);

      simulation
          .getWorkers()
          .subList(0, Math.ceilDiv(workerCount, 10))
          .forEach(worker -> injectFault(fault, worker));
      JobStatus status = awaitStatus(simulation, client);

      assertThat(status.state())
          .as("seed %d: %s", seed, status.errorMessage())
          .isEqualTo(JobState.SUCCEEDED);
      if (fault != Fault.EXHAUSTED_DESCRIPTORS) {
        assertThat(status.rollbackCount()).as("seed %d, in which no output is lost", seed).isZero();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1, ACCESS_DENIED, 1",
    "2, ACCESS_DENIED, 2",
    "4, CORRUPT_INPUT, 3",
    "400, USER_FUNCTION_FAILED, 5",
    "400, DIVIDE_BY_ZERO, 1"
  })
  void aFaultyJobFailsWithoutDelayOnceAQuorumAgrees(
      int workerCount, ErrorCode code, int expectedExecutionCount) {
    ManualCluster cluster = new ManualCluster(workerCount);
    cluster.submitJob(createSingleTask());

    List<Long> workerIds = new ArrayList<>();
    while (!cluster.assignments.isEmpty()) {
      workerIds.add(cluster.assignments.getFirst().workerId());
      cluster.reportFailure(cluster.assignments.getFirst(), code);
    }

    assertThat(cluster.getStatus().errorCode()).isEqualTo(code);
    assertThat(workerIds).hasSize(expectedExecutionCount).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLastWorkerIsNoQuorumUntilTheOthersHaveStayedAway(boolean othersReturn) {
    ManualCluster cluster = new ManualCluster(3);
    cluster.killWorker(2);
    cluster.killWorker(3);
    cluster.submitJob(createSingleTask());

    failBatchesFor(cluster, 240);
    assertThat(cluster.getStatus().errorCode()).isNull();

    if (othersReturn) {
      long workerId = cluster.addWorker();
      failBatchesFor(cluster, 1);
      cluster.reportSuccess(cluster.getAssignmentOn(workerId));
      cluster.completeCommit();
      assertThat(cluster.getStatus().state()).isEqualTo(JobState.SUCCEEDED);
    } else {
      failBatchesFor(cluster, 90);
      assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.ACCESS_DENIED);
    }
  }

  @Test
  void aNewLeadersOnlyWorkerIsNoQuorumUntilTheOthersHaveStayedAway() {
    ManualCluster cluster = new ManualCluster(3);
    cluster.submitJob(createSingleTask());
    cluster.assignments.clear();
    cluster.replaceLeader();
    cluster.registerWorker(1);

    failBatchesFor(cluster, 240);
    assertThat(cluster.getStatus().errorCode()).isNull();

    failBatchesFor(cluster, 90);
    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.ACCESS_DENIED);
  }

  @Test
  void theFirstWorkerRetriesOnceTheSecondHasFailedDifferently() {
    ManualCluster cluster = new ManualCluster(2);
    cluster.killWorker(2);
    cluster.submitJob(createSingleTask());
    failBatchesFor(cluster, 20);

    long workerId = cluster.addWorker();
    cluster.reportFailure(cluster.getAssignmentOn(workerId), ErrorCode.STORE_UNAVAILABLE);
    cluster.advanceTime(1000);
    cluster.reportSuccess(cluster.getAssignmentOn(1));
    cluster.completeCommit();

    assertThat(cluster.getStatus().state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void aTaskThatWaitsForASecondWorkerIsNotRepeatedOnTheFirst() {
    ManualCluster cluster = new ManualCluster(2);
    cluster.killWorker(2);
    cluster.submitJob(createSingleTask());

    failBatchesFor(cluster, 60);

    assertThat(listMessages(cluster.getStatus(), "BATCH_FAILED")).hasSize(1);
  }

  @Test
  void aWorkerThatFailsEveryTaskDoesNotKeepAFaultyJobAlive() {
    ManualCluster cluster = new ManualCluster(2);
    StageGraphBuilder plan = new StageGraphBuilder(8);
    plan.addStage(DETERMINISTIC).writeTable("output", 0);
    cluster.submitJob(plan);

    for (int step = 0; step < 240 && cluster.getStatus().errorCode() == null; step++) {
      for (ManualCluster.Assignment assignment : List.copyOf(cluster.assignments)) {
        if (assignment.workerId() == 2) {
          cluster.reportFailure(assignment, ErrorCode.DISK_FAILED);
        } else if (assignment.getBatch().tasks().end() == 8) {
          cluster.reportFailure(assignment, ErrorCode.CORRUPT_INPUT);
        } else {
          cluster.reportSuccess(assignment);
        }
      }
      cluster.advanceTime(250);
    }

    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.CORRUPT_INPUT);
  }

  private static void failBatchesFor(ManualCluster cluster, int seconds) {
    for (int second = 0; second < seconds; second++) {
      cluster
          .findAssignment(assignment -> assignment.workerId() == 1)
          .ifPresent(assignment -> cluster.reportFailure(assignment, ErrorCode.ACCESS_DENIED));
      cluster.advanceTime(1000);
    }
  }

  @Test
  void theLastWorkerAloneDropsNoCheckpoint() {
    ManualCluster cluster = new ManualCluster(2);
    StageGraphBuilder plan = new StageGraphBuilder(1).setSetting("checkpoint", "always");
    plan.addStage(RANDOM);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
    ManualCluster.Assignment producer = cluster.assignments.getFirst();
    cluster.reportSuccess(producer);
    cluster.completeCheckpoints();
    cluster.killWorker(producer.workerId());

    ManualCluster.Assignment reader = cluster.assignments.getFirst();
    cluster.sendMessage(
        reader.workerId(),
        new WorkerMessage.FetchFailed(
            reader.getBatch(),
            producer.getBatch(),
            null,
            WorkerMessage.FetchError.CHECKPOINT_DAMAGED));
    cluster.advanceTime(1000);

    assertThat(listMessages(cluster.getStatus(), "COPY_DAMAGED")).isEmpty();
    assertThat(cluster.getStatus().rollbackCount()).isZero();
  }

  @Test
  void aReaderWithCorruptReadsDropsNoCheckpoint() {
    for (int seed = 0; seed < 40; seed++) {
      Simulation simulation = new Simulation(seed, 2 + seed, 2, RemovedProtection.NONE, true);
      injectFault(Fault.CORRUPT_READS, simulation.getWorkers().getFirst());

      JobStatus status =
          awaitStatus(
              simulation,
              simulation.submitJob(
                  StageGraphBuilder.createAttributionJob(48)
                      .setSetting("checkpoint", "always")
                      .buildPlan()));

      assertThat(status.state()).as("seed %d", seed).isEqualTo(JobState.SUCCEEDED);
      assertThat(listMessages(status, "COPY_DAMAGED")).as("seed %d", seed).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 2", "4, 3", "40, 5"})
  void aCheckpointIsDroppedOnceAQuorumOfReadersReportsIt(int workerCount, int expectedReaderCount) {
    ManualCluster cluster = new ManualCluster(workerCount);
    StageGraphBuilder plan = new StageGraphBuilder(1).setSetting("checkpoint", "always");
    plan.addStage(DETERMINISTIC);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
    BatchId segment = cluster.assignments.getFirst().getBatch();
    cluster.completeStagesBelow(2);
    cluster.completeCheckpoints();

    List<Long> readerIds = new ArrayList<>();
    while (listMessages(cluster.getStatus(), "COPY_DAMAGED").isEmpty()) {
      ManualCluster.Assignment reader = cluster.assignments.getFirst();
      readerIds.add(reader.workerId());
      WorkerMessage report =
          new WorkerMessage.FetchFailed(
              reader.getBatch(), segment, null, WorkerMessage.FetchError.CHECKPOINT_DAMAGED);
      cluster.sendMessage(reader.workerId(), report);
      cluster.sendMessage(reader.workerId(), report);
      cluster.reportFailure(reader, ErrorCode.SEGMENT_UNAVAILABLE);
    }

    assertThat(readerIds).hasSize(expectedReaderCount).doesNotHaveDuplicates();
    cluster.advanceTime(1000);
    cluster.completeBatches(_ -> true);
    assertThat(listMessages(cluster.getStatus(), "WORKER_EXCLUDED")).isEmpty();
  }

  @Test
  void aWorkerThatFailsAloneIsExcludedAndNamed() {
    ManualCluster cluster = new ManualCluster(4);
    cluster.submitJob(StageGraphBuilder.createAttributionJob(320));

    while (cluster.findAssignment(assignment -> assignment.workerId() == 1).isPresent()) {
      cluster.reportFailure(cluster.getAssignmentOn(1), ErrorCode.ACCESS_DENIED);
    }
    cluster.completeBatches(assignment -> assignment.workerId() != 1);

    assertThat(cluster.getWorkerStates()).containsExactly("EXCLUDED", "ACTIVE", "ACTIVE", "ACTIVE");
    assertThat(listMessages(cluster.getStatus(), "WORKER_EXCLUDED"))
        .singleElement()
        .asString()
        .contains("w1", "ACCESS_DENIED: test cause");
    cluster.advanceTime(3000);
    assertThat(cluster.getWorkerStates()).containsOnly("ACTIVE");
  }

  @Test
  void aRefusedAllocationExcludesNoWorker() {
    ManualCluster cluster = new ManualCluster(4);
    cluster.submitJob(createSingleTask());

    cluster.reportFailure(cluster.assignments.getFirst(), ErrorCode.OUT_OF_MEMORY);
    cluster.completeBatches(_ -> true);

    assertThat(cluster.getStage(1).completedTaskCount()).isEqualTo(1);
    assertThat(cluster.getWorkerStates()).containsOnly("ACTIVE");
  }

  @Test
  void aCheckpointThatItsHolderCannotUploadGoesThroughAPeer() {
    ManualCluster cluster = new ManualCluster(2);
    StageGraphBuilder plan = new StageGraphBuilder(1);
    plan.addStage(RANDOM);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);
    ManualCluster.Assignment producer = cluster.assignments.getFirst();
    cluster.reportSuccess(producer);
    cluster.sendMessage(producer.workerId(), new WorkerMessage.Draining());

    cluster.sendMessage(
        producer.workerId(),
        new WorkerMessage.CheckpointFailed(
            producer.getBatch(), ErrorCode.STORE_UNAVAILABLE, "test cause"));
    cluster.advanceTime(250);
    cluster.completePeerCopies();
    cluster.advanceTime(250);

    assertThat(
            cluster.getCommands(Command.SendMessage.class).stream()
                .filter(send -> send.message() instanceof CoordinatorMessage.CheckpointSegments)
                .map(send -> send.connectionIds().getFirst()))
        .containsExactly(1L, 2L);
  }

  @Test
  void aBatchWhoseCheckpointStallsIsDuplicated() {
    ManualCluster cluster = new ManualCluster(4);
    StageGraphBuilder plan = new StageGraphBuilder(8).setSetting("checkpoint", "always");
    plan.addStage(RANDOM);
    plan.addStage(DETERMINISTIC, 1).writeTable("output", 0);
    cluster.submitJob(plan);

    for (int round = 0; round < 2; round++) {
      for (ManualCluster.Assignment assignment : List.copyOf(cluster.assignments)) {
        cluster.reportSuccess(assignment);
        if (assignment.workerId() != 1) {
          cluster.sendMessage(
              assignment.workerId(), new WorkerMessage.CheckpointSucceeded(assignment.getBatch()));
        }
      }
      cluster.advanceTime(4000);
    }

    assertThat(cluster.getStage(1).speculativeBatchCount()).isPositive();
    assertThat(cluster.getStage(1).completedTaskCount()).isEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheJobThatKillsWorkersFails(boolean allTasksFatal) {
    for (int seed = 0; seed < 60; seed++) {
      Simulation simulation = new Simulation(seed, 1 + seed % 12, 2, RemovedProtection.NONE, true);
      SimulatedClient client =
          simulation.submitJob(StageGraphBuilder.createAttributionJob(96).buildPlan());
      simulation.getLoop().runFor(10L * seed);
      List<SimulatedClient> fatalClients = new ArrayList<>();
      for (int jobIndex = 0; jobIndex < 2; jobIndex++) {
        StageGraphBuilder plan = new StageGraphBuilder(48);
        plan.addStage(DETERMINISTIC).writeTable("fatal" + jobIndex, 0);
        fatalClients.add(simulation.submitJob(plan.buildPlan()));
        fatalClients
            .getLast()
            .setFatalBatches(batch -> allTasksFatal || batch.tasks().overlaps(new TaskRange(7, 8)));
      }

      JobStatus status = awaitStatus(simulation, client);

      assertThat(status.state())
          .as("seed %d: %s", seed, status.errorMessage())
          .isEqualTo(JobState.SUCCEEDED);
      for (SimulatedClient fatalClient : fatalClients) {
        assertThat(awaitStatus(simulation, fatalClient).errorMessage())
            .as("seed %d", seed)
            .contains("workers in a row died");
      }
    }
  }
}
