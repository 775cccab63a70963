package io.lineal.functions.scalar;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;

import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.Overload;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.numeric.DecimalArithmetic;
import io.lineal.functions.numeric.DoubleArithmetic;
import io.lineal.functions.numeric.IntegerArithmetic;
import io.lineal.functions.type.DecimalTypes;
import java.util.function.BinaryOperator;

final class ArithmeticOperators {
  private ArithmeticOperators() {}

  static void defineFunctions(FunctionFamily family) {
    defineDecimal(family, "+", DecimalTypes::getSumType)
        .addTryVariant("try_add")
        .implementPerCall(site -> DecimalArithmetic.createSum(site, false));
    defineNumeric(family, "+", "try_add", IntegerArithmetic.ADD, DoubleArithmetic::addColumns);
    defineDecimal(family, "-", DecimalTypes::getSumType)
        .addTryVariant("try_subtract")
        .implementPerCall(site -> DecimalArithmetic.createSum(site, true));
    defineNumeric(
        family, "-", "try_subtract", IntegerArithmetic.SUBTRACT, DoubleArithmetic::subtractColumns);
    defineDecimal(family, "*", DecimalTypes::getProductType)
        .addTryVariant("try_multiply")
        .implementPerCall(DecimalArithmetic::createProduct);
    defineNumeric(
        family, "*", "try_multiply", IntegerArithmetic.MULTIPLY, DoubleArithmetic::multiplyColumns);
    defineDecimal(family, "/", DecimalTypes::getQuotientType)
        .addTryVariant("try_divide")
        .implementPerCall(DecimalArithmetic::createQuotient);
    family
        .define("/(DOUBLE, DOUBLE) -> DOUBLE", DETERMINISTIC)
        .addTryVariant("try_divide")
        .implementKernel(DoubleArithmetic.DIVIDE);
    defineDecimal(family, "%", DecimalTypes::getRemainderType)
        .addAliases("mod")
        .addTryVariant("try_mod")
        .implementKernel(
            Kernels.computeObject(
                row -> row.getDecimal(0).remainder(DecimalArithmetic.getDivisor(row))));
    defineNumeric(family, "%", "try_mod", IntegerArithmetic.REMAINDER, DoubleArithmetic.REMAINDER);
    family
        .define("div(DECIMAL, DECIMAL) -> BIGINT", DETERMINISTIC)
        .implementKernel(
            Kernels.computeLong(
                row ->
                    row.getDecimal(0)
                        .divideToIntegralValue(DecimalArithmetic.getDivisor(row))
                        .longValueExact()));
    family
        .define("div(BIGINT, BIGINT) -> BIGINT", DETERMINISTIC)
        .requireWidening()
        .implementKernel(IntegerArithmetic.DIVIDE);
    family
        .define("negate(DECIMAL) -> DECIMAL", DETERMINISTIC)
        .addAliases("negative")
        .implementPerCall(DecimalArithmetic::createNegation);
    family
        .define("negate(NUMERIC) -> NUMERIC", DETERMINISTIC)
        .implementPerCall(
            site ->
                site.resultType().isIntegral()
                    ? IntegerArithmetic.NEGATE
                    : DoubleArithmetic.NEGATE);
    family
        .define("positive(NUMERIC) -> NUMERIC", DETERMINISTIC)
        .implementNode(site -> site.getNode(0));
  }

  static Overload defineDecimal(
      FunctionFamily family, String name, BinaryOperator<DataType> resultRule) {
    return family
        .define(name + "(DECIMAL, DECIMAL) -> DECIMAL", DETERMINISTIC)
        .deriveResult(
            operands ->
                resultRule.apply(
                    DecimalTypes.toDecimalType(operands.get(0)),
                    DecimalTypes.toDecimalType(operands.get(1))));
  }

  /** Follows the decimal overload, which therefore wins for decimals. */
  private static void defineNumeric(
      FunctionFamily family,
      String name,
      String tryName,
      Kernel integerKernel,
      Kernel doubleKernel) {
    family
        .define(name + "(NUMERIC, NUMERIC) -> NUMERIC", DETERMINISTIC)
        .addTryVariant(tryName)
        .implementPerCall(site -> site.resultType().isIntegral() ? integerKernel : doubleKernel);
  }
}
