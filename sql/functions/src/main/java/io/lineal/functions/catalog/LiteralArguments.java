package io.lineal.functions.catalog;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import java.util.Set;

/** Reads the arguments that must be literals because they decide a result type. */
public final class LiteralArguments {
  private LiteralArguments() {}

  public static String requireString(String parameter, Expression argument) {
    if (argument instanceof Expression.Literal(String text, DataType type)
        && text != null
        && type.kind() == TypeKind.STRING) {
      return text;
    }
    throw new LinealException(ErrorCode.SQL_INVALID, parameter + " must be a string literal");
  }

  public static int requireInteger(String parameter, Expression argument) {
    if (argument instanceof Expression.Literal(String digits, DataType type)
        && digits != null
        && type.isIntegral()) {
      return Math.clamp(Long.parseLong(digits), -Integer.MAX_VALUE, Integer.MAX_VALUE);
    }
    if (argument instanceof Expression.Call call
        && call.type().isIntegral()
        && Set.of("negate", "cast").contains(call.function())) {
      return (call.function().equals("negate") ? -1 : 1)
          * requireInteger(parameter, call.arguments().getFirst());
    }
    throw new LinealException(ErrorCode.SQL_INVALID, parameter + " must be an integer literal");
  }
}
