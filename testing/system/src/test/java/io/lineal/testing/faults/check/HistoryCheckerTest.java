package io.lineal.testing.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobState;
import io.lineal.core.error.ErrorCode;
import io.lineal.testing.faults.history.CommitFaultKind;
import io.lineal.testing.faults.history.History;
import io.lineal.testing.faults.history.HistoryEvent;
import io.lineal.testing.faults.history.HistoryEvent.*;
import io.lineal.testing.faults.history.HistoryEvent.ClusterStart;
import io.lineal.testing.faults.history.HistoryEvent.CommitFault;
import io.lineal.testing.faults.history.HistoryEvent.Fault;
import io.lineal.testing.faults.history.HistoryEvent.FaultEnd;
import io.lineal.testing.faults.history.HistoryEvent.GatewayReply;
import io.lineal.testing.faults.history.HistoryEvent.RecoveryRefusal;
import io.lineal.testing.faults.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test changes a valid history in one way, and expects the checker to report it. */
class HistoryCheckerTest {
  private static final ExpectedOutput OVERWRITE =
      new ExpectedOutput("t", false, true, 10, "77", Map.of());
  private static final ExpectedOutput APPEND =
      new ExpectedOutput("log", true, false, 10, "77", Map.of());

  private final List<HistoryEvent> events = new ArrayList<>();

  /** Jobs 1 and 2 run one after the other, and each writes both tables. */
  @BeforeEach
  void createValidHistory() {
    for (int marker = 1; marker <= 2; marker++) {
      addJob(marker, JobState.SUCCEEDED, null, "t", "log");
      long timeMillis = 100L * marker + 20;
      events.add(
          new TableRead(timeMillis, timeMillis + 1, "t", marker, List.of(createRows(marker))));
      events.add(
          new TableRead(
              timeMillis,
              timeMillis + 1,
              "log",
              marker,
              LongStream.rangeClosed(1, marker).mapToObj(HistoryCheckerTest::createRows).toList()));
    }
    events.add(new FileScan(100_000, true, List.of()));
  }

  @Test
  void acceptsValidHistoryAfterFileRoundTrip(@TempDir Path directory) throws IOException {
    events.add(new ClusterStart(3));
    addJob(3, JobState.FAILED, ErrorCode.ROLLBACK_LIMIT_EXCEEDED);
    events.add(new Fault(305, "KILL_WORKER", List.of("w0", "w1", "w2", "w3")));
    events.add(new FaultEnd(306, "KILL_WORKER"));
    addJob(4, JobState.CANCELLED, ErrorCode.CANCELLED);
    events.add(new CancelRequest(405, 4));
    events.add(new FileScan(1000, false, List.of("checkpoints/job-1/0")));
    // This read overlaps job 2, so it may return the earlier version.
    events.add(new TableRead(205, 230, "t", 1, List.of(createRows(1))));
    try (HistoryFile file = new HistoryFile(directory.resolve("history.jsonl"))) {
      events.forEach(file::recordEvent);
    }
    List<HistoryEvent> readEvents = HistoryFile.readEvents(directory.resolve("history.jsonl"));
    assertThat(readEvents).isEqualTo(events);
    assertThat(HistoryChecker.findViolations(new History(readEvents))).isEmpty();
  }

  @Test
  void rejectsMixedAttempts() {
    addRead("t", new JobRows(2, 10, "77", List.of(2L, 9L), "5", Map.of()));
    assertViolation("P1: the outputs of job 2 have attempt tags [2, 9]");
  }

  @Test
  void rejectsOutputsWithDifferentRandomValues() {
    addRead("t", new JobRows(2, 10, "77", List.of(2L), "6", Map.of()));
    assertViolation("P1: the outputs of job 2 have different sums");
  }

  @Test
  void rejectsMissingAttemptTags() {
    addRead("t", new JobRows(2, 10, "77", List.of(), "5", Map.of()));
    assertViolation("P1: job 2 in version 3 of t has no attempt tag");
  }

  @ParameterizedTest
  @CsvSource({"9,77", "20,154", "10,78"})
  void rejectsLostDuplicatedAndChangedRows(long rowCount, String checksum) {
    addRead("t", new JobRows(2, rowCount, checksum, List.of(2L), "5", Map.of()));
    assertViolation("P2: job 2 in version 3 of t has " + rowCount + " rows");
  }

