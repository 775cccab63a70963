package io.lineal.functions.aggregate;

import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.value.ColumnOperations;
import java.util.Arrays;

/** Counts the rows without a null argument or, for {@code count_if}, the true values. */
final class CountAccumulator extends FixedWidthAccumulator {
  private final boolean countsTrueValues;

  CountAccumulator(Binding binding, boolean countsTrueValues) {
    super(binding, 1);
    this.countsTrueValues = countsTrueValues;
  }

  @Override
  void accumulateInput(int[] groupIds, Page arguments) {
    accumulateStates(groupIds, convertToStates(arguments));
  }

  @Override
  void accumulateStates(int[] groupIds, Page page) {
    long[] counts = states;
    int rowCount = page.rowCount();
    if (page.getColumn(0) instanceof ConstantColumn constant) {
      long increment = ColumnOperations.getLongs(constant.value())[0];
      for (int i = 0; i < rowCount; i++) {
        counts[groupIds[i]] += increment;
      }
      return;
    }
    long[] increments = ColumnOperations.getLongs(page.getColumn(0));
    for (int i = 0; i < rowCount; i++) {
      counts[groupIds[i]] += increments[i];
    }
  }

  @Override
  public Page convertToStates(Page arguments) {
    Column counts =
        countsTrueValues
            ? removeNulls(arguments.getColumn(0))
            : countRows(findIncompleteRows(arguments), arguments.rowCount());
    return new Page(arguments.rowCount(), new Column[] {counts});
  }

  @Override
  public Column getResults(int firstGroup, int count) {
    return new LongColumn(count, Arrays.copyOfRange(states, firstGroup, firstGroup + count), null);
  }
}
