package io.lineal.planner.stage;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.SourcePosition;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.statistics.Estimate;
import java.util.List;

/**
 * What planning knows about a stage beyond its operator tree.
 *
 * @param steps the words of its description
 * @param inputColumns the columns that it reads from other stages
 */
record StageTraits(
    List<String> steps,
    List<OrderSensitivity> orderSensitivities,
    List<ColumnReference> inputColumns,
    double inputBytes,
    double sourceRowCount) {
  /** An operator; {@code prefix} and the text at {@code position} name it. */
  record OrderSensitivity(SourcePosition position, String prefix) {}

  static StageTraits createForInput(List<ColumnReference> inputColumns, double inputBytes) {
    return new StageTraits(List.of(), List.of(), inputColumns, inputBytes, 0);
  }

  static StageTraits createForSource(Estimate size) {
    return new StageTraits(List.of(), List.of(), List.of(), size.getByteCount(), size.rowCount());
  }

  StageTraits combine(StageTraits other) {
    return new StageTraits(
        Lists.concat(steps, other.steps),
        Lists.concat(orderSensitivities, other.orderSensitivities),
        Lists.concat(inputColumns, other.inputColumns),
        inputBytes + other.inputBytes,
        sourceRowCount + other.sourceRowCount);
  }
}
