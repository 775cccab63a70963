package io.lineal.scheduler.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.plan.JoinType;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.type.DataType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PairCostsTest {
  private static final List<DataType> TYPES = List.of(DataType.BIGINT);

  /** Rows have 10 bytes. Partition 1 is heavy in both inputs, and partition 3 in one. */
  private static final Map<Integer, long[]> INPUT_BYTES =
      Map.of(
          1, new long[] {1000, 51_000, 1000, 45_500, 1500},
          2, new long[] {100, 20_100, 100, 100, 100});

  private static final Map<Integer, Long> ROW_COUNTS = Map.of(1, 10_000L, 2, 2050L);

  @Test
  void multipliesTheExcessRowsOfBothInputs() {
    long[] costs = estimateCosts(JoinType.INNER);

    assertThat(costs[1]).isBetween(4950L * 2000 - 1, 4950L * 2000);
    costs[1] = 0;
    assertThat(costs).containsOnly(0);
  }

  @Test
  void chargesNothingForAJoinThatStopsAtTheKey() {
    assertThat(estimateCosts(JoinType.PROBE_SEMI)).containsOnly(0);
  }

  @Test
  void dividesPairsOnlyWhileAPartOutweighsTheInputThatItRepeats() {
    assertThat(SkewPlanner.countParts(500, 100, 0, 1000)).isOne();
    assertThat(SkewPlanner.countParts(5000, 100, 0, 1000)).isEqualTo(10);
    assertThat(SkewPlanner.countParts(500, 100, 9500, 1000)).isEqualTo(20);
    assertThat(SkewPlanner.countParts(500, 5000, 9500, 1000)).isEqualTo(2);
  }

  private static long[] estimateCosts(JoinType type) {
    PlanNode join =
        new PlanNode.Join(
            new PlanNode.ShuffleRead(1, List.of(0), TYPES),
            new PlanNode.ShuffleRead(2, List.of(0), TYPES),
            type,
            List.of(new PlanNode.JoinKey(0, 0, false)),
            null,
            List.of(0),
            TYPES);
    return PairCosts.estimateCosts(join, 5, INPUT_BYTES, ROW_COUNTS::get);
  }
}
