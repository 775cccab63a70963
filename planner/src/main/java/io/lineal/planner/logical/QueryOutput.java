package io.lineal.planner.logical;

import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.plan.StageOutput;
import java.util.List;

/**
 * The rows that one statement writes or returns.
 *
 * @param columns the columns of {@code plan} in the order of the destination's schema
 * @param commitGroup the number of earlier COMMIT statements
 */
public record QueryOutput(
    LogicalNode plan, List<ColumnReference> columns, StageOutput destination, int commitGroup) {
  public QueryOutput withPlan(LogicalNode newPlan) {
    return new QueryOutput(newPlan, columns, destination, commitGroup);
  }
}
