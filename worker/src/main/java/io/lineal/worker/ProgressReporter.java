package io.lineal.worker;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.plan.Settings;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Tells the leader that a long batch advances, so that its job's progress timeout does not pass.
 */
final class ProgressReporter {
  private static final int REPORTS_PER_TIMEOUT = 4;

  private final BatchId batch;
  private final Consumer<WorkerMessage> reporter;
  private final long intervalNanos;
  private long lastReportNanos = System.nanoTime();
  private long stepCount;

  ProgressReporter(BatchId batch, Settings settings, Consumer<WorkerMessage> reporter) {
    this.batch = batch;
    this.reporter = reporter;
    intervalNanos =
        TimeUnit.SECONDS.toNanos(settings.getValue(Settings.PROGRESS_TIMEOUT))
            / REPORTS_PER_TIMEOUT;
  }

  /** Counts a page of an operator. A batch that waits for its input counts none. */
  void countStep() {
    stepCount++;
    long nowNanos = System.nanoTime();
    if (nowNanos - lastReportNanos >= intervalNanos) {
      lastReportNanos = nowNanos;
      reporter.accept(new WorkerMessage.BatchAdvanced(batch, stepCount));
    }
  }
}
