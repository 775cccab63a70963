package io.lineal.functions.numeric;

import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.JavaValues;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import io.lineal.core.type.PowersOfTen;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.kernel.RowErrors;
import io.lineal.functions.type.DecimalTypes;
import io.lineal.functions.value.ColumnOperations;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * Exact decimal arithmetic in three tiers: a page whose values all fit in 64 bits, a row that fits
 * in 128 bits, and BigDecimal for intermediate values beyond that.
 */
public final class DecimalArithmetic {
  private final Int128 left = new Int128();
  private final Int128 right = new Int128();
  private final DataType resultType;
  private final int leftScale;
  private final int rightScale;

  private DecimalArithmetic(CallSite site) {
    resultType = site.resultType();
    leftScale = site.getType(0).scale();
    rightScale = site.getType(site.getArgumentCount() - 1).scale();
  }

  public static Kernel createSum(CallSite site, boolean isSubtraction) {
    DecimalArithmetic arithmetic = new DecimalArithmetic(site);
    return Kernels.addFastPath(
        arguments -> arithmetic.tryAddNarrow(arguments, isSubtraction),
        Kernels.buildColumn((row, output) -> arithmetic.appendSum(row, isSubtraction, output)));
  }

  public static Kernel createProduct(CallSite site) {
    DecimalArithmetic arithmetic = new DecimalArithmetic(site);
    return Kernels.addFastPath(
        arithmetic::tryMultiplyNarrow, Kernels.buildColumn(arithmetic::appendProduct));
  }

  public static Kernel createQuotient(CallSite site) {
    return Kernels.buildColumn(new DecimalArithmetic(site)::appendQuotient);
  }

  public static Kernel createNegation(CallSite site) {
    Int128 value = new Int128();
    return Kernels.buildColumn(
        (row, output) -> {
          value.loadValue(row.getColumn(0), row.getRowIndex()).negateValue();
          value.appendTo(output, site.resultType().precision());
        });
  }

  public static Kernel createAbsoluteValue(CallSite site) {
    Int128 value = new Int128();
    return Kernels.buildColumn(
        (row, output) -> {
          value.loadValue(row.getColumn(0), row.getRowIndex()).clearSign();
          value.appendTo(output, site.resultType().precision());
        });
  }

  /** Rounds the first argument, an integer or decimal, half up to the result type. */
  public static Kernel createRescale(CallSite site) {
    DecimalArithmetic arithmetic = new DecimalArithmetic(site);
    return Kernels.addFastPath(
        arithmetic::tryRescaleNarrow, Kernels.buildColumn(arithmetic::appendRescaled));
  }

  public static BigDecimal getDivisor(Arguments row) {
    BigDecimal divisor = row.getDecimal(1);
    Numbers.requireDivisor(divisor.signum());
    return divisor;
  }

  private @Nullable Column tryAddNarrow(Arguments arguments, boolean isSubtraction) {
    long[] leftValues = findScalableValues(arguments, 0, resultType.scale() - leftScale);
    long[] rightValues = findScalableValues(arguments, 1, resultType.scale() - rightScale);
    if (leftValues == null || rightValues == null) {
      return null;
    }
    long leftFactor = PowersOfTen.getPower(resultType.scale() - leftScale);
    long rightFactor =
        PowersOfTen.getPower(resultType.scale() - rightScale) * (isSubtraction ? -1 : 1);
    long[] result = new long[arguments.getRowCount()];
    for (int i = 0; i < result.length; i++) {
      result[i] = leftValues[i] * leftFactor + rightValues[i] * rightFactor;
    }
    return Numbers.createDecimals(arguments, result);
  }

