package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.Plans;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.apache.calcite.sql.SqlNode;

/**
 * An operator that an expression needs below it. It enters the plan when its column is first used.
 */
sealed interface Deferred {
  /** A volatile expression with several uses, which must be evaluated once (F37). */
  record Computation(Assignment assignment) implements Deferred {}

  record Elements(Expression array, boolean outer, ColumnReference index, ColumnReference element)
      implements Deferred {}

  /**
   * A scalar subquery, or with {@code mark} set, EXISTS or IN.
   *
   * @param column the subquery's value or the mark
   * @param conditions comparisons between the enclosing query and the subquery's columns
   * @param threeValued whether the single condition is an IN whose NULL result matters
   */
  record Subquery(
      LogicalNode plan,
      ColumnReference column,
      boolean mark,
      List<Expression> conditions,
      boolean threeValued,
      SqlNode node)
      implements Deferred {}

  /**
   * A window function; {@code function} creates it, given the column that computes each operand.
   */
  record WindowValue(
      ColumnReference column,
      List<Expression> operands,
      Function<Function<Expression, ColumnReference>, WindowOperators.BoundCall> function)
      implements Deferred {}

  /** Returns whether the values of a row of the enclosing query can cause an error. */
  default boolean canFailOnRow() {
    if (!(this instanceof Subquery subquery)) {
      return true;
    }
    return subquery.conditions().stream().anyMatch(Fallibility::canFail)
        || (!Plans.findOuterColumns(subquery.plan()).isEmpty()
            && (!subquery.mark()
                || Plans.listNodes(subquery.plan()).stream()
                    .anyMatch(
                        node ->
                            node instanceof LogicalNode.Join
                                || node instanceof LogicalNode.Aggregate
                                || node.getExpressions().stream().anyMatch(Fallibility::canFail))));
  }

  default List<ColumnReference> getOutputColumns() {
    return switch (this) {
      case Computation operator -> List.of(operator.assignment().column());
      case Elements operator -> List.of(operator.index(), operator.element());
      case Subquery operator -> List.of(operator.column());
      case WindowValue operator -> List.of(operator.column());
    };
  }

  default Set<ColumnReference> getInputColumns() {
    return switch (this) {
      case Computation operator -> Expressions.getColumns(operator.assignment().expression());
      case Elements operator -> Expressions.getColumns(operator.array());
      case Subquery operator ->
          Plans.findOuterColumns(Plans.addFilter(operator.plan(), operator.conditions()));
      case WindowValue operator -> Expressions.getColumns(operator.operands());
    };
  }
}
