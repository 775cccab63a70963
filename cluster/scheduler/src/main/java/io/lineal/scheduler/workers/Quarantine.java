package io.lineal.scheduler.workers;

import org.jspecify.annotations.Nullable;

/**
 * A period in which a faulty worker is avoided. Each one that follows within a minute is longer.
 */
public record Quarantine(long durationMillis, long endTimeMillis) {
  /** How long the leader remembers a worker's failure or quarantine. */
  public static final long RETENTION_MILLIS = 60_000;

  private static final long FIRST_DURATION_MILLIS = 3_000;
  private static final long MAX_DURATION_MILLIS = 300_000;

  public static Quarantine createNext(@Nullable Quarantine previous, long nowMillis) {
    long durationMillis =
        previous == null
            ? FIRST_DURATION_MILLIS
            : Math.min(4 * previous.durationMillis(), MAX_DURATION_MILLIS);
    return new Quarantine(durationMillis, nowMillis + durationMillis);
  }

  public boolean isExpired(long nowMillis) {
    return endTimeMillis < nowMillis - RETENTION_MILLIS;
  }
}
