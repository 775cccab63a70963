package io.lineal.functions.scalar;

import static io.lineal.functions.catalog.FunctionProperties.FAILS_ON_OVERFLOW;
import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;
import static io.lineal.functions.catalog.FunctionProperties.REMAINDER;
import static io.lineal.functions.catalog.FunctionProperties.TOTAL;

import io.lineal.core.Heap;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumn;
import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.expression.CaseNode;
import io.lineal.functions.expression.Comparison;
import io.lineal.functions.expression.ComparisonNode;
import io.lineal.functions.expression.ConstantNode;
import io.lineal.functions.expression.Node;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.kernel.RowErrors;
import io.lineal.functions.numeric.DecimalArithmetic;
import io.lineal.functions.numeric.Numbers;
import io.lineal.functions.type.DecimalTypes;
import io.lineal.functions.type.TypeCoercion;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Mathematical and bit functions. They use StrictMath, because the intrinsics of Math may differ in
 * the last bit between processors, and a recomputed task must give the same rows.
 */
public final class MathFunctions {
  /** Above this, adding 1 to the square has no effect. */
  private static final double MAX_SQUARED_VALUE = 0x1p28;

  private MathFunctions() {}

  public static FunctionFamily createFamily() {
    FunctionFamily family = new FunctionFamily("Mathematical functions");
    Rounding.defineFunctions(family);
    defineSignFunctions(family);
    defineExponentialFunctions(family);
    defineTrigonometricFunctions(family);
    defineBitFunctions(family);
    family
        .define("isnan(DOUBLE) -> BOOLEAN", TOTAL)
        .acceptNulls()
        .implementKernel(Kernels.computeBoolean(row -> Double.isNaN(row.getDouble(0))));
    family
        .define("nanvl(FLOAT, FLOAT) -> FLOAT", TOTAL)
        .resolveWith(MathFunctions::bindFloats)
        .implementNode(MathFunctions::createNanReplacement);
    family
        .define("nanvl(DOUBLE, DOUBLE) -> DOUBLE", TOTAL)
        .implementNode(MathFunctions::createNanReplacement);
    family
        .define("width_bucket(DOUBLE, DOUBLE, DOUBLE, BIGINT) -> BIGINT", FALLIBLE)
        .implementKernel(Kernels.computeLong(MathFunctions::findBucket));
    family
        .define("factorial(INT) -> BIGINT", FALLIBLE)
        .implementKernel(
            Kernels.computeLong(
                row ->
                    row.getLong(0) < 0 || row.getLong(0) > 20
                        ? row.setNullResult()
                        : LongStream.rangeClosed(1, row.getLong(0))
                            .reduce(1, Math::multiplyExact)));
    return family;
  }

  private static @Nullable Binding bindFloats(List<Expression> arguments) {
    return arguments.size() == 2
            && arguments.get(0).type().kind() == TypeKind.FLOAT
            && Set.of(TypeKind.FLOAT, TypeKind.NULL).contains(arguments.get(1).type().kind())
        ? new Binding(List.of(DataType.FLOAT, DataType.FLOAT), DataType.FLOAT)
        : null;
  }

  /** Evaluates the second argument only for the rows whose first is NaN. */
  private static Node createNanReplacement(CallSite site) {
    DataType type = site.resultType();
    Node nan = new ConstantNode(_ -> JavaValues.createColumn(type, List.of(Double.NaN)));
    return site.shareArgument(
        0,
        value ->
            new CaseNode(
                List.of(
                    new ComparisonNode(Comparison.EQUAL, type, value, nan), site.getNode(1), value),
                type));
  }

  private static void defineSignFunctions(FunctionFamily family) {
    family
        .define("abs(DECIMAL) -> DECIMAL", FAILS_ON_OVERFLOW)
        .implementPerCall(DecimalArithmetic::createAbsoluteValue);
    Kernel absoluteInteger =
        Kernels.computeLong(row -> Numbers.checkRange(row, Math.absExact(row.getLong(0))));
    family
        .define("abs(NUMERIC) -> NUMERIC", FAILS_ON_OVERFLOW)
        .implementPerCall(
            site ->
                site.resultType().isIntegral()
                    ? absoluteInteger
                    : Kernels.computeDouble(row -> Math.abs(row.getDouble(0))));
    family.define("abs(INTERVAL) -> INTERVAL", FAILS_ON_OVERFLOW).implementKernel(absoluteInteger);
    defineUnary(family, "signum", Math::signum, "sign");
    ArithmeticOperators.defineDecimal(family, "pmod", REMAINDER, DecimalTypes::getRemainderType)
        .implementKernel(
            Kernels.computeObject(
                row -> {
                  BigDecimal divisor = DecimalArithmetic.getDivisor(row);
                  BigDecimal remainder = row.getDecimal(0).remainder(divisor);
                  return Numbers.fitDecimal(
                      remainder.signum() < 0
                          ? remainder.add(divisor).remainder(divisor)
                          : remainder,
                      row.getSite().resultType());
                }));
    family
        .define("pmod(NUMERIC, NUMERIC) -> NUMERIC", REMAINDER)
        .refuseTypes(TypeCoercion::areUntypedOperands)
        .implementPerCall(
            site ->
                site.resultType().isIntegral()
                    ? Kernels.computeLong(MathFunctions::computeIntegerModulus)
                    : Kernels.computeDouble(MathFunctions::computeDoubleModulus));
  }

