package io.lineal.functions.expression;

import io.lineal.core.column.Column;

/** A node of a compiled expression. It is never called with an empty frame. Not thread-safe. */
public interface Node {
  /** Returns one value per row of {@code frame}. */
  Column evaluate(EvaluationFrame frame);

  /** Writes the rising indexes of the frame's rows where the value is true; returns their count. */
  default int selectRows(EvaluationFrame frame, int[] rows) {
    return Selections.selectNonZero(evaluate(frame), rows);
  }
}
