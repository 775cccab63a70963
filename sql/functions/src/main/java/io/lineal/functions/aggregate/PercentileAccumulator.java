package io.lineal.functions.aggregate;

import io.lineal.core.Heap;
import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.ArrayColumnBuilder;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.LongColumnBuilder;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.value.ColumnOperations;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Percentiles of (value, fraction or array of fractions?), by default the median. The state is a
 * {@link KeyHistogram}'s keys, counts and resolution, followed by the fractions. The resolution
 * holds the histogram's shift in its low byte, and the accuracy argument, or 0, above it.
 */
final class PercentileAccumulator extends GroupedAccumulator {
  enum Method {
    /** Interpolates between the two nearest doubles. */
    CONTINUOUS,
    /** Takes the smallest value whose cumulative share reaches the fraction. */
    DISCRETE,
    /** Like DISCRETE, in bounded memory and with a relative rank error of at most 1 / accuracy. */
    APPROXIMATE
  }

  private static final long DEFAULT_ACCURACY = 10_000;
  private static final int MIN_ENTRY_LIMIT = 1 << 16;

  /** Buckets are logarithmic, so the densest ones hold many times the average number of rows. */
  private static final int ENTRIES_PER_ACCURACY = 64;

  private static final DataType LONG_ARRAY = DataType.createArray(DataType.BIGINT);
  private static final int FRACTION_STATE = 3;

  private final Method method;
  private final ConstantArgument fractions;
  private KeyHistogram[] histograms = new KeyHistogram[0];
  private long histogramBytes;
  private long accuracy = DEFAULT_ACCURACY;

  PercentileAccumulator(Binding binding, Method method) {
    super(binding);
    this.method = method;
    fractions = new ConstantArgument(binding);
  }

  @Override
  void resizeGroups(int newCapacity) {
    histograms = Arrays.copyOf(histograms, newCapacity);
  }

  @Override
  void clearGroups(int groupCount) {
    Arrays.fill(histograms, 0, groupCount, null);
    histogramBytes = 0;
  }

  @Override
  void accumulateInput(int[] groupIds, Page arguments) {
    accumulateStates(groupIds, convertToStates(arguments));
  }

  @Override
  void accumulateStates(int[] groupIds, Page states) {
    fractions.recordState(states, FRACTION_STATE);
    ArrayColumn keyArrays = (ArrayColumn) states.getColumn(0).flatten();
    ArrayColumn countArrays = (ArrayColumn) states.getColumn(1).flatten();
    long[] keys = ColumnOperations.getLongs(keyArrays.elements());
    long[] counts = ColumnOperations.getLongs(countArrays.elements());
    long[] resolutions = ColumnOperations.getLongs(states.getColumn(2));
    for (int i = 0; i < states.rowCount(); i++) {
      int start = keyArrays.offsets()[i];
      int length = keyArrays.offsets()[i + 1] - start;
      if (length > 0) {
        int countStart = countArrays.offsets()[i];
        if (resolutions[i] >> Byte.SIZE > 0) {
          accuracy = resolutions[i] >> Byte.SIZE;
        }
        KeyHistogram histogram = getHistogram(groupIds[i]);
        histogramBytes -= histogram.getRetainedBytes();
        if (length == 1 && counts[countStart] == 1) {
          histogram.addKey(keys[start]);
        } else {
          histogram.addRun(
              new KeyHistogram.Run(
                  Arrays.copyOfRange(keys, start, start + length),
                  Arrays.copyOfRange(counts, countStart, countStart + length)),
              (byte) resolutions[i]);
        }
        histogramBytes += histogram.getRetainedBytes();
      }
    }
  }

  @Override
  public List<DataType> getStateTypes() {
    return fractions.appendStateType(List.of(LONG_ARRAY, LONG_ARRAY, DataType.BIGINT));
  }

  @Override
  public Page convertToStates(Page arguments) {
    ArrayColumn values = wrapInArrays(arguments.getColumn(0));
    int valueCount = values.elements().rowCount();
    long[] keys =
        isWideDecimal()
            ? convertToDoubles(values.elements())
            : ColumnOperations.getLongs(values.elements());
    if (usesDoubles()) {
      keys =
          Arrays.stream(keys, 0, valueCount)
              .map(bits -> toggleSortKey(Double.doubleToLongBits(Double.longBitsToDouble(bits))))
              .toArray();
    }
    long givenAccuracy =
        binding.argumentTypes().size() > 2 && arguments.rowCount() > 0
            ? ColumnOperations.getLongs(arguments.getColumn(2))[0]
            : 0;
    List<Column> columns =
        List.of(
            new ArrayColumn(
                values.rowCount(), new LongColumn(valueCount, keys, null), values.offsets(), null),
            new ArrayColumn(
                values.rowCount(),
                ColumnOperations.createConstant(1, valueCount),
                values.offsets(),
                null),
            ColumnOperations.createConstant(givenAccuracy << Byte.SIZE, values.rowCount()));
    return fractions.convertToStates(columns, arguments);
  }