  @Test
  void rejectsSecondJobForOneSubmissionKey() {
    events.add(new Acknowledgement(300, 2, "other"));
    assertViolation("P2: the submission key of job 2");
  }

  @Test
  void rejectsMixedRead() {
    addRead("t", createRows(1), createRows(2));
    assertViolation("P3: job 1 in version 3 of t is mixed");
  }

  @Test
  void rejectsVisibleRowsOfFailedJob() {
    addJob(3, JobState.FAILED, ErrorCode.NO_PROGRESS);
    addRead("t", createRows(3));
    assertViolation("P3: job 3 in version 3 of t is visible");
  }

  @Test
  void rejectsLostOverwrite() {
    addRead("t", createRows(1));
    assertViolation("P3: version 3 of t lacks the earlier commit of job 2");
  }

  @Test
  void rejectsLostAppend() {
    addRead("log", createRows(2));
    assertViolation("P3: version 3 of log lacks the earlier commit of job 1");
  }

  /** Job 2 commits at time 210. */
  @ParameterizedTest
  @CsvSource({"RANDOM_MERGE,205,", "RANDOM_MERGE,300,P4: job 3", "APPEND,205,P4: job 3"})
  void acceptsAConflictOnlyOfARowChangeWithAConcurrentCommit(
      String workload, long submitMillis, @Nullable String violation) {
    events.add(new Submission(submitMillis, 3, workload, Map.of(), List.of(APPEND), null));
    events.add(
        new Outcome(
            310,
            3,
            JobState.FAILED,
            ErrorCode.COMMIT_CONFLICT,
            "cause",
            List.of(),
            Map.of(),
            List.of()));
    assertViolation(violation);
  }

  @Test
  void rejectsDecreasingVersion() {
    events.add(new TableRead(900, 901, "t", 1, List.of(createRows(2))));
    assertViolation("P3: table t went back from version 2 to 1");
    assertViolation("P3: the rows of version 1 of t changed");
  }

  @Test
  void rejectsUnreadableTable() {
    events.add(new ReadFailure(900, "t", "a data file is missing"));
    assertViolation("P3: table t was unreadable");
  }

  @ParameterizedTest
  @CsvSource({"61000,false,checkpoints/job-1/0", "300,true,worker-0/7.segment"})
  void rejectsStrayFiles(long timeMillis, boolean last, String file) {
    events.add(new FileScan(timeMillis, last, List.of(file)));
    assertViolation("P3: stray file " + file);
  }

  @Test
  void rejectsABlockedTransactionThatIsNeverCompleted() {
    addJob(3, JobState.FAILED, ErrorCode.TRANSACTION_BLOCKED, "t");
    addRead("t", createRows(3));
    events.add(new CommitFault(305, 306, CommitFaultKind.DELAY_COMMIT, "log"));
    assertViolation("P3: the blocked transaction of job 3 never published [log]");
    addRead("log", createRows(1), createRows(2), createRows(3));
    assertViolation(null);
    events.add(new FileScan(950, true, List.of("log/job-3/0")));
    assertViolation("P3: stray file log/job-3/0");
  }

  @Test
  void acceptsARecoveryOnlyOfAnInterruptedTransaction() {
    addJob(3, JobState.FAILED, ErrorCode.TRANSACTION_BLOCKED, "t");
    addRead("t", createRows(3));
    addRead("log", createRows(1), createRows(2), createRows(3));
    events.add(new CommitFault(305, 306, CommitFaultKind.DELAY_COMMIT, "log"));
    events.add(new RecoveryRefusal(4, "Job job-3 was interrupted"));
    assertViolation(null);
    events.add(new RecoveryRefusal(4, "Job job-2 was interrupted"));
    assertViolation("P4: job 4 was refused without an interrupted transaction");
  }

  @Test
  void rejectsAnAttachmentToAnotherSubmissionsJob() {
    events.add(new Submission(300, 3, "test", Map.of(), List.of(), null));
    events.add(new Acknowledgement(301, 3, "job-2"));
    assertViolation("P2: job 3 attached to [job-2]");
  }

  @Test
  void rejectsHistoryWithoutLastScan() {
    events.removeLast();
    assertViolation("P3: the history has no last scan");
  }

