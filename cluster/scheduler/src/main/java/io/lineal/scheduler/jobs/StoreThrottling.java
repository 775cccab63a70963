package io.lineal.scheduler.jobs;

import io.lineal.core.message.BatchProgress.StoreWait;
import io.lineal.scheduler.effects.Timers;
import org.jspecify.annotations.Nullable;

/** Whether a job's batches have recently waited for a store that refuses requests. */
public final class StoreThrottling {
  /** Outlasts a short stage without requests. */
  private static final long LIFETIME_MILLIS = 30_000;

  private final Timers timers;
  private long expiryMillis = Long.MIN_VALUE;
  private @Nullable String lastWorkerId;

  /** The expiry of the last wait on another worker than {@code lastWorkerId}. */
  private long otherWorkerExpiryMillis = Long.MIN_VALUE;

  StoreThrottling(Timers timers) {
    this.timers = timers;
  }

  /** Takes two consecutive reports of a batch. An unchanged one is no new wait. */
  void recordWait(String workerId, @Nullable StoreWait previous, @Nullable StoreWait current) {
    if (current != null && current.throttled() && !current.equals(previous)) {
      if (!workerId.equals(lastWorkerId)) {
        otherWorkerExpiryMillis = expiryMillis;
        lastWorkerId = workerId;
      }
      expiryMillis = timers.getNowMillis() + LIFETIME_MILLIS;
    }
  }

  public boolean affectsSeveralWorkers() {
    return timers.getNowMillis() < otherWorkerExpiryMillis;
  }

  public boolean isActive() {
    return timers.getNowMillis() < expiryMillis;
  }
}
