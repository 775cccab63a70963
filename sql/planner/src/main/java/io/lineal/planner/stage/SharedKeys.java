package io.lineal.planner.stage;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Explode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.TopN;
import io.lineal.planner.logical.LogicalNode.Window;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.statistics.Estimate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Chooses the one partitioning of a shared plan from the keys by which its readers would shuffle
 * it.
 */
final class SharedKeys {
  /**
   * @param priority lower for a join that can broadcast instead: the bytes of that input
   * @param isOptional whether the reader can avoid the shuffle of its rows by these keys
   */
  private record Request(List<ColumnReference> keys, double priority, boolean isOptional) {
    Request(List<ColumnReference> keys) {
      this(keys, Double.MAX_VALUE, false);
    }

    Request withKeys(List<ColumnReference> newKeys) {
      return new Request(newKeys, priority, isOptional);
    }
  }

  private final Map<SharedPlan, List<Request>> requestsByPlan = new HashMap<>();

  /**
   * Returns the input columns that {@code project} passes on as {@code keys}; empty if it computes
   * one.
   */
  static List<ColumnReference> translateKeys(List<ColumnReference> keys, Project project) {
    Map<ColumnReference, Expression> definitions = project.getDefinitions();
    List<ColumnReference> sources = new ArrayList<>();
    for (ColumnReference key : keys) {
      if (!(definitions.get(key) instanceof ColumnReference source)) {
        return List.of();
      }
      sources.add(source);
    }
    return sources;
  }

  void collectKeys(LogicalNode plan, StageContext context) {
    collectKeys(plan, new Request(List.of()), context);
  }

  private void collectKeys(LogicalNode plan, Request request, StageContext context) {
    List<ColumnReference> keys = request.keys();
    switch (plan) {
      case SharedRead read -> {
        if (!keys.isEmpty() && read.columns().containsAll(keys)) {
          requestsByPlan
              .computeIfAbsent(read.source(), _ -> new ArrayList<>())
              .add(
                  request.withKeys(
                      Lists.select(
                          read.sourceColumns(), Lists.map(keys, read.columns()::indexOf))));
        }
      }
      case Project project ->
          collectKeys(project.input(), request.withKeys(translateKeys(keys, project)), context);
      case Filter _, Explode _ -> collectKeys(plan.getInputs().getFirst(), request, context);
      // With few or skewed groups, a partial aggregation and a second shuffle are cheaper.
      case Aggregate aggregate ->
          collectKeys(
              aggregate.input(),
              new Request(
                  context.proposeKeys(aggregate.keys(), context.estimateSize(aggregate.input())),
                  Double.MAX_VALUE,
                  true),
              context);
      case Window window ->
          collectKeys(window.input(), new Request(window.partitionKeys()), context);
      case TopN top -> collectKeys(top.input(), new Request(top.partitionKeys()), context);
      case LogicalNode.ActiveRows node -> {
        for (int i = 0; i < node.others().size(); i++) {
          collectKeys(
              node.others().get(i),
              new Request(selectColumns(node.criteria().matches().get(i).otherKeys())),
              context);
        }
      }
      case Join join -> collectJoinKeys(join, request, context);
      default -> plan.getInputs().forEach(input -> collectKeys(input, context));
    }
  }

  private void collectJoinKeys(Join join, Request consumerRequest, StageContext context) {
    JoinPlanner planner = new JoinPlanner(context, join);
    if (!planner.prefersPartitionedInputs()) {
      join.getInputs().forEach(input -> collectKeys(input, consumerRequest, context));
      return;
    }
    List<EquiCondition> conditions = EquiCondition.findAll(join);
    boolean isOptional = planner.hasSmallBuild();
    double priority =
        isOptional
            ? Math.min(
                context.estimateSize(join.left()).getByteCount(),
                context.estimateSize(join.right()).getByteCount())
            : Double.MAX_VALUE;
    collectKeys(
        join.left(),
        new Request(
            selectColumns(Lists.map(conditions, EquiCondition::left)), priority, isOptional),
        context);
    collectKeys(
        join.right(),
        new Request(
            selectColumns(Lists.map(conditions, EquiCondition::right)), priority, isOptional),
        context);
  }

  private static List<ColumnReference> selectColumns(List<Expression> expressions) {
    return Lists.map(
        Lists.filter(expressions, ColumnReference.class::isInstance), ColumnReference.class::cast);
  }

  /** Returns the keys that the most readers have in common; empty if none has enough values. */
  List<ColumnReference> chooseKeys(SharedPlan shared, StageContext context) {
    Estimate size = context.estimateSize(shared.getPlan());
    List<ColumnReference> allColumns = shared.getPlan().getColumns();
    List<ColumnReference> common = List.of();
    List<Request> requests = new ArrayList<>(requestsByPlan.getOrDefault(shared, List.of()));
    requests.sort(Comparator.comparingDouble(Request::priority).reversed());
    // A reader can shuffle its own columns by skewed keys, and a join can split that partition.
    boolean hasChoice =
        requests.stream().allMatch(Request::isOptional)
            || requests.stream().map(request -> Set.copyOf(request.keys())).distinct().count() > 1;
    for (List<ColumnReference> keys : Lists.map(requests, Request::keys)) {
      List<ColumnReference> narrowed =
          common.isEmpty() ? Lists.removeDuplicates(keys) : Lists.filter(common, keys::contains);
      if (!narrowed.isEmpty()
          && context.hasEnoughValues(narrowed, allColumns, size)
          && !(hasChoice && context.isSkewed(narrowed, size))) {
        common = narrowed;
      }
    }
    return common;
  }
}
