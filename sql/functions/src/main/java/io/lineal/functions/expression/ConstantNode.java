package io.lineal.functions.expression;

import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.FlatColumn;
import org.jspecify.annotations.Nullable;

/** Evaluates a constant expression on first use, so that an untaken branch raises no error. */
public final class ConstantNode implements Node {
  private final Node expression;
  private @Nullable FlatColumn value;

  public ConstantNode(Node expression) {
    this.expression = expression;
  }

  @Override
  public ConstantColumn evaluate(EvaluationFrame frame) {
    if (value == null) {
      value = expression.evaluate(frame.createDetached(1)).flatten();
    }
    return new ConstantColumn(frame.getRowCount(), value);
  }
}
