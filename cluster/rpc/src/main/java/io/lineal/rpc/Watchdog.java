package io.lineal.rpc;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Closes connections past their deadline, because a blocking socket has no write timeout. */
final class Watchdog {
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final Map<Connection, Long> DEADLINES_NANOS = new ConcurrentHashMap<>();

  static {
    Thread.ofPlatform().name("connection-watchdog").daemon().start(Watchdog::runLoop);
  }

  private Watchdog() {}

  static void setDeadline(Connection connection, Duration timeout) {
    DEADLINES_NANOS.put(connection, System.nanoTime() + timeout.toNanos());
  }

  static void clearDeadline(Connection connection) {
    DEADLINES_NANOS.remove(connection);
  }

  private static void runLoop() {
    while (true) {
      LockSupport.parkNanos(PERIOD_NANOS);
      long nowNanos = System.nanoTime();
      DEADLINES_NANOS.forEach(
          (connection, deadlineNanos) -> {
            if (nowNanos - deadlineNanos > 0) {
              connection.close();
            }
          });
    }
  }
}
