package io.lineal.functions.scalar;

import static io.lineal.functions.catalog.FunctionProperties.DIVISION;
import static io.lineal.functions.catalog.FunctionProperties.FAILS_ON_OVERFLOW;
import static io.lineal.functions.catalog.FunctionProperties.REMAINDER;
import static io.lineal.functions.catalog.FunctionProperties.TOTAL;

import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.FunctionProperties;
import io.lineal.functions.catalog.Overload;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.numeric.DecimalArithmetic;
import io.lineal.functions.numeric.DoubleArithmetic;
import io.lineal.functions.numeric.IntegerArithmetic;
import io.lineal.functions.numeric.Numbers;
import io.lineal.functions.type.DecimalTypes;
import io.lineal.functions.type.TypeCoercion;
import java.util.function.BinaryOperator;

final class ArithmeticOperators {
  private ArithmeticOperators() {}

  static void defineFunctions(FunctionFamily family) {
    defineDecimal(family, "+", FAILS_ON_OVERFLOW, DecimalTypes::getSumType)
        .addTryVariant("try_add")
        .implementPerCall(site -> DecimalArithmetic.createSum(site, false));
    defineNumeric(
        family,
        "+",
        FAILS_ON_OVERFLOW,
        "try_add",
        IntegerArithmetic.ADD,
        DoubleArithmetic::addColumns);
    defineDecimal(family, "-", FAILS_ON_OVERFLOW, DecimalTypes::getSumType)
        .addTryVariant("try_subtract")
        .implementPerCall(site -> DecimalArithmetic.createSum(site, true));
    defineNumeric(
        family,
        "-",
        FAILS_ON_OVERFLOW,
        "try_subtract",
        IntegerArithmetic.SUBTRACT,
        DoubleArithmetic::subtractColumns);
    defineDecimal(family, "*", FAILS_ON_OVERFLOW, DecimalTypes::getProductType)
        .addTryVariant("try_multiply")
        .implementPerCall(DecimalArithmetic::createProduct);
    defineNumeric(
        family,
        "*",
        FAILS_ON_OVERFLOW,
        "try_multiply",
        IntegerArithmetic.MULTIPLY,
        DoubleArithmetic::multiplyColumns);
    defineDecimal(family, "/", DIVISION, DecimalTypes::getQuotientType)
        .refuseTypes(types -> types.getFirst().equals(DataType.NULL))
        .addTryVariant("try_divide")
        .implementPerCall(DecimalArithmetic::createQuotient);
    family
        .define("/(DOUBLE, DOUBLE) -> DOUBLE", DIVISION)
        .refuseTypes(TypeCoercion::areUntypedOperands)
        .addTryVariant("try_divide")
        .implementKernel(DoubleArithmetic.DIVIDE);
    defineStringDivision(family, "STRING, BIGINT", 0);
    defineStringDivision(family, "BIGINT, STRING", 1);
    defineDecimal(family, "%", REMAINDER, DecimalTypes::getRemainderType)
        .addAliases("mod")
        .addTryVariant("try_mod")
        .implementKernel(
            Kernels.computeObject(
                row -> row.getDecimal(0).remainder(DecimalArithmetic.getDivisor(row))));
    defineNumeric(
        family, "%", REMAINDER, "try_mod", IntegerArithmetic.REMAINDER, DoubleArithmetic.REMAINDER);
    family
        .define("div(DECIMAL, DECIMAL) -> BIGINT", DIVISION)
        .implementKernel(
            Kernels.computeLong(
                row ->
                    row.getDecimal(0)
                        .divideToIntegralValue(DecimalArithmetic.getDivisor(row))
                        .longValueExact()));
    family
        .define("div(BIGINT, BIGINT) -> BIGINT", DIVISION)
        .refuseTypes(TypeCoercion::areUntypedOperands)
        .requireWidening()
        .implementKernel(IntegerArithmetic.DIVIDE);
    family
        .define("negate(DECIMAL) -> DECIMAL", FAILS_ON_OVERFLOW)
        .addAliases("negative")
        .implementPerCall(DecimalArithmetic::createNegation);
    family
        .define("negate(NUMERIC) -> NUMERIC", FAILS_ON_OVERFLOW)
        .implementPerCall(
            site ->
                site.resultType().isIntegral()
                    ? IntegerArithmetic.NEGATE
                    : DoubleArithmetic.NEGATE);
    family.define("positive(NUMERIC) -> NUMERIC", TOTAL).implementNode(site -> site.getNode(0));
  }

  static Overload defineDecimal(
      FunctionFamily family,
      String name,
      FunctionProperties properties,
      BinaryOperator<DataType> resultRule) {
    return family
        .define(name + "(DECIMAL, DECIMAL) -> DECIMAL", properties)
        .deriveResult(
            operands ->
                resultRule.apply(
                    DecimalTypes.toDecimalType(operands, 0),
                    DecimalTypes.toDecimalType(operands, 1)));
  }

  /**
   * Beside an integer a string is a BIGINT, as in the other operators, though the quotient is a
   * DOUBLE.
   */
  private static void defineStringDivision(
      FunctionFamily family, String parameters, int stringIndex) {
    Kernel quotient =
        Kernels.computeDouble(
            row -> row.getLong(0) / (double) Numbers.requireDivisor(row.getLong(1)));
    family
        .define("/(" + parameters + ") -> DOUBLE", FunctionProperties.FALLIBLE)
        .addTryVariant("try_divide")
        .refuseTypes(
            types ->
                !types.get(stringIndex).equals(DataType.STRING)
                    || !types.get(1 - stringIndex).isIntegral())
        .implementNode(
            site ->
                DateTimeOperators.createWithParsedOperand(
                    site, stringIndex, DataType.BIGINT, DataType.DOUBLE, quotient));
  }

  /** Follows the decimal overload, which therefore wins for decimals. */
  private static void defineNumeric(
      FunctionFamily family,
      String name,
      FunctionProperties properties,
      String tryName,
      Kernel integerKernel,
      Kernel doubleKernel) {
    family
        .define(name + "(NUMERIC, NUMERIC) -> NUMERIC", properties)
        .refuseTypes(TypeCoercion::areUntypedOperands)
        .addTryVariant(tryName)
        .implementPerCall(site -> site.resultType().isIntegral() ? integerKernel : doubleKernel);
  }
}
