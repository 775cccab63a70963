package io.lineal.format.text;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.text.ValueParser;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.format.scan.ReadOptions;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Creates the parsers of values in text files. They reject more than a cast does. */
public final class ValueFormats {
  /** The number formats, named by an example. The first allows spaces between groups too. */
  public static final String DECIMAL_COMMA = "1.234,5";

  public static final String GROUPED_DECIMAL_POINT = "1,234.5";

  private static final Pattern DECIMAL_COMMA_SYNTAX =
      Pattern.compile(
          "[+-]?(?:0|[1-9]\\d*|[1-9]\\d{0,2}(?:[. \\u00A0\\u202F]\\d{3})+)(?:,\\d+(?:[eE][+-]?\\d+)?)?");
  private static final Pattern DECIMAL_POINT_SYNTAX =
      Pattern.compile("[+-]?(?:0|[1-9]\\d*|[1-9]\\d{0,2}(?:,\\d{3})+)(?:\\.\\d+)?");

  private ValueFormats() {}

  /** Returns the parser of a scan's column, which also checks what was inferred about it. */
  public static ValueParser createColumnParser(
      String columnName, DataType type, ReadOptions options) {
    String format = options.findFormat(columnName, type);
    // Only Lineal's options give a column its own format, or numbers a separator.
    boolean isLinealFormat =
        format != null && (type.isNumeric() || options.findColumnFormat(columnName) != null);
    if (options.followsSpark() && type.children().isEmpty() && !isLinealFormat) {
      if (options.hasDeclaredSchema()) {
        return SparkValues.createParser(type, options);
      } else if (options.infersSparkTypes()) {
        return SparkValues.createInferredParser(type, options);
      }
    }
    ValueParser parser =
        createParser(type, format, options.getTimeZone(), !options.hasDeclaredSchema());
    if (options.hasUnknownSeparator(columnName)) {
      return (bytes, start, end, builder) ->
          !AmbiguousNumbers.mayBeGroupedInteger(bytes, start, end)
              && parser.appendValue(bytes, start, end, builder);
    }
    return parser;
  }

