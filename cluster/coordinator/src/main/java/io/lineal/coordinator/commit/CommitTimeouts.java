package io.lineal.coordinator.commit;

import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Decides when a blocked commit ends its job. Until then the step is repeated, so that a token can
 * be renewed or a mount can return. A job has one step at a time.
 */
public final class CommitTimeouts {
  private static final String TIMEOUT_VARIABLE = "LINEAL_CATALOG_RENEWAL_SECONDS";

  /** A missing table or a rejection is usually permanent, unlike an unavailable store. */
  private static final Duration BLOCKED_TIMEOUT = Duration.ofSeconds(20);

  /** Every leader waits for at least the timeout divided by this. */
  private static final int MIN_TIMEOUT_DIVISOR = 10;

  private final CoordinatorClock clock;
  private final Duration renewalTimeout = readRenewalTimeout();
  private final Map<String, Long> firstFailureNanosByJob = new ConcurrentHashMap<>();
  private final Duration blockedTimeout;

  public CommitTimeouts(CoordinatorClock clock) {
    this(BLOCKED_TIMEOUT, clock);
  }

  CommitTimeouts(Duration blockedTimeout, CoordinatorClock clock) {
    this.clock = clock;
    this.blockedTimeout = blockedTimeout;
  }

  /** Records a failure, and returns whether the job's failures have outlasted its timeout. */
  public boolean recordFailure(String jobId, ErrorCode code) {
    return recordFailure(jobId, code, Duration.ZERO);
  }

  /** {@code earlierTime} is how long the commit had been blocked when this leader took it over. */
  boolean recordFailure(String jobId, ErrorCode code, Duration earlierTime) {
    long nowNanos = clock.readNanos();
    Duration timeout = code == ErrorCode.ACCESS_DENIED ? renewalTimeout : blockedTimeout;
    return nowNanos - firstFailureNanosByJob.computeIfAbsent(jobId, _ -> nowNanos)
        >= Math.max(timeout.minus(earlierTime).toNanos(), timeout.toNanos() / MIN_TIMEOUT_DIVISOR);
  }

  boolean hasFailure(String jobId) {
    return firstFailureNanosByJob.containsKey(jobId);
  }

  /** Called after any other answer, and at the job's end. */
  public void removeJob(String jobId) {
    firstFailureNanosByJob.remove(jobId);
  }

  /** Throws INVALID_ARGUMENT for a malformed value. */
  public static Duration readRenewalTimeout() {
    String text = System.getenv().getOrDefault(TIMEOUT_VARIABLE, "");
    if (!text.matches("\\d{0,9}")) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "%s is '%s'; expected a whole number of seconds".formatted(TIMEOUT_VARIABLE, text));
    }
    return Duration.ofSeconds(text.isEmpty() ? 60 : Long.parseLong(text));
  }
}
