package io.lineal.functions.aggregate;

import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.AggregateFactory;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.expression.Selections;
import io.lineal.functions.value.ColumnOperations;

/** Tracks the group count and grows the per-group arrays. */
abstract class GroupedAccumulator implements AggregateFactory.TypedAccumulator {
  final Binding binding;
  private int usedGroupCount;
  private int capacity;

  GroupedAccumulator(Binding binding) {
    this.binding = binding;
  }

  /** Grows the per-group arrays; a new group is empty. */
  abstract void resizeGroups(int newCapacity);

  abstract void clearGroups(int groupCount);

  abstract void accumulateInput(int[] groupIds, Page arguments);

  abstract void accumulateStates(int[] groupIds, Page states);

  @Override
  public final void addInput(int groupCount, int[] groupIds, Page arguments) {
    reserveGroups(groupCount);
    if (arguments.rowCount() > 0) {
      accumulateInput(groupIds, arguments);
    }
  }

  @Override
  public final void addStates(int groupCount, int[] groupIds, Page states) {
    reserveGroups(groupCount);
    if (states.rowCount() > 0) {
      accumulateStates(groupIds, states);
    }
  }

  @Override
  public final void clear() {
    clearGroups(usedGroupCount);
    usedGroupCount = 0;
  }

  final DataType getInputType() {
    return binding.argumentTypes().getFirst();
  }

  /** Returns an array with the value for each row, or an empty array if the value is null. */
  static ArrayColumn wrapInArrays(Column values) {
    int rowCount = values.rowCount();
    boolean[] nulls = ColumnOperations.getNulls(values);
    if (nulls == null) {
      return new ArrayColumn(rowCount, values, Selections.selectAll(rowCount + 1), null);
    }
    int[] offsets = new int[rowCount + 1];
    for (int i = 0; i < rowCount; i++) {
      offsets[i + 1] = offsets[i] + (nulls[i] ? 0 : 1);
    }
    int[] rows = new int[rowCount];
    return new ArrayColumn(
        rowCount,
        values.gatherRows(rows, 0, Selections.selectFlags(nulls, false, rowCount, rows)),
        offsets,
        null);
  }

  private void reserveGroups(int groupCount) {
    usedGroupCount = Math.max(usedGroupCount, groupCount);
    if (groupCount > capacity) {
      capacity = Math.max(groupCount, capacity + capacity / 2 + 8);
      resizeGroups(capacity);
    }
  }
}
