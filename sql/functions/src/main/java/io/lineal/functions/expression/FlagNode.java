package io.lineal.functions.expression;

import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.LongColumn;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.type.DataType;
import io.lineal.functions.value.ColumnOperations;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Selects rows by AND, OR and NOT of BOOLEAN columns and null tests of columns. No operand can fail
 * or takes longer to read than to skip, so all rows are combined in vectorized loops.
 */
public final class FlagNode implements Node {
  /** Each operator keeps an array of a page's length. */
  private static final int MAX_DEPTH = 6;

  private final Node general;
  private final Term root;

  /**
   * @param general evaluates the same expression where its value is needed
   * @param getSlot maps a column index to its slot in the frame
   */
  public FlagNode(Expression expression, Node general, IntUnaryOperator getSlot) {
    this.general = general;
    root = createTerm(expression, true, getSlot);
  }

  public static boolean isFlagExpression(Expression expression) {
    return isFlagExpression(expression, MAX_DEPTH);
  }

  @Override
  public Column evaluate(EvaluationFrame frame) {
    return general.evaluate(frame);
  }

  @Override
  public int selectRows(EvaluationFrame frame, int[] rows) {
    return Selections.selectNonZero(
        new LongColumn(frame.getRowCount(), root.computeFlags(frame), null), rows);
  }

  private static boolean isFlagExpression(Expression expression, int depth) {
    if (!(expression instanceof Call call)) {
      return expression instanceof ColumnReference && expression.type().equals(DataType.BOOLEAN);
    }
    return switch (call.function()) {
      case "is_null", "is_not_null" -> call.arguments().getFirst() instanceof ColumnReference;
      case "and", "or", "not" ->
          depth > 0 && call.arguments().stream().allMatch(e -> isFlagExpression(e, depth - 1));
      default -> false;
    };
  }

  /** De Morgan's laws also hold with NULL, so NOT only changes the value that is looked for. */
  private static Term createTerm(Expression expression, boolean value, IntUnaryOperator getSlot) {
    if (!(expression instanceof Call call)) {
      return new ColumnTerm(getSlot.applyAsInt(((ColumnReference) expression).index()), value);
    }
    Expression first = call.arguments().getFirst();
    return switch (call.function()) {
      case "not" -> createTerm(first, !value, getSlot);
      case "and", "or" ->
          new Combination(
              call.function().equals("and") == value,
              call.arguments().stream().map(e -> createTerm(e, value, getSlot)).toList());
      default ->
          new NullTerm(
              getSlot.applyAsInt(((ColumnReference) first).index()),
              call.function().equals("is_null") == value);
    };
  }

  private abstract static class Term {
    private long[] flags = new long[0];

    /** Returns 1 for each row that has the term's value and otherwise 0, in a read-only array. */
    abstract long[] computeFlags(EvaluationFrame frame);

    long[] reserveFlags(int rowCount) {
      if (flags.length < rowCount) {
        flags = new long[rowCount];
      }
      return flags;
    }
  }

  private static final class ColumnTerm extends Term {
    private final int slot;
    private final boolean value;

    ColumnTerm(int slot, boolean value) {
      this.slot = slot;
      this.value = value;
    }

    @Override
    long[] computeFlags(EvaluationFrame frame) {
      int rowCount = frame.getRowCount();
      if (frame.getSlot(slot) instanceof ConstantColumn(_, LongColumn constant)) {
        boolean hasValue = !constant.isNull(0) && (constant.values()[0] != 0) == value;
        long[] flags = reserveFlags(rowCount);
        Arrays.fill(flags, 0, rowCount, hasValue ? 1 : 0);
        return flags;
      }
      LongColumn column = (LongColumn) frame.getSlot(slot).flatten();
      long[] values = column.values();
      if (value) {
        return values;
      }
      long[] flags = reserveFlags(rowCount);
      for (int row = 0; row < rowCount; row++) {
        flags[row] = values[row] ^ 1;
      }
      boolean[] nulls = column.nulls();
      for (int row = 0; nulls != null && row < rowCount; row++) {
        flags[row] &= nulls[row] ? 0 : 1;
      }
      return flags;
    }
  }

  private static final class NullTerm extends Term {
    private final int slot;
    private final long nonNullFlag;

    NullTerm(int slot, boolean expectsNull) {
      this.slot = slot;
      nonNullFlag = expectsNull ? 0 : 1;
    }

    @Override
    long[] computeFlags(EvaluationFrame frame) {
      int rowCount = frame.getRowCount();
      long[] flags = reserveFlags(rowCount);
      boolean[] nulls = ColumnOperations.getNulls(frame.getSlot(slot));
      if (nulls == null) {
        Arrays.fill(flags, 0, rowCount, nonNullFlag);
        return flags;
      }
      for (int row = 0; row < rowCount; row++) {
        flags[row] = nonNullFlag ^ (nulls[row] ? 1 : 0);
      }
      return flags;
    }
  }

  private static final class Combination extends Term {
    private final boolean requiresAll;
    private final List<Term> operands;

    Combination(boolean requiresAll, List<Term> operands) {
      this.requiresAll = requiresAll;
      this.operands = operands;
    }

    @Override
    long[] computeFlags(EvaluationFrame frame) {
      int rowCount = frame.getRowCount();
      long[] flags = reserveFlags(rowCount);
      long[] left = operands.getFirst().computeFlags(frame);
      for (int i = 1; i < operands.size(); i++) {
        combineFlags(left, operands.get(i).computeFlags(frame), flags, rowCount);
        left = flags;
      }
      return left;
    }

    private void combineFlags(long[] left, long[] right, long[] target, int rowCount) {
      long orMask = requiresAll ? 0 : 1;
      for (int row = 0; row < rowCount; row++) {
        target[row] = (left[row] & right[row]) | ((left[row] | right[row]) & orMask);
      }
    }
  }
}
