package io.lineal.format.pruning;

import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The SQL order of literals. */
public final class LiteralOrder {
  private LiteralOrder() {}

  /**
   * Compares non-null literals of one type, or of two exact numeric types. NaN is the largest
   * value.
   */
  public static int compareValues(Expression.Literal left, Expression.Literal right) {
    String leftText = Objects.requireNonNull(left.value());
    String rightText = Objects.requireNonNull(right.value());
    return switch (left.type().kind()) {
      case STRING ->
          Arrays.compareUnsigned(
              leftText.getBytes(StandardCharsets.UTF_8),
              rightText.getBytes(StandardCharsets.UTF_8));
      case BINARY ->
          Arrays.compareUnsigned(
              HexFormat.of().parseHex(leftText), HexFormat.of().parseHex(rightText));
      // Adding zero makes -0.0 equal to 0.0.
      case FLOAT, DOUBLE ->
          Double.compare(parseDouble(leftText) + 0.0, parseDouble(rightText) + 0.0);
      default ->
          new BigDecimal(new BigInteger(leftText), left.type().scale())
              .compareTo(new BigDecimal(new BigInteger(rightText), right.type().scale()));
    };
  }

  /** Returns a non-null value as a literal, or null for a STRING that is not valid UTF-8. */
  public static Expression.@Nullable Literal convertValue(
      DataType type, FlatColumn column, int row) {
    Object value = JavaValues.getValue(type, column, row);
    // Decoding replaces malformed bytes, which would change the value's order.
    boolean isMalformed = value instanceof String text && text.indexOf('\uFFFD') >= 0;
    return isMalformed ? null : JavaValues.createLiteral(type, value);
  }

  private static double parseDouble(String bits) {
    return Double.longBitsToDouble(Long.parseLong(bits));
  }
}
