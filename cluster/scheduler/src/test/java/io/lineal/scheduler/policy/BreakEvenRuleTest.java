package io.lineal.scheduler.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.message.BatchMetrics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BreakEvenRuleTest {
  private final BreakEvenRule rule = new BreakEvenRule(750);

  @Test
  void startsTheAlternativeOnceTheExcessDelayIsLongerThanIt() {
    assertThat(rule.shouldStartAlternative(2750, 0, 2000)).isFalse();
    assertThat(rule.shouldStartAlternative(2751, 0, 2000)).isTrue();
    assertThat(rule.shouldStartAlternative(60_000, 59_000, 2000)).isFalse();
  }

  @Test
  void scalesCpuTimeLikeTheFinishedBatches() {
    assertThat(
            BreakEvenRule.estimateComputationTime(
                2_000_000, new BatchMetrics(30, 10, 0, 0, 0, 0, 0, 0, 0)))
        .isEqualTo(6);
    assertThat(BreakEvenRule.estimateComputationTime(2_000_000, BatchMetrics.ZERO)).isEqualTo(2);
  }

  @Test
  void theTypicalDelayLeavesOutTheWorkersThatMayBeFaulty() {
    assertThat(
            BreakEvenRule.getTypicalDelay(
                IntStream.rangeClosed(1, 60).asDoubleStream().toArray(), 0))
        .isEqualTo(54);
    assertThat(BreakEvenRule.getTypicalDelay(new double[] {900, 100, 500}, 0)).isEqualTo(500);
    assertThat(BreakEvenRule.getTypicalDelay(new double[] {900, 100, 500}, 2)).isEqualTo(100);
    assertThat(BreakEvenRule.getTypicalDelay(new double[] {900}, 1)).isZero();
  }

  @Test
  void aSlowWorkerHelpsOnlyWhileEnoughWorkRemains() {
    assertThat(rule.finishesInTime(10, 1000, 60_000)).isTrue();
    assertThat(rule.finishesInTime(10, 1000, 5000)).isFalse();
    assertThat(rule.finishesInTime(2, 1000, 0)).isTrue();
  }

  @Test
  void shortTimesShowNoSlowdown() {
    assertThat(rule.computeSlowdown(50, 5)).isLessThan(1.2);
    assertThat(rule.computeSlowdown(50_000, 5000)).isGreaterThan(9);
    assertThat(rule.computeSlowdown(1, 5000)).isEqualTo(1);
  }
}
