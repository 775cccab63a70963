package io.lineal.planner.optimizer;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.statistics.Estimator;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Computes several aggregations over the same tables in one shared plan, which scans them once.
 * Other operators are not shared, because storing their rows can cost more than a second scan.
 */
record AggregateSharing(ColumnRegistry registry, Estimator estimator) {
  /** Bounds the planning time, which is quadratic in this number. */
  private static final int MAX_GROUP_SIZE = 64;

  /** Shares the aggregations of {@code plan} that {@code isCandidate} accepts, outermost first. */
  LogicalNode shareAggregates(LogicalNode plan, Predicate<Aggregate> isCandidate) {
    Map<Object, List<LogicalNode>> candidatesByShape = new LinkedHashMap<>();
    for (LogicalNode node : Plans.listNodes(plan)) {
      Object shape =
          node instanceof Aggregate aggregate && isCandidate.test(aggregate)
              ? PlanFusion.findShape(node)
              : null;
      if (shape != null) {
        candidatesByShape.computeIfAbsent(shape, _ -> new ArrayList<>()).add(node);
      }
    }
    for (List<LogicalNode> candidates : candidatesByShape.values()) {
      IdentityHashMap<LogicalNode, LogicalNode> replacements = new IdentityHashMap<>();
      while (candidates.size() > 1) {
        extractGroup(candidates, replacements);
      }
      if (!replacements.isEmpty()) {
        return shareAggregates(replaceNodes(plan, replacements), isCandidate);
      }
    }
    return plan;
  }

  /** Removes the first candidate, and those that are worth fusing with it. */
  private void extractGroup(
      List<LogicalNode> candidates, IdentityHashMap<LogicalNode, LogicalNode> replacements) {
    List<LogicalNode> members = List.of(candidates.removeFirst());
    PlanFusion.Fused best = null;
    double cost = estimateCost(members.getFirst());
    List<LogicalNode> rejected = new ArrayList<>();
    for (int i = 1; i < MAX_GROUP_SIZE && !candidates.isEmpty(); i++) {
      LogicalNode candidate = candidates.removeFirst();
      PlanFusion.Fused fused = new PlanFusion(registry).fusePlans(Lists.append(members, candidate));
      if (fused != null && estimateCost(fused.plan()) < cost + estimateCost(candidate)) {
        members = Lists.append(members, candidate);
        best = fused;
        cost = estimateCost(fused.plan());
      } else {
        rejected.add(candidate);
      }
    }
    candidates.addAll(0, rejected);
    if (best != null) {
      SharedPlan shared = new SharedPlan("", best.plan());
      for (int i = 0; i < members.size(); i++) {
        replacements.put(
            members.get(i), createRead(shared, members.get(i), best.branches().get(i)));
      }
    }
  }

  private LogicalNode createRead(SharedPlan shared, LogicalNode member, PlanFusion.Branch branch) {
    List<ColumnReference> values =
        Lists.map(member.getColumns(), column -> (ColumnReference) branch.mapExpression(column));
    List<ColumnReference> sources = Lists.removeDuplicates(values);
    List<ColumnReference> aliases = Lists.map(sources, registry::createAlias);
    return Plans.renameColumns(
        new SharedRead(shared, sources, aliases),
        Lists.map(values, value -> aliases.get(sources.indexOf(value))),
        member.getColumns());
  }

  /** Returns the bytes that scans and joins emit. Wider filters can multiply the rows of a join. */
  private double estimateCost(LogicalNode plan) {
    return Plans.listNodes(plan).stream()
        .filter(node -> node.getInputs().isEmpty() || node instanceof Join)
        .mapToDouble(node -> estimator.estimateSize(node).getByteCount())
        .sum();
  }

  private static LogicalNode replaceNodes(
      LogicalNode plan, IdentityHashMap<LogicalNode, LogicalNode> replacements) {
    LogicalNode replacement = replacements.get(plan);
    return replacement != null
        ? replacement
        : plan.mapInputs(input -> replaceNodes(input, replacements));
  }
}
