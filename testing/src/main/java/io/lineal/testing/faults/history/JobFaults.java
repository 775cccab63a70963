package io.lineal.testing.faults.history;

import io.lineal.core.plan.Settings;
import io.lineal.testing.faults.cluster.FaultKind;
import io.lineal.testing.faults.history.HistoryEvent.ClusterStart;
import io.lineal.testing.faults.history.HistoryEvent.Fault;
import io.lineal.testing.faults.history.HistoryEvent.FaultEnd;
import io.lineal.testing.faults.history.HistoryEvent.Outcome;
import io.lineal.testing.faults.history.HistoryEvent.Submission;
import io.lineal.testing.faults.workload.Workload;
import java.util.ArrayList;
import java.util.List;

/** The faults that overlapped one job, and the failures and recoveries that they explain. */
final class JobFaults {
  /** The time after the end of a fault in which the cluster may still react to it. */
  private static final long RECOVERY_MILLIS = 10_000;

  /** A fault is recorded before it acts. */
  private static final long MAX_FAULT_DELAY_MILLIS = 1000;

  private final History history;
  private final Submission job;
  private final Outcome outcome;
  private final List<Fault> faults;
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
  }

  /** The workloads are valid, so an error that is not listed here blames the wrong cause. */
  boolean explainsError() {
    return switch (outcome.errorCode()) {
      case ACCESS_DENIED -> countFaults(faults, FaultKind.BAD_CREDENTIALS) >= minQuorum;
      case CONSUMER_ALREADY_COMMITTED -> explainsRollback() && !outcome.publishedTables().isEmpty();
      case ROLLBACK_LIMIT_EXCEEDED -> explainsRollback();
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

  boolean explainsDiskFailure() {
    return hasDamage(FaultKind.DAMAGE_WORKER_FILES)
        || countFaults(listClusterFaults(0), FaultKind.EXHAUSTED_DESCRIPTORS) > 0;
  }

  /** A duplicate of a batch reveals such a function even without a fault. */
  boolean isMislabelled() {
    return job.workload().equals(Workload.MISLABELLED_FUNCTION.name());
  }

  private boolean hasAnyFault() {
    return hasUnrecordedFaults || !faults.isEmpty();
  }

  private long getProgressTimeoutMillis() {
    return 1000L * new Settings(job.settings()).getValue(Settings.PROGRESS_TIMEOUT);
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
