package io.lineal.functions.aggregate;

import io.lineal.core.column.Column;
import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.Binding;
import java.util.List;

/**
 * MIN, MAX, MIN_BY and MAX_BY of any type. The last argument is the key, and the first the result.
 */
final class ExtremumAccumulator extends GroupedAccumulator {
  private final int sign;
  private final List<GroupValues> arguments;

  ExtremumAccumulator(Binding binding, boolean isMaximum) {
    super(binding);
    sign = isMaximum ? 1 : -1;
    arguments = binding.argumentTypes().stream().map(GroupValues::new).toList();
  }

  @Override
  void resizeGroups(int newCapacity) {
    arguments.forEach(values -> values.resizeGroups(newCapacity));
  }

  @Override
  void clearGroups(int groupCount) {
    arguments.forEach(GroupValues::clearGroups);
  }

  @Override
  void accumulateInput(int[] groupIds, Page page) {
    GroupValues bestKeys = arguments.getLast();
    Column keys = page.getColumn(arguments.size() - 1);
    for (int row = 0; row < page.rowCount(); ) {
      // Only the best of a group's adjacent rows is copied, or sorted input would copy every row.
      int group = groupIds[row];
      int bestRow = -1;
      for (; row < page.rowCount() && groupIds[row] == group; row++) {
        if (!keys.isNull(row)
            && (bestRow < 0 || sign * bestKeys.compareRows(keys, row, keys, bestRow) > 0)) {
          bestRow = row;
        }
      }
      if (bestRow >= 0
          && (!bestKeys.hasValue(group)
              || sign * bestKeys.compareWithGroup(keys, bestRow, group) > 0)) {
        for (int argument = 0; argument < arguments.size(); argument++) {
          arguments.get(argument).setValue(group, page.getColumn(argument), bestRow);
        }
      }
    }
  }

  @Override
  void accumulateStates(int[] groupIds, Page states) {
    accumulateInput(groupIds, states);
  }

  @Override
  public List<DataType> getStateTypes() {
    return binding.argumentTypes();
  }

  @Override
  public Page convertToStates(Page page) {
    return page;
  }

  @Override
  public Page getStates(int firstGroup, int count) {
    return new Page(
        count,
        arguments.stream()
            .map(values -> values.getValues(firstGroup, count))
            .toArray(Column[]::new));
  }

  @Override
  public Column getResults(int firstGroup, int count) {
    return arguments.getFirst().getValues(firstGroup, count);
  }

  @Override
  public long getRetainedBytes() {
    return arguments.stream().mapToLong(GroupValues::getRetainedBytes).sum();
  }
}
