package io.lineal.cli.launch;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Waits for other processes. */
final class Polling {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final Duration INTERVAL = Duration.ofMillis(20);

  private Polling() {}

  static void waitUntil(String description, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw new LinealException(
            ErrorCode.NO_PROGRESS,
            "Waited %d s for %s".formatted(TIMEOUT.toSeconds(), description));
      }
      LockSupport.parkNanos(INTERVAL.toNanos());
    }
  }
}
