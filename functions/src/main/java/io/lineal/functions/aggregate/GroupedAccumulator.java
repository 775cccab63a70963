package io.lineal.functions.aggregate;

import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.AggregateFactory;
import io.lineal.functions.catalog.Binding;

/** Tracks the group count, and builds results row by row. */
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

  private void reserveGroups(int groupCount) {
    usedGroupCount = Math.max(usedGroupCount, groupCount);
    if (groupCount > capacity) {
      capacity = Math.max(groupCount, capacity + capacity / 2 + 8);
      resizeGroups(capacity);
    }
  }
}
