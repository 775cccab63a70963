package io.lineal.core.expression;

import io.lineal.core.error.ErrorSite;
import io.lineal.core.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A typed scalar expression with every coercion explicit. */
public sealed interface Expression {
  DataType type();

  static boolean hasVolatileCall(Expression expression) {
    return expression instanceof Call call
        && (call.callId() != null
            || call.arguments().stream().anyMatch(Expression::hasVolatileCall));
  }

  /** A column of the operator's input. */
  record ColumnReference(int index, DataType type) implements Expression {}

  /**
   * A constant of a non-nested type, or a NULL of any type.
   *
   * @param value null for NULL; the text of a STRING; hexadecimal digits of a BINARY; otherwise the
   *     decimal digits of the integer that a column stores (see {@code TypeKind})
   */
  record Literal(@Nullable String value, DataType type) implements Expression {}

  /**
   * A function or operator of the function registry, by lower-case name. Operators are {@code + - *
   * / % div negate = <> < <= > >= <=> not and or is_null is_not_null like}. Special forms are
   * {@code cast} and {@code try_cast} (to {@code type}), {@code case} (condition, result, ...,
   * else), {@code coalesce}, {@code in} (value, candidates) and {@code get_field} (struct, INT
   * literal index). The {@code cast} of a value that a table stores has further literal arguments:
   * the column's description for errors, and optionally the maximum length of a string.
   *
   * @param callId set only for a volatile call, so that two such calls are never equal
   */
  record Call(
      String function,
      List<Expression> arguments,
      DataType type,
      @Nullable CallId callId,
      ErrorSite site)
      implements Expression {
    public Call(
        String function, List<Expression> arguments, DataType type, @Nullable CallId callId) {
      this(function, arguments, type, callId, ErrorSite.NONE);
    }

    public Call withArguments(List<Expression> newArguments) {
      return new Call(function, newArguments, type, callId, site);
    }
  }
}
