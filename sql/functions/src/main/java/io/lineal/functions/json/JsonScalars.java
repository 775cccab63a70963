package io.lineal.functions.json;

import static com.fasterxml.jackson.core.JsonToken.VALUE_NUMBER_INT;
import static com.fasterxml.jackson.core.JsonToken.VALUE_STRING;
import static io.lineal.functions.json.JsonValueReader.MISMATCH;

import com.fasterxml.jackson.core.JsonParser;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.JavaValues;
import io.lineal.core.text.ValueParser;
import io.lineal.core.time.Dates;
import io.lineal.core.type.DataType;
import io.lineal.functions.json.JsonText.Converter;
import io.lineal.functions.kernel.Environment;
import io.lineal.functions.kernel.RowErrors;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Converts one token to a type that is not nested, for {@code from_json}. */
final class JsonScalars {
  private static final Map<String, Object> SPECIAL_NUMBERS =
      Map.of(
          "NaN", Double.NaN,
          "Infinity", Double.POSITIVE_INFINITY,
          "+Infinity", Double.POSITIVE_INFINITY,
          "+INF", Double.POSITIVE_INFINITY,
          "-Infinity", Double.NEGATIVE_INFINITY,
          "-INF", Double.NEGATIVE_INFINITY);
  private static final Pattern TIME_WITH_ZONE = Pattern.compile(":\\d+:\\d++(\\.\\d*+)?+\\s*\\S");

  private static final Pattern INTEGER = Pattern.compile("[-+]?\\d+");

  private JsonScalars() {}

  static Converter createConverter(DataType type, Environment environment) {
    Function<String, Object> cast = createCast(type, environment);
    return switch (type.kind()) {
      case STRING ->
          parser ->
              parser.hasToken(VALUE_STRING) ? parser.getText() : JsonText.copyValue(parser, true);
      case BINARY -> parser -> parser.hasToken(VALUE_STRING) ? parser.getBinaryValue() : MISMATCH;
      case BOOLEAN ->
          parser -> parser.currentToken().isBoolean() ? parser.getBooleanValue() : MISMATCH;
      case TINYINT -> requireInteger(JsonParser::getByteValue);
      case SMALLINT -> requireInteger(JsonParser::getShortValue);
      case INT -> requireInteger(JsonParser::getIntValue);
      case BIGINT -> requireInteger(JsonParser::getLongValue);
      case FLOAT -> acceptSpecialNumbers(JsonParser::getFloatValue);
      case DOUBLE -> acceptSpecialNumbers(JsonParser::getDoubleValue);
      case DECIMAL -> parser -> convertDecimal(parser, cast);
      case TIMESTAMP ->
          parser ->
              parser.hasToken(VALUE_NUMBER_INT)
                  ? convertEpochSeconds(parser.getLongValue())
                  : convertString(parser, cast);
      case TIMESTAMP_NTZ ->
          parser ->
              convertString(
                  parser,
                  text -> TIME_WITH_ZONE.matcher(text).find() ? MISMATCH : cast.apply(text));
      case DATE -> parser -> convertString(parser, text -> convertDate(text, cast));
      default -> parser -> convertString(parser, cast);
    };
  }

  /** Fails where Spark wraps around. */
  private static Object convertEpochSeconds(long seconds) {
    long limit = Long.MAX_VALUE / Dates.MICROS_PER_SECOND;
    if (seconds < -limit || seconds > limit) {
      throw RowErrors.createInvalidArgument(
          seconds + " epoch seconds are outside the range of TIMESTAMP. Read the field as BIGINT");
    }
    return Dates.toInstant(seconds * Dates.MICROS_PER_SECOND);
  }

  /** Fails where Spark reads an INT as epoch days, which puts 20240102 in the year 57385. */
  private static Object convertDate(String text, Function<String, Object> cast) {
    Object date = cast.apply(text);
    if (date.equals(MISMATCH)
        && INTEGER.matcher(text).matches()
        && new BigInteger(text).bitLength() < Integer.SIZE) {
      throw RowErrors.createInvalidArgument(
          "'"
              + text
              + "' is ambiguous as a DATE. Read the field as STRING, and use to_date with a pattern");
    }
    return date;
  }

  private static Converter requireInteger(Converter converter) {
    return parser -> parser.hasToken(VALUE_NUMBER_INT) ? converter.convertValue(parser) : MISMATCH;
  }

  private static Converter acceptSpecialNumbers(Converter converter) {
    return parser ->
        parser.currentToken().isNumeric()
            ? converter.convertValue(parser)
            : convertString(parser, text -> SPECIAL_NUMBERS.getOrDefault(text, MISMATCH));
  }

  /** A string may have grouping commas, but unlike in a cast no surrounding whitespace. */
  private static Object convertDecimal(JsonParser parser, Function<String, Object> cast)
      throws IOException {
    if (parser.currentToken().isNumeric()) {
      return cast.apply(parser.getText());
    }
    return convertString(
        parser, text -> text.equals(text.trim()) ? cast.apply(text.replace(",", "")) : MISMATCH);
  }

  private static Object convertString(JsonParser parser, Function<String, Object> conversion)
      throws IOException {
    return parser.hasToken(VALUE_STRING) ? conversion.apply(parser.getText()) : MISMATCH;
  }

  private static Function<String, Object> createCast(DataType type, Environment environment) {
    ValueParser parser =
        ValueParser.createForJob(type, environment.timeZone(), environment.submitTimeMicros());
    ColumnBuilder result = ColumnBuilder.create(type);
    return text -> {
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      result.clear();
      return parser.appendValue(bytes, 0, bytes.length, result)
          ? Objects.requireNonNull(JavaValues.getValue(type, result.build(), 0))
          : MISMATCH;
    };
  }
}
