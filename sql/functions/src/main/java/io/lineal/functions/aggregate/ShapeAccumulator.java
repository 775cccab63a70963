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

/** Skewness and excess kurtosis, from central moments that Pébay's pairwise formulas merge. */
final class ShapeAccumulator extends FixedWidthAccumulator {
  private static final int COUNT = 0;
  private static final int MEAN = 1;

  /** The fields from here on are the sums of the deviations to the power of their index. */
  private static final int SQUARES = 2;

  private static final int CUBES = 3;
  private static final int FOURTH_POWERS = 4;

  private final boolean isKurtosis;

  ShapeAccumulator(Binding binding, boolean isKurtosis) {
    super(binding, FOURTH_POWERS + 1);
    this.isKurtosis = isKurtosis;
  }

  @Override
  void accumulateInput(int[] groupIds, Page arguments) {
    accumulateStates(groupIds, convertToStates(arguments));
  }

  @Override
  void accumulateStates(int[] groupIds, Page page) {
    long[][] input = new long[width][];
    Arrays.setAll(input, field -> ColumnOperations.getLongs(page.getColumn(field)));
    for (int row = 0; row < page.rowCount(); row++) {
      if (input[COUNT][row] != 0) {
        mergeRow(groupIds[row] * width, input, row);
      }
    }
  }

  private void mergeRow(int base, long[][] input, int row) {
    long oldCount = states[base + COUNT];
    states[base + COUNT] += input[COUNT][row];
    double newShare = (double) input[COUNT][row] / states[base + COUNT];
    double oldShare = (double) oldCount / states[base + COUNT];
    double delta = longBitsToDouble(input[MEAN][row]) - getField(base, MEAN);
    double spread = oldCount * newShare * delta * delta;
    double oldSquares = getField(base, SQUARES);
    double newSquares = longBitsToDouble(input[SQUARES][row]);
    double newCubes = longBitsToDouble(input[CUBES][row]);
    addToField(
        base,
        FOURTH_POWERS,
        longBitsToDouble(input[FOURTH_POWERS][row])
            + spread * delta * delta * (1 - 3 * oldShare * newShare)
            + 6
                * delta
                * delta
                * (oldShare * oldShare * newSquares + newShare * newShare * oldSquares)
            + 4 * delta * (oldShare * newCubes - newShare * getField(base, CUBES)));
    addToField(
        base,
        CUBES,
        newCubes
            + spread * delta * (oldShare - newShare)
            + 3 * delta * (oldShare * newSquares - newShare * oldSquares));
    addToField(base, SQUARES, newSquares + spread);
    addToField(base, MEAN, delta * newShare);
  }

  @Override
  public Page convertToStates(Page arguments) {
    Column[] columns = new Column[width];
    Arrays.fill(columns, ColumnOperations.createConstant(0, arguments.rowCount()));
    columns[COUNT] = countRows(findIncompleteRows(arguments), arguments.rowCount());
    columns[MEAN] = removeNulls(arguments.getColumn(0));
    return new Page(arguments.rowCount(), columns);
  }

  @Override
  public Column getResults(int firstGroup, int count) {
    ColumnBuilder output = ColumnBuilder.create(DataType.DOUBLE);
    for (int base = firstGroup * width; base < (firstGroup + count) * width; base += width) {
      double rowCount = (double) states[base + COUNT];
      double squares = getField(base, SQUARES);
      double result =
          isKurtosis
              ? rowCount * getField(base, FOURTH_POWERS) / (squares * squares) - 3
              : Math.sqrt(rowCount)
                  * getField(base, CUBES)
                  / Math.sqrt(squares * squares * squares);
      JavaValues.appendValue(DataType.DOUBLE, output, squares == 0 ? null : result);
    }
    return output.build();
  }

  private double getField(int base, int field) {
    return longBitsToDouble(states[base + field]);
  }

  private void addToField(int base, int field, double increment) {
    states[base + field] = doubleToRawLongBits(getField(base, field) + increment);
  }
}
