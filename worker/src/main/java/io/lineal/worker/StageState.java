package io.lineal.worker;

import io.lineal.core.plan.StagePlan;
import io.lineal.execution.StageExecutor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the batches of one stage attempt share on a worker. Reference-counted and thread-safe. */
final class StageState {
  private final StagePlan plan;
  private final long attemptStartMillis;
  private final Supplier<StageExecutor> executorFactory;
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private @Nullable StageExecutor executor;

  StageState(StagePlan plan, long attemptStartMillis, Supplier<StageExecutor> executorFactory) {
    this.attemptStartMillis = attemptStartMillis;
    this.plan = plan;
    this.executorFactory = executorFactory;
  }

  long getAttemptStartMillis() {
    return attemptStartMillis;
  }

  StagePlan getPlan() {
    return plan;
  }

  /**
   * Creates the executor on the first batch's thread, because that may download and load user code.
   */
  synchronized StageExecutor getExecutor() {
    if (executor == null) {
      executor = executorFactory.get();
    }
    return executor;
  }

  void retainReference() {
    referenceCount.incrementAndGet();
  }

  void releaseReference() {
    if (referenceCount.decrementAndGet() == 0) {
      closeExecutor();
    }
  }

  private synchronized void closeExecutor() {
    if (executor != null) {
      executor.close();
    }
  }
}
