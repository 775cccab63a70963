package io.lineal.testing.faults.check;

import com.google.errorprone.annotations.FormatMethod;
import io.lineal.cli.process.ExitCodes;
import io.lineal.client.JobState;
import io.lineal.core.error.ErrorCode;
import io.lineal.testing.faults.history.History;
import io.lineal.testing.faults.history.HistoryEvent.*;
import io.lineal.testing.faults.history.HistoryEvent.Fault;
import io.lineal.testing.faults.workload.Workload;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tests a history against promises P1 to P5. It knows only what clients and readers observed. */
public final class HistoryChecker {
  /** The time from the end of a job until its unpublished files must be gone. */
  public static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(60);

  private static final int SIGTERM_EXIT_CODE = 143;

  private final History history;
  private final List<TableRead> reads;
  private final List<Long> unreportedMarkers;
  private final Set<String> violations = new LinkedHashSet<>();

  private HistoryChecker(History history) {
    this.history = history;
    this.reads = history.getEvents(TableRead.class);
    this.unreportedMarkers =
        history.getSubmissions().stream()
            .map(Submission::marker)
            .filter(
                marker ->
                    history.findOutcome(marker) == null
                        || !history.listUndecidedTables(marker).isEmpty())
            .toList();
  }

  /** Returns one message per violation, which starts with the promise. */
  public static List<String> findViolations(History history) {
    HistoryChecker checker = new HistoryChecker(history);
    for (Submission submission : history.getSubmissions()) {
      checker.checkOutcome(submission);
      checker.checkResult(submission);
      checker.checkAttempts(submission);
      checker.checkRecoveries(submission);
      checker.checkCompletion(submission);
    }
    for (TableRead read : checker.reads) {
      read.jobRows().forEach(rows -> checker.checkRows(read, rows));
      checker.checkRecency(read);
    }
    history
        .getEvents(ReadFailure.class)
        .forEach(
            failure ->
                checker.addViolation(
                    "P3: table %s was unreadable: %s", failure.table(), failure.message()));
    checker.violations.addAll(SubmitChecker.findViolations(history));
    checker.checkPartitionedTables();
    checker.checkCleanup();
    checker.violations.addAll(SlowdownChecker.findViolations(history));
    return List.copyOf(checker.violations);
  }

  private void checkOutcome(Submission submission) {
    long marker = submission.marker();
    List<String> jobIds = history.getJobIds(marker);
    Outcome outcome = history.findOutcome(marker);
    RunExit exit = history.findRunExit(marker);
    if (exit != null && !isValidExitCode(exit, outcome)) {
      addViolation(
          "P4: job %d exited with code %d, and reported state %s",
          marker, exit.exitCode(), outcome == null ? null : outcome.state());
    }
    if (outcome == null) {
      if (exit == null) {
        addViolation("P4: job %d %s has no outcome", marker, jobIds);
      }
      return;
    }
    List<String> tables = submission.outputs().stream().map(ExpectedOutput::table).toList();
    int publishedCount =
        outcome.state() == JobState.SUCCEEDED
            ? tables.size()
            : Math.min(tables.size(), outcome.publishedTables().size());
    if (!outcome.publishedTables().equals(tables.subList(0, publishedCount))) {
      addViolation(
          "P4: job %d is %s with outputs %s of %s",
          marker, outcome.state(), outcome.publishedTables(), tables);
    }
    if (outcome.state() != JobState.SUCCEEDED && !hasNamedCause(outcome)) {
      addViolation(
          "P4: job %d is %s without a valid cause: %s %s",
          marker, outcome.state(), outcome.errorCode(), outcome.errorMessage());
    }
    for (String table : outcome.publishedTables()) {
      if (reads.stream()
          .noneMatch(read -> read.table().equals(table) && containsJob(read, marker))) {
        addViolation("P4: job %d reported output %s, which no reader saw", marker, table);
      }
    }
  }

