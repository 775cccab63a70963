package io.lineal.format.text;

import io.lineal.core.column.LongColumnBuilder;
import io.lineal.core.text.SparkDateTimeFormat;
import io.lineal.core.text.ValueParser;
import io.lineal.core.time.Dates;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.format.scan.ReadOptions;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Creates parsers that accept every value that Spark's CSV and JSON readers accept. */
public final class SparkValues {
  private static final Predicate<String> GROUPED_NUMBER =
      Pattern.compile("[+-]?\\d{1,3}(?:,\\d{3})+(?:\\.\\d*)?").asMatchPredicate();
  private static final Predicate<String> WHOLE_NUMBER =
      Pattern.compile("[+-]?\\d+\\.?").asMatchPredicate();
  private static final Predicate<String> SPECIAL_NUMBER =
      Pattern.compile("-?Inf|\\s*[+-]?(?:Infinity|NaN)\\s*").asMatchPredicate();

  private SparkValues() {}

  /** Returns the parser of a primitive type. */
  static ValueParser createParser(DataType type, ReadOptions options) {
    ValueParser cast = ValueParser.create(type, options.getTimeZone());
    String pattern = type.isNumeric() ? null : options.findTypeFormat(type);
    return switch (type.kind()) {
      case DATE, TIMESTAMP ->
          pattern != null
              ? createPatternParser(pattern, type.kind(), options.getTimeZone())
              : createIsoParser(cast, options);
      // Spark applies timestampFormat only to TIMESTAMP, so ISO 8601 comes first.
      case TIMESTAMP_NTZ -> {
        ValueParser iso =
            (bytes, start, end, builder) ->
                !ValueFormats.hasZone(bytes, start, end)
                    && cast.appendValue(bytes, start, end, builder);
        yield pattern == null
            ? iso
            : chainParsers(iso, new PatternParser(pattern, type.kind(), options.getTimeZone()));
      }
      // Spark deletes all commas, so that 2,5 is 25. FAILFAST accepts only groups of thousands.
      case DECIMAL -> {
        boolean isTolerant = options.toleratesMalformedRows();
        yield chainParsers(
            cast,
            rewriteText(
                cast,
                original -> {
                  String text = normalizeDigits(original);
                  return isTolerant || GROUPED_NUMBER.test(text) ? text.replace(",", "") : text;
                }));
      }
      case TINYINT, SMALLINT, INT, BIGINT ->
          chainParsers(cast, rewriteText(cast, SparkValues::normalizeDigits));
      case BOOLEAN ->
          !options.toleratesMalformedRows()
              ? cast
              : (bytes, start, end, builder) ->
                  end - start >= "true".length() && cast.appendValue(bytes, start, end, builder);
      default -> cast;
    };
  }

  /**
   * Returns the parser of a column for which inferSchema chose {@code type}. It rejects each value
   * for which Spark would have chosen another type, such as NULL or " 7" in a BIGINT.
   */
  static ValueParser createInferredParser(DataType type, ReadOptions options) {
    ValueParser parser = createParser(type, options);
    return (bytes, start, end, builder) ->
        hasInferredShape(bytes, start, end, type.kind(), options)
            && parser.appendValue(bytes, start, end, builder);
  }

  /** Returns whether Spark infers a DECIMAL without a scale, unless the text is a BIGINT. */
  public static boolean isWholeDecimal(String text) {
    return WHOLE_NUMBER.test(normalizeDigits(text));
  }

  /** Spark's integers and decimals, unlike its doubles, may have the digits of any script. */
  private static String normalizeDigits(String text) {
    char[] characters = text.toCharArray();
    for (int i = 0; i < characters.length; i++) {
      if (Character.isDigit(characters[i])) {
        characters[i] = Character.forDigit(Character.digit(characters[i], 10), 10);
      }
    }
    return new String(characters);
  }

  private static boolean hasInferredShape(
      byte[] bytes, int start, int end, TypeKind kind, ReadOptions options) {
    boolean isPadded =
        start == end || (bytes[start] & 0xFF) <= ' ' || (bytes[end - 1] & 0xFF) <= ' ';
    return switch (kind) {
      case BIGINT -> !isPadded;
      case BOOLEAN -> !isPadded && end - start >= "true".length();
      case DECIMAL -> isWholeDecimal(decodeText(bytes, start, end));
      case DOUBLE ->
          (start < end && Character.isDigit(bytes[end - 1]))
              || decodeText(bytes, start, end).chars().anyMatch(Character::isDigit)
              || SPECIAL_NUMBER.test(decodeText(bytes, start, end));
      case DATE ->
          (end - start == "2024-01-31".length()
                  && bytes[start + 4] == '-'
                  && bytes[start + 7] == '-'
                  && !isPadded)
              || options.values().containsKey("date_format");
      default -> true;
    };
  }

  /** Spark reads a spreadsheet's day number, such as 46053, as a year. FAILFAST rejects it. */
  private static ValueParser createIsoParser(ValueParser cast, ReadOptions options) {
    ValueParser parser = chainParsers(cast, rewriteText(cast, text -> text.replace("GMT", "")));
    return options.toleratesMalformedRows()
        ? parser
        : (bytes, start, end, builder) ->
            !(end - start > 4
                    && end - start < "2024-1-1".length()
                    && AmbiguousNumbers.areDigits(bytes, start, end))
                && parser.appendValue(bytes, start, end, builder);
  }

  private static ValueParser createPatternParser(String pattern, TypeKind kind, ZoneId timeZone) {
    SparkDateTimeFormat format = compilePattern(pattern);
    // A zone may skip a whole day.
    ZoneId zone = kind == TypeKind.DATE ? ZoneOffset.UTC : timeZone;
    return (bytes, start, end, builder) -> {
      try {
        ZonedDateTime time =
            format.parseText(decodeText(bytes, start, end), zone, kind == TypeKind.DATE);
        ((LongColumnBuilder) builder)
            .appendLong(
                kind == TypeKind.DATE
                    ? Math.toIntExact(time.toLocalDate().toEpochDay())
                    : Dates.toMicros(time.toInstant()));
        return true;
      } catch (DateTimeException | ArithmeticException e) {
        return false;
      }
    };
  }

  private static SparkDateTimeFormat compilePattern(String pattern) {
    try {
      SparkDateTimeFormat format = new SparkDateTimeFormat(pattern, true);
      var _ = format.getPrinter();
      return format;
    } catch (IllegalArgumentException | IllegalStateException e) {
      throw PatternParser.createPatternError(pattern, e);
    }
  }

  private static ValueParser chainParsers(ValueParser first, ValueParser second) {
    return (bytes, start, end, builder) ->
        first.appendValue(bytes, start, end, builder)
            || second.appendValue(bytes, start, end, builder);
  }

  private static ValueParser rewriteText(ValueParser parser, UnaryOperator<String> rewriter) {
    return (bytes, start, end, builder) -> {
      byte[] text = rewriter.apply(decodeText(bytes, start, end)).getBytes(StandardCharsets.UTF_8);
      return parser.appendValue(text, 0, text.length, builder);
    };
  }

  private static String decodeText(byte[] bytes, int start, int end) {
    return new String(bytes, start, end - start, StandardCharsets.UTF_8);
  }
}
