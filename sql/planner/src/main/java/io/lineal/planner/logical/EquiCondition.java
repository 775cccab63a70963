package io.lineal.planner.logical;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.PythonFunction;
import io.lineal.planner.logical.LogicalNode.Join;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A join condition that can be a hash key: {@code left} and {@code right} each use one input. */
public record EquiCondition(Expression left, Expression right, boolean nullSafe) {
  /** Returns {@code condition} with its operands in the order of the inputs, or null. */
  public static @Nullable EquiCondition matchCondition(
      Expression condition,
      Collection<ColumnReference> leftColumns,
      Collection<ColumnReference> rightColumns) {
    boolean nullSafe = Expressions.isCall(condition, "<=>");
    if (!(nullSafe || Expressions.isCall(condition, "="))
        || PythonFunction.hasImmovableCall(condition)) {
      return null;
    }
    List<Expression> operands = Expressions.getArguments(condition);
    for (List<Expression> pair : List.of(operands, operands.reversed())) {
      if (isComputedFrom(pair.getFirst(), leftColumns)
          && isComputedFrom(pair.getLast(), rightColumns)
          && pair.getFirst().type().equals(pair.getLast().type())) {
        return new EquiCondition(pair.getFirst(), pair.getLast(), nullSafe);
      }
    }
    return null;
  }

  public static List<EquiCondition> findAll(Join join) {
    Set<ColumnReference> leftColumns = new HashSet<>(join.left().getColumns());
    Set<ColumnReference> rightColumns = new HashSet<>(join.right().getColumns());
    List<EquiCondition> result = new ArrayList<>();
    for (Expression condition : join.conditions()) {
      EquiCondition match = matchCondition(condition, leftColumns, rightColumns);
      if (match != null && !result.contains(match)) {
        result.add(match);
      }
    }
    return result;
  }

  /** Returns whether the predicate equates expressions of different columns, as a hash join can. */
  public static boolean isKeyEquality(Expression predicate) {
    List<Set<ColumnReference>> columns =
        Lists.map(Expressions.getArguments(predicate), Expressions::getColumns);
    return columns.size() == 2
        && Collections.disjoint(columns.getFirst(), columns.getLast())
        && matchCondition(predicate, columns.getFirst(), columns.getLast()) != null;
  }

  private static boolean isComputedFrom(Expression operand, Collection<ColumnReference> columns) {
    Set<ColumnReference> used = Expressions.getColumns(operand);
    return !used.isEmpty() && columns.containsAll(used);
  }

  public EquiCondition swapSides() {
    return new EquiCondition(right, left, nullSafe);
  }

  public Call toExpression() {
    return Expressions.createPredicate(nullSafe ? "<=>" : "=", left, right);
  }
}
