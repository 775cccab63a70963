package io.lineal.functions.expression;

import io.lineal.core.column.Column;

/**
 * Evaluates {@code value} once and gives it to {@code body}, which may read it many times. The slot
 * makes that safe for a volatile value too.
 */
public record LetNode(int slot, Node value, Node body) implements Node {
  @Override
  public Column evaluate(EvaluationFrame frame) {
    frame.setSlot(slot, value.evaluate(frame));
    return body.evaluate(frame);
  }

  @Override
  public int selectRows(EvaluationFrame frame, int[] rows) {
    frame.setSlot(slot, value.evaluate(frame));
    return body.selectRows(frame, rows);
  }
}
