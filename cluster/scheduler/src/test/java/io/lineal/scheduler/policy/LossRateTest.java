package io.lineal.scheduler.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class LossRateTest {
  private static final long DAY_MILLIS = 86_400_000;

  private final LossRate rate = new LossRate(0, 750);

  @Test
  void startsAtTheRateOfPromiseP5AndLowersItWhileNothingFails() {
    assertThat(rate.forecastOutages(600, 0, 401, 0).outageCount()).isCloseTo(20, within(1e-9));
    assertThat(rate.forecastOutages(600, DAY_MILLIS, 401, 0).outageCount())
        .isCloseTo(20 / 25.0, within(1e-9));
  }

  @Test
  void expectsNoOutageOfALoneWorker() {
    assertThat(rate.forecastOutages(3600, 0, 1, 0).outageCount()).isZero();
  }

  @Test
  void followsANewWaveAfterALongQuietPeriod() {
    rate.addLoss(0);
    rate.addLoss(DAY_MILLIS - 20_000);
    rate.addLoss(DAY_MILLIS - 10_000);

    assertThat(rate.forecastOutages(20, DAY_MILLIS, 60, 0).outageCount()).isEqualTo(1);
  }

  @Test
  void convergesToASteadyRate() {
    for (long timeMillis = 0; timeMillis <= DAY_MILLIS; timeMillis += 30_000) {
      rate.addLoss(timeMillis);
    }

    assertThat(rate.forecastOutages(300, DAY_MILLIS, 400, 0).outageCount())
        .isCloseTo(10, within(1.0));
  }

  @Test
  void countsSimultaneousLossesAsOneOutage() {
    for (int index = 0; index < 20; index++) {
      rate.addLoss(index);
    }

    assertThat(rate.forecastOutages(10, 10_000, 400, 0))
        .isEqualTo(new LossRate.Forecast(0.5, 0.05));
  }

  @Test
  void countsSilentWorkersOnlyWhileTheyAreSilent() {
    assertThat(rate.forecastOutages(20, 0, 60, 3)).isEqualTo(new LossRate.Forecast(1, 0.05));
    assertThat(rate.forecastOutages(20, 0, 61, 0).outageCount()).isCloseTo(0.1, within(1e-9));
  }
}
