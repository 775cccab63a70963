package io.lineal.testing.faults.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobState;
import io.lineal.core.error.ErrorCode;
import io.lineal.testing.faults.history.HistoryEvent.*;
import io.lineal.testing.faults.history.HistoryEvent.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test changes a valid history in one way, and expects the checker to report it. */
class HistoryCheckerTest {
  private static final ExpectedOutput OVERWRITE = new ExpectedOutput("t", false, true, 10, "77");
  private static final ExpectedOutput APPEND = new ExpectedOutput("log", true, false, 10, "77");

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
    addJob(3, JobState.FAILED, ErrorCode.ROLLBACK_LIMIT_EXCEEDED);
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
    addRead("t", new JobRows(2, 10, "77", List.of(2L, 9L), "5"));
    assertViolation("P1: the outputs of job 2 have attempt tags [2, 9]");
  }

  @Test
  void rejectsOutputsWithDifferentRandomValues() {
    addRead("t", new JobRows(2, 10, "77", List.of(2L), "6"));
    assertViolation("P1: the outputs of job 2 have different sums");
  }

  @Test
  void rejectsMissingAttemptTags() {
    addRead("t", new JobRows(2, 10, "77", List.of(), "5"));
    assertViolation("P1: job 2 in version 3 of t has no attempt tag");
  }

  @ParameterizedTest
  @CsvSource({"9,77", "20,154", "10,78"})
  void rejectsLostDuplicatedAndChangedRows(long rowCount, String checksum) {
    addRead("t", new JobRows(2, rowCount, checksum, List.of(2L), "5"));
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

  @Test
  void rejectsJobWithoutOutcome() {
    events.add(new Submission(300, 3, "test", Map.of(), List.of(OVERWRITE)));
    assertViolation("P4: job 3 [] has no outcome");
  }

  @ParameterizedTest
  @CsvSource({
    "auto, ROLLBACK: task 4 has another fingerprint, P2: a deterministic task of job 3,",
    "always, ROLLBACK: worker w was lost, P1: job 3 lost a checkpointed segment, DAMAGE_CHECKPOINTS",
    "auto, BATCH_FAILED: failed with INTERNAL, P4: job 3 had an internal error, DAMAGE_WORKER_FILES"
  })
  void rejectsRecoveryThatNoFaultExplains(
      String mode, String entry, String violation, @Nullable String explainingFault) {
    events.add(new Submission(5000, 3, "test", Map.of("checkpoint", mode), List.of()));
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

  private void addJob(
      long marker, JobState state, @Nullable ErrorCode errorCode, String... publishedTables) {
    events.add(new Submission(100 * marker, marker, "test", Map.of(), List.of(OVERWRITE, APPEND)));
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
    return new JobRows(marker, 10, "77", List.of(marker), "5");
  }

  private void assertViolation(String prefix) {
    assertThat(HistoryChecker.findViolations(new History(events)))
        .anyMatch(violation -> violation.startsWith(prefix));
  }
}
