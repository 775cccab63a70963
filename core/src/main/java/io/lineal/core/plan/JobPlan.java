package io.lineal.core.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.lineal.core.table.CatalogUpdate;
import io.lineal.core.table.ViewAccess;
import io.lineal.core.table.Volume;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a worker needs to run any task of a job.
 *
 * @param submitTimeMicros the value of CURRENT_TIMESTAMP
 * @param jarUris the archives of user functions, in the store
 * @param volumes the local directories of the job's tables, which are pinned after planning
 * @param views for the check for write skew
 * @param literalNameOffsets of the quoted names in {@code sql} that are made from literals
 */
public record JobPlan(
    String sql,
    List<StagePlan> stages,
    Settings settings,
    long submitTimeMicros,
    List<String> jarUris,
    @Nullable CatalogUpdate catalogUpdate,
    List<Volume> volumes,
    @Nullable FallbackPlan fallback,
    ViewAccess views,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> literalNameOffsets) {
  public JobPlan {
    literalNameOffsets = Objects.requireNonNullElse(literalNameOffsets, List.of());
    volumes = Objects.requireNonNullElse(volumes, List.of());
    views = Objects.requireNonNullElse(views, ViewAccess.NONE);
  }

  /** Describes a job that changes only tables. */
  public JobPlan(
      String sql,
      List<StagePlan> stages,
      Settings settings,
      long submitTimeMicros,
      List<String> jarUris) {
    this(
        sql,
        stages,
        settings,
        submitTimeMicros,
        jarUris,
        null,
        List.of(),
        null,
        ViewAccess.NONE,
        List.of());
  }

  public JobPlan withVolumes(List<Volume> newVolumes) {
    return new JobPlan(
        sql,
        stages,
        settings,
        submitTimeMicros,
        jarUris,
        catalogUpdate,
        newVolumes,
        fallback,
        views,
        literalNameOffsets);
  }

  public JobPlan withJarUris(List<String> newJarUris) {
    return new JobPlan(
        sql,
        stages,
        settings,
        submitTimeMicros,
        newJarUris,
        catalogUpdate,
        volumes,
        fallback,
        views,
        literalNameOffsets);
  }

  public JobPlan withFallback(@Nullable FallbackPlan newFallback) {
    return new JobPlan(
        sql,
        stages,
        settings,
        submitTimeMicros,
        jarUris,
        catalogUpdate,
        volumes,
        newFallback,
        views,
        literalNameOffsets);
  }

  /** Returns {@link #stages} and those of the fallback, in the order of ids. */
  public List<StagePlan> listAllStages() {
    return fallback == null
        ? stages
        : Stream.concat(stages.stream(), fallback.stages().stream()).toList();
  }

  public StagePlan getStage(int stageId) {
    return fallback == null || stageId <= stages.size()
        ? stages.get(stageId - 1)
        : fallback.stages().get(stageId - stages.size() - 1);
  }
}
