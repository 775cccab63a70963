package io.lineal.planner.exceptions;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import java.util.List;
import java.util.Map;

/** What the output of an operator has of the table rows that are no exceptions. */
sealed interface RowFlow {
  enum Untraced implements RowFlow {
    /** The operator does not read the table. */
    INDEPENDENT,
    /** The operator needs the rows themselves, as a window over them does. */
    UNSUPPORTED
  }

  /**
   * Each of those rows that passes {@code filters} occurs once.
   *
   * @param defaults the value of each column in such a row, over the table's columns
   * @param sources the columns that are a function of the table's columns in the exceptions too
   * @param followsJoinBack whether the rows have been joined with a result of the exceptions
   */
  record Carried(
      Map<ColumnReference, Expression> defaults,
      List<Expression> filters,
      Map<ColumnReference, Expression> sources,
      boolean followsJoinBack)
      implements RowFlow {}

  /**
   * The output is the same without those rows, since a join has dropped them.
   *
   * @param sources the columns that are NULL or a function of one exception per output row
   */
  record Reduced(Map<ColumnReference, Expression> sources) implements RowFlow {}

  default Map<ColumnReference, Expression> sources() {
    return Map.of();
  }
}
