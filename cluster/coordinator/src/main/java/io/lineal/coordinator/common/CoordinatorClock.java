package io.lineal.coordinator.common;

import java.time.Instant;

/**
 * The only source of time in a coordinator, so that a test can advance or skew it. Time decides
 * when to give up, repeat or expire; it never decides whether a commit is safe.
 */
public interface CoordinatorClock {
  CoordinatorClock SYSTEM =
      new CoordinatorClock() {
        @Override
        public long readNanos() {
          return System.nanoTime();
        }

        @Override
        public Instant readInstant() {
          return Instant.now();
        }
      };

  /** Returns monotonic time. Only the difference of two readings has a meaning. */
  long readNanos();

  /** Returns the wall-clock time, which can step and can differ from a store's. */
  Instant readInstant();

  default long readMillis() {
    return readInstant().toEpochMilli();
  }
}
