package io.lineal.planner.stage;

import io.lineal.core.plan.JoinType;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.StageInput;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the lineage edges of a stage, and which of them the scheduler may split. */
final class StageInputs {
  private static final Set<JoinType> SPLITTABLE_BUILD =
      Set.of(JoinType.INNER, JoinType.BUILD_OUTER, JoinType.BUILD_SEMI, JoinType.BUILD_ANTI);

  private final Map<StageInput, Boolean> splittableByEdge = new LinkedHashMap<>();
  private final boolean deterministic;
  private final Set<PlanNode> clusteringSorts;

  private StageInputs(boolean deterministic, Set<PlanNode> clusteringSorts) {
    this.clusteringSorts = clusteringSorts;
    this.deterministic = deterministic;
  }

  static List<StageInput> findInputs(
      PlanNode root,
      List<PlanNode> sampleReads,
      boolean deterministic,
      Set<PlanNode> clusteringSorts) {
    StageInputs inputs = new StageInputs(deterministic, clusteringSorts);
    inputs.visitNode(root, !checksAllRows(root));
    sampleReads.forEach(read -> inputs.visitNode(read, false));
    return Lists.map(
        inputs.splittableByEdge.entrySet(),
        entry ->
            new StageInput(entry.getKey().stageId(), entry.getKey().broadcast(), entry.getValue()));
  }

  /**
   * Visits a node; {@code splittable} says that the operators above it treat its rows one by one.
   */
  private void visitNode(PlanNode plan, boolean splittable) {
    switch (plan) {
      case PlanNode.ShuffleRead read ->
          splittableByEdge.merge(
              new StageInput(read.stageId(), false, false), splittable, (_, _) -> false);
      case PlanNode.BroadcastRead read ->
          splittableByEdge.put(new StageInput(read.stageId(), true, false), false);
      case PlanNode.Join join -> {
        // Each part of a split evaluates the other side again, which must then give the same rows.
        boolean repeatable =
            splittable && (deterministic || join.build() instanceof PlanNode.BroadcastRead);
        boolean emitsBuildRows =
            join.type() == JoinType.FULL_OUTER
                || (SPLITTABLE_BUILD.contains(join.type()) && join.type() != JoinType.INNER);
        visitNode(join.probe(), repeatable && !emitsBuildRows && !hasVolatileCall(join.build()));
        visitNode(
            join.build(),
            repeatable && SPLITTABLE_BUILD.contains(join.type()) && !hasVolatileCall(join.probe()));
      }
      case PlanNode.Sort sort ->
          visitNode(sort.input(), splittable && clusteringSorts.contains(sort));
      case PlanNode.Union union
          when union.inputs().stream()
              .skip(1)
              .allMatch(PlanNode.OncePerPartition.class::isInstance) -> {
        visitNode(union.inputs().getFirst(), splittable);
        union.inputs().stream().skip(1).forEach(input -> visitNode(input, false));
      }
      default -> plan.getInputs().forEach(input -> visitNode(input, splittable && isRowWise(plan)));
    }
  }

  /** Each part of a split would repeat the check, and add to the stage's totals. */
  private static boolean checksAllRows(PlanNode plan) {
    return plan instanceof PlanNode.ReadToEnd
        || (plan instanceof PlanNode.RowIdFilter filter && filter.firstScanStageId() != 0)
        || plan.getInputs().stream().anyMatch(StageInputs::checksAllRows);
  }

  /** A deterministic stage can still call a user function, which must run once per row. */
  private static boolean hasVolatileCall(PlanNode plan) {
    return DeterminismAnalysis.getExpressions(plan).stream().anyMatch(Expressions::isVolatile)
        || plan.getInputs().stream().anyMatch(StageInputs::hasVolatileCall);
  }

  private static boolean isRowWise(PlanNode plan) {
    return switch (plan) {
      case PlanNode.Filter _,
          PlanNode.Project _,
          PlanNode.Expand _,
          PlanNode.Explode _,
          PlanNode.TaskIndex _,
          PlanNode.RowLookup _ ->
          true;
      default -> PlanNode.isPartial(plan);
    };
  }
}
