package io.lineal.scheduler.policy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StealRuleTest {
  @Test
  void idleWorkerOfALargeClusterSharesALookupButNotAShuffleOfTwoSeconds() {
    long weight = 2000;
    StealRule shuffle = new StealRule(1, 0, 1, 400, 1);
    StealRule lookup = new StealRule(1, 0, 1, 400, 0.04);

    assertThat(shuffle.getBalancedWeight((double) weight, 1)).isLessThan(weight / 8);
    assertThat(lookup.getBalancedWeight((double) weight, 1)).isBetween(weight / 3, weight / 2);
  }
}
