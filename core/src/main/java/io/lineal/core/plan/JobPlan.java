package io.lineal.core.plan;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.lineal.core.table.CatalogUpdate;
import io.lineal.core.table.ViewAccess;
import io.lineal.core.table.Volume;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a worker needs to run any task of a job.
 *
 * @param stages those in use, in the order of ids, which have gaps after a revision
 * @param submitTimeMicros the value of CURRENT_TIMESTAMP
 * @param jarUris the archives of user functions, in the store
 * @param volumes the local directories of the job's tables, which are pinned after planning
 * @param views for the check for write skew
 * @param literalNameOffsets of the quoted names in {@code sql} that are made from literals
 * @param sizeChecks empty if no measurement can revise the plan
 * @param deferralNotes what {@code explain} says about the deferred columns of the first plan
 */
public record JobPlan(
    String sql,
    List<StagePlan> stages,
    Settings settings,
    long submitTimeMicros,
    List<String> jarUris,
    @Nullable CatalogUpdate catalogUpdate,
    List<Volume> volumes,
    @JsonAlias("fallback") @Nullable InactiveStages inactive,
    ViewAccess views,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> literalNameOffsets,
    List<SizeCheck> sizeChecks,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> deferralNotes) {
  /** Stages that a revision has replaced, or the second plan that release 0.4.1 has logged. */
  @JsonIgnoreProperties("broadcasts") // Stored by release 0.4.1.
  public record InactiveStages(List<StagePlan> stages) {}

  public JobPlan {
    deferralNotes = Objects.requireNonNullElse(deferralNotes, List.of());
    sizeChecks = Objects.requireNonNullElse(sizeChecks, List.of());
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
        List.of(),
        List.of(),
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
        inactive,
        views,
        literalNameOffsets,
        sizeChecks,
        deferralNotes);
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
        inactive,
        views,
        literalNameOffsets,
        sizeChecks,
        deferralNotes);
  }

  /** Returns a plan that uses {@code newStages}. The stages with other ids become inactive. */
  public JobPlan withStages(List<StagePlan> newStages, List<SizeCheck> newChecks) {
    Set<Integer> ids = newStages.stream().map(StagePlan::id).collect(Collectors.toSet());
    List<StagePlan> others =
        listAllStages().stream().filter(stage -> !ids.contains(stage.id())).toList();
    return copyPlan(newStages, others.isEmpty() ? null : new InactiveStages(others), newChecks);
  }

  public JobPlan removeInactiveStages() {
    return copyPlan(stages, null, sizeChecks);
  }

  private JobPlan copyPlan(
      List<StagePlan> newStages, @Nullable InactiveStages newInactive, List<SizeCheck> newChecks) {
    return new JobPlan(
        sql,
        newStages,
        settings,
        submitTimeMicros,
        jarUris,
        catalogUpdate,
        volumes,
        newInactive,
        views,
        literalNameOffsets,
        newChecks,
        deferralNotes);
  }

  /** Returns the active and the inactive stages, in the order of ids. */
  public List<StagePlan> listAllStages() {
    return inactive == null
        ? stages
        : Stream.concat(stages.stream(), inactive.stages().stream())
            .sorted(Comparator.comparingInt(StagePlan::id))
            .toList();
  }

  public StagePlan getStage(int stageId) {
    if (stageId <= stages.size() && stages.get(stageId - 1).id() == stageId) {
      return stages.get(stageId - 1);
    }
    return Stream.concat(
            stages.stream(), inactive == null ? Stream.empty() : inactive.stages().stream())
        .filter(stage -> stage.id() == stageId)
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("The plan has no stage " + stageId));
  }
}
