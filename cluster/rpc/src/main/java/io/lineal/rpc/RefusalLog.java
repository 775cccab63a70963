package io.lineal.rpc;

import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** Logs a host's refusal once per interval, although a refused worker retries twice a second. */
final class RefusalLog {
  private static final System.Logger LOG = System.getLogger(RefusalLog.class.getName());
  private static final Duration REPEAT_INTERVAL = Duration.ofMinutes(10);
  private static final int MAX_REFUSAL_COUNT = 4096;

  private record Refusal(InetAddress host, String reason) {}

  private final Set<Refusal> loggedRefusals = new HashSet<>();
  private long startNanos = System.nanoTime();

  synchronized void logRefusal(InetAddress host, AuthenticationException failure) {
    long nowNanos = System.nanoTime();
    if (nowNanos - startNanos >= REPEAT_INTERVAL.toNanos()
        || loggedRefusals.size() >= MAX_REFUSAL_COUNT) {
      startNanos = nowNanos;
      loggedRefusals.clear();
    }
    if (loggedRefusals.add(new Refusal(host, failure.getReason()))) {
      LOG.log(Level.WARNING, "Refused a connection: " + failure.getMessage());
    }
  }
}
