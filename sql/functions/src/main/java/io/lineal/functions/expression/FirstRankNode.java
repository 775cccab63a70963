package io.lineal.functions.expression;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;

/** Returns true, or fails if a row's {@code rank} among the rows that tie with it is not 1. */
public record FirstRankNode(Node rank) implements Node {
  @Override
  public Column evaluate(EvaluationFrame frame) {
    LongColumn ranks = (LongColumn) rank.evaluate(frame).flatten();
    for (int row = 0; row < frame.getRowCount(); row++) {
      if (ranks.values()[row] != 1) {
        throw new LinealException(
            ErrorCode.SQL_UNSUPPORTED,
            "A statement that changes a table and another statement select rows by one ordering, which has ties. A self-join, aggregation or union leaves no common column that breaks them, so the selected rows would not be equal. Add a unique column to both orderings, or select the rows once into a table that both statements read");
      }
    }
    // The rank 1 is also the representation of true.
    return ranks;
  }
}
