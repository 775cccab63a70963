package io.lineal.planner.logical;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.LogicalNode.Nearest;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Says which rows of a source are active. Selecting further rows changes no result, so a row with a
 * frequent partition key is one without being compared. See journal/exception-rows.md.
 *
 * @param rowId of the source, over whose columns all other expressions are
 * @param conditions a row for which one of them is true is active
 * @param closureKeys a row that equals an active row in these columns is active too
 * @param partitionKeys the columns and literals by which the rows meet the inputs of the matches
 * @param estimatedShare of the rows that are active, from 0 to 1
 */
public record ActiveRowCriteria(
    ColumnReference rowId,
    List<Expression> conditions,
    List<Match> matches,
    List<ColumnReference> closureKeys,
    List<Expression> partitionKeys,
    double estimatedShare) {
  /**
   * Makes each row active that has a match in another input. The expressions are valid only for
   * rows that no condition and no earlier match has selected.
   *
   * @param keys have the table's value, which may be a literal, on the left
   * @param nearest if not null, only the best rows for each row of the other input are matches
   * @param otherKeys the other input's value of each partition key; empty to broadcast it
   */
  public record Match(
      List<EquiCondition> keys,
      List<Expression> residual,
      @Nullable Nearest nearest,
      List<Expression> otherKeys) {
    public List<Expression> getExpressions() {
      return Lists.concat(
          getConditions(), nearest == null ? List.of() : Ordering.getColumns(nearest.orderings()));
    }

    public List<Expression> getConditions() {
      return Lists.concat(Lists.map(keys, EquiCondition::toExpression), residual);
    }

    public Match withOtherKeys(List<Expression> newKeys) {
      return new Match(keys, residual, nearest, newKeys);
    }

    /** Renames columns of the other input. */
    public Match replaceColumns(Map<ColumnReference, ColumnReference> mapping) {
      UnaryOperator<Expression> replace = value -> Expressions.substituteColumns(value, mapping);
      return new Match(
          Lists.map(
              keys,
              key -> new EquiCondition(key.left(), replace.apply(key.right()), key.nullSafe())),
          Lists.map(residual, replace),
          nearest,
          Lists.map(otherKeys, replace));
    }
  }

  public List<Expression> getExpressions() {
    return Lists.flatMap(
        List.of(
            List.of(rowId),
            conditions,
            closureKeys,
            partitionKeys,
            Lists.flatMap(matches, Match::getExpressions)),
        expressions -> expressions);
  }
}
