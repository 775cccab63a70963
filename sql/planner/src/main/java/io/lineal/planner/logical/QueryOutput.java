package io.lineal.planner.logical;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.plan.StageOutput;
import java.util.List;

/**
 * The rows that one statement writes or returns.
 *
 * @param columns the columns of {@code plan} in the order of the destination's schema
 * @param commitGroup the number of earlier COMMIT statements
 * @param position within the statement; NONE stands for the script's last statement
 */
public record QueryOutput(
    LogicalNode plan,
    List<ColumnReference> columns,
    StageOutput destination,
    int commitGroup,
    SourcePosition position) {
  public QueryOutput(
      LogicalNode plan, List<ColumnReference> columns, StageOutput destination, int commitGroup) {
    this(plan, columns, destination, commitGroup, SourcePosition.NONE);
  }

  public QueryOutput withPlan(LogicalNode newPlan) {
    return new QueryOutput(newPlan, columns, destination, commitGroup, position);
  }
}
