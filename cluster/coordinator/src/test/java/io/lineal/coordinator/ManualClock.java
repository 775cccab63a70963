package io.lineal.coordinator;

import io.lineal.coordinator.common.CoordinatorClock;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;

/** A clock that stands still until a test advances it. */
public final class ManualClock implements CoordinatorClock {
  private final Instant startTime = Instant.now();
  private final AtomicLong elapsedNanos = new AtomicLong();

  public void advanceTime(Duration duration) {
    elapsedNanos.addAndGet(duration.toNanos());
  }

  @Override
  public long readNanos() {
    return elapsedNanos.get();
  }

  @Override
  public Instant readInstant() {
    return startTime.plusNanos(elapsedNanos.get());
  }
}
