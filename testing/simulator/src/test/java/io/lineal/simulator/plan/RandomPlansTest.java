package io.lineal.simulator.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RandomPlansTest {
  private record ShuffleKind(Determinism determinism, boolean mislabelled, boolean byTask) {}

  @Test
  void everyDeterminismClassOccursWithBothPartitionings() {
    Set<ShuffleKind> kinds = new HashSet<>();
    for (int seed = 0; seed < 500; seed++) {
      SimulatedPlan plan = RandomPlans.createPlan(new SplittableRandom(seed));
      for (StagePlan stage : plan.plan().stages()) {
        if (stage.output() instanceof StageOutput.Shuffle shuffle) {
          kinds.add(
              new ShuffleKind(
                  stage.determinism(),
                  plan.mislabelledStageIds().contains(stage.id()),
                  shuffle.partitioning() instanceof Partitioning.ByTask));
        }
      }
    }

    for (boolean byTask : new boolean[] {false, true}) {
      assertThat(kinds)
          .contains(
              new ShuffleKind(Determinism.DETERMINISTIC, false, byTask),
              new ShuffleKind(Determinism.DETERMINISTIC, true, byTask),
              new ShuffleKind(Determinism.ORDER_SENSITIVE, false, byTask),
              new ShuffleKind(Determinism.RANDOM, false, byTask));
    }
  }
}
