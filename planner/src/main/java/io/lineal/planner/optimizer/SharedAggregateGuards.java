package io.lineal.planner.optimizer;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.Plans;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An aggregation that depends on the row order cannot be copied for its readers. Instead, an
 * argument that can fail is computed only in the groups that a reader of its result selects.
 */
final class SharedAggregateGuards {
  /** A read that uses {@code values} in the rows that satisfy {@code filter}. */
  record Reader(Expression filter, List<Expression> values) {
    private Reader substituteColumns(Map<ColumnReference, Expression> definitions) {
      return new Reader(
          Expressions.substituteColumns(filter, definitions),
          Lists.map(values, value -> Expressions.substituteColumns(value, definitions)));
    }
  }

  private SharedAggregateGuards() {}

  static LogicalNode addGuards(LogicalNode plan, List<Reader> readers) {
    if (plan instanceof Project project) {
      Map<ColumnReference, Expression> definitions = project.getDefinitions();
      return project.mapInputs(
          input ->
              addGuards(input, Lists.map(readers, each -> each.substituteColumns(definitions))));
    }
    if (plan instanceof Aggregate aggregate
        && !Plans.isRepeatable(aggregate)
        && aggregate.input() instanceof Project arguments) {
      // An expression that could fail on the changed result of a group needs all groups.
      List<Expression> fallible =
          Lists.filter(
              Lists.flatMap(readers, reader -> Lists.append(reader.values(), reader.filter())),
              value -> Fallibility.canFail(value) || Expressions.isVolatile(value));
      List<Reader> allReaders = Lists.append(readers, new Reader(Expressions.TRUE, fallible));
      return aggregate.withInputs(
          List.of(
              new Project(
                  arguments.input(),
                  Lists.map(
                      arguments.assignments(),
                      item -> guardArgument(item, aggregate, arguments, allReaders)))));
    }
    return plan;
  }

  private static Assignment guardArgument(
      Assignment argument, Aggregate aggregate, Project arguments, List<Reader> readers) {
    if (!Fallibility.canFail(argument.expression())
        || Expressions.isVolatile(argument.expression())
        || aggregate.keys().contains(argument.column())) {
      return argument;
    }
    Set<ColumnReference> results =
        Set.copyOf(
            Lists.map(
                Lists.filter(
                    aggregate.aggregations(),
                    call -> call.getInputColumns().contains(argument.column())),
                Aggregation::column));
    List<Expression> conditions =
        readers.stream()
            .filter(
                reader ->
                    reader.values().stream().anyMatch(value -> Expressions.usesAny(value, results)))
            .map(reader -> deriveKeyCondition(reader.filter(), aggregate, arguments))
            .distinct()
            .toList();
    return conditions.isEmpty() || conditions.contains(Expressions.TRUE)
        ? argument
        : new Assignment(
            argument.column(),
            Expressions.createIf(Expressions.combineDisjuncts(conditions), argument.expression()));
  }

  /** Returns what {@code filter} requires of whole groups, over the input of {@code arguments}. */
  private static Expression deriveKeyCondition(
      Expression filter, Aggregate aggregate, Project arguments) {
    return Expressions.combineConjuncts(
        Expressions.splitConjuncts(filter).stream()
            .filter(conjunct -> Expressions.usesOnly(conjunct, aggregate.keys()))
            .filter(Predicates::agreesOnEqualValues)
            .map(conjunct -> Expressions.substituteColumns(conjunct, arguments.getDefinitions()))
            .filter(conjunct -> !Expressions.isVolatile(conjunct))
            .toList());
  }
}
