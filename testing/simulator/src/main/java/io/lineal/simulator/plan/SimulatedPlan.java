package io.lineal.simulator.plan;

import io.lineal.client.JobMetadata;
import io.lineal.client.Pool;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.scheduler.api.JobSubmission;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A plan, and the facts about its data that the scheduler does not know.
 *
 * @param mislabelledStageIds stages that are labelled deterministic and are in fact random
 * @param skewedStageIds stages that send most of their bytes to partition 0
 */
public record SimulatedPlan(
    JobPlan plan, Set<Integer> mislabelledStageIds, Set<Integer> skewedStageIds, Pool pool) {
  public SimulatedPlan(
      JobPlan plan, Set<Integer> mislabelledStageIds, Set<Integer> skewedStageIds) {
    this(plan, mislabelledStageIds, skewedStageIds, Pool.DEFAULT);
  }

  public SimulatedPlan withPool(Pool newPool) {
    return new SimulatedPlan(plan, mislabelledStageIds, skewedStageIds, newPool);
  }

  /** Returns whether two executions of one task of the stage give different rows. */
  public boolean isRandom(int stageId) {
    return plan.getStage(stageId).determinism() != Determinism.DETERMINISTIC
        || mislabelledStageIds.contains(stageId);
  }

  /** A revision's stage is a copy, and its description names the stage of the first plan. */
  public static int getOriginalId(String stageDescription) {
    return Integer.parseInt(stageDescription.substring(stageDescription.lastIndexOf(' ') + 1));
  }

  public JobSubmission createSubmission(
      String jobId, @Nullable String submissionKey, long nowMillis) {
    return new JobSubmission(
        jobId,
        submissionKey,
        plan,
        "file:///cluster",
        nowMillis,
        "",
        JobMetadata.createForPool(pool));
  }
}