  /** SIGTERM before the submit cancels the run, or ends a JVM that has no signal handler yet. */
  private boolean isValidExitCode(RunExit exit, @Nullable Outcome outcome) {
    List<String> faultKinds =
        history.getRunFaults(exit.marker()).stream().map(Fault::kind).toList();
    int exitCode = exit.exitCode();
    if (exitCode == History.SIGKILL_EXIT_CODE) {
      return faultKinds.contains("KILL_RUN") || faultKinds.contains("KILL_WORKER");
    }
    if (outcome == null) {
      return faultKinds.contains("TERMINATE_RUN")
          && (exitCode == ExitCodes.CANCELLED || exitCode == SIGTERM_EXIT_CODE);
    }
    return exitCode
        == switch (outcome.state()) {
          case SUCCEEDED -> ExitCodes.SUCCESS;
          case CANCELLED -> ExitCodes.CANCELLED;
          default ->
              outcome.errorCode() == ErrorCode.OUTCOME_UNKNOWN
                  ? ExitCodes.OUTCOME_UNKNOWN
                  : ExitCodes.FAILED;
        };
  }

  /** The pages of a successful query are its whole result; any other query has no rows. */
  private void checkResult(Submission job) {
    Outcome outcome = history.findOutcome(job.marker());
    ExpectedOutput expected = job.result();
    if (expected == null || outcome == null) {
      return;
    }
    ResultRead read =
        history.getEvents(ResultRead.class).stream()
            .filter(event -> event.marker() == job.marker())
            .findFirst()
            .orElse(null);
    boolean succeeded = outcome.state() == JobState.SUCCEEDED;
    if (read == null
        || read.errorCode() != (succeeded ? null : ErrorCode.RESULT_UNAVAILABLE)
        || !read.jobRows().stream()
            .map(JobRows::marker)
            .toList()
            .equals(succeeded ? List.of(job.marker()) : List.of())) {
      addViolation("P4: job %d is %s with the result %s", job.marker(), outcome.state(), read);
    } else if (succeeded) {
      checkContent("the result of job " + job.marker(), read.jobRows().getFirst(), expected);
    }
  }

  private void checkPartitionedTables() {
    history.getSubmissions().stream()
        .flatMap(job -> job.outputs().stream())
        .filter(output -> !output.partitions().isEmpty())
        .map(ExpectedOutput::table)
        .distinct()
        .forEach(
            table ->
                violations.addAll(
                    PartitionChecker.findViolations(
                        history,
                        table,
                        reads.stream().filter(read -> read.table().equals(table)).toList())));
  }

  private boolean hasNamedCause(Outcome outcome) {
    if (outcome.state() == JobState.CANCELLED) {
      return history.getEvents(CancelRequest.class).stream()
          .anyMatch(request -> request.marker() == outcome.marker());
    }
    if (outcome.errorCode() == ErrorCode.COMMIT_CONFLICT) {
      return hasConcurrentRowChange(outcome);
    }
    return new JobFaults(history, getSubmission(outcome), outcome).explainsError()
        && outcome.errorMessage() != null
        && !outcome.errorMessage().isBlank();
  }

  /** Only a job that rewrites its table may conflict, and only with a commit during its run. */
  private boolean hasConcurrentRowChange(Outcome outcome) {
    Submission job = getSubmission(outcome);
    if (Arrays.stream(Workload.values())
        .noneMatch(workload -> workload.changesRows() && workload.name().equals(job.workload()))) {
      return false;
    }
    String table = job.outputs().getFirst().table();
    return history.getSubmissions().stream()
        .anyMatch(
            other ->
                other.timeMillis() < outcome.timeMillis()
                    && history.getCommitDeadlineMillis(other.marker(), table) >= job.timeMillis()
                    && reads.stream()
                        .anyMatch(
                            read ->
                                read.table().equals(table) && containsJob(read, other.marker())));
  }

  private Submission getSubmission(Outcome outcome) {
    return history.getSubmissions().stream()
        .filter(job -> job.marker() == outcome.marker())
        .findFirst()
        .orElseThrow();
  }

