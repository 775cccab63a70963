package io.lineal.scheduler.state;

import io.lineal.core.message.StageAttempt;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.MeasuredSize;
import io.lineal.core.plan.PlanRevision;
import io.lineal.core.plan.SizeCheck;
import io.lineal.scheduler.api.LogRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** The stages that a job has had, and the plan that its revisions have left in use. */
public final class PlanState {
  /** Above the attempt ids of the first plan. */
  private static final long FIRST_REVISED_ATTEMPT_OFFSET = 1L << 48;

  private static final int REVISED_STAGE_ID_BITS = 16;

  private final String jobId;
  private final int firstStageCount;
  private final List<StageState> allStages = new ArrayList<>();
  private final List<MeasuredSize> measuredSizes = new ArrayList<>();
  private final Set<Integer> checkedStageIds = new HashSet<>();
  private JobPlan plan;
  private List<StageState> stages;
  private StageGraph graph;
  private int revisionCount;

  PlanState(String jobId, JobPlan plan) {
    this.jobId = jobId;
    this.plan = plan;
    plan.listAllStages().forEach(stage -> allStages.add(new StageState(jobId, stage)));
    firstStageCount = allStages.size();
    stages = List.copyOf(allStages.subList(0, plan.stages().size()));
    graph = new StageGraph(plan);
  }

  void applyRevision(LogRecord.PlanRevised record) {
    checkedStageIds.add(record.checkedStageId());
    measuredSizes.addAll(record.measuredSizes());
    PlanRevision revision = record.revision();
    if (revision != null) {
      revisionCount++;
      int firstNewId = allStages.size() + 1;
      revision.newStages().forEach(stage -> allStages.add(new StageState(jobId, stage)));
      Set<Integer> keptIds = Set.copyOf(revision.keptStageIds());
      selectStages(
          stage -> stage.getId() >= firstNewId || keptIds.contains(stage.getId()),
          revision.sizeChecks());
    }
  }

  void startFallback() {
    int committedGroup = findCommittedGroup();
    int lastId = stages.size();
    selectStages(
        stage -> (stage.getId() > lastId) == (stage.getPlan().commitGroup() > committedGroup),
        List.of());
  }

  private void selectStages(Predicate<StageState> isActive, List<SizeCheck> checks) {
    stages.stream().filter(isActive.negate()).forEach(StageState::discardAttempt);
    stages = allStages.stream().filter(isActive).toList();
    plan = plan.withStages(stages.stream().map(StageState::getPlan).toList(), checks);
    graph = new StageGraph(plan);
  }

  /** Returns the last commit group that has a commit, or -1. */
  public int findCommittedGroup() {
    return stages.stream()
        .filter(stage -> stage.findCommit() != null)
        .mapToInt(stage -> stage.getPlan().commitGroup())
        .max()
        .orElse(-1);
  }

  /** Returns a number that no other attempt of the job has, and that no revision changes. */
  long getAttemptOffset(StageAttempt attempt) {
    long earlierCount = attempt.attempt() - 1L;
    return attempt.stageId()
        + (attempt.stageId() <= firstStageCount
            ? earlierCount * firstStageCount
            : FIRST_REVISED_ATTEMPT_OFFSET + (earlierCount << REVISED_STAGE_ID_BITS));
  }

  public JobPlan getPlan() {
    return plan;
  }

  /** Counts the revisions that have changed the plan. */
  public int getRevisionCount() {
    return revisionCount;
  }

  /** Returns the stages whose size has caused a request for a revision. */
  public Set<Integer> getCheckedStageIds() {
    return checkedStageIds;
  }

  public List<MeasuredSize> getMeasuredSizes() {
    return measuredSizes;
  }

  List<StageState> getStages() {
    return stages;
  }

  List<StageState> getAllStages() {
    return allStages;
  }

  StageGraph getGraph() {
    return graph;
  }
}