  private static void defineExponentialFunctions(FunctionFamily family) {
    defineUnary(family, "sqrt", Math::sqrt);
    defineUnary(family, "cbrt", StrictMath::cbrt);
    defineUnary(family, "exp", StrictMath::exp);
    defineUnary(family, "expm1", StrictMath::expm1);
    defineBinary(family, "pow", StrictMath::pow, "power");
    defineBinary(family, "hypot", StrictMath::hypot);
    defineLogarithm(family, "ln", 0, StrictMath::log);
    defineLogarithm(family, "log", 0, StrictMath::log);
    defineLogarithm(family, "log10", 0, StrictMath::log10);
    defineLogarithm(family, "log2", 0, value -> StrictMath.log(value) / StrictMath.log(2));
    defineLogarithm(family, "log1p", -1, StrictMath::log1p);
    family
        .define("log(DOUBLE, DOUBLE) -> DOUBLE", TOTAL)
        .implementKernel(
            Kernels.computeDouble(
                row ->
                    row.getDouble(0) <= 0 || row.getDouble(1) <= 0
                        ? (double) row.setNullResult()
                        : StrictMath.log(row.getDouble(1)) / StrictMath.log(row.getDouble(0))));
    family.define("e() -> DOUBLE", TOTAL).implementKernel(Kernels.computeDouble(_ -> Math.E));
  }

  private static void defineTrigonometricFunctions(FunctionFamily family) {
    defineUnary(family, "sin", StrictMath::sin);
    defineUnary(family, "cos", StrictMath::cos);
    defineUnary(family, "tan", StrictMath::tan);
    defineUnary(family, "cot", value -> 1 / StrictMath.tan(value));
    defineUnary(family, "asin", StrictMath::asin);
    defineUnary(family, "acos", StrictMath::acos);
    defineUnary(family, "atan", StrictMath::atan);
    defineUnary(family, "sinh", StrictMath::sinh);
    defineUnary(family, "cosh", StrictMath::cosh);
    defineUnary(family, "tanh", StrictMath::tanh);
    defineUnary(family, "sec", value -> 1 / StrictMath.cos(value));
    defineUnary(family, "csc", value -> 1 / StrictMath.sin(value));
    defineUnary(family, "acosh", value -> value < 1 ? Double.NaN : invertCosh(value));
    defineUnary(family, "asinh", value -> Math.copySign(invertSinh(Math.abs(value)), value));
    defineUnary(
        family, "atanh", value -> 0.5 * (StrictMath.log1p(value) - StrictMath.log1p(-value)));
    defineUnary(family, "degrees", Math::toDegrees);
    defineUnary(family, "radians", Math::toRadians);
    defineBinary(family, "atan2", (y, x) -> StrictMath.atan2(y + 0.0, x + 0.0));
    family.define("pi() -> DOUBLE", TOTAL).implementKernel(Kernels.computeDouble(_ -> Math.PI));
  }

  private static void defineBitFunctions(FunctionFamily family) {
    family
        .define("&(INTEGRAL, INTEGRAL) -> INTEGRAL", TOTAL)
        .implementKernel(MathFunctions::intersectBits);
    family.defineLong(
        "|(INTEGRAL, INTEGRAL) -> INTEGRAL", TOTAL, row -> row.getLong(0) | row.getLong(1));
    family.defineLong(
        "^(INTEGRAL, INTEGRAL) -> INTEGRAL", TOTAL, row -> row.getLong(0) ^ row.getLong(1));
    family.defineLong("~(INTEGRAL) -> INTEGRAL", TOTAL, row -> ~row.getLong(0));
    family.defineLong(
        "shiftleft(INT, INT) -> INT", TOTAL, row -> (long) (row.getInt(0) << row.getInt(1)), "<<");
    family.defineLong(
        "shiftleft(BIGINT, INT) -> BIGINT", TOTAL, row -> row.getLong(0) << row.getInt(1));
    family.defineLong(
        "shiftright(INT, INT) -> INT", TOTAL, row -> row.getInt(0) >> row.getInt(1), ">>");
    family.defineLong(
        "shiftright(BIGINT, INT) -> BIGINT", TOTAL, row -> row.getLong(0) >> row.getInt(1));
    family.defineLong(
        "shiftrightunsigned(INT, INT) -> INT",
        TOTAL,
        row -> row.getInt(0) >>> row.getInt(1),
        ">>>");
    family.defineLong(
        "shiftrightunsigned(BIGINT, INT) -> BIGINT",
        TOTAL,
        row -> row.getLong(0) >>> row.getInt(1));
    // As in Spark, a negative value is sign-extended to 64 bits.
    family.defineLong("bit_count(INTEGRAL) -> INT", TOTAL, row -> Long.bitCount(row.getLong(0)));
    family.defineLong(
        "bit_get(INTEGRAL, INT) -> TINYINT", FALLIBLE, MathFunctions::getBit, "getbit");
  }