  /** A retry or rollback also repairs the result of a bug, so each needs a fault as its cause. */
  private void checkRecoveries(Submission job) {
    Outcome outcome = history.findOutcome(job.marker());
    if (outcome == null) {
      return;
    }
    JobFaults faults = new JobFaults(history, job, outcome);
    long rollbackCount = JobFaults.countRollbacks(outcome);
    if (faults.explainsRollback() && rollbackCount > faults.getMaxRollbackCount()) {
      addViolation(
          "P1: job %d rolled back one stage %d times, but its faults explain only %d",
          job.marker(), rollbackCount, faults.getMaxRollbackCount());
    }
    for (String entry : outcome.timeline()) {
      if (entry.contains("has another fingerprint") && !faults.isMislabelled()) {
        addViolation("P2: a deterministic task of job %d changed: %s", job.marker(), entry);
      } else if (entry.startsWith("ROLLBACK") && !faults.explainsRollback()) {
        addViolation("P1: no fault explains a rollback of job %d: %s", job.marker(), entry);
      } else if (entry.contains("with DISK_FAILED") && !faults.explainsDiskFailure()) {
        addViolation("P4: job %d blamed an undamaged disk: %s", job.marker(), entry);
      } else if (entry.contains("with INTERNAL")) {
        addViolation("P4: job %d had an internal error: %s", job.marker(), entry);
      }
    }
  }

  /** All reads of all outputs of a job must show the same attempt and the same random values. */
  private void checkAttempts(Submission submission) {
    List<JobRows> jobRows =
        Stream.concat(
                reads.stream().map(TableRead::jobRows),
                history.getEvents(ResultRead.class).stream().map(ResultRead::jobRows))
            .flatMap(List::stream)
            .filter(rows -> rows.marker() == submission.marker())
            .toList();
    List<Long> tags =
        jobRows.stream().flatMap(rows -> rows.attemptTags().stream()).distinct().toList();
    if (tags.size() > 1) {
      addViolation("P1: the outputs of job %d have attempt tags %s", submission.marker(), tags);
    }
    List<String> randomSums =
        jobRows.stream().map(JobRows::randomSum).filter(Objects::nonNull).distinct().toList();
    if (randomSums.size() > 1) {
      addViolation(
          "P1: the outputs of job %d have different sums of random_value: %s",
          submission.marker(), randomSums);
    }
  }

  private void checkRows(TableRead read, JobRows rows) {
    ExpectedOutput expected = history.findExpectedOutput(rows.marker(), read.table());
    String subject =
        "job %d in version %d of %s".formatted(rows.marker(), read.version(), read.table());
    if (expected == null
        || history.getCommitDeadlineMillis(rows.marker(), read.table()) == Long.MAX_VALUE) {
      addViolation("P3: %s is visible, but did not report that output", subject);
      return;
    }
    if (!expected.append() && expected.partitions().isEmpty() && read.jobRows().size() > 1) {
      addViolation("P3: %s is mixed with rows of another job", subject);
    }
    checkContent(subject, rows, expected);
  }

  /**
   * Later jobs replace some rows of a partitioned output, so {@link PartitionChecker} counts them.
   */
  private void checkContent(String subject, JobRows rows, ExpectedOutput expected) {
    if (expected.tagged() && rows.attemptTags().isEmpty()) {
      addViolation("P1: %s has no attempt tag", subject);
    }
    if (expected.partitions().isEmpty()
        && (rows.rowCount() != expected.rowCount()
            || !rows.checksum().equals(expected.checksum()))) {
      addViolation(
          "P2: %s has %d rows with checksum %s; expected %d with %s",
          subject, rows.rowCount(), rows.checksum(), expected.rowCount(), expected.checksum());
    }
  }

