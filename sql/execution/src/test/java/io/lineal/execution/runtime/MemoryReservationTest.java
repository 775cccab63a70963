package io.lineal.execution.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.task.MemoryBudget;
import org.junit.jupiter.api.Test;

class MemoryReservationTest {
  private final MemoryBudget budget = new MemoryBudget(1000);
  private final MemoryReservation first = new MemoryReservation(budget, () -> 100);
  private final MemoryReservation second = new MemoryReservation(budget, () -> 100);

  @Test
  void growthIsRefusedBeforeADoublingCouldExceedTheBudget() {
    assertThat(first.tryReserveGrowth(500)).isTrue();
    assertThat(budget.getReservedBytes()).isEqualTo(1000);

    assertThat(first.tryReserveGrowth(501)).isFalse();
    assertThat(budget.getReservedBytes()).isEqualTo(501);
  }

  @Test
  void guaranteedSizeIsGrantedFromAnExhaustedBudget() {
    assertThat(first.tryResize(1000)).isTrue();

    assertThat(second.tryResize(100)).isTrue();
    assertThat(second.tryResize(101)).isFalse();
  }

  @Test
  void largeIdleBuffersAreNotRetained() {
    assertThat(first.tryRetain(50)).isTrue();
    assertThat(first.tryRetain(51)).isFalse();
    assertThat(budget.getReservedBytes()).isZero();
  }
}
