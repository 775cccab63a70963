package io.lineal.functions.aggregate;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;

import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.value.ColumnOperations;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Variance and correlation from central moments, merged by Chan's pairwise formula. */
final class MomentsAccumulator extends FixedWidthAccumulator {
  /** The sums of the squared deviations of x and y, and of their products. */
  record Moments(
      long count, double squaresX, double squaresY, double products, double meanX, double meanY) {}

  private static final int COUNT = 0;
  private static final int MEAN_X = 1;
  private static final int SQUARES_X = 2;
  private static final int MEAN_Y = 3;
  private static final int SQUARES_Y = 4;
  private static final int PRODUCTS = 5;

  private final Function<Moments, @Nullable Double> statistic;

  MomentsAccumulator(Binding binding, Function<Moments, @Nullable Double> statistic) {
    super(binding, binding.argumentTypes().size() == 1 ? SQUARES_X + 1 : PRODUCTS + 1);
    this.statistic = statistic;
  }

  @Override
  void accumulateInput(int[] groupIds, Page arguments) {
    accumulateStates(groupIds, convertToStates(arguments));
  }

  @Override
  void accumulateStates(int[] groupIds, Page page) {
    long[][] input = new long[width][];
    for (int field = 0; field < width; field++) {
      input[field] = ColumnOperations.getLongs(page.getColumn(field));
    }
    for (int i = 0; i < page.rowCount(); i++) {
      if (input[COUNT][i] != 0) {
        mergeRow(groupIds[i] * width, input, i);
      }
    }
  }

  private void mergeRow(int base, long[][] input, int row) {
    long previousCount = states[base + COUNT];
    states[base + COUNT] += input[COUNT][row];
    double share = (double) input[COUNT][row] / states[base + COUNT];
    double deltaX = getMean(input[MEAN_X][row]) - getField(base, MEAN_X);
    addToField(base, MEAN_X, deltaX * share);
    addToField(
        base,
        SQUARES_X,
        longBitsToDouble(input[SQUARES_X][row]) + previousCount * share * deltaX * deltaX);
    if (width > MEAN_Y) {
      double deltaY = getMean(input[MEAN_Y][row]) - getField(base, MEAN_Y);
      addToField(base, MEAN_Y, deltaY * share);
      addToField(
          base,
          SQUARES_Y,
          longBitsToDouble(input[SQUARES_Y][row]) + previousCount * share * deltaY * deltaY);
      addToField(
          base,
          PRODUCTS,
          longBitsToDouble(input[PRODUCTS][row]) + previousCount * share * deltaX * deltaY);
    }
  }

  @Override
  public Page convertToStates(Page arguments) {
    Column[] columns = new Column[width];
    Arrays.fill(columns, ColumnOperations.createConstant(0, arguments.rowCount()));
    columns[COUNT] = countRows(findIncompleteRows(arguments), arguments.rowCount());
    columns[MEAN_X] = removeNulls(arguments.getColumn(0));
    if (width > MEAN_Y) {
      columns[MEAN_Y] = removeNulls(arguments.getColumn(1));
    }
    return new Page(arguments.rowCount(), columns);
  }

  @Override
  public Column getResults(int firstGroup, int count) {
    ColumnBuilder output = ColumnBuilder.create(DataType.DOUBLE);
    for (int base = firstGroup * width; base < (firstGroup + count) * width; base += width) {
      Moments moments =
          new Moments(
              states[base + COUNT],
              getField(base, SQUARES_X),
              getField(base, SQUARES_Y),
              getField(base, PRODUCTS),
              getField(base, MEAN_X),
              getField(base, MEAN_Y));
      JavaValues.appendValue(
          DataType.DOUBLE, output, moments.count() == 0 ? null : statistic.apply(moments));
    }
    return output.build();
  }

  /** The deviation of an infinity from the mean is undefined, so all moments become NaN. */
  private static double getMean(long bits) {
    double mean = longBitsToDouble(bits);
    return Double.isInfinite(mean) ? Double.NaN : mean;
  }

  private double getField(int base, int field) {
    return field < width ? longBitsToDouble(states[base + field]) : 0;
  }

  private void addToField(int base, int field, double increment) {
    states[base + field] = doubleToRawLongBits(getField(base, field) + increment);
  }
}
