package io.lineal.functions.aggregate;

import io.lineal.core.column.ArrayColumnBuilder;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.LongColumnBuilder;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.functions.aggregate.DistinctValuesAccumulator.Distribution;
import io.lineal.functions.expression.Columns;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The summaries of a sorted distribution. A percentile's parameter is a fraction or a list. */
final class Quantiles {
  private Quantiles() {}

  static void appendMedian(
      Distribution distribution, @Nullable Object parameter, ColumnBuilder output) {
    appendContinuous(distribution, 0.5, output);
  }

  /** Interpolates between the two nearest doubles. */
  static void appendContinuous(
      Distribution distribution, @Nullable Object parameter, ColumnBuilder output) {
    if (parameter instanceof List<?> fractions && output instanceof ArrayColumnBuilder array) {
      fractions.forEach(
          fraction -> appendContinuous(distribution, fraction, array.getElementBuilder()));
      array.finishRow();
      return;
    }
    double position = (distribution.countRows() - 1) * requireFraction(parameter);
    long[] values = Columns.getLongs(distribution.values());
    double lower = Double.longBitsToDouble(values[distribution.findEntry((long) position)]);
    double upper =
        Double.longBitsToDouble(values[distribution.findEntry((long) Math.ceil(position))]);
    double result =
        lower == upper
            ? lower
            : (Math.ceil(position) - position) * lower + (position - Math.floor(position)) * upper;
    ((LongColumnBuilder) output).appendLong(Double.doubleToLongBits(result));
  }

  /** Takes the smallest value whose cumulative share reaches the fraction. */
  static void appendDiscrete(
      Distribution distribution, @Nullable Object parameter, ColumnBuilder output) {
    if (parameter instanceof List<?> fractions && output instanceof ArrayColumnBuilder array) {
      fractions.forEach(
          fraction -> appendDiscrete(distribution, fraction, array.getElementBuilder()));
      array.finishRow();
      return;
    }
    long rank = (long) Math.ceil(distribution.countRows() * requireFraction(parameter)) - 1;
    output.appendRow(distribution.values(), distribution.findEntry(rank));
  }

  /** Takes the smallest of the most frequent values. */
  static void appendMode(
      Distribution distribution, @Nullable Object parameter, ColumnBuilder output) {
    int best = distribution.entries()[distribution.start()];
    for (int i = distribution.start(); i < distribution.end(); i++) {
      int entry = distribution.entries()[i];
      best = distribution.frequencies()[entry] > distribution.frequencies()[best] ? entry : best;
    }
    output.appendRow(distribution.values(), best);
  }

  private static double requireFraction(@Nullable Object parameter) {
    if (parameter instanceof Double fraction && fraction >= 0 && fraction <= 1) {
      return fraction;
    }
    throw new LinealException(
        ErrorCode.INVALID_FUNCTION_ARGUMENT,
        "The percentage " + parameter + " must be between 0.0 and 1.0");
  }
}
