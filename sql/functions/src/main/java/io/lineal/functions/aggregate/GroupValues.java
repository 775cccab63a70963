package io.lineal.functions.aggregate;

import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.ValueOrder;
import io.lineal.core.type.DataType;
import java.util.Arrays;

/**
 * One value of any type per group. A new value is appended, and replaced ones are dropped later.
 */
final class GroupValues {
  private static final int MIN_COMPACTED_COUNT = 64;
  private static final int MIN_COMPACTED_BYTES = 4 << 20;

  private final DataType type;
  private final boolean containsFloatingPoint;
  private ColumnBuilder builder;
  private FlatColumn values;

  /** Row 0 of the values is the null of the groups that have no value. */
  private int[] rowsByGroup = new int[0];

  private int liveCount;
  private int groupLimit;

  /** Above this size, fewer replaced values justify a compaction. */
  private long compactionBytes = MIN_COMPACTED_BYTES;

  GroupValues(DataType type) {
    this.type = type;
    containsFloatingPoint = type.containsFloatingPoint();
    builder = createBuilder(type);
    values = builder.build();
  }

  void resizeGroups(int newCapacity) {
    rowsByGroup = Arrays.copyOf(rowsByGroup, newCapacity);
  }

  void clearGroups() {
    Arrays.fill(rowsByGroup, 0, groupLimit, 0);
    builder = createBuilder(type);
    values = builder.build();
    liveCount = 0;
    groupLimit = 0;
    compactionBytes = MIN_COMPACTED_BYTES;
  }

  boolean hasValue(int group) {
    return rowsByGroup[group] != 0;
  }

  /** Returns 0 only for identical values, so an extremum does not depend on the order of rows. */
  int compareWithGroup(Column column, int row, int group) {
    return compareRows(column, row, values, rowsByGroup[group]);
  }

  /** Compares in the order of {@link #compareWithGroup}. */
  int compareRows(Column left, int leftRow, Column right, int rightRow) {
    int order = ValueOrder.compareValues(type, left, leftRow, right, rightRow);
    return order == 0 && containsFloatingPoint
        ? ValueOrder.compareZeroSigns(type, left, leftRow, right, rightRow)
        : order;
  }

  void setValue(int group, Column column, int row) {
    int excessCount = builder.getRowCount() - liveCount - groupLimit;
    if (excessCount > MIN_COMPACTED_COUNT
        || (excessCount > 0 && values.getRetainedBytes() > compactionBytes)) {
      compactValues();
      compactionBytes = MIN_COMPACTED_BYTES + 2 * builder.getRetainedBytes();
    }
    liveCount += hasValue(group) ? 0 : 1;
    groupLimit = Math.max(groupLimit, group + 1);
    rowsByGroup[group] = builder.getRowCount();
    builder.appendRow(column, row);
    values = builder.build();
  }

  Column getValues(int firstGroup, int count) {
    return values.gatherRows(rowsByGroup, firstGroup, count);
  }

  long getRetainedBytes() {
    return 4L * rowsByGroup.length + values.getRetainedBytes();
  }

  private void compactValues() {
    builder = createBuilder(type);
    for (int group = 0; group < groupLimit; group++) {
      if (hasValue(group)) {
        builder.appendRow(values, rowsByGroup[group]);
        rowsByGroup[group] = builder.getRowCount() - 1;
      }
    }
  }

  private static ColumnBuilder createBuilder(DataType type) {
    ColumnBuilder builder = ColumnBuilder.create(type);
    builder.appendNull();
    return builder;
  }
}
