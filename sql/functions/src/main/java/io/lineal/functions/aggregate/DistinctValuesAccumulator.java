package io.lineal.functions.aggregate;

import io.lineal.core.Heap;
import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.FloatNormalizer;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.column.ValueOrder;
import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.value.ColumnOperations;
import io.lineal.functions.value.ValueSet;
import io.lineal.functions.value.ValueSorter;
import java.util.Arrays;
import java.util.List;

/**
 * COLLECT_SET and MODE. The state is a group's distinct values, with their frequencies for MODE.
 * Storing 0.0 for -0.0, sorting the set and taking the smallest mode make both independent of the
 * order of rows.
 */
final class DistinctValuesAccumulator extends GroupedAccumulator {
  private final boolean isMode;
  private final GroupLists lists = new GroupLists();
  private final FloatNormalizer normalizer;
  private ValueSet values;
  private long[] frequencies = new long[0];

  DistinctValuesAccumulator(Binding binding, boolean isMode) {
    super(binding);
    this.isMode = isMode;
    normalizer = FloatNormalizer.createForKeys(List.of(binding.argumentTypes().getFirst()));
    values = new ValueSet(binding.argumentTypes().getFirst());
  }

  @Override
  void resizeGroups(int newCapacity) {
    lists.resizeGroups(newCapacity);
  }

  @Override
  void clearGroups(int groupCount) {
    lists.clearGroups(groupCount);
    values = new ValueSet(getInputType());
    frequencies = new long[0];
  }

  @Override
  void accumulateInput(int[] groupIds, Page arguments) {
    Column column = normalizer.normalizePage(arguments).getColumn(0);
    for (int i = 0; i < arguments.rowCount(); i++) {
      if (!column.isNull(i)) {
        addValue(groupIds[i], column, i, 1);
      }
    }
  }

  @Override
  void accumulateStates(int[] groupIds, Page states) {
    ArrayColumn arrays = (ArrayColumn) states.getColumn(0).flatten();
    ArrayColumn countArrays = isMode ? (ArrayColumn) states.getColumn(1).flatten() : arrays;
    long[] counts = isMode ? ColumnOperations.getLongs(countArrays.elements()) : new long[0];
    for (int i = 0; i < states.rowCount(); i++) {
      int start = arrays.offsets()[i];
      for (int j = start; j < arrays.offsets()[i + 1]; j++) {
        addValue(
            groupIds[i],
            arrays.elements(),
            j,
            isMode ? counts[countArrays.offsets()[i] + j - start] : 1);
      }
    }
  }

  @Override
  public List<DataType> getStateTypes() {
    DataType valueArray = DataType.createArray(getInputType());
    return isMode
        ? List.of(valueArray, DataType.createArray(DataType.BIGINT))
        : List.of(valueArray);
  }

  @Override
  public Page convertToStates(Page arguments) {
    ArrayColumn arrays = wrapInArrays(normalizer.normalizePage(arguments).getColumn(0));
    Column counts =
        new ArrayColumn(
            arrays.rowCount(),
            ColumnOperations.createConstant(1, arrays.elements().rowCount()),
            arrays.offsets(),
            null);
    return new Page(
        arrays.rowCount(), isMode ? new Column[] {arrays, counts} : new Column[] {arrays});
  }

  @Override
  public Page getStates(int firstGroup, int count) {
    GroupLists.Entries entries = lists.getEntries(firstGroup, count);
    Column arrays = entries.gatherArrays(values.getValues());
    return new Page(
        count,
        isMode
            ? new Column[] {
              arrays,
              entries.gatherArrays(new LongColumn(values.getEntryCount(), frequencies, null))
            }
            : new Column[] {arrays});
  }

  @Override
  public Column getResults(int firstGroup, int count) {
    GroupLists.Entries entries = lists.getEntries(firstGroup, count);
    int[] offsets = entries.offsets();
    if (!isMode) {
      for (int i = 0; i < count; i++) {
        ValueSorter.sortRows(
            getInputType(), values.getValues(), entries.entries(), offsets[i], offsets[i + 1]);
      }
      return entries.gatherArrays(values.getValues());
    }
    ColumnBuilder output = ColumnBuilder.create(binding.resultType());
    for (int i = 0; i < count; i++) {
      Arrays.stream(entries.entries(), offsets[i], offsets[i + 1])
          .reduce(this::chooseMode)
          .ifPresentOrElse(
              entry -> output.appendRow(values.getValues(), entry), output::appendNull);
    }
    return output.build();
  }

  @Override
  public long getRetainedBytes() {
    return lists.getRetainedBytes() + values.getRetainedBytes() + 8L * frequencies.length;
  }

  private void addValue(int group, Column column, int row, long frequency) {
    int entry = values.addValue(group, column, row);
    if (entry == lists.getEntryCount()) {
      lists.addEntry(group);
    }
    if (isMode) {
      if (entry == frequencies.length) {
        frequencies = Heap.copyArray(frequencies, 2 * entry + 8);
      }
      frequencies[entry] += frequency;
    }
  }

  private int chooseMode(int left, int right) {
    if (frequencies[left] != frequencies[right]) {
      return frequencies[left] > frequencies[right] ? left : right;
    }
    return ValueOrder.compareValues(
                getInputType(), values.getValues(), left, values.getValues(), right)
            < 0
        ? left
        : right;
  }
}
