package io.lineal.planner.stage;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses the one partitioning of a shared plan from the keys by which its readers would shuffle
 * it.
 */
final class SharedKeys {
  private final Map<SharedPlan, List<List<ColumnReference>>> keysByPlan = new HashMap<>();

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
    collectKeys(plan, List.of(), context);
  }

  private void collectKeys(LogicalNode plan, List<ColumnReference> keys, StageContext context) {
    switch (plan) {
      case SharedRead read -> {
        if (!keys.isEmpty() && read.columns().containsAll(keys)) {
          keysByPlan
              .computeIfAbsent(read.source(), _ -> new ArrayList<>())
              .add(Lists.select(read.sourceColumns(), Lists.map(keys, read.columns()::indexOf)));
        }
      }
      case Project project -> collectKeys(project.input(), translateKeys(keys, project), context);
      case Filter _, Explode _ -> collectKeys(plan.getInputs().getFirst(), keys, context);
      // With few or skewed groups, a partial aggregation and a second shuffle are cheaper.
      case Aggregate aggregate ->
          collectKeys(
              aggregate.input(),
              context.proposeKeys(aggregate.keys(), context.estimateSize(aggregate.input())),
              context);
      case Window window -> collectKeys(window.input(), window.partitionKeys(), context);
      case TopN top -> collectKeys(top.input(), top.partitionKeys(), context);
      case LogicalNode.Exceptions node -> {
        for (int i = 0; i < node.others().size(); i++) {
          collectKeys(
              node.others().get(i),
              selectColumns(node.criteria().matches().get(i).otherKeys()),
              context);
        }
      }
      case Join join -> {
        List<EquiCondition> conditions = EquiCondition.findAll(join);
        boolean partitions = new JoinPlanner(context, join).prefersPartitionedInputs();
        collectKeys(
            join.left(),
            partitions ? selectColumns(Lists.map(conditions, EquiCondition::left)) : keys,
            context);
        collectKeys(
            join.right(),
            partitions ? selectColumns(Lists.map(conditions, EquiCondition::right)) : keys,
            context);
      }
      default -> plan.getInputs().forEach(input -> collectKeys(input, List.of(), context));
    }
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
    for (List<ColumnReference> keys : keysByPlan.getOrDefault(shared, List.of())) {
      List<ColumnReference> narrowed =
          common.isEmpty() ? Lists.removeDuplicates(keys) : Lists.filter(common, keys::contains);
      if (!narrowed.isEmpty() && context.hasEnoughValues(narrowed, allColumns, size)) {
        common = narrowed;
      }
    }
    return common;
  }
}
