package io.lineal.scheduler.policy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReactionTimeTest {
  private final ReactionTime reactionTime = new ReactionTime(750, 5000);

  @Test
  void oneLateWorkerDoesNotRaiseIt() {
    reactionTime.observeGap("w1", 2000, 0);
    reactionTime.observeGap("w1", 4000, 0);

    assertThat(reactionTime.getMillis(0, 1)).isEqualTo(750);
  }

  @Test
  void leavesOutAsManyLateWorkersAsMayBeFaulty() {
    for (int index = 1; index <= 9; index++) {
      reactionTime.observeGap("w" + index, 400, 0);
      reactionTime.observeGap("w" + index, 400 + 100 * index, 0);
    }

    assertThat(reactionTime.getMillis(0, 8)).isEqualTo(1000);
    assertThat(reactionTime.getMillis(0, 9)).isEqualTo(750);
  }

  @Test
  void followsTheSecondLatestWorkerUpToItsLimitAndDecays() {
    reactionTime.observeGap("w1", 4000, 0);
    reactionTime.observeGap("w2", 1000, 0);
    assertThat(reactionTime.getMillis(0, 1)).isEqualTo(2000);
    assertThat(reactionTime.getMillis(20_000, 1)).isEqualTo(1000);

    reactionTime.observeGap("w3", 9000, 0);

    assertThat(reactionTime.getMillis(0, 1)).isEqualTo(5000);
    assertThat(reactionTime.getMillis(600_000, 1)).isEqualTo(750);
  }
}