  @Test
  void rejectsSuccessThatNoReaderSaw() {
    addJob(3, JobState.SUCCEEDED, null, "t", "log");
    assertViolation("P4: job 3 reported output t, which no reader saw");
  }

  @Test
  void rejectsSuccessWithMissingOutput() {
    addJob(3, JobState.SUCCEEDED, null, "t");
    assertViolation("P4: job 3 is SUCCEEDED with outputs [t]");
  }

  @ParameterizedTest
  @CsvSource({"FAILED,", "FAILED,INTERNAL", "FAILED,CORRUPT_INPUT", "CANCELLED,CANCELLED"})
  void rejectsEndWithoutValidCause(JobState state, @Nullable ErrorCode errorCode) {
    addJob(3, state, errorCode);
    assertViolation("P4: job 3 is " + state + " without a valid cause");
  }

  /** The job runs from 100 s for {@code jobSeconds}, and each fault lasts 5 s. */
  @ParameterizedTest
  @CsvSource({
    "ACCESS_DENIED, auto, 3, 10, BAD_CREDENTIALS, 1, 101, false",
    "ACCESS_DENIED, auto, 3, 10, BAD_CREDENTIALS, 2, 101, true",
    "ACCESS_DENIED, auto, 3, 10, BAD_CREDENTIALS, 2, 50, false",
    "ACCESS_DENIED, auto, 1, 10, BAD_CREDENTIALS, 1, 97, true",
    "ACCESS_DENIED, auto, 3, 10, KILL_WORKER, 2, 101, false",
    "ROLLBACK_LIMIT_EXCEEDED, auto, 3, 10, KILL_WORKER, 4, 101, true",
    "ROLLBACK_LIMIT_EXCEEDED, auto, 3, 10, KILL_WORKER, 3, 101, false",
    "ROLLBACK_LIMIT_EXCEEDED, auto, 3, 10, KILL_WORKER, 4, 50, false",
    "ROLLBACK_LIMIT_EXCEEDED, auto, 3, 10, KILL_WORKER, 4, 111, false",
    "ROLLBACK_LIMIT_EXCEEDED, always, 3, 10, KILL_WORKER, 4, 101, false",
    "ROLLBACK_LIMIT_EXCEEDED, auto, , 10, KILL_WORKER, 0, 0, true",
    "CONSUMER_ALREADY_COMMITTED, never, 3, 10, KILL_WORKER, 1, 101, false",
    "TASK_RETRY_LIMIT_EXCEEDED, auto, 3, 10, KILL_WORKER, 1, 101, false",
    "TASK_RETRY_LIMIT_EXCEEDED, auto, 3, 10, KILL_WORKER, 10, 101, true",
    "NO_PROGRESS, auto, 3, 10, PAUSE_STORE, 1, 101, false",
    "NO_PROGRESS, auto, 3, 1800, PAUSE_STORE, 0, 0, false",
    "NO_PROGRESS, auto, 3, 1800, PAUSE_STORE, 1, 101, true"
  })
  void acceptsAnErrorOnlyIfFaultsExplainIt(
      ErrorCode code,
      String mode,
      @Nullable Integer workerCount,
      long jobSeconds,
      String faultKind,
      int faultCount,
      long faultSeconds,
      boolean isExplained) {
    events.add(new ClusterStart(workerCount));
    events.add(new Submission(100_000, 3, "test", Map.of("checkpoint", mode), List.of(), null));
    events.add(
        new Outcome(
            100_000 + 1000 * jobSeconds,
            3,
            JobState.FAILED,
            code,
            "cause",
            List.of(),
            Map.of(),
            List.of()));
    for (int index = 0; index < faultCount; index++) {
      events.add(new Fault(1000 * faultSeconds, faultKind, List.of("worker-" + index)));
      events.add(new FaultEnd(1000 * (faultSeconds + 5), faultKind));
    }
    assertViolation(isExplained ? null : "P4: job 3 is FAILED without a valid cause");
  }

  @Test
  void acceptsAFailureAfterACommitOnlyWithAFault() {
    addJob(3, JobState.FAILED, ErrorCode.CONSUMER_ALREADY_COMMITTED, "t");
    addRead("t", createRows(3));
    assertViolation("P4: job 3 is FAILED without a valid cause");
    events.add(new Fault(305, "KILL_WORKER", List.of("worker-0")));
    assertViolation(null);
  }

