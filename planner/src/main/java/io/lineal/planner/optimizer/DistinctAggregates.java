package io.lineal.planner.optimizer;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Expand;
import io.lineal.planner.logical.Plans;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites an aggregation with DISTINCT calls into two without: the first groups by the distinct
 * arguments too, and the second aggregates them.
 */
record DistinctAggregates(ColumnRegistry registry, ExpressionFactory factory) {
  /**
   * The functions whose results for parts of a group can be combined, with the combining function.
   */
  private static final Map<String, String> COMBINERS =
      Map.of(
          "count",
          "sum",
          "count_if",
          "sum",
          "sum",
          "sum",
          "min",
          "min",
          "max",
          "max",
          "bool_and",
          "bool_and",
          "bool_or",
          "bool_or");

  LogicalNode rewrite(LogicalNode node) {
    if (!(node instanceof Aggregate aggregate)
        || aggregate.aggregations().stream().noneMatch(Aggregation::distinct)) {
      return node;
    }
    List<Aggregation> distinctCalls = Lists.filter(aggregate.aggregations(), Aggregation::distinct);
    List<Aggregation> plainCalls = Lists.filter(aggregate.aggregations(), call -> !call.distinct());
    List<Set<ColumnReference>> argumentSets =
        Lists.removeDuplicates(Lists.map(distinctCalls, DistinctAggregates::getArgumentSet));
    boolean combinable =
        plainCalls.stream().allMatch(call -> COMBINERS.containsKey(call.signature().name()));
    return argumentSets.size() == 1 && combinable
        ? groupTwice(aggregate, distinctCalls, plainCalls)
        : expandRows(aggregate, distinctCalls, plainCalls, argumentSets);
  }

  /** The filter column is part of the set, because it must survive the first aggregation. */
  private static Set<ColumnReference> getArgumentSet(Aggregation call) {
    return new LinkedHashSet<>(call.getInputColumns());
  }

  private LogicalNode groupTwice(
      Aggregate aggregate, List<Aggregation> distinctCalls, List<Aggregation> plainCalls) {
    List<Aggregation> innerCalls =
        Lists.map(plainCalls, call -> call.withColumn(registry.createAlias(call.column())));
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
    for (int i = 0; i < plainCalls.size(); i++) {
      Aggregation call = plainCalls.get(i);
      String combiner = Objects.requireNonNull(COMBINERS.get(call.signature().name()));
      Aggregation combined =
          factory.createAggregation(
              registry, combiner, List.of(innerCalls.get(i).column()), null, call.position());
      outerCalls.add(combined);
      results.add(
          new Assignment(
              call.column(),
              call.fillEmptyResult(factory.createCast(combined.column(), call.column().type()))));
    }
    return Plans.addColumns(
        new Aggregate(
            new Aggregate(aggregate.input(), innerKeys, innerCalls), aggregate.keys(), outerCalls),
        results);
  }

  /** Gives each argument set, and the plain calls, their own copy of each row. */
  private LogicalNode expandRows(
      Aggregate aggregate,
      List<Aggregation> distinctCalls,
      List<Aggregation> plainCalls,
      List<Set<ColumnReference>> argumentSets) {
    List<ColumnReference> arguments =
        Lists.removeDuplicates(Lists.flatMap(argumentSets, set -> set));
    List<Set<ColumnReference>> copies =
        plainCalls.isEmpty() ? argumentSets : Lists.append(argumentSets, Set.of());
    ColumnReference copyIndex = registry.createColumn("", DataType.INT, List.of());
    List<ColumnReference> expanded = Lists.map(arguments, registry::createAlias);
    List<List<Expression>> projections = new ArrayList<>();
    for (Set<ColumnReference> copy : copies) {
      List<Expression> row =
          Lists.map(
              arguments,
              column -> copy.contains(column) ? column : Expressions.createNull(column.type()));
      projections.add(Lists.append(row, Expressions.createInt(projections.size())));
    }
    Expand expand = new Expand(aggregate.input(), projections, Lists.append(expanded, copyIndex));

    List<Assignment> innerFilters = new ArrayList<>();
    List<Assignment> outerFilters = new ArrayList<>();
    List<Aggregation> innerCalls = new ArrayList<>();
    List<Aggregation> outerCalls = new ArrayList<>();
    List<Assignment> results = new ArrayList<>();
    Map<ColumnReference, ColumnReference> mapping = Lists.zipToMap(arguments, expanded);
    for (Aggregation call :
        Lists.map(
            distinctCalls,
            original -> original.mapColumns(column -> mapping.getOrDefault(column, column)))) {
      int index = argumentSets.indexOf(getArgumentSet(distinctCalls.get(outerCalls.size())));
      ColumnReference filter = selectCopy(copyIndex, index, call.filter(), outerFilters);
      outerCalls.add(
          new Aggregation(
              call.column(), call.signature(), call.arguments(), filter, false, call.position()));
    }
    for (Aggregation call : plainCalls) {
      ColumnReference value = registry.createAlias(call.column());
      ColumnReference filter =
          selectCopy(copyIndex, argumentSets.size(), call.filter(), innerFilters);
      innerCalls.add(
          new Aggregation(
              value, call.signature(), call.arguments(), filter, false, call.position()));
      // The filter leaves one row per group, whose maximum is its value.
      ColumnReference outerFilter = selectCopy(copyIndex, argumentSets.size(), null, outerFilters);
      outerCalls.add(
          factory.createAggregation(registry, "max", List.of(value), outerFilter, call.position()));
      results.add(
          new Assignment(call.column(), call.fillEmptyResult(outerCalls.getLast().column())));
    }
    Aggregate inner =
        new Aggregate(
            Plans.addColumns(expand, innerFilters),
            Lists.concat(aggregate.keys(), expand.columns()),
            innerCalls);
    return Plans.addColumns(
        new Aggregate(Plans.addColumns(inner, outerFilters), aggregate.keys(), outerCalls),
        results);
  }

  private ColumnReference selectCopy(
      ColumnReference copyIndex,
      int index,
      @Nullable ColumnReference filter,
      List<Assignment> assignments) {
    Expression selected = Expressions.createPredicate("=", copyIndex, Expressions.createInt(index));
    return registry.assignColumn(
        filter == null ? selected : Expressions.createPredicate("and", selected, filter),
        assignments);
  }
}