  private @Nullable Column tryRescaleNarrow(Arguments arguments) {
    int shift = resultType.scale() - leftScale;
    int sourceDigitCount =
        DecimalTypes.countIntegerDigits(DecimalTypes.toDecimalType(arguments.getSite().getType(0)));
    boolean alwaysFits =
        resultType.getLayout() == Layout.INT128
            || sourceDigitCount <= DecimalTypes.countIntegerDigits(resultType);
    long[] values = alwaysFits ? findScalableValues(arguments, 0, shift) : null;
    if (values == null) {
      return null;
    }
    long factor = PowersOfTen.getPower(shift);
    long[] result = new long[arguments.getRowCount()];
    for (int i = 0; i < result.length; i++) {
      result[i] = values[i] * factor;
    }
    return Numbers.createDecimals(arguments, result);
  }

  /** Returns an argument's values if all stay below 2^62 when multiplied by 10^shift. */
  private static long @Nullable [] findScalableValues(
      Arguments arguments, int argument, int shift) {
    long[] values =
        shift < 0 || shift > PowersOfTen.MAX_EXPONENT
            ? null
            : ColumnOperations.findNarrowValues(arguments.getColumn(argument));
    int precision = DecimalTypes.toDecimalType(arguments.getSite().getType(argument)).precision();
    if (values == null || precision + shift <= DataType.MAX_SHORT_DECIMAL_PRECISION) {
      return values;
    }
    int bitCount = Long.numberOfLeadingZeros(PowersOfTen.getPower(shift)) - 1;
    return Numbers.fitsInBits(values, arguments.getRowCount(), bitCount) ? values : null;
  }

  private @Nullable Column tryMultiplyNarrow(Arguments arguments) {
    long[] leftValues = ColumnOperations.findNarrowValues(arguments.getColumn(0));
    long[] rightValues = ColumnOperations.findNarrowValues(arguments.getColumn(1));
    if (leftValues == null || rightValues == null || resultType.scale() != leftScale + rightScale) {
      return null;
    }
    long[] products =
        IntegerArithmetic.tryMultiply(leftValues, rightValues, arguments.getRowCount());
    return products == null ? null : Numbers.createDecimals(arguments, products);
  }

  private void appendSum(Arguments row, boolean isSubtraction, ColumnBuilder output) {
    loadOperands(row);
    if (isSubtraction) {
      right.negateValue();
    }
    int scale = Math.max(leftScale, rightScale);
    if (left.shiftDecimalPoint(scale - leftScale)
        && right.shiftDecimalPoint(scale - rightScale)
        && left.addValue(right)) {
      appendLeft(scale, output);
    } else {
      appendDecimal(
          row.getDecimal(0).add(isSubtraction ? row.getDecimal(1).negate() : row.getDecimal(1)),
          output);
    }
  }

  private void appendProduct(Arguments row, ColumnBuilder output) {
    loadOperands(row);
    if (left.multiplyBy(right)) {
      appendLeft(leftScale + rightScale, output);
    } else {
      appendDecimal(row.getDecimal(0).multiply(row.getDecimal(1)), output);
    }
  }

  private void appendQuotient(Arguments row, ColumnBuilder output) {
    loadOperands(row);
    int shift = resultType.scale() - leftScale + rightScale;
    if (!right.isZero() && shift >= 0 && left.shiftDecimalPoint(shift) && left.divideBy(right)) {
      appendLeft(resultType.scale(), output);
    } else {
      appendDecimal(
          row.getDecimal(0).divide(getDivisor(row), resultType.scale(), RoundingMode.HALF_UP),
          output);
    }
  }

  private void appendRescaled(Arguments row, ColumnBuilder output) {
    left.loadValue(row.getColumn(0), row.getRowIndex());
    appendLeft(leftScale, output);
  }

  private void loadOperands(Arguments row) {
    left.loadValue(row.getColumn(0), row.getRowIndex());
    right.loadValue(row.getColumn(1), row.getRowIndex());
  }

  private void appendLeft(int scale, ColumnBuilder output) {
    if (!left.shiftDecimalPoint(resultType.scale() - scale)
        || !left.appendTo(output, resultType.precision())) {
      throw RowErrors.createOverflow();
    }
  }

  private void appendDecimal(BigDecimal value, ColumnBuilder output) {
    JavaValues.appendValue(resultType, output, Numbers.fitDecimal(value, resultType));
  }
}
