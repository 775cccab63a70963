package io.lineal.shuffle.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TransferCostTest {
  private static final long BYTE_COUNT = 256 << 20;

  @Test
  void compressesForUnmeasuredLinksOnlyBetweenMachines() {
    assertThat(new TransferCost(true).isCompressionFaster()).isTrue();
    assertThat(new TransferCost(false).isCompressionFaster()).isFalse();
  }

  @Test
  void followsTheRecentFetchTime() {
    TransferCost cost = new TransferCost(true);
    cost.recordFetch(BYTE_COUNT, 2 * BYTE_COUNT);
    assertThat(cost.isCompressionFaster()).isFalse();
    cost.recordFetch(BYTE_COUNT, 40 * BYTE_COUNT);
    assertThat(cost.isCompressionFaster()).isTrue();
    cost.recordFetch(4 * BYTE_COUNT, 8 * BYTE_COUNT);
    assertThat(cost.isCompressionFaster()).isFalse();
  }

  @Test
  void compressesForASlowDiskOnOneMachine() {
    TransferCost cost = new TransferCost(false);
    cost.recordWrite(BYTE_COUNT, 30 * BYTE_COUNT);
    assertThat(cost.isCompressionFaster()).isTrue();
  }

  @Test
  void ignoresTheLatencyOfSmallFetches() {
    TransferCost cost = new TransferCost(false);
    cost.recordFetch(1000, 1_000_000_000);
    assertThat(cost.isCompressionFaster()).isFalse();
  }
}
