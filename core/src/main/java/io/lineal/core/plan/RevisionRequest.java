package io.lineal.core.plan;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the planner needs to know of a running job.
 *
 * @param stages those in use
 * @param committedGroup the last commit group that is published, or -1
 * @param oversizedBroadcast one that the new plan must not have
 * @param isLast whether no revision can follow, so that only bounded inputs may be broadcast
 */
public record RevisionRequest(
    List<StagePlan> stages,
    Set<Integer> startedStageIds,
    int maxStageId,
    int committedGroup,
    List<MeasuredSize> measuredSizes,
    @Nullable SizeCheck oversizedBroadcast,
    boolean isLast) {
  public RevisionRequest withStages(List<StagePlan> newStages, boolean newIsLast) {
    return new RevisionRequest(
        newStages,
        startedStageIds,
        maxStageId,
        committedGroup,
        measuredSizes,
        oversizedBroadcast,
        newIsLast);
  }

  public boolean repeatsOversizedBroadcast(SizeCheck check) {
    return oversizedBroadcast != null
        && check.role() == SizeCheck.Role.BROADCAST
        && (check.stageId() == oversizedBroadcast.stageId()
            || check.signature() == oversizedBroadcast.signature());
  }
}
