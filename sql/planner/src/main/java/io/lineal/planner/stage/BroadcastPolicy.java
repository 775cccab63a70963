package io.lineal.planner.stage;

import io.lineal.core.plan.MeasuredSize;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.RevisionRequest;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.SizeCheck;
import io.lineal.core.plan.SizeCheck.Role;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.settings.PlannerSettings;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.statistics.Estimate;
import io.lineal.planner.statistics.Estimator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which join inputs are small enough to broadcast, and lists the sizes to check. */
final class BroadcastPolicy {
  /** A slot shuffles this much in about the time that a revision takes. */
  private static final double MIN_SAVED_BYTES_PER_SLOT = 32 << 20;

  /** Of the shuffle that it may save, what a further stage may write in order to be measured. */
  private static final double MAX_STORED_SHARE = 0.25;

  private final long threshold;
  private final PlannerSettings.MeasurementMode revisionMode;
  private final int slotCount;
  private final @Nullable RevisionRequest revision;
  private final Estimator estimator;
  private final Estimator upperBounds;
  private final StageCollector graph;
  private final int firstBoundedGroup;
  private final List<SizeCheck> joinChecks = new ArrayList<>();

  /** From commit group {@code firstBoundedGroup} on, an estimate alone permits no broadcast. */
  BroadcastPolicy(
      Settings settings,
      PlanningContext context,
      Estimator estimator,
      Estimator upperBounds,
      StageCollector graph,
      int firstBoundedGroup) {
    threshold = settings.getValue(PlannerSettings.BROADCAST_THRESHOLD);
    revisionMode = settings.getValue(PlannerSettings.REVISIONS);
    slotCount = context.slotCount();
    revision = context.revision();
    this.estimator = estimator;
    this.upperBounds = upperBounds;
    this.graph = graph;
    this.firstBoundedGroup = firstBoundedGroup;
  }

  boolean isSmall(double maxByteCount) {
    return maxByteCount <= threshold;
  }

  boolean isSmall(LogicalNode plan) {
    return estimator.estimateSize(plan).getByteCount() <= threshold && trustsEstimate(plan);
  }

  /** Broadcasts {@code rows}, the planned form of {@code plan}, as the build side of a join. */
  Fragment broadcastBuild(Fragment rows, LogicalNode plan) {
    Estimate size = estimator.estimateSize(plan);
    Fragment broadcast = graph.broadcastRows(rows, size);
    if (isSmall(plan) && !isBounded(plan)) {
      int stageId = ((PlanNode.BroadcastRead) broadcast.root()).stageId();
      joinChecks.add(createJoinCheck(stageId, Role.BROADCAST, size, broadcast, 0));
    }
    return broadcast;
  }

  /** Returns whether a finished stage has the rows of {@code plan}, partitioned by keys. */
  boolean wasShuffled(LogicalNode plan) {
    if (revision == null) {
      return false;
    }
    long signature = estimator.findSignature(estimator.estimateSize(plan));
    List<Integer> stageIds =
        Lists.map(
            Lists.filter(revision.measuredSizes(), size -> size.signature() == signature),
            MeasuredSize::stageId);
    return revision.stages().stream()
        .anyMatch(
            stage ->
                stageIds.contains(stage.id())
                    && stage.output() instanceof StageOutput.Shuffle(Partitioning.Hash hash)
                    && !hash.columns().isEmpty());
  }

  /**
   * Records that a join has shuffled {@code probe} only because {@code build} seems large, and
   * returns the build side. A filter in the join's own stage, as after {@code GROUP BY key}, gets a
   * stage whose rows stay in their tasks, because only a stage can be measured.
   */
  Fragment checkShuffledBuild(
      Fragment build, LogicalNode buildPlan, Fragment probe, LogicalNode probePlan) {
    Estimate size = estimator.estimateSize(buildPlan);
    double probeBytes = estimator.estimateSize(probePlan).getByteCount();
    if (!(probe.root() instanceof PlanNode.ShuffleRead probeRead)
        || threshold == 0
        || revisionMode == PlannerSettings.MeasurementMode.NEVER
        || graph.getCommitGroup() >= firstBoundedGroup
        || probeBytes < MIN_SAVED_BYTES_PER_SLOT * slotCount
        || size.rowCount() >= upperBounds.estimateSize(buildPlan).rowCount()) {
      return build;
    }
    Fragment stored =
        !(build.root() instanceof PlanNode.ShuffleRead)
                && endsWithFilter(buildPlan)
                && size.getByteCount() <= MAX_STORED_SHARE * probeBytes
            ? graph
                .shuffleRows(build, Partitioning.ByTask::new, build.taskCount(), size, "")
                .withDistribution(build.distribution())
            : build;
    if (stored.root() instanceof PlanNode.ShuffleRead read) {
      joinChecks.add(
          createJoinCheck(read.stageId(), Role.SHUFFLED_BUILD, size, stored, probeRead.stageId()));
    }
    return stored;
  }

  private static boolean endsWithFilter(LogicalNode plan) {
    return plan instanceof LogicalNode.Filter
        || (plan instanceof LogicalNode.Project project && endsWithFilter(project.input()));
  }

  private SizeCheck createJoinCheck(
      int stageId, Role role, Estimate size, Fragment rows, int otherStageId) {
    double rowWidth = size.getRowWidth(rows.columns());
    return new SizeCheck(
        stageId,
        role,
        graph.getCommitGroup(),
        estimator.findSignature(size),
        size.rowCount(),
        rowWidth,
        Math.min(1, rowWidth / graph.getRowWidth(stageId)),
        otherStageId);
  }

  /**
   * Returns the checks of the join inputs, after those of all shuffles that have a logical plan.
   */
  List<SizeCheck> listChecks(List<StagePlan> stages) {
    if (revisionMode == PlannerSettings.MeasurementMode.NEVER
        || (revisionMode == PlannerSettings.MeasurementMode.AUTO && joinChecks.isEmpty())) {
      return List.of();
    }
    List<SizeCheck> checks = new ArrayList<>();
    for (StagePlan stage : stages) {
      Estimate size = graph.findOutputSize(stage.id());
      if (size != null && estimator.findSignature(size) != 0 && !PlanNode.isPartial(stage.root())) {
        checks.add(
            new SizeCheck(
                stage.id(),
                Role.SHUFFLE,
                stage.commitGroup(),
                estimator.findSignature(size),
                size.rowCount(),
                graph.getRowWidth(stage.id()),
                1,
                0));
      }
    }
    return Lists.concat(checks, joinChecks);
  }

  /** Returns whether a revision or a bound limits the cost of underestimating {@code plan}. */
  boolean trustsEstimate(LogicalNode plan) {
    return graph.getCommitGroup() < firstBoundedGroup || isBounded(plan);
  }

  private boolean isBounded(LogicalNode plan) {
    return SizeCheck.isAlwaysKept(upperBounds.estimateSize(plan).getByteCount(), threshold);
  }
}
