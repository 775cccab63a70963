package io.lineal.core.plan;

import java.util.List;

/**
 * Everything that a worker needs to run any task of a job.
 *
 * @param submitTimeMicros the value of CURRENT_TIMESTAMP
 * @param jarUris the archives of user functions, in the store
 */
public record JobPlan(
    String sql,
    List<StagePlan> stages,
    Settings settings,
    long submitTimeMicros,
    List<String> jarUris) {
  public StagePlan getStage(int stageId) {
    return stages.get(stageId - 1);
  }
}
