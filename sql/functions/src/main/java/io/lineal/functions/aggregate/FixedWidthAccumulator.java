package io.lineal.functions.aggregate;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.value.ColumnOperations;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps each group's state in adjacent longs, so that an update touches one cache line. */
abstract class FixedWidthAccumulator extends GroupedAccumulator {
  final int width;
  long[] states = new long[0];

  FixedWidthAccumulator(Binding binding, int width) {
    super(binding);
    this.width = width;
  }

  @Override
  final void resizeGroups(int newCapacity) {
    states = Arrays.copyOf(states, Math.multiplyExact(newCapacity, width));
  }

  @Override
  final void clearGroups(int groupCount) {
    Arrays.fill(states, 0, groupCount * width, 0);
  }

  @Override
  public List<DataType> getStateTypes() {
    return Collections.nCopies(width, DataType.BIGINT);
  }

  @Override
  public Page getStates(int firstGroup, int count) {
    Column[] columns = new Column[width];
    for (int field = 0; field < width; field++) {
      columns[field] = new LongColumn(count, copyField(field, firstGroup, count), null);
    }
    return new Page(count, columns);
  }

  @Override
  public final long getRetainedBytes() {
    return 8L * states.length;
  }

  final long[] copyField(int field, int firstGroup, int count) {
    long[] values = new long[count];
    for (int i = 0; i < count; i++) {
      values[i] = states[(firstGroup + i) * width + field];
    }
    return values;
  }

  /** Returns the flags of the groups whose count field is zero, or null if there are none. */
  final boolean @Nullable [] findEmptyGroups(int countField, int firstGroup, int count) {
    boolean[] flags = null;
    for (int i = 0; i < count; i++) {
      if (states[(firstGroup + i) * width + countField] == 0) {
        flags = flags == null ? new boolean[count] : flags;
        flags[i] = true;
      }
    }
    return flags;
  }

  /** Returns 1 for each row that is not null and 0 for the others. */
  static Column countRows(boolean @Nullable [] nulls, int rowCount) {
    if (nulls == null) {
      return ColumnOperations.createConstant(1, rowCount);
    }
    long[] counts = new long[rowCount];
    for (int i = 0; i < rowCount; i++) {
      counts[i] = nulls[i] ? 0 : 1;
    }
    return new LongColumn(rowCount, counts, null);
  }

  static boolean @Nullable [] findIncompleteRows(Page arguments) {
    boolean[] nulls = null;
    for (Column column : arguments.columns()) {
      nulls =
          ColumnOperations.mergeNulls(
              nulls, ColumnOperations.getNulls(column), arguments.rowCount());
    }
    return nulls;
  }

  static Column removeNulls(Column column) {
    return new LongColumn(column.rowCount(), ColumnOperations.getLongs(column), null);
  }
}
