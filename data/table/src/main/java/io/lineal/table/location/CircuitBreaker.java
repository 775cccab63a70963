package io.lineal.table.location;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Uris;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Fails steps at once for a short time after their buckets or catalog have timed out. Otherwise the
 * jobs of one unreachable server would occupy every cleanup thread, each for a whole timeout.
 */
public final class CircuitBreaker {
  private static final long SLOW_FAILURE_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long OPEN_NANOS = Duration.ofSeconds(10).toNanos();

  private final LongSupplier nanoClock;
  private final Map<List<String>, Long> closeNanosByServers = new ConcurrentHashMap<>();

  public CircuitBreaker(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Runs a step that sends requests to {@code uris}. */
  public int runStep(List<String> uris, IntSupplier step) {
    List<String> servers = uris.stream().map(Uris::getServerUri).distinct().toList();
    long startNanos = nanoClock.getAsLong();
    closeNanosByServers.values().removeIf(closeNanos -> startNanos - closeNanos >= 0);
    if (closeNanosByServers.containsKey(servers)) {
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE, "A request to %s has just timed out".formatted(servers));
    }
    try {
      return step.getAsInt();
    } catch (LinealException e) {
      long endNanos = nanoClock.getAsLong();
      if (e.getCode() == ErrorCode.STORE_UNAVAILABLE
          && endNanos - startNanos >= SLOW_FAILURE_NANOS) {
        closeNanosByServers.put(servers, endNanos + OPEN_NANOS);
      }
      throw e;
    }
  }
}
