package io.lineal.planner.optimizer;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.PlanCopy;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.logical.Subtotals;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Rewrites an aggregation with DISTINCT calls into two without: the first groups by the distinct
 * arguments too, and the second aggregates them.
 */
record DistinctAggregates(ColumnRegistry registry, ExpressionFactory factory) {

  LogicalNode rewritePlan(LogicalNode node) {
    if (!(node instanceof Aggregate aggregate)
        || aggregate.aggregations().stream().noneMatch(Aggregation::distinct)) {
      return node;
    }
    List<List<Aggregation>> branches = groupCalls(aggregate.aggregations());
    return branches.size() == 1 ? groupTwice(aggregate) : aggregateSeparately(aggregate, branches);
  }

  /** Divides the calls into lists that one pass over the input can compute. */
  private static List<List<Aggregation>> groupCalls(List<Aggregation> calls) {
    Map<Set<ColumnReference>, List<Aggregation>> callsByArguments = new LinkedHashMap<>();
    for (Aggregation call : Lists.filter(calls, Aggregation::distinct)) {
      // The filter column counts as an argument, because it must survive the first aggregation.
      callsByArguments
          .computeIfAbsent(Set.copyOf(call.getInputColumns()), _ -> new ArrayList<>())
          .add(call);
    }
    List<List<Aggregation>> branches = new ArrayList<>(callsByArguments.values());
    List<Aggregation> plainCalls = Lists.filter(calls, call -> !call.distinct());
    if (plainCalls.stream().allMatch(Subtotals::isCombinable)) {
      branches.getFirst().addAll(plainCalls);
    } else {
      branches.add(plainCalls);
    }
    return branches;
  }

  private LogicalNode groupTwice(Aggregate aggregate) {
    List<Aggregation> distinctCalls = Lists.filter(aggregate.aggregations(), Aggregation::distinct);
    List<Aggregation> plainCalls = Lists.filter(aggregate.aggregations(), call -> !call.distinct());
    Subtotals subtotals = new Subtotals(registry, factory);
    List<Assignment> operands = new ArrayList<>();
    List<Aggregation> innerCalls =
        Lists.map(plainCalls, call -> subtotals.createSubtotal(call, operands));
    List<ColumnReference> innerKeys =
        Lists.removeDuplicates(
            Lists.concat(aggregate.keys(), distinctCalls.getFirst().getInputColumns()));
    List<Aggregation> outerCalls =
        Lists.map(
            distinctCalls,
            call ->
                new Aggregation(
                    call.column(),
                    call.signature(),
                    call.arguments(),
                    call.filter(),
                    false,
                    call.position()));
    List<Assignment> results = new ArrayList<>();
    for (Aggregation call : plainCalls) {
      outerCalls.add(subtotals.createTotal(innerCalls.get(results.size())));
      results.add(subtotals.assignResult(call, outerCalls.getLast().column()));
    }
    LogicalNode input =
        GroupingSetAggregates.mapUnexpandedRows(
            aggregate.input(), rows -> Plans.addColumns(rows, operands));
    return Plans.addColumns(
        new Aggregate(new Aggregate(input, innerKeys, innerCalls), aggregate.keys(), outerCalls),
        results);
  }

  /**
   * Gives each branch its own read of the input; see journal/planner-rewrites.md for the
   * alternatives.
   */
  private LogicalNode aggregateSeparately(Aggregate aggregate, List<List<Aggregation>> branches) {
    LogicalNode source =
        GroupingSetAggregates.mapUnexpandedRows(
            aggregate.input(),
            rows ->
                Plans.isCheapToRepeat(rows)
                    ? rows
                    : new SharedRead(
                        new SharedPlan("", rows), rows.getColumns(), rows.getColumns()));
    List<LogicalNode> inputs = new ArrayList<>();
    List<List<ColumnReference>> inputColumns = new ArrayList<>();
    for (List<Aggregation> calls : branches) {
      List<Assignment> padding =
          Lists.map(
              Lists.filter(aggregate.aggregations(), call -> !calls.contains(call)),
              call -> new Assignment(call.column(), Expressions.createNull(call.column().type())));
      PlanCopy copy =
          PlanCopy.create(
              Plans.addColumns(
                  rewritePlan(new Aggregate(source, aggregate.keys(), calls)), padding),
              registry);
      inputs.add(copy.plan());
      inputColumns.add(copy.mapColumns(aggregate.getColumns()));
    }
    List<ColumnReference> values = Lists.map(aggregate.getDefinedColumns(), registry::createAlias);
    List<Aggregation> results = new ArrayList<>();
    for (Aggregation call : aggregate.aggregations()) {
      // One branch has the group's value, and the others have NULL.
      results.add(
          factory
              .createAggregation(
                  registry, "max", List.of(values.get(results.size())), null, call.position())
              .withColumn(call.column()));
    }
    return new Aggregate(
        new Union(inputs, inputColumns, Lists.concat(aggregate.keys(), values)),
        aggregate.keys(),
        results);
  }
}
