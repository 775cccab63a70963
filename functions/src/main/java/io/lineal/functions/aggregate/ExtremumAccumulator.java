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
    for (int i = 0; i < page.rowCount(); i++) {
      int group = groupIds[i];
      if (!keys.isNull(i)
          && (!bestKeys.hasValue(group) || sign * bestKeys.compareWithGroup(keys, i, group) > 0)) {
        for (int argument = 0; argument < arguments.size(); argument++) {
          arguments.get(argument).setValue(group, page.getColumn(argument), i);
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
