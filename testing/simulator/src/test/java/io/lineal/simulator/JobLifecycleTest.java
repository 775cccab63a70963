package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobState;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.PartitionSizes;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.StageInput;
import io.lineal.core.table.TableCommit;
import io.lineal.core.task.TaskRange;
import io.lineal.core.task.TaskResults;
import io.lineal.scheduler.Scheduler;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.simulator.ManualCluster.Assignment;
import io.lineal.simulator.plan.SimulatedPlan;
import io.lineal.simulator.plan.StageGraphBuilder;
import io.lineal.testsupport.KnownIssue;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Submission, cancellation, commit, cleanup and the division of work. */
class JobLifecycleTest {
  private final ManualCluster cluster = new ManualCluster(4);

  private static StageGraphBuilder createWrite(int taskCount, long estimatedBytes) {
    StageGraphBuilder plan = new StageGraphBuilder(taskCount);
    plan.addStage(DETERMINISTIC).setEstimatedBytes(estimatedBytes).writeTable("output", 0);
    return plan;
  }

  @Test
  void aRepeatedKeyAttachesToTheFirstJobAlsoAfterFailover() {
    SimulatedPlan plan = createWrite(1, 1).buildPlan();
    cluster.handleEvent(new Event.SubmitJob(1, plan.createSubmission("first", "nightly", 0)));
    cluster.replaceLeader();

    cluster.handleEvent(new Event.SubmitJob(2, plan.createSubmission("second", "nightly", 0)));

    assertThat(cluster.getCommands(Command.Reply.class))
        .containsExactly(new Command.Reply(1, "first"), new Command.Reply(2, "first"));
    assertThat(cluster.getScheduler().getJobIds()).containsExactly("first");
  }

  @ParameterizedTest
  @CsvSource({"0, CANCELLED", "1, CANCELLED", "2, SUCCEEDED"})
  void aStoppedJobOfARestoredLogAdoptsItsCommits(int commitCount, JobState expectedState) {
    StageGraphBuilder plan = createWrite(4, 1);
    plan.addStage(DETERMINISTIC).writeTable("second", 1);
    cluster.submitJob(plan);
    cluster.replaceLeader();
    cluster.setCommitSearch(
        run -> {
          TableCommit commit =
              new TableCommit(
                  run.job().listTargets().get(run.index()).name(), 7, 1, "", false, "", 1, true);
          return run.index() < commitCount
              ? new Event.TransactionCommitted(
                  ManualCluster.JOB_ID, run.requestId(), List.of(commit))
              : new Event.TransactionAborted(
                  ManualCluster.JOB_ID, run.requestId(), ErrorCode.COMMIT_CONFLICT, "");
        });

    cluster.handleEvent(new Event.CancelJob(1, ManualCluster.JOB_ID));

    assertThat(cluster.getStatus().state()).isEqualTo(expectedState);
    assertThat(cluster.getStatus().outputs()).hasSize(commitCount);
  }

