package io.lineal.core.text;

import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.time.Dates;
import io.lineal.core.type.TypeKind;
import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses {@code [+-]y-m} or {@code [+-]d h:m:s[.fraction]}, bare or as a full interval literal. */
final class IntervalParser extends TrimmingParser {
  private static final Pattern LITERAL =
      Pattern.compile("interval\\s+'(.*)'\\s+(?:year\\s+to\\s+month|day\\s+to\\s+second)");
  private static final Pattern YEAR_MONTH = Pattern.compile("([+-]?)(\\d{1,8})-(0?\\d|1[01])");
  private static final Pattern DAY_TIME =
      Pattern.compile(
          "([+-]?)(\\d{1,8}) ([01]?\\d|2[0-3]):([0-5]?\\d):([0-5]?\\d(?:\\.\\d{1,9})?)");

  private final TypeKind kind;

  IntervalParser(TypeKind kind) {
    this.kind = kind;
  }

  @Override
  boolean appendTrimmed(byte[] bytes, int start, int end, ColumnBuilder builder) {
    String text = LITERAL.matcher(decodeLowerCase(bytes, start, end)).replaceFirst("$1");
    Matcher fields = (kind == TypeKind.INTERVAL_YEAR_MONTH ? YEAR_MONTH : DAY_TIME).matcher(text);
    if (!fields.matches()) {
      return false;
    }
    long leadingField = Long.parseLong(fields.group(2));
    long secondField = Long.parseLong(fields.group(3));
    long magnitude =
        kind == TypeKind.INTERVAL_YEAR_MONTH
            ? leadingField * 12 + secondField
            : leadingField * Dates.MICROS_PER_DAY
                + secondField * Dates.MICROS_PER_HOUR
                + Long.parseLong(fields.group(4)) * Dates.MICROS_PER_MINUTE
                + new BigDecimal(fields.group(5)).movePointRight(6).longValue();
    return appendLong(builder, fields.group(1).equals("-") ? -magnitude : magnitude);
  }
}
