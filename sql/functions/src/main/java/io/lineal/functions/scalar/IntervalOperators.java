package io.lineal.functions.scalar;

import static io.lineal.functions.catalog.FunctionProperties.FAILS_ON_OVERFLOW;
import static io.lineal.functions.scalar.DateTimeOperators.defineOperator;

import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.kernel.RowErrors;
import io.lineal.functions.numeric.DecimalArithmetic;
import io.lineal.functions.numeric.IntegerArithmetic;
import io.lineal.functions.numeric.Numbers;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/** Arithmetic among intervals, and their scaling, which rounds half away from zero. */
final class IntervalOperators {
  private IntervalOperators() {}

  static void defineFunctions(FunctionFamily family) {
    defineOperator(family, "+", "INTERVAL", "INTERVAL", "INTERVAL")
        .implementKernel(IntegerArithmetic.ADD);
    defineOperator(family, "-", "INTERVAL", "INTERVAL", "INTERVAL")
        .implementKernel(IntegerArithmetic.SUBTRACT);
    defineOperator(family, "div", "INTERVAL", "INTERVAL", "BIGINT")
        .implementKernel(IntegerArithmetic.DIVIDE);
    family
        .define("negate(INTERVAL) -> INTERVAL", FAILS_ON_OVERFLOW)
        .implementKernel(IntegerArithmetic.NEGATE);
    for (String number : List.of("BIGINT", "DECIMAL", "DOUBLE")) {
      defineOperator(family, "*", "INTERVAL", number, "INTERVAL")
          .deriveResult(operands -> getFullRange(operands.getFirst()))
          .implementPerCall(site -> createProduct(site.getType(1), 1));
      defineOperator(family, "*", number, "INTERVAL", "INTERVAL")
          .deriveResult(operands -> getFullRange(operands.getLast()))
          .implementPerCall(site -> createProduct(site.getType(0), 0));
      defineOperator(family, "/", "INTERVAL", number, "INTERVAL")
          .deriveResult(operands -> getFullRange(operands.getFirst()))
          .implementPerCall(site -> createQuotient(site.getType(1)));
    }
  }

  private static DataType getFullRange(Expression interval) {
    return interval.type().kind() == TypeKind.INTERVAL_YEAR_MONTH
        ? DataType.INTERVAL_YEAR_MONTH
        : DataType.INTERVAL_DAY_TIME;
  }

  private static Kernel createProduct(DataType factorType, int factor) {
    return switch (factorType.kind()) {
      case BIGINT -> IntegerArithmetic.MULTIPLY;
      case DOUBLE ->
          Kernels.computeLong(
              row -> roundDouble(row, row.getLong(1 - factor) * row.getDouble(factor)));
      default ->
          Kernels.computeLong(
              row ->
                  divideExactly(
                      row,
                      BigDecimal.valueOf(row.getLong(1 - factor)).multiply(row.getDecimal(factor)),
                      BigDecimal.ONE));
    };
  }

  private static Kernel createQuotient(DataType divisorType) {
    return Kernels.computeLong(
        divisorType.isFloatingPoint()
            ? row -> roundDouble(row, row.getLong(0) / Numbers.requireDivisor(row.getDouble(1)))
            : row ->
                divideExactly(
                    row,
                    BigDecimal.valueOf(row.getLong(0)),
                    divisorType.isIntegral()
                        ? BigDecimal.valueOf(Numbers.requireDivisor(row.getLong(1)))
                        : DecimalArithmetic.getDivisor(row)));
  }

  private static long divideExactly(Arguments row, BigDecimal dividend, BigDecimal divisor) {
    return Numbers.checkRange(
        row, dividend.divide(divisor, 0, RoundingMode.HALF_UP).longValueExact());
  }

  private static long roundDouble(Arguments row, double value) {
    // Unlike a cast, which saturates at 2^63, this fails in Spark.
    if (value >= 0x1p63) {
      throw RowErrors.createOverflow();
    }
    long whole = Numbers.truncateToLong(value);
    return Numbers.checkRange(
        row, Math.abs(value - whole) < 0.5 ? whole : whole + (long) Math.signum(value));
  }
}