  /** A vectorized loop, because Bloom filters use it. A NULL is stored as 0, and so gives 0. */
  private static LongColumn intersectBits(Arguments arguments) {
    long[] left = arguments.getLongs(0);
    long[] right = arguments.getLongs(1);
    long[] result = Heap.allocateLongs(arguments.getRowCount());
    for (int i = 0; i < result.length; i++) {
      result[i] = left[i] & right[i];
    }
    return new LongColumn(result.length, result, arguments.getSkippedRows());
  }

  /** Takes a value of at least 0. The form with log1p keeps the digits of a small one. */
  private static double invertSinh(double value) {
    double square = value * value;
    return value > MAX_SQUARED_VALUE
        ? StrictMath.log(value) + StrictMath.log(2)
        : StrictMath.log1p(value + square / (1 + Math.sqrt(1 + square)));
  }

  private static double invertCosh(double value) {
    double excess = value - 1;
    return value > MAX_SQUARED_VALUE
        ? invertSinh(value)
        : StrictMath.log1p(excess + Math.sqrt(excess * (2 + excess)));
  }

  private static void defineUnary(
      FunctionFamily family, String name, DoubleUnaryOperator function, String... aliases) {
    family
        .define(name + "(DOUBLE) -> DOUBLE", TOTAL)
        .addAliases(aliases)
        .implementKernel(Kernels.computeDouble(row -> function.applyAsDouble(row.getDouble(0))));
  }

  private static void defineBinary(
      FunctionFamily family, String name, DoubleBinaryOperator function, String... aliases) {
    family
        .define(name + "(DOUBLE, DOUBLE) -> DOUBLE", TOTAL)
        .addAliases(aliases)
        .implementKernel(
            Kernels.computeDouble(
                row -> function.applyAsDouble(row.getDouble(0), row.getDouble(1))));
  }

  private static void defineLogarithm(
      FunctionFamily family, String name, double asymptote, DoubleUnaryOperator function) {
    family
        .define(name + "(DOUBLE) -> DOUBLE", TOTAL)
        .implementKernel(
            Kernels.computeDouble(
                row ->
                    row.getDouble(0) <= asymptote
                        ? (double) row.setNullResult()
                        : function.applyAsDouble(row.getDouble(0))));
  }

  private static long computeIntegerModulus(Arguments row) {
    long divisor = Numbers.requireDivisor(row.getLong(1));
    long remainder = row.getLong(0) % divisor;
    // Spark adds the divisor, as an INT or BIGINT, and its result is arbitrary after an overflow.
    long minimum =
        row.getSite().resultType().kind() == TypeKind.BIGINT ? Long.MIN_VALUE : Integer.MIN_VALUE;
    if (remainder < 0 && divisor < minimum - remainder) {
      throw RowErrors.createInvalidArgument("the sum of the remainder and the divisor overflows");
    }
    return remainder + ((remainder >> 63) & Math.max(divisor, 0));
  }

  private static double computeDoubleModulus(Arguments row) {
    double divisor = Numbers.requireDivisor(row.getDouble(1));
    double remainder = row.getDouble(0) % divisor;
    double sum =
        row.getSite().resultType().kind() == TypeKind.FLOAT
            ? (float) (remainder + divisor)
            : remainder + divisor;
    return remainder < 0 ? sum % divisor : remainder;
  }

  private static long getBit(Arguments row) {
    int bitCount = TypeCoercion.getBitCount(row.getSite().getType(0));
    if (row.getInt(1) < 0 || row.getInt(1) >= bitCount) {
      throw RowErrors.createInvalidArgument("the position must be 0 to " + (bitCount - 1));
    }
    return (row.getLong(0) >> row.getInt(1)) & 1;
  }

  private static long findBucket(Arguments row) {
    double value = row.getDouble(0);
    double start = row.getDouble(1);
    double end = row.getDouble(2);
    long bucketCount = row.getLong(3);
    if (bucketCount <= 0
        || bucketCount == Long.MAX_VALUE
        || Double.isNaN(value)
        || start == end
        || !Double.isFinite(start)
        || !Double.isFinite(end)) {
      return row.setNullResult();
    }
    if (start < end ? value < start : value > start) {
      return 0;
    }
    return (start < end ? value >= end : value <= end)
        ? bucketCount + 1
        : (long) (bucketCount * (value - start) / (end - start)) + 1;
  }
}
