package io.lineal.core.plan;

import io.lineal.core.table.CatalogUpdate;
import io.lineal.core.table.Volume;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a worker needs to run any task of a job.
 *
 * @param submitTimeMicros the value of CURRENT_TIMESTAMP
 * @param jarUris the archives of user functions, in the store
 * @param volumes the local directories of the job's tables, which are pinned after planning
 */
public record JobPlan(
    String sql,
    List<StagePlan> stages,
    Settings settings,
    long submitTimeMicros,
    List<String> jarUris,
    @Nullable CatalogUpdate catalogUpdate,
    List<Volume> volumes) {
  public JobPlan {
    volumes = Objects.requireNonNullElse(volumes, List.of());
  }

  /** Describes a job that changes only tables. */
  public JobPlan(
      String sql,
      List<StagePlan> stages,
      Settings settings,
      long submitTimeMicros,
      List<String> jarUris) {
    this(sql, stages, settings, submitTimeMicros, jarUris, null, List.of());
  }

  public JobPlan withVolumes(List<Volume> newVolumes) {
    return new JobPlan(sql, stages, settings, submitTimeMicros, jarUris, catalogUpdate, newVolumes);
  }

  public StagePlan getStage(int stageId) {
    return stages.get(stageId - 1);
  }
}
