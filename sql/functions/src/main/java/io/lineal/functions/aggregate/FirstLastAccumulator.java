package io.lineal.functions.aggregate;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.value.ColumnOperations;
import java.util.List;

/** FIRST and LAST of (value, ignoreNulls?). The state is the value and whether there is one. */
final class FirstLastAccumulator extends GroupedAccumulator {
  private final boolean keepsLast;
  private final GroupValues values;

  FirstLastAccumulator(Binding binding, boolean keepsLast) {
    super(binding);
    this.keepsLast = keepsLast;
    values = new GroupValues(binding.resultType());
  }

  @Override
  void resizeGroups(int newCapacity) {
    values.resizeGroups(newCapacity);
  }

  @Override
  void clearGroups(int groupCount) {
    values.clearGroups();
  }

  @Override
  void accumulateInput(int[] groupIds, Page arguments) {
    accumulateStates(groupIds, convertToStates(arguments));
  }

  @Override
  void accumulateStates(int[] groupIds, Page states) {
    long[] isPresent = ColumnOperations.getLongs(states.getColumn(1));
    for (int i = 0; i < states.rowCount(); i++) {
      if (isPresent[i] != 0 && (keepsLast || !values.hasValue(groupIds[i]))) {
        values.setValue(groupIds[i], states.getColumn(0), i);
      }
    }
  }

  @Override
  public List<DataType> getStateTypes() {
    return List.of(binding.resultType(), DataType.BOOLEAN);
  }

  @Override
  public Page convertToStates(Page arguments) {
    int rowCount = arguments.rowCount();
    boolean ignoresNulls =
        arguments.columns().length > 1
            && rowCount > 0
            && ColumnOperations.getLongs(arguments.getColumn(1))[0] != 0;
    Column isPresent =
        FixedWidthAccumulator.countRows(
            ignoresNulls ? ColumnOperations.getNulls(arguments.getColumn(0)) : null, rowCount);
    return new Page(rowCount, new Column[] {arguments.getColumn(0), isPresent});
  }

  @Override
  public Page getStates(int firstGroup, int count) {
    long[] isPresent = new long[count];
    for (int i = 0; i < count; i++) {
      isPresent[i] = values.hasValue(firstGroup + i) ? 1 : 0;
    }
    return new Page(
        count,
        new Column[] {getResults(firstGroup, count), new LongColumn(count, isPresent, null)});
  }

  @Override
  public Column getResults(int firstGroup, int count) {
    return values.getValues(firstGroup, count);
  }

  @Override
  public long getRetainedBytes() {
    return values.getRetainedBytes();
  }
}