  /**
   * Returns the parser for a primitive type.
   *
   * @param format a number format or a date pattern
   * @param isInferred whether to reject text that a number would change, such as 007
   */
  public static ValueParser createParser(
      DataType type, @Nullable String format, ZoneId zone, boolean isInferred) {
    if (!type.children().isEmpty()) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "A CSV column cannot have the type " + type + "; declare it as STRING");
    }
    ValueParser unchecked = ValueParser.create(type, zone);
    ValueParser cast =
        isInferred && type.isNumeric()
            ? (bytes, start, end, builder) ->
                AmbiguousNumbers.isInferable(bytes, start, end, type.kind())
                    && unchecked.appendValue(bytes, start, end, builder)
            : unchecked;
    return switch (type.kind()) {
      case DATE, TIMESTAMP, TIMESTAMP_NTZ ->
          format != null
              ? new PatternParser(format, type.kind(), zone)
              : (bytes, start, end, builder) ->
                  hasIsoShape(bytes, start, end, type.kind())
                      && cast.appendValue(bytes, start, end, builder);
      case DECIMAL ->
          applyNumberFormat(
              type.scale() > 0
                  ? cast
                  : (bytes, start, end, builder) ->
                      isWholeNumber(bytes, start, end)
                          && cast.appendValue(bytes, start, end, builder),
              format);
      case FLOAT, DOUBLE ->
          applyNumberFormat(
              (bytes, start, end, builder) ->
                  AmbiguousNumbers.fitsFloatingPoint(bytes, start, end, type.kind())
                      && cast.appendValue(bytes, start, end, builder),
              format);
      default -> type.isNumeric() ? applyNumberFormat(cast, format) : cast;
    };
  }

  public static boolean isNumberFormat(String format) {
    return format.equals(DECIMAL_COMMA) || format.equals(GROUPED_DECIMAL_POINT);
  }

  /** Returns the reason for an error about a value that its parser rejects. */
  public static String describeMismatch(
      String quotedText, String columnName, DataType type, ReadOptions options) {
    if (options.hasUnknownType(columnName)) {
      return "%s in column '%s' may not be a STRING, and the sample has no value that shows the column's type. Declare the types with the option schema, raise sample_bytes or sample_files, or set format.%s=text"
          .formatted(quotedText, columnName, columnName);
    }
    if (options.hasUnknownSeparator(columnName)) {
      return "%s in column '%s' is not a valid %s, or depends on the decimal separator, which the sample did not show. Correct the value, or set the option decimal_separator"
          .formatted(quotedText, columnName, type);
    }
    String format = options.findFormat(columnName, type);
    String remedy =
        options.hasDeclaredSchema()
            ? "Correct the value or the option schema"
            : "The type was inferred from a sample; correct the value, declare the types with the option schema, or raise sample_bytes";
    return "%s in column '%s' is not a valid %s%s. %s"
        .formatted(
            quotedText, columnName, type, format == null ? "" : " of the format " + format, remedy);
  }

  private static ValueParser applyNumberFormat(ValueParser parser, @Nullable String format) {
    if (format == null) {
      return parser;
    }
    if (!isNumberFormat(format)) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid number format '%s'; expected %s or %s"
              .formatted(format, DECIMAL_COMMA, GROUPED_DECIMAL_POINT));
    }
    char separator = format.equals(DECIMAL_COMMA) ? ',' : '.';
    Matcher syntax = (separator == ',' ? DECIMAL_COMMA_SYNTAX : DECIMAL_POINT_SYNTAX).matcher("");
    return (bytes, start, end, builder) -> {
      if (!hasNonDefaultSeparator(bytes, start, end, separator)
          && parser.appendValue(bytes, start, end, builder)) {
        return true;
      }
      byte[] plain = new byte[end - start];
      int length = 0;
      for (int i = start; i < end; i++) {
        if (bytes[i] == separator || "0123456789+-eE".indexOf(bytes[i]) >= 0) {
          plain[length++] = bytes[i] == separator ? (byte) '.' : bytes[i];
        }
      }
      return syntax
              .reset(new String(bytes, start, end - start, StandardCharsets.UTF_8).strip())
              .matches()
          && parser.appendValue(plain, 0, length, builder);
    };
  }

  /**
   * Text without such a separator, such as 05, 1E5 or NaN, means the same in the default format.
   */
  private static boolean hasNonDefaultSeparator(
      byte[] bytes, int start, int end, char decimalSeparator) {
    for (int i = start; i < end; i++) {
      if (bytes[i] == ',' || (bytes[i] == '.' && decimalSeparator == ',')) {
        return true;
      }
    }
    return false;
  }

  /**
   * A cast would also accept a year alone, and ignore the time of a DATE and the zone of a
   * TIMESTAMP_NTZ.
   */
  private static boolean hasIsoShape(byte[] bytes, int start, int end, TypeKind kind) {
    int first = start;
    int last = end;
    while (first < last && bytes[first] == ' ') {
      first++;
    }
    while (first < last && bytes[last - 1] == ' ') {
      last--;
    }
    return last - first >= "2024-1-1".length()
        && bytes[first + 4] == '-'
        && (kind != TypeKind.TIMESTAMP_NTZ || !hasZone(bytes, first, last))
        && (kind != TypeKind.DATE
            || (last - first <= "2024-01-01".length()
                && !isTimeSeparator(bytes[last - 1])
                && !isTimeSeparator(bytes[last - 2])));
  }

  static boolean hasZone(byte[] bytes, int start, int end) {
    int index = start;
    while (index < end && bytes[index] == ' ') {
      index++;
    }
    while (index < end && !isTimeSeparator(bytes[index])) {
      index++;
    }
    for (index++; index < end; index++) {
      if (bytes[index] != '.'
          && bytes[index] != ':'
          && bytes[index] != ' '
          && !Character.isDigit(bytes[index])) {
        return true;
      }
    }
    return false;
  }

  private static boolean isTimeSeparator(byte character) {
    return character == ' ' || character == 'T';
  }

  private static boolean isWholeNumber(byte[] bytes, int start, int end) {
    boolean isInFraction = false;
    for (int i = start; i < end; i++) {
      isInFraction |= bytes[i] == '.';
      if (bytes[i] > '9' || (isInFraction && bytes[i] > '0')) {
        return false;
      }
    }
    return true;
  }
}
