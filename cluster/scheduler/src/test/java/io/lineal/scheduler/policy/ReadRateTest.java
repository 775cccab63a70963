package io.lineal.scheduler.policy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadRateTest {
  private static final int WORKER_COUNT = 8;

  private final ReadRate rate = new ReadRate();
  private long nowMillis;
  private long readBytes;

  @Test
  void readingAsFastAsTheDisksWroteIsFullSpeedUntilASourceSlowsDown() {
    readFor(20_000, 110, 125);
    assertThat(rate.isAtFullSpeed()).isTrue();

    readFor(2500, 2, 125);
    assertThat(rate.isAtFullSpeed()).isFalse();
  }

  @Test
  void keepingUpWithASlowProducerIsNotFullSpeed() {
    readFor(20_000, 10, 10);

    assertThat(rate.isAtFullSpeed()).isFalse();
  }

  /** The rates are in MB per second and worker. */
  private void readFor(long durationMillis, int readRate, int writeRate) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis += 250) {
      readBytes += 250_000L * readRate * WORKER_COUNT;
      rate.addSample(readBytes, nowMillis, 1e3 * writeRate * WORKER_COUNT, WORKER_COUNT);
    }
  }
}
