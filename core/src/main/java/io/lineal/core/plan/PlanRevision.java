package io.lineal.core.plan;

import java.util.List;

/**
 * A complete new plan of a running job.
 *
 * @param keptStageIds the stages that continue with their attempts, and include all of their inputs
 * @param newStages their ids follow the highest one that the job has had
 * @param sizeChecks replace the earlier ones
 */
public record PlanRevision(
    List<Integer> keptStageIds, List<StagePlan> newStages, List<SizeCheck> sizeChecks) {}
