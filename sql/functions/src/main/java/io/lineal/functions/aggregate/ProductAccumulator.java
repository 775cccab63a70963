package io.lineal.functions.aggregate;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.value.ColumnOperations;

/** Multiplies doubles. A state is the count of the factors and the bits of their product. */
final class ProductAccumulator extends FixedWidthAccumulator {
  ProductAccumulator(Binding binding) {
    super(binding, 2);
  }

  @Override
  void accumulateInput(int[] groupIds, Page arguments) {
    accumulateStates(groupIds, convertToStates(arguments));
  }

  @Override
  void accumulateStates(int[] groupIds, Page page) {
    long[] counts = ColumnOperations.getLongs(page.getColumn(0));
    long[] factors = ColumnOperations.getLongs(page.getColumn(1));
    for (int row = 0; row < page.rowCount(); row++) {
      int base = groupIds[row] * width;
      if (counts[row] != 0) {
        double product = states[base] == 0 ? 1 : Double.longBitsToDouble(states[base + 1]);
        states[base] += counts[row];
        states[base + 1] = Double.doubleToLongBits(product * Double.longBitsToDouble(factors[row]));
      }
    }
  }

  @Override
  public Page convertToStates(Page arguments) {
    int rowCount = arguments.rowCount();
    return new Page(
        rowCount,
        new Column[] {
          countRows(findIncompleteRows(arguments), rowCount), removeNulls(arguments.getColumn(0))
        });
  }

  @Override
  public Column getResults(int firstGroup, int count) {
    return new LongColumn(
        count, copyField(1, firstGroup, count), findEmptyGroups(0, firstGroup, count));
  }
}
