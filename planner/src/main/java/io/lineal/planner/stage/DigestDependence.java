package io.lineal.planner.stage;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.StagePlan;
import io.lineal.planner.logical.Expressions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds seeded draws that the digests of late materialization could influence. Digests differ
 * between jobs and can decide which task gets a row, so a draw that includes the task index would
 * not repeat.
 */
public final class DigestDependence {
  private DigestDependence() {}

  public static boolean hasDependentDraw(List<StagePlan> stages) {
    Set<Integer> dependentStageIds = new HashSet<>();
    for (StagePlan stage : stages) {
      boolean hasDependentInput =
          stage.inputs().stream().anyMatch(input -> dependentStageIds.contains(input.stageId()));
      if (hasDependentInput
          && hasNode(
              stage.root(), node -> node instanceof PlanNode.DrawKey key && key.includesTask())) {
        return true;
      }
      if (hasDependentInput || hasNode(stage.root(), DigestDependence::computesDigest)) {
        dependentStageIds.add(stage.id());
      }
    }
    return false;
  }

  private static boolean computesDigest(PlanNode node) {
    return DeterminismAnalysis.getExpressions(node).stream()
        .anyMatch(DigestDependence::containsDigest);
  }

  private static boolean containsDigest(Expression expression) {
    return Expressions.isCall(expression, "keyed_hash")
        || Expressions.getArguments(expression).stream().anyMatch(DigestDependence::containsDigest);
  }

  private static boolean hasNode(PlanNode plan, Predicate<PlanNode> condition) {
    return condition.test(plan)
        || plan.getInputs().stream().anyMatch(input -> hasNode(input, condition));
  }
}
