package io.lineal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UploadWaitsTest {
  @Test
  void reportsALimitWhileWaitsTakeOverATenthOfTheSlotTime() {
    UploadWaits waits = new UploadWaits();
    assertThat(waits.isStoreLimiting()).isFalse();

    waits.recordBatch(1000, 50);
    assertThat(waits.isStoreLimiting()).isFalse();

    waits.recordBatch(1000, 400);
    assertThat(waits.isStoreLimiting()).isTrue();

    waits.recordBatch(3000, 0);
    assertThat(waits.isStoreLimiting()).isFalse();
  }
}
