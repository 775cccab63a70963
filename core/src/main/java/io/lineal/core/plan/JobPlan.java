package io.lineal.core.plan;

import io.lineal.core.table.CatalogUpdate;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
    List<String> jarUris,
    @Nullable CatalogUpdate catalogUpdate) {
  /** Describes a job that changes only tables. */
  public JobPlan(
      String sql,
      List<StagePlan> stages,
      Settings settings,
      long submitTimeMicros,
      List<String> jarUris) {
    this(sql, stages, settings, submitTimeMicros, jarUris, null);
  }

  public StagePlan getStage(int stageId) {
    return stages.get(stageId - 1);
  }
}