  @Test
  void rejectsARollbackWithoutAFault() {
    events.add(new Submission(300, 3, "test", Map.of("checkpoint", "never"), List.of(), null));
    events.add(
        new Outcome(
            310,
            3,
            JobState.SUCCEEDED,
            null,
            null,
            List.of(),
            Map.of(),
            List.of("ROLLBACK: worker w was lost")));
    assertViolation("P1: no fault explains a rollback of job 3");
    events.add(new Fault(305, "KILL_WORKER", List.of("worker-0")));
    assertViolation(null);
  }

  @ParameterizedTest
  @CsvSource({"1, 2, ", "2, 1, P1: job 3 rolled back one stage 2 times", "2, 2, "})
  void eachRollbackOfAStageNeedsItsOwnLoss(
      int rollbackCount, int killCount, @Nullable String violation) {
    List<String> timeline =
        new ArrayList<>(Collections.nCopies(rollbackCount, "ROLLBACK: because stage 2 is RANDOM"));
    timeline.add("ROLLBACK: because stage 4 is RANDOM");
    events.add(new Submission(300, 3, "test", Map.of(), List.of(), null));
    events.add(new Outcome(310, 3, JobState.SUCCEEDED, null, null, List.of(), Map.of(), timeline));
    events.addAll(Collections.nCopies(killCount, new Fault(305, "KILL_WORKER", List.of("w"))));
    assertViolation(violation);
  }

  @Test
  void rejectsADiskFailureUnderExhaustedDescriptors() {
    List<String> timeline = List.of("BATCH_FAILED: failed with DISK_FAILED");
    events.add(new Submission(300, 3, "test", Map.of(), List.of(), null));
    events.add(new Outcome(310, 3, JobState.SUCCEEDED, null, null, List.of(), Map.of(), timeline));
    events.add(new Fault(305, "EXHAUSTED_DESCRIPTORS", List.of("w")));
    assertViolation("P4: job 3 blamed an undamaged disk");
  }

  /** Job 3 runs from 300 to 310, and has published t. */
  @ParameterizedTest
  @CsvSource({
    "COMPACT_AND_EXPIRE, log, 305, 306, true",
    "COMPACT_AND_EXPIRE, log, 200, 299, false",
    "COMPACT_AND_EXPIRE, t, 305, 306, false",
    "DELAY_COMMIT, log, 305, 306, true",
    "COMPACT_TABLE, log, 305, 306, false",
    "EXPIRE_SNAPSHOTS, log, 305, 306, false",
    "REPLACE_COMMIT_REPLIES, '', 305, 306, false",
    "RESTORE_OLD_LOG, '', 305, 306, false",
    "UNMOUNT_WAREHOUSE, '', 305, 20000, false",
    "UNMOUNT_WAREHOUSE, '', 305, 20305, true"
  })
  void acceptsAnUnknownOutcomeOnlyOfAnUndecidableCommit(
      CommitFaultKind kind, String table, long startMillis, long endMillis, boolean isExplained) {
    addJob(3, JobState.FAILED, ErrorCode.OUTCOME_UNKNOWN, "t");
    addRead("t", createRows(3));
    events.add(new CommitFault(startMillis, endMillis, kind, table));
    assertViolation(isExplained ? null : "P4: job 3 is FAILED without a valid cause");
  }

  @ParameterizedTest
  @CsvSource({
    "DELAY_COMMIT, log, true",
    "DELAY_COMMIT, t, false",
    "COMPACT_AND_EXPIRE, log, false",
    "REPLACE_COMMIT_REPLIES, '', false"
  })
  void acceptsABlockedTransactionOnlyIfARemainingCommitWasDelayed(
      CommitFaultKind kind, String table, boolean isExplained) {
    addJob(3, JobState.FAILED, ErrorCode.TRANSACTION_BLOCKED, "t");
    addRead("t", createRows(3));
    addRead("log", createRows(1), createRows(2), createRows(3));
    events.add(new CommitFault(305, 306, kind, table));
    assertViolation(isExplained ? null : "P4: job 3 is FAILED without a valid cause");
  }

