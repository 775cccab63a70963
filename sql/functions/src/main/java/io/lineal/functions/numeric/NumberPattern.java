package io.lineal.functions.numeric;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.type.DataType;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A format of {@code to_number} and {@code to_char}, such as {@code $99,990.00}.
 *
 * @param groups the digit symbols before the decimal point, between the thousands separators
 * @param fraction the digit symbols after it
 */
record NumberPattern(
    Sign sign,
    boolean isSignTrailing,
    boolean hasDollar,
    List<String> groups,
    boolean hasPoint,
    String fraction) {
  enum Sign {
    NONE,
    /** Plus or minus. */
    S,
    /** Only minus. */
    MI,
    /** Angle brackets around a negative number. */
    PR
  }

  private static final Pattern SYNTAX =
      Pattern.compile("(MI|S)?(\\$)?((?:[09]++(?:[,G][09]++)*+)?)(?:([.D])([09]*))?(MI|S|PR)?");

  static NumberPattern parse(String format) {
    Matcher parts = SYNTAX.matcher(format.toUpperCase(Locale.ROOT));
    if (!parts.matches() || (parts.group(1) != null && parts.group(6) != null)) {
      throw new LinealException(
          ErrorCode.SQL_INVALID,
          "The number format '"
              + format
              + "' must have the form [S|MI] [$] digits [.digits] [S|MI|PR] with at most one sign, where digits are 0 or 9 and may have commas before the point");
    }
    String sign = parts.group(1) != null ? parts.group(1) : parts.group(6);
    NumberPattern pattern =
        new NumberPattern(
            sign == null ? Sign.NONE : Sign.valueOf(sign),
            parts.group(6) != null,
            parts.group(2) != null,
            parts.group(3).isEmpty() ? List.of() : List.of(parts.group(3).split("[,G]", -1)),
            parts.group(4) != null,
            parts.group(4) == null ? "" : parts.group(5));
    if (pattern.getPrecision() < 1 || pattern.getPrecision() > DataType.MAX_DECIMAL_PRECISION) {
      throw new LinealException(
          ErrorCode.SQL_INVALID, "The number format '" + format + "' needs 1 to 38 digits");
    }
    return pattern;
  }

  int getIntegerDigitCount() {
    return groups.stream().mapToInt(String::length).sum();
  }

  DataType getType() {
    return DataType.createDecimal(getPrecision(), fraction.length());
  }

  private int getPrecision() {
    return getIntegerDigitCount() + fraction.length();
  }
}
