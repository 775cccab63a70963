package io.lineal.testing.faults.check;

import io.lineal.core.plan.Settings;
import io.lineal.core.settings.RecoverySettings;
import io.lineal.testing.faults.history.CommitFaultKind;
import io.lineal.testing.faults.history.FaultKind;
import io.lineal.testing.faults.history.History;
import io.lineal.testing.faults.history.HistoryEvent.ClusterStart;
import io.lineal.testing.faults.history.HistoryEvent.CommitFault;
import io.lineal.testing.faults.history.HistoryEvent.Fault;
import io.lineal.testing.faults.history.HistoryEvent.FaultEnd;
import io.lineal.testing.faults.history.HistoryEvent.GatewayReply;
import io.lineal.testing.faults.history.HistoryEvent.Outcome;
import io.lineal.testing.faults.history.HistoryEvent.Submission;
import io.lineal.testing.faults.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The faults that overlapped one job, and the failures and recoveries that they explain. */
final class JobFaults {
  /** The time after the end of a fault in which the cluster may still react to it. */
  private static final long RECOVERY_MILLIS = 10_000;

  /** A fault is recorded before it acts. */
  private static final long MAX_FAULT_DELAY_MILLIS = 1000;

  /** How long a commit waits for a missing table. */
  private static final long BLOCKED_COMMIT_MILLIS = 20_000;

  private static final Set<Integer> RETRIED_STATUSES = Set.of(401, 403, 408, 409, 419, 429);
  private static final Set<String> PERMANENT_KINDS =
      Set.of("BAD_CREDENTIALS", "UNREACHABLE_STORE", "EXHAUSTED_DESCRIPTORS");
  private static final Pattern LOST_STAGE = Pattern.compile("stage (\\d+) is ");

  private final History history;
  private final Submission job;
  private final Outcome outcome;
  private final List<Fault> faults;
  private final List<CommitFault> commitFaults;
  private final boolean hasUnrecordedFaults;

  /**
   * The product's quorum is a majority of the workers that are present, but never a lone survivor.
   */
  private final int minQuorum;

  JobFaults(History history, Submission job, Outcome outcome) {
    this.history = history;
    this.job = job;
    this.outcome = outcome;
    List<ClusterStart> starts = history.getEvents(ClusterStart.class);
    hasUnrecordedFaults = starts.contains(new ClusterStart(null));
    minQuorum = starts.contains(new ClusterStart(1)) ? 1 : 2;
    faults =
        history.findRunExit(job.marker()) == null
            ? listClusterFaults(RECOVERY_MILLIS)
            : history.getRunFaults(job.marker());
    commitFaults =
        history.getEvents(CommitFault.class).stream()
            .filter(
                fault ->
                    fault.startMillis() <= outcome.timeMillis()
                        && fault.endMillis() >= job.timeMillis())
            .toList();
  }

  /** The workloads are valid, so an error that is not listed here blames the wrong cause. */
  boolean explainsError() {
    return switch (outcome.errorCode()) {
      case ACCESS_DENIED -> countFaults(faults, FaultKind.BAD_CREDENTIALS) >= minQuorum;
      case OUTCOME_UNKNOWN -> isCommitUndecidable();
      // Only this fault rejects a commit, and also its revocation.
      case TRANSACTION_BLOCKED -> hasFaultOfUndecidedTable(CommitFaultKind.DELAY_COMMIT);
      case TABLE_NOT_FOUND -> hasRefusal(true) || hasLongUnmount();
      case TABLE_UNSUPPORTED -> hasRefusal(false);
      case CONSUMER_ALREADY_COMMITTED -> explainsRollback() && !outcome.publishedTables().isEmpty();
      case ROLLBACK_LIMIT_EXCEEDED ->
          explainsRollback()
              && getMaxRollbackCount()
                  > new Settings(job.settings()).getValue(RecoverySettings.ROLLBACK_LIMIT);
      case TASK_RETRY_LIMIT_EXCEEDED ->
          hasUnrecordedFaults
              || faults.stream().mapToInt(fault -> fault.targets().size()).sum() >= minQuorum;
      case NO_PROGRESS ->
          hasAnyFault() && outcome.timeMillis() - job.timeMillis() >= getProgressTimeoutMillis();
      case null, default -> false;
    };
  }

  boolean explainsRollback() {
    boolean hasCopyInStore =
        "always".equals(job.settings().get("checkpoint"))
            && !"peer".equals(job.settings().get("checkpoint.target"));
    return isMislabelled()
        || (hasCopyInStore ? hasDamage(FaultKind.DAMAGE_CHECKPOINTS) : hasAnyFault());
  }

