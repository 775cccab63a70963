package io.lineal.scheduler.policy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StepCostTest {
  @ParameterizedTest
  @CsvSource({"100, 1000, 1", "100, 100, 0.1", "100, 5000, 1", "0, 100, 1"})
  void tellsHeavyRowsFromASlowProcessor(
      long otherStepCount, long ownStepCount, double expectedEfficiency) {
    StepCost cost = new StepCost();
    cost.addProgress(1000, otherStepCount);
    cost.addProgress(10_000, ownStepCount);

    assertThat(cost.computeEfficiency(10_000, ownStepCount)).isEqualTo(expectedEfficiency);
  }
}
