package io.lineal.scheduler.policy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StealRuleTest {
  @Test
  void idleWorkerOfALargeClusterSharesALookupButNotAShuffleOfTwoSeconds() {
    long weight = 2000;
    StealRule shuffle = new StealRule(1, 0, 1, 400, 1, 0);
    StealRule lookup = new StealRule(1, 0, 1, 400, 0.04, 0);

    assertThat(shuffle.getBalancedWeight((double) weight, 1)).isLessThan(weight / 8);
    assertThat(lookup.getBalancedWeight((double) weight, 1)).isBetween(weight / 3, weight / 2);
  }

  @Test
  void aScanThatWaitsForTheStoreMovesOnlyFromAnOwnerThatIsFarBehind() {
    long weight = 100;
    StealRule computing = new StealRule(1, 0, 1, 400, 0, 0);
    StealRule waiting = new StealRule(1, 0, 1, 400, 0, 0.7);

    assertThat(computing.estimateFinishMillis(weight)).isLessThan(2.0 * weight);
    assertThat(waiting.estimateFinishMillis(weight)).isBetween(3.0 * weight, 4.0 * weight);
  }
}