  /** A read must reflect every commit and every read that ended before it started. */
  private void checkRecency(TableRead read) {
    for (Submission job : history.getSubmissions()) {
      ExpectedOutput output = history.findExpectedOutput(job.marker(), read.table());
      if (output != null
          && output.partitions().isEmpty()
          && history.getPublishedMillis(job.marker(), read.table()) < read.startMillis()
          && !containsJob(read, job.marker())
          && (output.append() || !canFollowJob(read, job))) {
        addViolation(
            "P3: version %d of %s lacks the earlier commit of job %d",
            read.version(), read.table(), job.marker());
      }
    }
    for (TableRead other : reads) {
      if (!other.table().equals(read.table())) {
        continue;
      }
      if (other.endMillis() < read.startMillis() && other.version() > read.version()) {
        addViolation(
            "P3: table %s went back from version %d to %d",
            read.table(), other.version(), read.version());
      } else if (other.version() == read.version() && !other.jobRows().equals(read.jobRows())) {
        addViolation("P3: the rows of version %d of %s changed", read.version(), read.table());
      } else if (other.version() < read.version()) {
        checkAppendedRowsRemain(other, read);
      }
    }
  }

  /** Covers the commits that no client learned of, which a reader has seen all the same. */
  private void checkAppendedRowsRemain(TableRead earlier, TableRead later) {
    for (long marker : unreportedMarkers) {
      ExpectedOutput output = history.findExpectedOutput(marker, later.table());
      if (output != null
          && output.append()
          && output.partitions().isEmpty()
          && containsJob(earlier, marker)
          && !containsJob(later, marker)) {
        addViolation(
            "P3: version %d of %s has lost the rows of job %d",
            later.version(), later.table(), marker);
      }
    }
  }

  /** Returns whether the read shows an overwrite that can have committed after {@code job}. */
  private boolean canFollowJob(TableRead read, Submission job) {
    return read.jobRows().stream()
        .anyMatch(
            rows ->
                history.getCommitDeadlineMillis(rows.marker(), read.table()) > job.timeMillis());
  }

  private void checkCleanup() {
    List<FileScan> scans = history.getEvents(FileScan.class);
    if (scans.stream().noneMatch(FileScan::last)) {
      addViolation("P3: the history has no last scan for stray files");
    }
    List<Acknowledgement> jobs = history.getEvents(Acknowledgement.class);
    for (FileScan scan : scans) {
      List<String> expiredJobIds =
          jobs.stream()
              .filter(
                  job ->
                      hasEndedBefore(job.marker(), scan.startMillis() - CLEANUP_TIMEOUT.toMillis()))
              .map(Acknowledgement::jobId)
              .toList();
      scan.files().stream()
          .filter(file -> scan.last() || expiredJobIds.stream().anyMatch(file::contains))
          .forEach(file -> addViolation("P3: stray file %s", file));
    }
  }

  /** Once its fault has ended, the next job completes a transaction that has published a table. */
  private void checkCompletion(Submission job) {
    List<String> undecidedTables = history.listUndecidedTables(job.marker());
    Outcome outcome = history.findOutcome(job.marker());
    if (outcome == null
        || outcome.errorCode() != ErrorCode.TRANSACTION_BLOCKED
        || undecidedTables.isEmpty()) {
      return;
    }
    List<String> tables = job.outputs().stream().map(ExpectedOutput::table).toList();
    List<String> missingTables =
        tables.stream()
            .filter(
                table ->
                    reads.stream()
                        .noneMatch(
                            read -> read.table().equals(table) && containsJob(read, job.marker())))
            .toList();
    if (!missingTables.isEmpty() && missingTables.size() < tables.size()) {
      addViolation(
          "P3: the blocked transaction of job %d never published %s", job.marker(), missingTables);
    }
  }

  private boolean hasEndedBefore(long marker, long timeMillis) {
    Outcome outcome = history.findOutcome(marker);
    return outcome != null && outcome.timeMillis() < timeMillis;
  }

  private static boolean containsJob(TableRead read, long marker) {
    return read.jobRows().stream().anyMatch(rows -> rows.marker() == marker);
  }

  @FormatMethod
  private void addViolation(String format, @Nullable Object... arguments) {
    violations.add(String.format(format, arguments));
  }
}
