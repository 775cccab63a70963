package io.lineal.planner.deferral;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.table.RowIds;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.LogicalNode;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A plan that has the id of a source's row in the column {@code rowId}, unless that is null. */
record IdentifiedPlan(LogicalNode plan, @Nullable ColumnReference rowId) {
  ColumnReference getRowId() {
    return Objects.requireNonNull(rowId);
  }

  IdentifiedPlan withPlan(LogicalNode newPlan) {
    return new IdentifiedPlan(newPlan, rowId);
  }

  /** Returns the predicate that a row is a default row, or has been restored from one. */
  Expression createInactiveTest() {
    Expression mask = Expressions.createBigint(RowIds.createDefaultId(0));
    return Expressions.createPredicate(
        "=", Expressions.createCall("&", DataType.BIGINT, getRowId(), mask), mask);
  }
}
