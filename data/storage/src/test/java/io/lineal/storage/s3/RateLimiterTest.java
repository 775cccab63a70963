package io.lineal.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that would send 2,000 requests per second, for 100 s of virtual time. */
class RateLimiterTest {
  private long nowNanos;
  private int acceptedCount;
  private int refusedCount;
  private final RateLimiter limiter = new RateLimiter(() -> nowNanos);

  @ParameterizedTest
  @ValueSource(ints = {5, 50, 500})
  void usesTheCapacityOfAThrottlingStoreWithFewRefusals(int requestsPerSecond) {
    Map<Long, Integer> countsBySecond = new HashMap<>();

    sendRequests(
        () -> countsBySecond.merge(nowNanos / 1_000_000_000, 1, Integer::sum) <= requestsPerSecond);

    assertThat(acceptedCount).isGreaterThan(90 * requestsPerSecond);
    assertThat(refusedCount).isLessThan(acceptedCount / 6);
  }

  @Test
  void rareRefusalsCostNoThroughput() {
    Random random = new Random(1);

    sendRequests(() -> random.nextInt(20) > 0);

    assertThat(acceptedCount + refusedCount).isGreaterThan(190_000);
  }

  @Test
  void limitEndsAfterAnOutage() {
    sendRequests(() -> nowNanos > 85_000_000_000L);

    assertThat(refusedCount).isLessThan(100);
    assertThat(limiter.isLimited()).isFalse();
  }

  private void sendRequests(BooleanSupplier store) {
    while (nowNanos < 100_000_000_000L) {
      nowNanos += Math.max(500_000, limiter.reserveDelayNanos());
      if (store.getAsBoolean()) {
        acceptedCount++;
        limiter.recordAcceptance();
      } else {
        refusedCount++;
        limiter.recordRefusal(limiter.isLimited());
      }
    }
  }
}
