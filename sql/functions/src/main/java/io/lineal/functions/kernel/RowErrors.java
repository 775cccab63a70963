package io.lineal.functions.kernel;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.text.ValueFormatter;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import java.time.DateTimeException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns the exception of a row function into an error that shows the call with its values. */
public final class RowErrors {
  private static final int MAX_VALUE_LENGTH = 200;
  private static final Set<String> ASSERTIONS = Set.of("assert_true", "raise_error");

  private RowErrors() {}

  /** Returns the exception for a row function to throw; the kernel adds the call to the message. */
  public static RuntimeException createError(ErrorCode code, String reason) {
    return new RowException(code, reason);
  }

  public static RuntimeException createInvalidArgument(String reason) {
    return createError(ErrorCode.INVALID_FUNCTION_ARGUMENT, reason);
  }

  public static RuntimeException createOverflow() {
    return createError(ErrorCode.ARITHMETIC_OVERFLOW, "overflow");
  }

  public static RuntimeException createDivisionByZero() {
    return createError(
        ErrorCode.DIVIDE_BY_ZERO, "division by zero. Use NULLIF(divisor, 0) to get NULL instead");
  }

  /** Makes the result null if the call is a {@code try_} variant, and throws otherwise. */
  static void handleFailure(Arguments row, RuntimeException failure) {
    if (!row.getSite().nullOnError() || findErrorCode(failure) == null) {
      throw convertFailure(row, failure);
    }
    row.setNullResult();
  }

  /** Returns the error that shows the call, or {@code failure} if no bad value caused it. */
  static RuntimeException convertFailure(Arguments row, RuntimeException failure) {
    ErrorCode code = findErrorCode(failure);
    if (code == null) {
      return failure;
    }
    String reason =
        code == ErrorCode.ARITHMETIC_OVERFLOW
            ? "the result is outside the range of " + row.getSite().resultType()
            : String.valueOf(failure.getMessage());
    // A second sentence is the function's own remedy, and an assertion's message is the user's.
    boolean isComplete = reason.contains(". ") || ASSERTIONS.contains(row.getSite().name());
    String remedy = isComplete ? "" : describeRemedy(code, row.getSite());
    return new LinealException(code, formatCall(row) + " failed: " + reason + remedy);
  }

  private static String describeRemedy(ErrorCode code, CallSite site) {
    if (site.name().equals("cast")) {
      return code == ErrorCode.ARITHMETIC_OVERFLOW
          ? ". Cast to a wider type, or use TRY_CAST to get NULL instead"
          : ". Use TRY_CAST to get NULL instead";
    }
    return code == ErrorCode.ARITHMETIC_OVERFLOW && site.resultType().isNumeric()
        ? ". Cast an argument to a wider type, or guard the call with CASE"
        : ". Correct the value, or guard the call with CASE";
  }

  private static @Nullable ErrorCode findErrorCode(RuntimeException failure) {
    return switch (failure) {
      case RowException rowException -> rowException.code;
      case ArithmeticException _ -> ErrorCode.ARITHMETIC_OVERFLOW;
      case IllegalArgumentException _, DateTimeException _ -> ErrorCode.INVALID_FUNCTION_ARGUMENT;
      default -> null;
    };
  }

  /**
   * Returns SQL_INVALID for a rejected literal argument, and any other {@code failure} as it is.
   */
  static RuntimeException convertLiteralFailure(
      CallSite site, String text, RuntimeException failure) {
    return switch (failure) {
      case RowException _, IllegalArgumentException _, DateTimeException _ ->
          new LinealException(
              ErrorCode.SQL_INVALID,
              "The argument '%s' of %s is invalid: %s"
                  .formatted(text, site.name(), failure.getMessage()));
      default -> failure;
    };
  }

  /** Returns the call with the current row's values, such as {@code CAST('x' AS INT)}. */
  public static String formatCall(Arguments row) {
    CallSite site = row.getSite();
    List<String> values =
        IntStream.range(0, row.getArgumentCount()).mapToObj(i -> formatArgument(row, i)).toList();
    if (site.name().equals("cast")) {
      return "CAST(" + values.getFirst() + " AS " + site.resultType() + ")";
    }
    return Character.isLetter(site.name().charAt(0)) || values.size() < 2
        ? site.name() + "(" + String.join(", ", values) + ")"
        : String.join(" " + site.name() + " ", values);
  }

  private static String formatArgument(Arguments row, int argument) {
    DataType type = row.getSite().getType(argument);
    String text =
        ValueFormatter.create(type, row.getSite().environment().timeZone())
            .formatValue(row.getColumn(argument), row.getRowIndex());
    if (text.length() > MAX_VALUE_LENGTH) {
      text = text.substring(0, MAX_VALUE_LENGTH) + "...";
    }
    return type.getLayout() == Layout.BYTES && !row.isNull(argument) ? "'" + text + "'" : text;
  }

  /** Has no stack trace, because a {@code try_} variant may discard one per row. */
  private static final class RowException extends RuntimeException {
    private final ErrorCode code;

    RowException(ErrorCode code, String reason) {
      super(reason, null, false, false);
      this.code = code;
    }
  }
}
