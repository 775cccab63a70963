package io.lineal.functions.expression;

import io.lineal.core.Heap;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.type.DataType;
import io.lineal.functions.value.ColumnOperations;
import java.util.List;

/**
 * A deterministic call that is NULL if an argument is, and then does not need its other arguments.
 * Selecting the rows for each argument takes time, so it starts only after the first data error.
 */
public final class ShortCircuitNode implements Node {
  /** An argument whose value, if the short circuit has computed it, is in {@code slot}. */
  public record Operand(Node expression, int slot) implements Node {
    @Override
    public Column evaluate(EvaluationFrame frame) {
      Column column = frame.findSlot(slot);
      return column == null ? expression.evaluate(frame) : column;
    }
  }

  private final Node call;
  private final List<Node> operands;
  private final DataType type;
  private boolean hasFailed;

  /**
   * {@code operands} are the argument nodes whose NULL decides {@code call}, in the order of
   * evaluation.
   */
  public ShortCircuitNode(Node call, List<Node> operands, DataType type) {
    this.call = call;
    this.operands = operands;
    this.type = type;
  }

  @Override
  public Column evaluate(EvaluationFrame frame) {
    if (!hasFailed) {
      try {
        return call.evaluate(frame);
      } catch (LinealException e) {
        recordFailure(e);
      }
    }
    return evaluateOperands(frame, 0);
  }

  @Override
  public int selectRows(EvaluationFrame frame, int[] rows) {
    if (!hasFailed) {
      try {
        return call.selectRows(frame, rows);
      } catch (LinealException e) {
        recordFailure(e);
      }
    }
    return Selections.selectNonZero(evaluateOperands(frame, 0), rows);
  }

  private void recordFailure(LinealException failure) {
    if (failure.getCode().getCategory() != ErrorCode.Category.DATA) {
      throw failure;
    }
    hasFailed = true;
  }

  /** No operand before {@code firstIndex} is NULL in a row of {@code frame}. */
  private Column evaluateOperands(EvaluationFrame frame, int firstIndex) {
    int rowCount = frame.getRowCount();
    for (int i = firstIndex; i < operands.size(); i++) {
      Column values = operands.get(i).evaluate(frame);
      if (operands.get(i) instanceof Operand operand) {
        frame.setSlot(operand.slot(), values);
      }
      boolean[] nulls = ColumnOperations.getNulls(values);
      if (nulls != null) {
        int[] rows = Heap.allocateInts(rowCount);
        int count = Selections.selectFlags(nulls, false, rowCount, rows);
        BranchMerger merger = new BranchMerger(type, rowCount);
        merger.addBranch(createNulls(rowCount), Selections.selectAll(rowCount));
        if (count > 0) {
          merger.addBranch(evaluateOperands(frame.createChild(rows, count), i + 1), rows);
        }
        return merger.buildColumn();
      }
    }
    return call.evaluate(frame);
  }

  private Column createNulls(int rowCount) {
    ColumnBuilder builder = ColumnBuilder.create(type);
    builder.appendNull();
    return new ConstantColumn(rowCount, builder.build().flatten());
  }
}
