package io.lineal.format.parquet.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ValueBufferTest {
  @Test
  void growsToTheExpectedLengthAtOnceAndThenBeyondIt() {
    ValueBuffer buffer = new ValueBuffer(true);
    buffer.setExpectedLength(10_000);
    assertThat(buffer.getRetainedBytes()).isZero();

    byte[] first = buffer.reserveBytes(0, 10);
    first[9_999] = 7;

    assertThat(buffer.reserveBytes(10, 10_000)).isSameAs(first);
    byte[] grown = buffer.reserveBytes(10_000, 10_001);
    assertThat(grown).hasSize(15_000);
    assertThat(grown[9_999]).isEqualTo((byte) 7);
  }
}
