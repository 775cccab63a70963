package io.lineal.table.catalog.rest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RenewedValueTest {
  private long nowSeconds;
  private int requestCount;
  private boolean isServerDown;
  private final RenewedValue<Integer> value =
      new RenewedValue<>(this::loadLease, () -> nowSeconds * 1_000_000_000);

  @Test
  void renewsAtHalfOfTheLifetime() {
    assertThat(Stream.of(0, 49, 50, 99, 100).map(this::getValueAt)).containsExactly(1, 1, 2, 2, 3);
  }

  @Test
  void failedRenewalKeepsTheValueUntilItExpires() {
    assertThat(getValueAt(0)).isEqualTo(1);
    isServerDown = true;

    assertThat(Stream.of(60, 61, 99).map(this::getValueAt)).containsOnly(1);
    assertThat(requestCount).isEqualTo(3);
    assertThatThrownBy(() -> getValueAt(100)).hasMessage("down");
  }

  @Test
  void refusalDiscardsOnlyTheRefusedValue() {
    assertThat(getValueAt(0)).isEqualTo(1);
    for (int i = 0; i < 2; i++) {
      value.discardValue(current -> current == 1);
      assertThat(getValueAt(0)).isEqualTo(2);
    }
  }

  private int getValueAt(int seconds) {
    nowSeconds = seconds;
    return value.getValue();
  }

  private RenewedValue.Lease<Integer> loadLease() {
    requestCount++;
    if (isServerDown) {
      throw new LinealException(ErrorCode.STORE_UNAVAILABLE, "down");
    }
    return new RenewedValue.Lease<>(requestCount, Duration.ofSeconds(100));
  }
}