  @ParameterizedTest
  @CsvSource({"UNMOUNT_STATE", "UNMOUNT_WAREHOUSE"})
  void unmountExplainsNoDenial(CommitFaultKind kind) {
    addJob(3, JobState.FAILED, ErrorCode.ACCESS_DENIED, "t");
    addRead("t", createRows(3));
    events.add(new CommitFault(305, 306, kind, ""));
    assertViolation("P4: job 3 is FAILED without a valid cause");
  }

  @Test
  void anUndecidedCommitMayBeVisibleButNeverVanishes() {
    addJob(3, JobState.FAILED, ErrorCode.OUTCOME_UNKNOWN, "t");
    events.add(new CommitFault(305, 306, CommitFaultKind.COMPACT_AND_EXPIRE, "log"));
    addRead("t", createRows(3));
    addRead("log", createRows(1), createRows(2), createRows(3));
    assertViolation(null);
    events.add(new TableRead(950, 951, "log", 4, List.of(createRows(1), createRows(2))));
    assertViolation("P3: version 4 of log has lost the rows of job 3");
  }

  @Test
  void rejectsAVisibleOutputAfterTheUndecidedOne() {
    addJob(3, JobState.FAILED, ErrorCode.OUTCOME_UNKNOWN);
    addRead("log", createRows(1), createRows(2), createRows(3));
    assertViolation("P3: job 3 in version 3 of log is visible");
  }

  @ParameterizedTest
  @CsvSource({
    "TABLE_UNSUPPORTED, job-3, 400, true, false, true",
    "TABLE_NOT_FOUND, job-3, 404, true, false, true",
    "TABLE_NOT_FOUND, job-3, 400, true, false, false",
    "TABLE_UNSUPPORTED, job-2, 400, true, false, false",
    "TABLE_UNSUPPORTED, job-3, 400, false, false, false",
    "TABLE_UNSUPPORTED, job-3, 400, true, true, false",
    "TABLE_UNSUPPORTED, job-3, 429, true, false, false",
    "TABLE_UNSUPPORTED, job-3, 500, true, false, false",
    "ACCESS_DENIED, job-3, 403, true, false, false"
  })
  void acceptsARefusalOnlyFromTheCatalog(
      ErrorCode code,
      String jobId,
      int status,
      boolean isCatalogError,
      boolean isApplied,
      boolean isExplained) {
    addJob(3, JobState.FAILED, code);
    events.add(new GatewayReply(jobId, status, isCatalogError, isApplied));
    assertViolation(isExplained ? null : "P4: job 3 is FAILED without a valid cause");
  }

  /** Ten jobs take 10 s each without a fault. */
  @ParameterizedTest
  @CsvSource({
    "25, KILL_WORKER, 1, auto,",
    "26, KILL_WORKER, 1, auto, P5: job 13 took 26000 ms",
    "26, KILL_WORKER, 2, auto,",
    "26, KILL_WORKER, 1, never,",
    "26, KILL_LEADER, 1, auto,"
  })
  void boundsTheSlowdownByKillsAtThePromisedRate(
      long seconds, String faultKind, int faultCount, String mode, @Nullable String violation) {
    events.add(new ClusterStart(20));
    for (long marker = 3; marker <= 13; marker++) {
      long startMillis = 100_000 * marker;
      long endMillis = startMillis + 1000 * (marker == 13 ? seconds : 10);
      events.add(
          new Submission(startMillis, marker, "long", Map.of("checkpoint", mode), List.of(), null));
      events.add(
          new Outcome(
              endMillis, marker, JobState.SUCCEEDED, null, null, List.of(), Map.of(), List.of()));
    }
    events.addAll(Collections.nCopies(faultCount, new Fault(1_301_000, faultKind, List.of("w"))));
    assertViolation(violation);
  }

  @Test
  void rejectsJobWithoutOutcome() {
    events.add(new Submission(300, 3, "test", Map.of(), List.of(OVERWRITE), null));
    assertViolation("P4: job 3 [] has no outcome");
  }

