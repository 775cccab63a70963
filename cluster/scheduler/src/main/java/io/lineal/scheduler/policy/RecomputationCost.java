package io.lineal.scheduler.policy;

import io.lineal.core.message.BatchMetrics;
import io.lineal.scheduler.state.AttemptState;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.StageState;
import java.util.BitSet;

/** Ranks outputs for a worker that can upload only a part of them before it is preempted. */
public final class RecomputationCost {
  private RecomputationCost() {}

  /**
   * Returns the slot time that the loss of one byte of a started stage's output costs: its share of
   * the stage, and of the ancestors back to the nearest complete copies. It is infinite if one of
   * them would be rolled back.
   */
  public static double estimateNanosPerByte(DurableJob job, int stageId) {
    BitSet stageIds = new BitSet();
    stageIds.set(stageId);
    double nanos = 0;
    for (int id = stageId; id > 0; id = stageIds.previousSetBit(id - 1)) {
      StageState stage = job.getStage(id);
      AttemptState attempt = stage.findAttempt();
      if (attempt != null && (id == stageId || !attempt.isFullyCheckpointed())) {
        nanos +=
            stage.isDeterministic()
                ? StageEstimate.projectTotal(stage, BatchMetrics::wallNanos)
                : Double.POSITIVE_INFINITY;
        stageIds.or(job.getGraph().getProducers(id));
      }
    }
    return nanos
        / Math.max(1, StageEstimate.projectTotal(job.getStage(stageId), BatchMetrics::outputBytes));
  }
}
