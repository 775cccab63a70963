package io.lineal.functions.aggregate;

import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.LongColumnBuilder;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.numeric.Int128;
import io.lineal.functions.value.ColumnOperations;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;

/**
 * SUM and AVG of integers, intervals and decimals. The sum is {@code low + high * 2^64 + top *
 * 2^128} with three signed digits, so a row normally updates only {@code low}, no intermediate sum
 * overflows, and the result does not depend on the order of rows.
 */
final class ExactSumAccumulator extends FixedWidthAccumulator {
  private static final int COUNT = 0;
  private static final int LOW = 1;
  private static final int HIGH = 2;

  /** Present only for inputs with more than 64 bits. */
  private static final int TOP = 3;

  private final boolean isAverage;
  private final boolean nullOnError;
  private final Int128 sum = new Int128();
  private final Int128 divisor = new Int128();

  ExactSumAccumulator(Binding binding, boolean isAverage, boolean nullOnError) {
    super(
        binding,
        binding.argumentTypes().getFirst().getLayout() == Layout.INT128 ? TOP + 1 : HIGH + 1);
    this.isAverage = isAverage;
    this.nullOnError = nullOnError;
  }

  @Override
  void accumulateInput(int[] groupIds, Page arguments) {
    FlatColumn input = arguments.getColumn(0).flatten();
    long[] values = ColumnOperations.findNarrowValues(input);
    if (values == null || input.mayHaveNulls()) {
      accumulateStates(groupIds, convertColumn(input));
      return;
    }
    long[] fields = states;
    int rowCount = arguments.rowCount();
    for (int i = 0; i < rowCount; i++) {
      int base = groupIds[i] * width;
      fields[base + COUNT]++;
      addDigit(fields, base, LOW, values[i]);
    }
  }

  @Override
  void accumulateStates(int[] groupIds, Page page) {
    long[] fields = states;
    int rowCount = page.rowCount();
    for (int field = 0; field < width; field++) {
      if (page.getColumn(field) instanceof ConstantColumn constant
          && ColumnOperations.getLongs(constant.value())[0] == 0) {
        continue;
      }
      long[] values = ColumnOperations.getLongs(page.getColumn(field));
      for (int i = 0; i < rowCount; i++) {
        addDigit(fields, groupIds[i] * width, field, values[i]);
      }
    }
  }

  private static void addDigit(long[] fields, int base, int field, long value) {
    long previous = fields[base + field];
    long next = previous + value;
    fields[base + field] = next;
    if (((previous ^ next) & (value ^ next)) < 0) {
      // The count and the last digit cannot overflow with fewer than 2^63 rows.
      addDigit(fields, base, field + 1, value < 0 ? -1 : 1);
    }
  }

  @Override
  public Page convertToStates(Page arguments) {
    return convertColumn(arguments.getColumn(0).flatten());
  }

  private Page convertColumn(FlatColumn input) {
    int rowCount = input.rowCount();
    Column[] columns = new Column[width];
    Arrays.fill(columns, ColumnOperations.createConstant(0, rowCount));
    columns[COUNT] = countRows(input.nulls(), rowCount);
    if (input instanceof Int128Column wide) {
      long[] high = new long[rowCount];
      for (int i = 0; i < rowCount; i++) {
        high[i] = wide.high()[i] - (wide.low()[i] >> 63);
      }
      columns[LOW] = new LongColumn(rowCount, wide.low(), null);
      columns[HIGH] = new LongColumn(rowCount, high, null);
    } else {
      columns[LOW] = removeNulls(input);
    }
    return new Page(rowCount, columns);
  }

  @Override
  public Column getResults(int firstGroup, int count) {
    ColumnBuilder output = ColumnBuilder.create(binding.resultType());
    output.reserveRows(count);
    for (int base = firstGroup * width; base < (firstGroup + count) * width; base += width) {
      if (states[base + COUNT] == 0) {
        output.appendNull();
      } else if (!appendCommonResult(base, output)) {
        appendGeneralResult(base, output);
      }
    }
    return output.build();
  }

  /** Returns false if the result needs more than 128 bits, or overflows. */
  private boolean appendCommonResult(int base, ColumnBuilder output) {
    DataType type = binding.resultType();
    long low = states[base + LOW];
    long high = states[base + HIGH];
    if ((width > TOP && states[base + TOP] != 0) || high <= Long.MIN_VALUE + 1) {
      return false;
    }
    if (type.kind() == TypeKind.DECIMAL) {
      sum.setValue(high + (low >> 63), low);
      return (!isAverage
              || (sum.shiftDecimalPoint(type.scale() - getInputType().scale())
                  && sum.divideBy(divisor.setValue(0, states[base + COUNT]))))
          && sum.appendTo(output, type.precision());
    }
    if (high != 0 || (isAverage && !type.isFloatingPoint())) {
      return false;
    }
    ((LongColumnBuilder) output)
        .appendLong(
            isAverage ? Double.doubleToRawLongBits((double) low / states[base + COUNT]) : low);
    return true;
  }

  private void appendGeneralResult(int base, ColumnBuilder output) {
    DataType type = binding.resultType();
    BigInteger unscaled = BigInteger.ZERO;
    for (int field = width - 1; field >= LOW; field--) {
      unscaled = unscaled.shiftLeft(Long.SIZE).add(BigInteger.valueOf(states[base + field]));
    }
    BigDecimal total = new BigDecimal(unscaled, getInputType().scale());
    long rowCount = isAverage ? states[base + COUNT] : 1;
    BigDecimal result =
        total.divide(BigDecimal.valueOf(rowCount), type.scale(), RoundingMode.HALF_UP);
    if (type.isFloatingPoint()) {
      JavaValues.appendValue(type, output, total.doubleValue() / rowCount);
    } else if (type.kind() == TypeKind.DECIMAL
        ? result.precision() <= type.precision()
        : result.unscaledValue().bitLength() < Long.SIZE) {
      JavaValues.appendValue(type, output, result);
    } else if (nullOnError) {
      output.appendNull();
    } else {
      throw new LinealException(
          ErrorCode.ARITHMETIC_OVERFLOW,
          "The %s %s is outside the range of %s. Cast the argument to a wider type"
              .formatted(isAverage ? "average" : "sum", result.toPlainString(), type));
    }
  }
}
