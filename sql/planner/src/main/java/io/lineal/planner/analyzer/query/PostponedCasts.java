package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Lambdas;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Postpones the cast errors of select items until QUALIFY has rejected its rows. The items still
 * precede its window, whose ties they break. So an invalid cast first gives NULL, and a further
 * column keeps the item's inputs in such a row, from which the item is evaluated again.
 */
final class PostponedCasts {
  private final ColumnRegistry registry;
  private final List<ColumnReference> neededColumns;
  private final List<Assignment> keptInputs = new ArrayList<>();
  private final Map<ColumnReference, Assignment> resultsByTolerantColumn = new HashMap<>();

  /** {@code neededColumns} are those that QUALIFY or a window reads, whose errors cannot wait. */
  PostponedCasts(ColumnRegistry registry, List<ColumnReference> neededColumns) {
    this.registry = registry;
    this.neededColumns = neededColumns;
  }

  /** Returns the assignments that replace {@code items} before QUALIFY. */
  List<Assignment> rewriteItems(List<Assignment> items) {
    List<Assignment> rewritten = Lists.map(items, this::rewriteItem);
    return Lists.concat(rewritten, keptInputs);
  }

  /** Defines the rewritten items after QUALIFY. Their positions decide the ties of later sorts. */
  LogicalNode addResults(LogicalNode input) {
    return resultsByTolerantColumn.isEmpty()
        ? input
        : new LogicalNode.Project(
            input,
            Lists.map(
                Assignment.createIdentities(input.getColumns()),
                identity -> resultsByTolerantColumn.getOrDefault(identity.column(), identity)));
  }

  private Assignment rewriteItem(Assignment item) {
    Expression value = item.expression();
    List<ColumnReference> inputs = List.copyOf(Expressions.getColumns(value));
    if (neededColumns.contains(item.column())
        || inputs.isEmpty()
        || Expressions.isVolatile(value)
        || inputs.stream().anyMatch(input -> !input.type().children().isEmpty())) {
      return item;
    }
    List<Expression> failures = new ArrayList<>();
    Expression tolerant = replaceCasts(value, failures);
    // The conditions are evaluated for all rows, also where a CASE guards the operand of a cast.
    if (failures.isEmpty() || failures.stream().anyMatch(Fallibility::canFail)) {
      return item;
    }
    Expression invalidInputs =
        Expressions.createIf(
            Expressions.combineDisjuncts(failures), Expressions.createStruct(inputs));
    ColumnReference kept = registry.createColumn("", invalidInputs);
    keptInputs.add(new Assignment(kept, invalidInputs));
    ColumnReference tolerantColumn = registry.createColumn("", tolerant);
    List<Expression> fields =
        Lists.map(
            Lists.findIndexes(inputs, _ -> true),
            index -> Expressions.createFieldAccess(kept, index));
    resultsByTolerantColumn.put(
        tolerantColumn,
        new Assignment(
            item.column(),
            Expressions.createCall(
                "case",
                value.type(),
                Expressions.createPredicate("is_null", kept),
                tolerantColumn,
                Expressions.substituteColumns(value, Lists.zipToMap(inputs, fields)))));
    return new Assignment(tolerantColumn, tolerant);
  }

  /** Adds to {@code failures} the condition under which each replaced cast fails. */
  private static Expression replaceCasts(Expression expression, List<Expression> failures) {
    if (!(expression instanceof Call call) || Lambdas.isLambda(call)) {
      return expression;
    }
    Expression result = Expressions.mapArguments(call, operand -> replaceCasts(operand, failures));
    if (!call.function().equals("cast")
        || Fallibility.isTotal(call)
        || call.arguments().size() > 1
        || !call.type().children().isEmpty()) {
      return result;
    }
    Expression operand = Expressions.getArguments(result).getFirst();
    Expression tolerant = Expressions.createCall("try_cast", call.type(), operand);
    failures.add(
        Expressions.createPredicate(
            "and",
            Expressions.createPredicate("is_not_null", operand),
            Expressions.createPredicate("is_null", tolerant)));
    return tolerant;
  }
}
