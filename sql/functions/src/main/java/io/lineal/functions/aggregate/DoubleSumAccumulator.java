package io.lineal.functions.aggregate;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;

import io.lineal.core.column.Column;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Page;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.value.ColumnOperations;

/** SUM and AVG of doubles, whose rounding depends on the order of rows. */
final class DoubleSumAccumulator extends FixedWidthAccumulator {
  private static final int COUNT = 0;
  private static final int SUM = 1;

  private final boolean isAverage;

  DoubleSumAccumulator(Binding binding, boolean isAverage) {
    super(binding, 2);
    this.isAverage = isAverage;
  }

  @Override
  void accumulateInput(int[] groupIds, Page arguments) {
    FlatColumn input = arguments.getColumn(0).flatten();
    boolean[] nulls = input.nulls();
    long[] values = ColumnOperations.getLongs(input);
    long[] fields = states;
    for (int i = 0; i < arguments.rowCount(); i++) {
      int base = 2 * groupIds[i];
      fields[base + COUNT] += nulls != null && nulls[i] ? 0 : 1;
      fields[base + SUM] = addDoubles(fields[base + SUM], values[i]);
    }
  }

  @Override
  void accumulateStates(int[] groupIds, Page page) {
    long[] counts = ColumnOperations.getLongs(page.getColumn(COUNT));
    long[] sums = ColumnOperations.getLongs(page.getColumn(SUM));
    for (int i = 0; i < page.rowCount(); i++) {
      int base = 2 * groupIds[i];
      states[base + COUNT] += counts[i];
      states[base + SUM] = addDoubles(states[base + SUM], sums[i]);
    }
  }

  @Override
  public Page convertToStates(Page arguments) {
    FlatColumn input = arguments.getColumn(0).flatten();
    return new Page(
        input.rowCount(),
        new Column[] {countRows(input.nulls(), input.rowCount()), removeNulls(input)});
  }

  @Override
  public Column getResults(int firstGroup, int count) {
    long[] results = copyField(SUM, firstGroup, count);
    for (int i = 0; isAverage && i < count; i++) {
      results[i] =
          doubleToRawLongBits(longBitsToDouble(results[i]) / states[2 * (firstGroup + i) + COUNT]);
    }
    return ColumnOperations.createLongs(count, results, findEmptyGroups(COUNT, firstGroup, count));
  }

  private static long addDoubles(long left, long right) {
    return doubleToRawLongBits(longBitsToDouble(left) + longBitsToDouble(right));
  }
}