  @ParameterizedTest
  @CsvSource({
    "auto, ROLLBACK: task 4 has another fingerprint, P2: a deterministic task of job 3,",
    "always, ROLLBACK: worker w was lost, P1: no fault explains a rollback of job 3, DAMAGE_CHECKPOINTS",
    "auto, BATCH_FAILED: failed with INTERNAL, P4: job 3 had an internal error,",
    "auto, BATCH_FAILED: failed with DISK_FAILED, P4: job 3 blamed an undamaged disk, DAMAGE_WORKER_FILES"
  })
  void rejectsRecoveryThatNoFaultExplains(
      String mode, String entry, String violation, @Nullable String explainingFault) {
    events.add(new Submission(5000, 3, "test", Map.of("checkpoint", mode), List.of(), null));
    events.add(
        new Outcome(5010, 3, JobState.SUCCEEDED, null, null, List.of(), Map.of(), List.of(entry)));
    events.add(new Fault(5005, "KILL_WORKER", List.of()));
    assertViolation(violation);
    if (explainingFault != null) {
      events.add(new Fault(3000, explainingFault, List.of()));
      events.add(new Fault(5020, explainingFault, List.of()));
      assertViolation(violation);
      events.add(new Fault(5005, explainingFault, List.of()));
      assertThat(HistoryChecker.findViolations(new History(events))).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "SUCCEEDED, 10, 77, 3, ,",
    "CANCELLED, 0, 0, 3, RESULT_UNAVAILABLE,",
    "SUCCEEDED, 11, 77, 3, , P2: the result of job 3 has 11 rows",
    "SUCCEEDED, 10, 78, 3, , P2: the result of job 3 has 10 rows",
    "SUCCEEDED, 10, 77, 9, , P1: the outputs of job 3 have attempt tags",
    "SUCCEEDED, 0, 0, 3, , P4: job 3 is SUCCEEDED with the result",
    "SUCCEEDED, 10, 77, 3, RESULT_UNAVAILABLE, P4: job 3 is SUCCEEDED with the result",
    "CANCELLED, 10, 77, 3, , P4: job 3 is CANCELLED with the result"
  })
  void acceptsOnlyWholeResultOfSuccessfulQuery(
      JobState state,
      long rowCount,
      String checksum,
      long secondTag,
      @Nullable ErrorCode errorCode,
      @Nullable String violation) {
    events.add(new Submission(300, 3, "test", Map.of(), List.of(), OVERWRITE));
    events.add(new CancelRequest(305, 3));
    events.add(new Outcome(310, 3, state, null, null, List.of(), Map.of(), List.of()));
    assertViolation("P4: job 3 is " + state + " with the result null");
    JobRows rows = new JobRows(3, rowCount, checksum, List.of(3L, secondTag), null, Map.of());
    events.add(
        new ResultRead(320, 330, 3, rowCount == 0 ? List.of() : List.of(rows), errorCode, null));
    assertViolation(violation);
  }

  @ParameterizedTest
  @CsvSource({
    "300, 137, true,",
    "300, 137, false,",
    "300, 143, false,",
    "300, 3, false,",
    "300, 3, true, P3: job 3 in version 3 of t is visible",
    "300, 143, true, P3: job 3 in version 3 of t is visible",
    "150, 137, true, P3: version 3 of t lacks the earlier commit of job 2",
    "300, 0, false, P4: job 3 exited with code 0"
  })
  void acceptsUnreportedCommitOnlyFromKilledRun(
      long exitMillis, int exitCode, boolean visible, @Nullable String violation) {
    events.add(new Submission(exitMillis - 1, 3, "test", Map.of(), List.of(OVERWRITE), null));
    events.add(
        new Fault(exitMillis, exitCode == 137 ? "KILL_RUN" : "TERMINATE_RUN", List.of("run-3")));
    events.add(new RunExit(exitMillis, 3, exitCode));
    if (visible) {
      addRead("t", createRows(3));
    }
    assertViolation(violation);
  }

  @ParameterizedTest
  @CsvSource({
    "137, PAUSE_RUN, run-3",
    "137, KILL_RUN, run-2",
    "143, KILL_RUN, run-3",
    "3, TERMINATE_RUN, run-2"
  })
  void rejectsExitCodeOfASignalThatTheRunDidNotGet(int exitCode, String faultKind, String target) {
    events.add(new Submission(300, 3, "test", Map.of(), List.of(OVERWRITE), null));
    events.add(new Fault(305, faultKind, List.of(target)));
    events.add(new RunExit(310, 3, exitCode));
    assertViolation("P4: job 3 exited with code " + exitCode);
  }

