package io.lineal.functions.expression;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;

/** Returns {@code value}, or fails if MERGE has more matches than matched rows of its target. */
public record SingleMatchNode(Node surplusCount, Node value) implements Node {
  @Override
  public Column evaluate(EvaluationFrame frame) {
    long[] counts = ((LongColumn) surplusCount.evaluate(frame).flatten()).values();
    for (int row = 0; row < frame.getRowCount(); row++) {
      if (counts[row] > 0) {
        throw new LinealException(
            ErrorCode.MERGE_CARDINALITY_VIOLATION,
            "The ON condition of MERGE matches one row of the table with several rows of the source. Keep one source row for each key");
      }
    }
    return value.evaluate(frame);
  }
}
