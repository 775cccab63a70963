package io.lineal.functions.scalar;

import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;
import static io.lineal.functions.catalog.FunctionProperties.TOTAL;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.core.type.PowersOfTen;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.FunctionProperties.Trait;
import io.lineal.functions.catalog.LiteralArguments;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.kernel.RowErrors;
import io.lineal.functions.numeric.DecimalArithmetic;
import io.lineal.functions.numeric.Numbers;
import io.lineal.functions.type.DecimalTypes;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** ROUND, BROUND, FLOOR and CEIL. */
final class Rounding {
  /** Rounding at a position beyond this changes no double and no decimal any further. */
  private static final int MAX_SCALE = 400;

  private Rounding() {}

  static void defineFunctions(FunctionFamily family) {
    defineRound(family, "round", RoundingMode.HALF_UP);
    defineRound(family, "bround", RoundingMode.HALF_EVEN);
    defineIntegerRounding(family, "floor", RoundingMode.FLOOR);
    defineIntegerRounding(family, "ceil", RoundingMode.CEILING, "ceiling");
    family
        .define("rint(DOUBLE) -> DOUBLE", TOTAL)
        .implementKernel(Kernels.computeDouble(row -> Math.rint(row.getDouble(0))));
  }

  private static void defineRound(FunctionFamily family, String name, RoundingMode mode) {
    family
        .define(
            name + "(DECIMAL, INT?) -> DECIMAL", FALLIBLE.with(Trait.EVALUATES_LAST_ARGUMENT_FIRST))
        .deriveResult(Rounding::getRoundedType)
        .implementPerCall(
            site ->
                mode == RoundingMode.HALF_UP && site.resultType().scale() > 0
                    ? DecimalArithmetic.createRescale(site)
                    : createDecimalKernel(mode));
    family
        .define(
            name + "(NUMERIC, INT?) -> NUMERIC", FALLIBLE.with(Trait.EVALUATES_LAST_ARGUMENT_FIRST))
        .implementPerCall(
            site ->
                site.resultType().isIntegral()
                    ? Kernels.computeLong(
                        row ->
                            getScale(row) >= 0
                                ? row.getLong(0)
                                : Numbers.checkRange(
                                    row,
                                    BigDecimal.valueOf(row.getLong(0))
                                        .setScale(getScale(row), mode)
                                        .longValueExact()))
                    : Kernels.computeDouble(row -> roundDouble(row, mode)));
  }

  private static void defineIntegerRounding(
      FunctionFamily family, String name, RoundingMode mode, String... aliases) {
    family
        .define(name + "(DECIMAL) -> DECIMAL", FALLIBLE)
        .addAliases(aliases)
        .deriveResult(
            arguments ->
                arguments.getFirst().type().scale() == 0
                    ? arguments.getFirst().type()
                    : getRoundedType(arguments))
        .implementKernel(createDecimalKernel(mode));
    family.define(name + "(BIGINT) -> BIGINT", FALLIBLE).implementKernel(Kernels.returnArgument());
    family
        .define(name + "(DOUBLE) -> BIGINT", FALLIBLE)
        .implementKernel(
            Kernels.addFastPath(
                arguments -> tryRoundToLongs(arguments, mode),
                Kernels.computeLong(row -> roundToLong(row.getDouble(0), mode))));
    family
        .define(
            name + "(DECIMAL, INT) -> DECIMAL", FALLIBLE.with(Trait.EVALUATES_LAST_ARGUMENT_FIRST))
        .resolveWith(Rounding::bindScaled)
        .implementKernel(createDecimalKernel(mode));
  }

  private static @Nullable Binding bindScaled(List<Expression> arguments) {
    if (arguments.size() != 2) {
      return null;
    }
    DataType source = arguments.getFirst().type();
    DataType decimal =
        source.isIntegral() || source.kind() == TypeKind.DECIMAL
            ? DecimalTypes.toDecimalType(source)
            : source.kind() == TypeKind.FLOAT
                ? DataType.createDecimal(14, 7)
                : source.kind() == TypeKind.DOUBLE
                    ? DataType.createDecimal(30, 15)
                    : DataType.createDecimal(38, 18);
    return new Binding(
        List.of(decimal, DataType.INT),
        getRoundedType(List.of(new Expression.Literal(null, decimal), arguments.get(1))));
  }

  private static DataType getRoundedType(List<Expression> arguments) {
    DataType type = arguments.getFirst().type();
    int scale =
        arguments.size() == 1
            ? 0
            : Math.max(
                LiteralArguments.requireInteger("The scale of a rounded decimal", arguments.get(1)),
                -MAX_SCALE);
    int integerDigitCount = DecimalTypes.countIntegerDigits(type) + 1;
    return scale < 0
        ? DecimalTypes.createBounded(Math.max(integerDigitCount, 1 - scale), 0)
        : DecimalTypes.createBounded(
            integerDigitCount + Math.min(scale, type.scale()), Math.min(scale, type.scale()));
  }

  private static int getScale(Arguments row) {
    return Math.clamp(row.getInt(1, 0), -MAX_SCALE, MAX_SCALE);
  }

  private static Kernel createDecimalKernel(RoundingMode mode) {
    return Kernels.computeObject(
        row ->
            Numbers.fitDecimal(
                row.getDecimal(0).setScale(getScale(row), mode), row.getSite().resultType()));
  }

  private static double roundToInteger(double value, RoundingMode mode) {
    return mode == RoundingMode.FLOOR ? Math.floor(value) : Math.ceil(value);
  }

  /** Unlike a cast, it does not turn 2^63 into the largest BIGINT. */
  private static long roundToLong(double value, RoundingMode mode) {
    if (value >= 0x1p63) {
      throw RowErrors.createOverflow();
    }
    return Double.isNaN(value) ? 0 : Numbers.truncateToLong(roundToInteger(value, mode));
  }

  private static @Nullable Column tryRoundToLongs(Arguments arguments, RoundingMode mode) {
    long[] bits = arguments.getLongs(0);
    long[] result = new long[arguments.getRowCount()];
    for (int i = 0; i < result.length; i++) {
      result[i] = (long) roundToInteger(Double.longBitsToDouble(bits[i]), mode);
    }
    // The conversion saturates, so an overflow shows as a 64-bit value.
    return Numbers.fitsInBits(result, result.length, Long.SIZE - 1)
        ? new LongColumn(result.length, result, arguments.getSkippedRows())
        : null;
  }

  /** Rounds the shortest decimal form of the value, so 2.675 becomes 2.68. */
  private static double roundDouble(Arguments row, RoundingMode mode) {
    double value = row.getDouble(0);
    int scale = getScale(row);
    boolean isFloat = row.getSite().resultType().kind() == TypeKind.FLOAT;
    double nearest = Numbers.tryRoundScaled(value, scale);
    if (!isFloat && !Double.isNaN(nearest)) {
      return nearest / PowersOfTen.getPower(scale) + 0.0;
    }
    if (!Double.isFinite(value)) {
      return value;
    }
    BigDecimal rounded = BigDecimal.valueOf(value).setScale(scale, mode);
    return isFloat ? rounded.floatValue() : rounded.doubleValue();
  }
}