  @Test
  void aStoppedJobOfARestoredLogHasAnUnknownOutcomeIfItsTableCannotTell() {
    cluster.submitJob(createWrite(4, 1));
    cluster.replaceLeader();
    cluster.setCommitSearch(
        find ->
            Event.TransactionUnfinished.createUnknown(
                ManualCluster.JOB_ID, find.requestId(), "expired"));

    cluster.handleEvent(new Event.CancelJob(1, ManualCluster.JOB_ID));

    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource({
    "DETERMINISTIC, false, SUCCEEDED",
    "RANDOM, true, SUCCEEDED",
    "RANDOM, false, FAILED"
  })
  void anAdoptedCommitSharesNoRandomStageWithAComputedOutput(
      Determinism determinism, boolean adoptsFirst, JobState expectedState) {
    StageGraphBuilder plan = new StageGraphBuilder(1);
    plan.addStage(determinism);
    plan.addStage(DETERMINISTIC, 1).writeTable("first", 0);
    plan.addStage(DETERMINISTIC, 1).writeTable("second", 1);
    cluster.submitJob(plan.setSetting("checkpoint", "never"));

    for (boolean isAdopted : List.of(adoptsFirst, true)) {
      cluster.setCommitSearch(
          run ->
              new Event.TransactionCommitted(
                  ManualCluster.JOB_ID,
                  run.requestId(),
                  List.of(new TableCommit("second", 7, 1, "", false).markAdopted())));
      cluster.completeBatches(_ -> true);
      cluster.completeCommit(isAdopted);
    }

    assertThat(cluster.getStatus().state()).isEqualTo(expectedState);
    assertThat(cluster.getStatus().outputs()).hasSize(2);
  }

  @Test
  void aRefusedCommitFailsTheJobWithoutAnotherAttempt() {
    cluster.submitJob(createWrite(4, 1));
    cluster.completeBatches(_ -> true);

    cluster.abortTransaction(ErrorCode.TABLE_UNSUPPORTED);

    assertThat(cluster.getStatus().state()).isEqualTo(JobState.FAILED);
    assertThat(cluster.getCommands(Command.RunTransaction.class)).hasSize(1);
    assertThat(cluster.getCommands(Command.CleanJob.class).getFirst().job().commits()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, SUCCEEDED", "false, CANCELLED"})
  void cancellationWaitsForTheTransactionAcrossAFailoverF30(
      boolean committed, JobState expectedState) {
    cluster.submitJob(createWrite(4, 1));
    cluster.completeBatches(_ -> true);
    Command.RunTransaction first = cluster.getLastTransaction();
    cluster.handleEvent(new Event.CancelJob(1, ManualCluster.JOB_ID));
    cluster.interruptTransaction();
    cluster.replaceLeader();
    assertThat(cluster.getStatus().state()).isEqualTo(JobState.COMMITTING);
    assertThat(cluster.getCommands(Command.CleanJob.class)).isEmpty();

    Command.RunTransaction repeated = cluster.getLastTransaction();
    if (committed) {
      cluster.completeCommit();
    } else {
      cluster.abortTransaction(ErrorCode.COMMIT_CONFLICT);
    }
    assertThat(repeated.isInherited()).isTrue();
    assertThat(repeated.getUri()).isEqualTo(first.getUri());
    assertThat(cluster.getStatus().state()).isEqualTo(expectedState);
    assertThat(cluster.getCommands(Command.CleanJob.class).getFirst().job().commits())
        .hasSize(committed ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({"false, 1800", "true, 60"})
  void anUndecidedCommitEndsTheJobAfterItsTimeout(boolean cancels, int timeoutSeconds) {
    cluster.submitJob(createWrite(4, 1));
    cluster.completeBatches(_ -> true);
    Command.RunTransaction first = cluster.getLastTransaction();
    if (cancels) {
      cluster.handleEvent(new Event.CancelJob(1, ManualCluster.JOB_ID));
    }

    for (long delayMillis : List.of(timeoutSeconds * 1000L - 1000, 1000L, 0L)) {
      assertThat(cluster.getStatus().state()).isEqualTo(JobState.COMMITTING);
      cluster.interruptTransaction();
      cluster.advanceTime(delayMillis);
    }

    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(cluster.getCommands(Command.CleanJob.class).getFirst().job().transactionUris())
        .containsExactly(first.getUri());
  }

  /** The S3 client repeats a request for about 40 s before an attempt fails. */
  @Test
  @KnownIssue(
      category = KnownIssue.Category.SLOW_RECOVERY,
      trigger =
          "A job is cancelled while its commit or the publication of its export waits for an unavailable store",
      effect =
          "It ends with `OUTCOME_UNKNOWN` after up to about 3 minutes instead of [60 s](transactions.md#unknown-outcomes)")
  @ExpectedToFail(
      value = "The timeout starts at the first failed attempt, and ends no running one",
      withExceptions = AssertionError.class)
  void cancelledCommitEndsAfterItsTimeoutDespiteSlowAttempts() {
    cluster.submitJob(createWrite(4, 1));
    cluster.completeBatches(_ -> true);
    cluster.handleEvent(new Event.CancelJob(1, ManualCluster.JOB_ID));

    cluster.advanceTime(40_000);
    cluster.interruptTransaction();
    cluster.advanceTime(21_000);

    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void theEndIsInvisibleUntilItIsDurable() {
    cluster.submitJob(createWrite(4, 1));
    Scheduler scheduler = cluster.getScheduler();

    scheduler.handleEvent(new Event.CancelJob(1, ManualCluster.JOB_ID), 0);

    assertThat(scheduler.takeCommands()).isEmpty();
    assertThat(cluster.getStatus().state()).isEqualTo(JobState.RUNNING);
    cluster.handleEvent(new Event.Tick());
    assertThat(cluster.getStatus().state()).isEqualTo(JobState.CANCELLED);
  }

  @Test
  void aNewLeaderContinuesTheCleanupUntilTheJobIsForgotten() {
    cluster.submitJob(createWrite(4, 1));
    cluster.handleEvent(new Event.CancelJob(1, ManualCluster.JOB_ID));
    cluster.commands.clear();

    cluster.replaceLeader();
    for (int minute = 1; minute <= 61; minute++) {
      assertThat(cluster.getCommands(Command.CleanJob.class)).hasSize(minute);
      cluster.handleEvent(new Event.CleanupFinished(ManualCluster.JOB_ID, true));
      cluster.pauseLeader(60_000);
    }

    assertThat(cluster.getRecords(LogRecord.JobCleaned.class)).hasSize(1);
    cluster.handleEvent(new Event.HistoryWriteFinished(ManualCluster.JOB_ID, true));
    cluster.pauseLeader(24 * 3_600_000);
    assertThat(cluster.getScheduler().getJobIds()).isEmpty();
    cluster.pauseLeader(29L * 24 * 3_600_000);
    assertThat(cluster.getScheduler().createSnapshot()).isEmpty();
  }

  @Test
  void theFirstCleanupPassDoesNotWaitForRepeatedPassesOfOlderJobs() {
    for (String jobId : List.of("a", "b", "c")) {
      cluster.submitJob(jobId, createWrite(4, 1));
    }
    cluster.handleEvent(new Event.CancelJob(1, "a"));
    cluster.handleEvent(new Event.CancelJob(2, "b"));
    cluster.commands.clear();

    cluster.replaceLeader();
    cluster.handleEvent(new Event.CancelJob(3, "c"));
    for (boolean succeeded : List.of(false, true)) {
      cluster.handleEvent(new Event.CleanupFinished("c", succeeded));
      cluster.pauseLeader(60_000);
    }

    assertThat(cluster.getCommands(Command.CleanJob.class))
        .extracting(pass -> pass.job().status().jobId() + (pass.urgent() ? " urgent" : ""))
        .containsExactly("b", "a", "c urgent", "c urgent", "c");
  }

  @Test
  void aJobWithoutWorkersFailsWithThatCause() {
    ManualCluster empty = new ManualCluster(0);
    empty.submitJob(createWrite(4, 1).setSetting("progress.timeout_seconds", "5"));

    empty.advanceTime(5000);

    assertThat(empty.getStatus().errorCode()).isEqualTo(ErrorCode.NO_PROGRESS);
    assertThat(empty.getStatus().errorMessage()).contains("no worker is registered");
  }

  @ParameterizedTest
  @CsvSource({"1,", "0,NO_PROGRESS"})
  void aLongTaskIsProgressWhileItsStepCountRises(int increment, ErrorCode expectedError) {
    cluster.submitJob(createWrite(1, 1).setSetting("progress.timeout_seconds", "4"));
    Assignment assignment = cluster.assignments.getFirst();

    for (int second = 0; second < 20; second++) {
      cluster.advanceTime(1000);
      cluster.reportProgress(assignment, 0, 1 + (long) second * increment);
    }

    assertThat(cluster.getStatus().errorCode()).isEqualTo(expectedError);
  }

  @Test
  void aFailedDiskCostsOnlyTime() {
    cluster.submitJob(createWrite(6000, 3L << 30));

    for (int round = 0; round < 10; round++) {
      failDisks(assignment -> assignment.workerId() == 1);
    }
    cluster.completeBatches(assignment -> assignment.workerId() != 1);
    while (!cluster.assignments.isEmpty()) {
      failDisks(assignment -> assignment.workerId() == 1);
      cluster.completeBatches(assignment -> assignment.workerId() != 1);
    }
    cluster.completeCommit();

    assertThat(cluster.getStatus().state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void aRetryAfterADiskFailureWaitsForAnotherWorker() {
    cluster.submitJob(createWrite(6000, 3L << 30));

    failDisks(assignment -> assignment.workerId() == 1);

    assertThat(cluster.assignments)
        .isNotEmpty()
        .noneMatch(assignment -> assignment.workerId() == 1);
  }

  @Test
  void aJobFailsWithThatCauseWhenAllDisksHaveFailed() {
    cluster.submitJob(createWrite(1, 1));

    for (int second = 0; second < 29; second++) {
      failDisks(_ -> true);
    }
    assertThat(cluster.getStatus().state()).isEqualTo(JobState.RUNNING);

    for (int second = 0; second < 15; second++) {
      failDisks(_ -> true);
    }

    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.TASK_RETRY_LIMIT_EXCEEDED);
    assertThat(cluster.getStatus().errorMessage()).contains("DISK_FAILED", "Check the disks");
  }

  /** Fails the matching batches, and lets their workers' backoff pass. */
  private void failDisks(Predicate<Assignment> filter) {
    for (Assignment assignment : cluster.assignments.stream().filter(filter).toList()) {
      cluster.reportFailure(assignment, ErrorCode.DISK_FAILED);
    }
    cluster.advanceTime(1000);
  }

  @Test
  void aMalformedPlanFailsOnlyItsJob() {
    StageGraphBuilder plan = new StageGraphBuilder(4);
    plan.addStage(DETERMINISTIC);
    plan.addStage(DETERMINISTIC, 1).setTaskCount(5).writeTable("output", 0);
    cluster.submitJob(plan);

    cluster.completeBatches(_ -> true);
    cluster.replaceLeader();

    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.INTERNAL);
  }

  @Test
  void batchesShrinkAndOneWaitsOnEachWorker() {
    cluster.submitJob(createWrite(6000, 3L << 30));
    assertThat(cluster.assignments).hasSize(4 * (2 + 1));

    cluster.completeBatches(_ -> true);

    List<Integer> sizes =
        cluster.getMessages(CoordinatorMessage.RunBatch.class).stream()
            .map(run -> run.batch().tasks().getTaskCount())
            .toList();
    assertThat(sizes).hasSizeBetween(40, 100).isSortedAccordingTo(Comparator.reverseOrder());
    assertThat(sizes.getFirst()).isEqualTo(6000 / 16);
    assertThat(sizes.getLast()).isLessThan(20);
  }

  @Test
  void aBatchQueuedBehindSlowOnesMovesToIdleSlots() {
    cluster.submitJob(createWrite(6000, 3L << 30));
    Assignment queued =
        cluster.assignments.stream()
            .filter(assignment -> assignment.workerId() == 1)
            .toList()
            .getLast();

    cluster.completeBatches(assignment -> assignment.workerId() != 1);

    assertThat(cluster.getMessages(CoordinatorMessage.CancelBatch.class))
        .containsExactly(new CoordinatorMessage.CancelBatch(queued.getBatch()));
    assertThat(cluster.getStage(1).completedTaskCount() + cluster.getStage(1).runningTaskCount())
        .isEqualTo(6000);
  }

  @Test
  void aReplacementWorkerGetsSmallBatches() {
    cluster.submitJob(createWrite(6000, 3L << 30));
    cluster.reportSuccess(cluster.getAssignmentOn(1));
    cluster.reportSuccess(cluster.getAssignmentOn(1));
    int usualTaskCount = cluster.assignments.getLast().getBatch().tasks().getTaskCount();

    long workerId = cluster.addWorker();

    assertThat(cluster.getAssignmentOn(workerId).getBatch().tasks().getTaskCount())
        .isLessThan(usualTaskCount / 3);
  }

  @Test
  void aReplacementWorkersLastBatchIsDuplicatedWithoutTheStragglerDelay() {
    cluster.advanceTime(5000);
    long workerId = cluster.addWorker();
    cluster.submitJob(createWrite(6000, 3L << 30));
    Assignment old = cluster.getAssignmentOn(1);
    Assignment recent = cluster.getAssignmentOn(workerId);
    cluster.completeBatches(assignment -> !assignment.equals(old) && !assignment.equals(recent));

    cluster.advanceTime(250);

    assertThat(cluster.assignments)
        .extracting(assignment -> assignment.getBatch().tasks())
        .containsExactly(
            old.getBatch().tasks(), recent.getBatch().tasks(), recent.getBatch().tasks());
  }

  @Test
  void ofTwoBusyBatchesOnlyTheOneOnASlowProcessorIsDuplicated() {
    cluster.submitJob(createWrite(6000, 3L << 30));
    Assignment heavy = cluster.getAssignmentOn(1);
    Assignment slow = cluster.getAssignmentOn(2);
    cluster.completeBatches(assignment -> !assignment.equals(heavy) && !assignment.equals(slow));

    for (long heartbeat = 1; heartbeat <= 8; heartbeat++) {
      cluster.reportProgress(heavy, heartbeat * 250_000_000, heartbeat * 100);
      cluster.reportProgress(slow, heartbeat * 250_000_000, heartbeat * 5);
      cluster.advanceTime(250);
    }

    assertThat(cluster.assignments)
        .extracting(assignment -> assignment.getBatch().tasks())
        .containsExactly(
            heavy.getBatch().tasks(), slow.getBatch().tasks(), slow.getBatch().tasks());
  }

  @Test
  void anOversizedPartitionIsSplitAndRunsFirst() {
    StageGraphBuilder plan = new StageGraphBuilder(100);
    plan.addStage(DETERMINISTIC);
    plan.addStage(DETERMINISTIC).addInput(new StageInput(1, false, true)).writeTable("output", 0);
    cluster.submitJob(plan);
    long[] partitionBytes = new long[100];
    Arrays.fill(partitionBytes, 100_000);
    partitionBytes[42] = 5_000_000;
    while (cluster.assignments.getFirst().getStageId() == 1) {
      Assignment assignment = cluster.assignments.getFirst();
      int taskCount = assignment.getBatch().tasks().getTaskCount();
      cluster.reportSuccess(
          assignment,
          new TaskResults(new long[taskCount], new long[taskCount]),
          PartitionSizes.summarize(partitionBytes));
    }

    assertThat(cluster.getStage(2).skewSplitCount()).isGreaterThanOrEqualTo(7);
    assertThat(cluster.assignments.subList(0, 8))
        .allMatch(assignment -> assignment.run().getPartitions().equals(new TaskRange(42, 43)));
  }

  @Test
  void aSmallJobStartsAtOnceBesideALargeOne() {
    cluster.submitJob("large", createWrite(6000, 30L << 30));

    cluster.submitJob(createWrite(2, 1000));

    assertThat(
            cluster.assignments.stream()
                .filter(
                    assignment ->
                        assignment.getBatch().stage().jobId().equals(ManualCluster.JOB_ID)))
        .hasSize(2)
        .allMatch(assignment -> assignment.run().immediate());
  }

  @Test
  void aSmallStageStartsAtOnceBesideALargeOne() {
    StageGraphBuilder plan = new StageGraphBuilder(6000);
    plan.addStage(DETERMINISTIC).setEstimatedBytes(30L << 30);
    plan.addStage(DETERMINISTIC).setTaskCount(1).setEstimatedBytes(1000);
    plan.addStage(DETERMINISTIC)
        .setTaskCount(1)
        .setEstimatedBytes(1000)
        .addInput(new StageInput(2, true, false));
    plan.addStage(DETERMINISTIC, 1, 3).writeTable("output", 0);
    cluster.submitJob(plan);

    cluster.completeBatches(assignment -> assignment.getStageId() == 2);
    cluster.completeBatches(
        assignment -> assignment.getStageId() == 3 && assignment.run().immediate());

    assertThat(cluster.getStage(3).completedTaskCount()).isEqualTo(1);
  }

  @Test
  void twoLargeJobsConvergeToEqualShares() {
    cluster.submitJob("first", createWrite(6000, 30L << 30));
    cluster.submitJob("second", createWrite(6000, 30L << 30));

    for (int index = 0; index < 12; index++) {
      cluster.reportSuccess(cluster.assignments.getFirst());
    }

    assertThat(
            cluster.assignments.stream()
                .collect(
                    Collectors.groupingBy(
                        assignment -> assignment.getBatch().stage().jobId(),
                        Collectors.counting())))
        .isEqualTo(Map.of("first", 6L, "second", 6L));
  }
}