  @Test
  void rejectsExitCodeThatContradictsReport() {
    events.add(new RunExit(210, 2, 1));
    assertViolation("P4: job 2 exited with code 1, and reported state SUCCEEDED");
  }

  /**
   * Job 3 overwrites partitions a and b, job 4 appends to b and c, and job 5 overwrites b. In a
   * version, {@code b4} is the output of job 4 in partition b, and {@code b4!} has wrong rows.
   */
  @ParameterizedTest
  @CsvSource({
    "a3 b3 b4 c4, a3 b5 c4, 3,",
    "a3 b3 b4 c4, a3 b5 c4, 2, P3: a read of p lacks the earlier commit of job 5",
    "a3 b4 c4, a3 b5 c4, 3, P3: version 2 of p is not one commit",
    "a3 b3 b4, a3 b5 c4, 3, P3: version 2 of p is not one commit",
    "a3 b3 b4 c4, a3 b4 b5 c4, 3, P3: version 3 of p is not one commit",
    "a3 b3 b4 c4, a3 b5, 3, P3: version 3 of p is not one commit",
    "a3 b3 b4 c4, a3 b5! c4, 3, P3: version 3 of p is not one commit",
    "a3 b3 b4 c4, a3 b3 b4 c4, 3, P3: version 3 of p is not one commit"
  })
  void acceptsOnlySerialCommitsToPartitions(
      String secondVersion, String thirdVersion, int lastReadVersion, @Nullable String violation) {
    List<String> versions = List.of("a3 b3", secondVersion, thirdVersion);
    List<Map<String, String>> partitions =
        List.of(Map.of("a", "", "b", ""), Map.of("b", "", "c", ""), Map.of("b", ""));
    for (int version = 1; version <= 3; version++) {
      long marker = version + 2L;
      ExpectedOutput output =
          new ExpectedOutput("p", marker == 4, false, 0, "", partitions.get(version - 1));
      events.add(new Submission(300, marker, "test", Map.of(), List.of(output), null));
      events.add(
          new Outcome(
              310, marker, JobState.SUCCEEDED, null, null, List.of("p"), Map.of(), List.of()));
      events.add(
          new TableRead(
              version == lastReadVersion ? 900 : 0,
              901,
              "p",
              version,
              parsePartitions(versions.get(version - 1))));
    }
    assertViolation(violation);
  }

  private static List<JobRows> parsePartitions(String version) {
    Map<Long, Map<String, String>> partitionsByMarker = new TreeMap<>();
    for (String entry : version.split(" ", -1)) {
      partitionsByMarker
          .computeIfAbsent(Long.valueOf(entry.substring(1, 2)), _ -> new TreeMap<>())
          .put(entry.substring(0, 1), entry.substring(2));
    }
    return partitionsByMarker.entrySet().stream()
        .map(entry -> new JobRows(entry.getKey(), 0, "", List.of(), null, entry.getValue()))
        .toList();
  }

  private void addJob(
      long marker, JobState state, @Nullable ErrorCode errorCode, String... publishedTables) {
    events.add(
        new Submission(100 * marker, marker, "test", Map.of(), List.of(OVERWRITE, APPEND), null));
    events.add(new Acknowledgement(100 * marker + 1, marker, "job-" + marker));
    events.add(
        new Outcome(
            100 * marker + 10,
            marker,
            state,
            errorCode,
            "cause",
            List.of(publishedTables),
            Map.of(),
            List.of()));
  }

  private void addRead(String table, JobRows... jobRows) {
    events.add(new TableRead(900, 901, table, 3, List.of(jobRows)));
  }

  private static JobRows createRows(long marker) {
    return new JobRows(marker, 10, "77", List.of(marker), "5", Map.of());
  }

  /** With a null {@code prefix}, asserts that the history has no violation. */
  private void assertViolation(@Nullable String prefix) {
    List<String> violations = HistoryChecker.findViolations(new History(events));
    if (prefix == null) {
      assertThat(violations).isEmpty();
    } else {
      assertThat(violations).anyMatch(violation -> violation.startsWith(prefix));
    }
  }
}
