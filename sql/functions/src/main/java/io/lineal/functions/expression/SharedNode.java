package io.lineal.functions.expression;

import io.lineal.core.column.Column;

/** A common subexpression, which keeps its value in a slot of the frame. */
public record SharedNode(Node expression, int slot) implements Node {
  @Override
  public Column evaluate(EvaluationFrame frame) {
    Column column = frame.findSlot(slot);
    if (column == null) {
      column = expression.evaluate(frame);
      frame.setSlot(slot, column);
    }
    return column;
  }
}
