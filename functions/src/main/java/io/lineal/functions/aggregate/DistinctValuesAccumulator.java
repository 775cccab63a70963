package io.lineal.functions.aggregate;

import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.LongColumn;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.expression.Ordering;
import io.lineal.functions.expression.ValueSet;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** COLLECT_SET, MODE and the percentiles, which summarize a group's sorted distinct values. */
final class DistinctValuesAccumulator extends CollectingAccumulator {
  /** The values of one non-empty group: {@code entries[start .. end)} in ascending order. */
  record Distribution(FlatColumn values, long[] frequencies, int[] entries, int start, int end) {
    long countRows() {
      long rowCount = 0;
      for (int i = start; i < end; i++) {
        rowCount += frequencies[entries[i]];
      }
      return rowCount;
    }

    /** Returns the entry of the row with the zero-based {@code rank}. */
    int findEntry(long rank) {
      int index = start;
      for (long seen = frequencies[entries[index]];
          seen <= rank && index < end - 1;
          seen += frequencies[entries[index]]) {
        index++;
      }
      return entries[index];
    }
  }

  interface Summary {
    void appendResult(Distribution distribution, @Nullable Object parameter, ColumnBuilder output);
  }

  private final @Nullable Summary summary;
  private ValueSet values;
  private long[] frequencies = new long[0];

  /** Without a summary, the result is the array of values. */
  DistinctValuesAccumulator(Binding binding, @Nullable Summary summary) {
    super(binding, summary != null);
    this.summary = summary;
    values = new ValueSet(binding.argumentTypes().getFirst());
  }

  @Override
  void clearGroups(int groupCount) {
    lists.clearGroups(groupCount);
    values = new ValueSet(getInputType());
    frequencies = new long[0];
  }

  @Override
  void addValue(int group, Column column, int row, long frequency) {
    int entry = values.addValue(group, column, row);
    if (entry == lists.getEntryCount()) {
      lists.addEntry(group);
    }
    if (summary != null) {
      if (entry == frequencies.length) {
        frequencies = Arrays.copyOf(frequencies, 2 * entry + 8);
      }
      frequencies[entry] += frequency;
    }
  }

  @Override
  List<Column> gatherStates(GroupLists.Entries entries) {
    Column arrays = entries.gatherArrays(values.getValues());
    return summary == null
        ? List.of(arrays)
        : List.of(
            arrays,
            entries.gatherArrays(new LongColumn(values.getEntryCount(), frequencies, null)));
  }

  @Override
  public Column getResults(int firstGroup, int count) {
    GroupLists.Entries entries = lists.getEntries(firstGroup, count);
    int[] offsets = entries.offsets();
    for (int i = 0; i < count; i++) {
      Ordering.sortRows(
          getInputType(), values.getValues(), entries.entries(), offsets[i], offsets[i + 1]);
    }
    if (summary == null) {
      return entries.gatherArrays(values.getValues());
    }
    ColumnBuilder output = ColumnBuilder.create(binding.resultType());
    Object parameter = getParameter();
    for (int i = 0; i < count; i++) {
      if (offsets[i] == offsets[i + 1]) {
        output.appendNull();
      } else {
        summary.appendResult(
            new Distribution(
                values.getValues(), frequencies, entries.entries(), offsets[i], offsets[i + 1]),
            parameter,
            output);
      }
    }
    return output.build();
  }

  @Override
  public long getRetainedBytes() {
    return lists.getRetainedBytes() + values.getRetainedBytes() + 8L * frequencies.length;
  }
}
