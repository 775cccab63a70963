package io.lineal.functions.aggregate;

import io.lineal.core.column.Column;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.value.ColumnOperations;
import java.util.List;

/** MIN, MAX and the bit aggregates of 64-bit values. The state is the result so far. */
final class LongFoldAccumulator extends FixedWidthAccumulator {
  private static final int HAS_VALUE = 0;
  private static final int VALUE = 1;

  /** Values are stored XOR the operation's identity, so that an empty group is all zeros. */
  enum Operation {
    MIN(Long.MAX_VALUE),
    MAX(Long.MIN_VALUE),
    AND(-1),
    OR(0),
    XOR(0);

    private final long identity;

    Operation(long identity) {
      this.identity = identity;
    }
  }

  private final Operation operation;

  LongFoldAccumulator(Binding binding, Operation operation) {
    super(binding, 2);
    this.operation = operation;
  }

  @Override
  void accumulateInput(int[] groupIds, Page arguments) {
    int rowCount = arguments.rowCount();
    FlatColumn input = arguments.getColumn(0).flatten();
    boolean[] nulls = input.nulls();
    long[] values = convertDoubles(ColumnOperations.getLongs(input), rowCount, true);
    long[] fields = states;
    long identity = operation.identity;
    boolean isExtremum = operation == Operation.MIN || operation == Operation.MAX;
    boolean isXor = operation == Operation.XOR;
    for (int i = 0; i < rowCount; i++) {
      if (nulls == null || !nulls[i]) {
        int base = 2 * groupIds[i];
        long stored = fields[base + VALUE];
        long value = values[i] ^ identity;
        fields[base + HAS_VALUE] = 1;
        // The encoding turns MIN and MAX into an unsigned maximum, and AND into OR.
        fields[base + VALUE] =
            isExtremum
                ? Math.max(stored ^ Long.MIN_VALUE, value ^ Long.MIN_VALUE) ^ Long.MIN_VALUE
                : isXor ? stored ^ value : stored | value;
      }
    }
  }

  @Override
  void accumulateStates(int[] groupIds, Page page) {
    accumulateInput(groupIds, page);
  }

  @Override
  public List<DataType> getStateTypes() {
    return binding.argumentTypes();
  }

  @Override
  public Page convertToStates(Page arguments) {
    return arguments;
  }

  @Override
  public Page getStates(int firstGroup, int count) {
    return new Page(count, new Column[] {getResults(firstGroup, count)});
  }

  @Override
  public Column getResults(int firstGroup, int count) {
    long[] values = copyField(VALUE, firstGroup, count);
    for (int i = 0; i < count; i++) {
      values[i] ^= operation.identity;
    }
    return ColumnOperations.createLongs(
        count, convertDoubles(values, count, false), findEmptyGroups(HAS_VALUE, firstGroup, count));
  }

  /** Converts doubles to and from longs in the same order, with -0.0 below 0.0 and NaN on top. */
  private long[] convertDoubles(long[] values, int count, boolean isInput) {
    if (!getInputType().isFloatingPoint()) {
      return values;
    }
    long[] result = new long[count];
    for (int i = 0; i < count; i++) {
      long bits = isInput ? Double.doubleToLongBits(Double.longBitsToDouble(values[i])) : values[i];
      result[i] = bits ^ ((bits >> 63) & Long.MAX_VALUE);
    }
    return result;
  }
}