  /** Returns the most rollbacks that the loss of one stage's output has caused. */
  static long countRollbacks(Outcome outcome) {
    return outcome.timeline().stream()
        .filter(entry -> entry.startsWith("ROLLBACK"))
        .flatMap(entry -> LOST_STAGE.matcher(entry).results())
        .collect(Collectors.groupingBy(match -> match.group(1), Collectors.counting()))
        .values()
        .stream()
        .reduce(0L, Math::max);
  }

  /**
   * A stage is rolled back once per worker that loses its output, and once more if it is
   * reclassified. A fault without an end can make its worker lose output repeatedly.
   */
  long getMaxRollbackCount() {
    List<String> endedKinds =
        history.getEvents(FaultEnd.class).stream().map(FaultEnd::kind).toList();
    boolean hasPermanentFault =
        faults.stream()
            .anyMatch(
                fault ->
                    PERMANENT_KINDS.contains(fault.kind()) && !endedKinds.contains(fault.kind()));
    return hasUnrecordedFaults || hasPermanentFault
        ? Long.MAX_VALUE
        : faults.stream().mapToLong(fault -> Math.max(1, fault.targets().size())).sum()
            + (isMislabelled() ? 1 : 0);
  }

  boolean explainsDiskFailure() {
    return hasDamage(FaultKind.DAMAGE_WORKER_FILES);
  }

  /** Returns null if a commit fault overlapped the job, or if its faults are not recorded. */
  @Nullable List<Fault> findProcessFaults() {
    return hasUnrecordedFaults || !commitFaults.isEmpty() ? null : faults;
  }

  /** An HTTP status, an expiry or a compaction alone leaves the evidence that decides a commit. */
  private boolean isCommitUndecidable() {
    return (!history.listUndecidedTables(job.marker()).isEmpty() && hasLongUnmount())
        || hasFaultOfUndecidedTable(CommitFaultKind.COMPACT_AND_EXPIRE)
        || hasFaultOfUndecidedTable(CommitFaultKind.DELAY_COMMIT);
  }

  private boolean hasFaultOfUndecidedTable(CommitFaultKind kind) {
    List<String> tables = history.listUndecidedTables(job.marker());
    return commitFaults.stream()
        .anyMatch(fault -> fault.kind() == kind && tables.contains(fault.table()));
  }

  private boolean hasLongUnmount() {
    return commitFaults.stream()
        .anyMatch(
            fault ->
                fault.kind() == CommitFaultKind.UNMOUNT_WAREHOUSE
                    && fault.endMillis() - fault.startMillis() >= BLOCKED_COMMIT_MILLIS);
  }

  /** Only the catalog's own error for a request that it has not applied is a refusal. */
  private boolean hasRefusal(boolean isNotFound) {
    List<String> jobIds = history.getJobIds(job.marker());
    return history.getEvents(GatewayReply.class).stream()
        .anyMatch(
            reply ->
                jobIds.contains(reply.jobId())
                    && reply.isCatalogError()
                    && !reply.isApplied()
                    && reply.status() / 100 == 4
                    && !RETRIED_STATUSES.contains(reply.status())
                    && (reply.status() == 404) == isNotFound);
  }

  /** A duplicate of a batch reveals such a function even without a fault. */
  boolean isMislabelled() {
    return job.workload().equals(Workload.MISLABELLED_FUNCTION.name());
  }

  private boolean hasAnyFault() {
    return hasUnrecordedFaults || !faults.isEmpty();
  }

  private long getProgressTimeoutMillis() {
    return 1000L * new Settings(job.settings()).getValue(RecoverySettings.PROGRESS_TIMEOUT);
  }

  /** Damage affects only the files that exist at its time. */
  private boolean hasDamage(FaultKind kind) {
    return history.getEvents(Fault.class).stream()
        .anyMatch(
            fault ->
                fault.kind().equals(kind.name())
                    && fault.timeMillis() > job.timeMillis() - MAX_FAULT_DELAY_MILLIS
                    && fault.timeMillis() < outcome.timeMillis());
  }

  /** An end names no fault, so it removes the oldest of its kind, which keeps each count right. */
  private List<Fault> listClusterFaults(long recoveryMillis) {
    List<Fault> overlapping = new ArrayList<>(history.getEvents(Fault.class));
    for (FaultEnd end : history.getEvents(FaultEnd.class)) {
      if (end.timeMillis() + recoveryMillis < job.timeMillis()) {
        overlapping.stream()
            .filter(fault -> fault.kind().equals(end.kind()))
            .findFirst()
            .ifPresent(overlapping::remove);
      }
    }
    overlapping.removeIf(fault -> fault.timeMillis() > outcome.timeMillis());
    return overlapping;
  }

  private static long countFaults(List<Fault> candidates, FaultKind kind) {
    return candidates.stream().filter(fault -> fault.kind().equals(kind.name())).count();
  }
}
