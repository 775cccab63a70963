package io.lineal.planner.deferral;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.Plans;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link Step} to some rows, and lets the others pass once. It is applied to the active
 * rows where the query has it, and to the inactive ones above each restoring lookup.
 *
 * <pre>
 * SELECT ... FROM clicks JOIN campaigns d USING (campaign_id) LEFT JOIN orders USING (visitor)
 *
 * Filter NOT inactive OR matched
 *   Join LEFT campaigns on campaign_id AND inactive
 *     RowLookup
 *       Join LEFT orders on visitor
 *         Filter inactive OR matched
 *           Join LEFT campaigns on campaign_id AND NOT inactive
 *             active and default rows
 * </pre>
 *
 * @param isAffected selects the rows, and is never NULL
 */
record StepRepetition(ColumnRegistry registry, Expression isAffected) {
  LogicalNode addFilter(LogicalNode rows, List<Expression> conjuncts) {
    return new Filter(
        rows,
        Lists.map(
            conjuncts,
            conjunct ->
                Expressions.createCall(
                    "case", DataType.BOOLEAN, isAffected, conjunct, Expressions.TRUE)));
  }

  /** Evaluates {@code values} for their errors, whether or not a later operator reads them. */
  LogicalNode addEvaluation(LogicalNode rows, List<Expression> values) {
    return addFilter(
        rows,
        Lists.map(
            values,
            value ->
                Expressions.createPredicate(
                    "is_not_null", Expressions.createPredicate("is_null", value))));
  }

  /**
   * @param other has the rows of the other input of {@code join}
   * @param expressions replace those of {@code join}, and read {@code rows} and {@code other}
   * @param mark replaces that of {@code join}
   */
  LogicalNode addJoin(
      LogicalNode rows,
      Join join,
      LogicalNode other,
      List<Expression> expressions,
      @Nullable ColumnReference mark) {
    List<Expression> values = Lists.map(expressions, value -> guardCondition(value, rows, other));
    List<Expression> conditions = values.subList(0, join.conditions().size());
    if (join.kind().emitsRightColumns()) {
      List<Expression> guarded = Lists.append(conditions, isAffected);
      if (join.kind() != JoinKind.INNER) {
        return new Join(join.kind(), rows, other, guarded);
      }
      Assignment matched = new Assignment(createFlag(), Expressions.TRUE);
      return addFilter(
          new Join(JoinKind.LEFT, rows, Plans.addColumns(other, List.of(matched)), guarded),
          List.of(matched.column()));
    }
    ColumnReference result = mark == null ? createFlag() : mark;
    Join marked =
        new Join(
            JoinKind.MARK,
            rows,
            other,
            List.copyOf(conditions),
            result,
            join.membership() == null ? null : (Call) values.getLast());
    return switch (join.kind()) {
      case SEMI -> addFilter(marked, List.of(result));
      case ANTI -> addFilter(marked, List.of(Expressions.createPredicate("not", result)));
      default -> marked;
    };
  }

  /** Keeps the other rows from raising an error in {@code condition}, and a key hashable. */
  private Expression guardCondition(Expression condition, LogicalNode rows, LogicalNode other) {
    if (!Fallibility.canFail(condition)) {
      return condition;
    }
    return EquiCondition.matchCondition(condition, rows.getColumns(), other.getColumns()) == null
        ? Expressions.createIf(isAffected, condition)
        : Expressions.mapArguments(
            condition,
            key ->
                Expressions.usesAny(key, rows.getColumns())
                    ? Expressions.createIf(isAffected, key)
                    : key);
  }

  private ColumnReference createFlag() {
    return registry.createColumn("", DataType.BOOLEAN, List.of());
  }
}
