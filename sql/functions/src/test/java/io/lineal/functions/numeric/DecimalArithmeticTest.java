package io.lineal.functions.numeric;

import static io.lineal.functions.TestExpressions.createColumn;
import static io.lineal.functions.TestExpressions.evaluateValues;
import static io.lineal.functions.TestExpressions.parseExpression;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the 64-bit and 128-bit paths with BigDecimal. */
class DecimalArithmeticTest {
  @ParameterizedTest
  @ValueSource(strings = {"try_add", "try_subtract", "try_multiply", "try_divide", "try_cast"})
  void matchesBigDecimal(String function) {
    Random random = new Random(3);
    for (int i = 0; i < 4000; i++) {
      DataType leftType = generateType(random);
      DataType rightType = generateType(random);
      BigDecimal[] left = {generateValue(random, leftType), generateValue(random, leftType), null};
      BigDecimal[] right = {
        generateValue(random, rightType), generateValue(random, rightType), BigDecimal.ZERO
      };
      Expression call =
          parseExpression(
              function.equals("try_cast")
                  ? "TRY_CAST(x AS " + rightType + ")"
                  : function + "(x, y)",
              leftType,
              rightType);
      assertThat(
              evaluateValues(
                  call,
                  createColumn(leftType, (Object[]) left),
                  createColumn(rightType, (Object[]) right)))
          .as(
              "%s %s %s as %s",
              Arrays.toString(left), function, Arrays.toString(right), call.type())
          .containsExactly(
              computeExpected(function, left[0], right[0], call.type()),
              computeExpected(function, left[1], right[1], call.type()),
              null);
    }
  }

  private static BigDecimal computeExpected(
      String function, BigDecimal left, BigDecimal right, DataType type) {
    BigDecimal exact =
        switch (function) {
          case "try_add" -> left.add(right);
          case "try_subtract" -> left.subtract(right);
          case "try_multiply" -> left.multiply(right);
          case "try_divide" ->
              right.signum() == 0 ? null : left.divide(right, type.scale(), RoundingMode.HALF_UP);
          default -> left;
        };
    BigDecimal rounded = exact == null ? null : exact.setScale(type.scale(), RoundingMode.HALF_UP);
    return rounded == null || rounded.precision() > type.precision() ? null : rounded;
  }

  private static DataType generateType(Random random) {
    int precision =
        random.nextBoolean()
            ? 1 + random.nextInt(38)
            : List.of(9, 17, 18, 19, 38).get(random.nextInt(5));
    return DataType.createDecimal(
        precision, random.nextInt(random.nextBoolean() ? precision + 1 : Math.min(precision, 4)));
  }

  private static BigDecimal generateValue(Random random, DataType type) {
    BigInteger limit = BigInteger.TEN.pow(type.precision());
    BigInteger magnitude =
        switch (random.nextInt(4)) {
          case 0 -> limit.subtract(BigInteger.ONE);
          case 1 ->
              BigInteger.ONE
                  .shiftLeft(List.of(0, 62, 63, 64, 126).get(random.nextInt(5)))
                  .subtract(BigInteger.valueOf(random.nextInt(2)));
          default -> new BigInteger(random.nextInt(limit.bitLength() + 1), random);
        };
    return new BigDecimal(magnitude.mod(limit), type.scale())
        .multiply(BigDecimal.valueOf(random.nextBoolean() ? 1 : -1));
  }
}
