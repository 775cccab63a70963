package io.lineal.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class BufferPoolTest {
  @Test
  void reusesAReleasedArrayOnceAndOnlyForASimilarLength() {
    byte[] released = BufferPool.acquireBytes(5_000_000);
    BufferPool.releaseBytes(released);
    assertThat(BufferPool.acquireBytes(1_000_000)).isNotSameAs(released);
    assertThat(BufferPool.acquireBytes(released.length + 1).length).isGreaterThan(released.length);
    assertThat(BufferPool.acquireBytes(4_000_000)).isSameAs(released);
    assertThat(BufferPool.acquireBytes(4_000_000)).isNotSameAs(released);
  }

  @Test
  void exposesMisuseWhenAssertionsAreEnabled() {
    byte[] released = BufferPool.acquireBytes(9_000_000);
    released[0] = 1;
    byte[] grown = BufferPool.growBytes(released, 1, 10_000_000);
    assertThat(grown[0]).isEqualTo((byte) 1);
    assertThat(released[0]).isNotEqualTo((byte) 1);
    assertThatThrownBy(() -> BufferPool.releaseBytes(released)).hasMessage("released twice");
  }
}
