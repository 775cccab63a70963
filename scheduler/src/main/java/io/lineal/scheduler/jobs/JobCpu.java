package io.lineal.scheduler.jobs;

import io.lineal.core.message.BatchMetrics;
import io.lineal.core.task.ExecutionId;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.effects.Outbox;
import io.lineal.scheduler.state.DurableJob;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** The CPU time that all processes have spent on a job, whether or not its work was accepted. */
public final class JobCpu {
  /** A failover forgets less than a second, or a twentieth of the total. */
  private static final long MIN_LOGGED_NANOS = 1_000_000_000;

  private static final int MIN_LOGGED_DIVISOR = 20;

  private final DurableJob job;
  private final Outbox outbox;
  private final LongSupplier coordinatorNanos;

  /** The last heartbeat's value of each execution that has not reported, such as a lost one. */
  private final Map<ExecutionId, Long> unreportedNanos = new HashMap<>();

  /** Of earlier terms, and of the executions that have reported in this one. */
  private long reportedNanos;

  JobCpu(DurableJob job, Outbox outbox, LongSupplier coordinatorNanos) {
    this.job = job;
    this.outbox = outbox;
    this.coordinatorNanos = coordinatorNanos;
    reportedNanos = job.getLoggedCpuNanos();
    // The first call starts the measurement.
    var _ = coordinatorNanos.getAsLong();
  }

  public void recordProgress(ExecutionId id, long processCpuNanos) {
    unreportedNanos.merge(id, processCpuNanos, Math::max);
  }

  public void recordReport(ExecutionId id, BatchMetrics metrics) {
    // A batch that is abandoned in a user function reports no time.
    reportedNanos += Math.max(metrics.processCpuNanos(), unreportedNanos.getOrDefault(id, 0L));
    unreportedNanos.remove(id);
  }

  public long getTotalNanos() {
    return reportedNanos
        + coordinatorNanos.getAsLong()
        + unreportedNanos.values().stream().mapToLong(nanos -> nanos).sum();
  }

  /**
   * Logs the time that no accepted batch accounts for. A running batch reports its own to any
   * leader.
   */
  public void logUnacceptedTime() {
    long totalNanos = reportedNanos + coordinatorNanos.getAsLong();
    long change = totalNanos - job.getLoggedCpuNanos();
    if (Math.abs(change) > Math.max(MIN_LOGGED_NANOS, totalNanos / MIN_LOGGED_DIVISOR)) {
      outbox.emitRecord(
          new LogRecord.CpuMeasured(job.getId(), job.getUnacceptedCpuNanos() + change));
    }
  }
}
