package io.lineal.planner.logical;

import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import java.util.Map;

/** Properties of casts that rewrites rely on. */
public final class CastProperties {
  private static final Map<TypeKind, Integer> DIGIT_COUNTS =
      Map.of(TypeKind.TINYINT, 3, TypeKind.SMALLINT, 5, TypeKind.INT, 10, TypeKind.BIGINT, 19);

  private CastProperties() {}

  /** Returns whether {@code expression} is a cast that keeps every value, and so cannot fail. */
  public static boolean isLossless(Expression expression) {
    if (!Expressions.isCall(expression, "cast")) {
      return false;
    }
    DataType source = Expressions.getArguments(expression).getFirst().type();
    DataType target = expression.type();
    if (!source.isIntegral() && source.kind() != TypeKind.DECIMAL) {
      return false;
    }
    boolean holdsFraction =
        target.kind() == TypeKind.DECIMAL
            ? target.scale() >= source.scale()
            : target.isIntegral() && source.isIntegral();
    return holdsFraction && countIntegerDigits(target) >= countIntegerDigits(source);
  }

  private static int countIntegerDigits(DataType type) {
    return DIGIT_COUNTS.getOrDefault(type.kind(), type.precision() - type.scale());
  }
}