  @Override
  public Page getStates(int firstGroup, int count) {
    ArrayColumnBuilder keys = (ArrayColumnBuilder) ColumnBuilder.create(LONG_ARRAY);
    ArrayColumnBuilder counts = (ArrayColumnBuilder) ColumnBuilder.create(LONG_ARRAY);
    long[] resolutions = Heap.allocateLongs(count);
    for (int i = 0; i < count; i++) {
      KeyHistogram histogram = histograms[firstGroup + i];
      if (histogram != null) {
        KeyHistogram.Run run = mergeHistogram(histogram);
        keys.getElementBuilder()
            .appendRange(new LongColumn(run.getLength(), run.keys(), null), 0, run.getLength());
        counts
            .getElementBuilder()
            .appendRange(new LongColumn(run.getLength(), run.counts(), null), 0, run.getLength());
        resolutions[i] = accuracy << Byte.SIZE | histogram.getShift();
      }
      keys.finishRow();
      counts.finishRow();
    }
    return fractions.createStates(
        List.of(keys.build(), counts.build(), new LongColumn(count, resolutions, null)));
  }

  @Override
  public Column getResults(int firstGroup, int count) {
    ColumnBuilder output = ColumnBuilder.create(binding.resultType());
    Object parameter =
        binding.argumentTypes().size() == 1 ? Double.valueOf(0.5) : fractions.getValue();
    for (int group = firstGroup; group < firstGroup + count; group++) {
      if (histograms[group] == null) {
        output.appendNull();
      } else {
        appendPercentiles(histograms[group], mergeHistogram(histograms[group]), parameter, output);
      }
    }
    return output.build();
  }

  @Override
  public long getRetainedBytes() {
    return 8L * histograms.length + histogramBytes;
  }

  private KeyHistogram getHistogram(int group) {
    if (histograms[group] == null) {
      histograms[group] =
          new KeyHistogram(
              method == Method.APPROXIMATE
                  ? Math.clamp(accuracy * ENTRIES_PER_ACCURACY, MIN_ENTRY_LIMIT, Integer.MAX_VALUE)
                  : Integer.MAX_VALUE,
              usesDoubles());
      histogramBytes += histograms[group].getRetainedBytes();
    }
    return histograms[group];
  }

  private KeyHistogram.Run mergeHistogram(KeyHistogram histogram) {
    histogramBytes -= histogram.getRetainedBytes();
    KeyHistogram.Run run = histogram.mergeAll();
    histogramBytes += histogram.getRetainedBytes();
    return run;
  }

  private void appendPercentiles(
      KeyHistogram histogram,
      KeyHistogram.Run run,
      @Nullable Object parameter,
      ColumnBuilder output) {
    if (parameter instanceof List<?> list && output instanceof ArrayColumnBuilder array) {
      list.forEach(
          fraction -> appendPercentiles(histogram, run, fraction, array.getElementBuilder()));
      array.finishRow();
    } else if (parameter instanceof Double fraction && fraction >= 0 && fraction <= 1) {
      appendResult(computePercentile(histogram, run, fraction), output);
    } else {
      throw new LinealException(
          ErrorCode.INVALID_FUNCTION_ARGUMENT,
          "The percentage " + parameter + " must be between 0.0 and 1.0");
    }
  }

  /** As in Spark, such a value is approximated by a double. */
  private boolean isWideDecimal() {
    return getInputType().getLayout() == Layout.INT128;
  }

  private boolean usesDoubles() {
    return getInputType().isFloatingPoint() || isWideDecimal();
  }

  private long[] convertToDoubles(Column decimals) {
    return IntStream.range(0, decimals.rowCount())
        .mapToObj(
            i ->
                (BigDecimal)
                    Objects.requireNonNull(JavaValues.getValue(getInputType(), decimals, i)))
        .mapToLong(value -> Double.doubleToLongBits(value.doubleValue()))
        .toArray();
  }

  private void appendResult(long result, ColumnBuilder output) {
    if (!isWideDecimal()) {
      ((LongColumnBuilder) output).appendLong(result);
      return;
    }
    DataType type = getInputType();
    // The nearest double can lie just outside the type.
    BigDecimal limit = new BigDecimal("9".repeat(type.precision())).movePointLeft(type.scale());
    BigDecimal value =
        BigDecimal.valueOf(Double.longBitsToDouble(result)).min(limit).max(limit.negate());
    JavaValues.appendValue(type, output, value.setScale(type.scale(), RoundingMode.HALF_UP));
  }

  /** Converts the bits of a double to a key that sorts -0.0 before 0.0, and back. */
  private static long toggleSortKey(long bits) {
    return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
  }

  private static double convertToDouble(long sortKey) {
    return Double.longBitsToDouble(toggleSortKey(sortKey));
  }

  private long computePercentile(KeyHistogram histogram, KeyHistogram.Run run, double fraction) {
    long rowCount = Arrays.stream(run.counts()).sum();
    if (method != Method.CONTINUOUS) {
      long rank = (long) Math.ceil(rowCount * fraction) - 1;
      if (histogram.computeRankError(run, rank) > rowCount / accuracy) {
        throw new LinealException(
            ErrorCode.INVALID_FUNCTION_ARGUMENT,
            "percentile_approx cannot guarantee accuracy %d at percentage %s, because the values there are too close together for their range. Filter out the outliers, subtract a common offset, or use percentile_disc"
                .formatted(accuracy, fraction));
      }
      long key = run.findKey(rank);
      return usesDoubles() ? toggleSortKey(key) : key;
    }
    double position = (rowCount - 1) * fraction;
    double lower = convertToDouble(run.findKey((long) position));
    double upper = convertToDouble(run.findKey((long) Math.ceil(position)));
    boolean isExact = lower == upper || position == Math.ceil(position);
    return Double.doubleToLongBits(
        isExact ? lower : lower + (position - Math.floor(position)) * (upper - lower));
  }
}
