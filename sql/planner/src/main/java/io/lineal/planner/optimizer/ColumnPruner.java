package io.lineal.planner.optimizer;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.RowLookup;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.LogicalNode.Values;
import io.lineal.planner.logical.LogicalNode.Window;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.SharedPlan;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Removes the columns, and the operators that compute only columns, that no output needs. */
public final class ColumnPruner {
  private final Map<SharedPlan, Set<ColumnReference>> sharedColumns = new HashMap<>();

  private final AggregateRule aggregateRule;

  /** A rewrite that depends on which of an aggregation's columns are read. */
  public interface AggregateRule {
    LogicalNode rewriteAggregate(Aggregate aggregate, Set<ColumnReference> required);
  }

  private ColumnPruner(AggregateRule aggregateRule) {
    this.aggregateRule = aggregateRule;
  }

  public static List<QueryOutput> pruneOutputs(List<QueryOutput> outputs) {
    return pruneOutputs(outputs, (aggregate, _) -> aggregate);
  }

  public static List<QueryOutput> pruneOutputs(
      List<QueryOutput> outputs, AggregateRule aggregateRule) {
    ColumnPruner pruner = new ColumnPruner(aggregateRule);
    List<QueryOutput> result =
        Lists.map(
            outputs,
            output ->
                output.withPlan(pruner.pruneNode(output.plan(), Set.copyOf(output.columns()))));
    for (SharedPlan shared : Plans.listSharedPlans(Lists.map(result, QueryOutput::plan))) {
      Set<ColumnReference> required = pruner.sharedColumns.get(shared);
      if (required != null) {
        shared.setPlan(pruner.pruneNode(shared.getPlan(), required));
      }
    }
    return result;
  }

  /** Prunes {@code plan}, but not the shared plans that it reads. */
  static LogicalNode prunePlan(LogicalNode plan, Set<ColumnReference> required) {
    return new ColumnPruner((aggregate, _) -> aggregate).pruneNode(plan, required);
  }

  /** Returns a plan that emits exactly those of its columns that are in {@code required}. */
  private LogicalNode pruneNode(LogicalNode original, Set<ColumnReference> required) {
    LogicalNode node = pruneDefinitions(original, required);
    if (computesOnlyUnusedColumns(node, required)) {
      return pruneNode(node.getInputs().getFirst(), required);
    }
    Set<ColumnReference> inputColumns = Expressions.getColumns(node.getExpressions());
    if (!(node instanceof Project
        || node instanceof Aggregate
        || node instanceof Union
        || node instanceof LogicalNode.PythonMap)) {
      inputColumns.addAll(required);
      // A lookup reads columns anew that its input may also have.
      node.getDefinedColumns().forEach(inputColumns::remove);
    }
    LogicalNode result = node.mapInputs(input -> pruneNode(input, inputColumns));
    List<ColumnReference> columns = result.getColumns();
    return required.containsAll(columns)
        ? result
        : new Project(
            result, Assignment.createIdentities(Lists.filter(columns, required::contains)));
  }

  private static boolean computesOnlyUnusedColumns(
      LogicalNode node, Set<ColumnReference> required) {
    return switch (node) {
      case Project project -> project.getDefinedColumns().isEmpty();
      case Window window -> window.functions().isEmpty();
      case RowLookup lookup -> !lookup.restoresRows() && lookup.read().columns().isEmpty();
      case Join join when join.kind() == JoinKind.SINGLE ->
          Collections.disjoint(join.right().getColumns(), required);
      case Join join -> join.mark() != null && !required.contains(join.mark());
      default -> false;
    };
  }

  private LogicalNode pruneDefinitions(LogicalNode plan, Set<ColumnReference> required) {
    List<Integer> kept = Lists.findIndexes(plan.getDefinedColumns(), required::contains);
    return switch (plan) {
      case Scan node ->
          new Scan(
              node.name(),
              node.table(),
              Lists.select(node.fields(), kept),
              Lists.select(node.columns(), kept));
      case RowLookup node ->
          new RowLookup(
              node.input(),
              node.rowId(),
              node.read().retainColumns(required::contains),
              Lists.filter(node.columns(), required::contains),
              node.restoresRows());
      case LogicalNode.SourceRead node -> node.retainColumns(required::contains);
      case LogicalNode.ActiveRows node ->
          new LogicalNode.ActiveRows(
              node.input(),
              node.others(),
              node.criteria(),
              Lists.filter(node.columns(), required::contains));
      case Values node ->
          new Values(
              Lists.map(node.rows(), row -> Lists.select(row, kept)),
              Lists.select(node.columns(), kept));
      case SharedRead node -> {
        List<ColumnReference> sourceColumns = Lists.select(node.sourceColumns(), kept);
        sharedColumns.computeIfAbsent(node.source(), _ -> new HashSet<>()).addAll(sourceColumns);
        yield new SharedRead(node.source(), sourceColumns, Lists.select(node.columns(), kept));
      }
      case Project node ->
          new Project(
              node.input(),
              Lists.filter(node.assignments(), item -> required.contains(item.column())));
      case Aggregate node when node.keys().isEmpty() && kept.isEmpty() ->
          new Values(List.of(List.of()), List.of());
      case Aggregate node ->
          aggregateRule.rewriteAggregate(
              new Aggregate(node.input(), node.keys(), Lists.select(node.aggregations(), kept)),
              required);
      case Window node ->
          new Window(
              node.input(),
              node.partitionKeys(),
              node.orderings(),
              Lists.select(node.functions(), kept));
      case Union node ->
          new Union(
              node.inputs(),
              Lists.map(node.inputColumns(), row -> Lists.select(row, kept)),
              Lists.select(node.columns(), kept));
      default -> plan;
    };
  }
}
