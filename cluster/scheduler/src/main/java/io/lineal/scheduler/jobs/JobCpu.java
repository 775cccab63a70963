package io.lineal.scheduler.jobs;

import io.lineal.core.message.BatchMetrics;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.task.ExecutionId;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.effects.Outbox;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** The CPU time that all processes have spent on a job, whether or not its work was accepted. */
public final class JobCpu {
  private record Sample(RegisteredWorker worker, long nanos) {}

  /** A failover forgets less than a second, or a twentieth of the total. */
  private static final long MIN_LOGGED_NANOS = 1_000_000_000;

  private static final int MIN_LOGGED_DIVISOR = 20;

  private final DurableJob job;
  private final Outbox outbox;
  private final WorkerPool workers;
  private final LongSupplier coordinatorNanos;

  /** The last heartbeat's value of each execution that has not reported. */
  private final Map<ExecutionId, Sample> unreported = new HashMap<>();

  /** Of earlier terms, and of the executions that have reported in this one. */
  private long reportedNanos;

  JobCpu(DurableJob job, Outbox outbox, WorkerPool workers, LongSupplier coordinatorNanos) {
    this.job = job;
    this.outbox = outbox;
    this.workers = workers;
    this.coordinatorNanos = coordinatorNanos;
    reportedNanos = job.getLoggedCpuNanos();
    // The first call starts the measurement.
    var _ = coordinatorNanos.getAsLong();
  }

  public void recordProgress(RegisteredWorker worker, BatchProgress progress) {
    unreported.merge(
        progress.executionId(),
        new Sample(worker, progress.processCpuNanos()),
        (earlier, later) -> earlier.nanos() > later.nanos() ? earlier : later);
  }

  public void recordReport(ExecutionId id, BatchMetrics metrics) {
    Sample sample = unreported.remove(id);
    // A batch that is abandoned in a user function reports no time.
    reportedNanos += Math.max(metrics.processCpuNanos(), sample == null ? 0 : sample.nanos());
  }

  /**
   * Settles the executions of workers that are gone. A worker that only reconnects reports their
   * whole time later.
   */
  private void settleLostExecutions() {
    unreported
        .values()
        .removeIf(
            execution -> {
              boolean lost = workers.findWorker(execution.worker().getId()) == null;
              reportedNanos += lost ? execution.nanos() : 0;
              return lost;
            });
  }

  public long getTotalNanos() {
    return reportedNanos
        + coordinatorNanos.getAsLong()
        + unreported.values().stream().mapToLong(Sample::nanos).sum();
  }

  /**
   * Logs the time that no accepted batch accounts for. A running batch reports its own to any
   * leader.
   */
  public void logUnacceptedTime() {
    settleLostExecutions();
    long totalNanos = reportedNanos + coordinatorNanos.getAsLong();
    long change = totalNanos - job.getLoggedCpuNanos();
    if (Math.abs(change) > Math.max(MIN_LOGGED_NANOS, totalNanos / MIN_LOGGED_DIVISOR)) {
      outbox.emitRecord(
          new LogRecord.CpuMeasured(job.getId(), job.getUnacceptedCpuNanos() + change));
    }
  }
}
