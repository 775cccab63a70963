package io.lineal.connect.translation;

import com.google.protobuf.ByteString;
import io.lineal.core.column.JavaValues;
import io.lineal.core.text.ValueFormatter;
import io.lineal.core.time.Dates;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlText;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import org.apache.spark.connect.proto.Expression.Literal;
import org.jspecify.annotations.Nullable;

/** Writes values as SQL constants of their exact type. */
final class SqlLiterals {
  private SqlLiterals() {}

  static String translateLiteral(Literal literal) {
    return switch (literal.getLiteralTypeCase()) {
      case NULL -> formatValue(Types.convertType(literal.getNull()), null);
      case BINARY -> formatValue(DataType.BINARY, literal.getBinary().toByteArray());
      case BOOLEAN -> formatValue(DataType.BOOLEAN, literal.getBoolean());
      case BYTE -> formatValue(DataType.TINYINT, literal.getByte());
      case SHORT -> formatValue(DataType.SMALLINT, literal.getShort());
      case INTEGER -> formatValue(DataType.INT, literal.getInteger());
      case LONG -> formatValue(DataType.BIGINT, literal.getLong());
      case FLOAT -> formatValue(DataType.FLOAT, literal.getFloat());
      case DOUBLE -> formatValue(DataType.DOUBLE, literal.getDouble());
      case DECIMAL -> translateDecimal(literal.getDecimal());
      case STRING -> SqlText.quoteString(literal.getString());
      case DATE -> formatValue(DataType.DATE, LocalDate.ofEpochDay(literal.getDate()));
      case TIMESTAMP -> formatValue(DataType.TIMESTAMP, Dates.toInstant(literal.getTimestamp()));
      case TIMESTAMP_NTZ ->
          formatValue(
              DataType.TIMESTAMP_NTZ,
              LocalDateTime.ofInstant(Dates.toInstant(literal.getTimestampNtz()), ZoneOffset.UTC));
      case YEAR_MONTH_INTERVAL ->
          formatValue(DataType.INTERVAL_YEAR_MONTH, literal.getYearMonthInterval());
      case DAY_TIME_INTERVAL ->
          formatValue(DataType.INTERVAL_DAY_TIME, literal.getDayTimeInterval());
      case ARRAY ->
          castToDeclaredType(literal, formatCall("array", literal.getArray().getElementsList()));
      case STRUCT ->
          castToDeclaredType(literal, formatCall("struct", literal.getStruct().getElementsList()));
      case MAP ->
          castToDeclaredType(
              literal,
              "map_from_arrays(%s, %s)"
                  .formatted(
                      formatCall("array", literal.getMap().getKeysList()),
                      formatCall("array", literal.getMap().getValuesList())));
      default -> throw Refusals.createUnsupported("The literal", literal.getLiteralTypeCase());
    };
  }

  private static String formatCall(String function, List<Literal> arguments) {
    return function
        + "("
        + String.join(", ", Lists.map(arguments, SqlLiterals::translateLiteral))
        + ")";
  }

  private static String castToDeclaredType(Literal literal, String expression) {
    return literal.hasDataType()
        ? Types.formatCast(expression, Types.convertType(literal.getDataType()))
        : expression;
  }

  /** As in Spark, the type has at least the digits of the value. */
  private static String translateDecimal(Literal.Decimal decimal) {
    BigDecimal value;
    try {
      value = new BigDecimal(decimal.getValue());
    } catch (NumberFormatException e) {
      throw Refusals.createInvalid("'%s' is not a decimal".formatted(decimal.getValue()));
    }
    int scale = Math.max(0, Math.max(value.scale(), decimal.getScale()));
    int precision = Math.max(value.precision() + scale - value.scale(), decimal.getPrecision());
    return formatValue(DataType.createDecimal(Math.max(precision, scale), scale), value);
  }

  /** {@code value} is one of {@link JavaValues}, or any boxed number. */
  static String formatValue(DataType type, @Nullable Object value) {
    if (value == null) {
      return type.equals(DataType.NULL) ? "NULL" : Types.formatCast("NULL", type);
    }
    return switch (type.kind()) {
      case TINYINT -> formatNumber(value + "Y");
      case SMALLINT -> formatNumber(value + "S");
      case INT -> formatNumber(value.toString());
      case BIGINT -> formatNumber(value + "L");
      case FLOAT, DOUBLE ->
          Double.isFinite(((Number) value).doubleValue())
              ? formatNumber(
                  type.equals(DataType.FLOAT) ? ((Number) value).floatValue() + "F" : value + "D")
              : "'%s'::%s".formatted(value, type);
      case DECIMAL -> "(%sBD::%s)".formatted(((BigDecimal) value).toPlainString(), type);
      case STRING -> SqlText.quoteString((String) value);
      case BINARY -> "X'" + HexFormat.of().formatHex((byte[]) value) + "'";
      case DATE, TIMESTAMP_NTZ ->
          "%s '%s'".formatted(type, castToString(type, value, ZoneOffset.UTC));
      case TIMESTAMP -> "TIMESTAMP '%sZ'".formatted(castToString(type, value, ZoneOffset.UTC));
      case INTERVAL_DAY_TIME, INTERVAL_YEAR_MONTH ->
          "(" + castToString(type, value, ZoneOffset.UTC) + ")";
      case ARRAY, MAP, STRUCT -> formatNested(type, (List<?>) value);
      default -> value.toString();
    };
  }

  /** The parentheses keep a sign from forming a comment with a minus before it. */
  private static String formatNumber(String text) {
    return text.startsWith("-") ? "(" + text + ")" : text;
  }

  private static String formatNested(DataType type, List<?> values) {
    List<String> arguments = new ArrayList<>();
    for (int i = 0; i < values.size(); i++) {
      Object value = values.get(i);
      switch (type.kind()) {
        case ARRAY -> arguments.add(formatValue(type.getElementType(), value));
        case MAP -> {
          arguments.add(formatValue(type.getKeyType(), ((List<?>) value).getFirst()));
          arguments.add(formatValue(type.getValueType(), ((List<?>) value).getLast()));
        }
        default -> {
          arguments.add(SqlText.quoteString(type.children().get(i).name()));
          arguments.add(formatValue(type.children().get(i).type(), value));
        }
      }
    }
    String function =
        type.kind() == TypeKind.STRUCT
            ? "named_struct"
            : type.kind().name().toLowerCase(Locale.ROOT);
    String call = function + "(" + String.join(", ", arguments) + ")";
    return values.isEmpty() ? Types.formatCast(call, type) : call;
  }

  static String castToString(DataType type, @Nullable Object value, ZoneId zone) {
    return ValueFormatter.create(type, zone)
        .formatValue(JavaValues.createColumn(type, Collections.singletonList(value)), 0);
  }

  /** Converts a value of {@link JavaValues} to the protocol's form, for a metric. */
  static Literal createLiteral(DataType type, @Nullable Object value) {
    Literal.Builder literal = Literal.newBuilder();
    switch (value) {
      case null ->
          literal.setNull(
              org.apache.spark.connect.proto.DataType.newBuilder()
                  .setNull(org.apache.spark.connect.proto.DataType.NULL.getDefaultInstance()));
      case Boolean flag -> literal.setBoolean(flag);
      case Long number when type.isIntegral() -> literal.setLong(number);
      case Long micros when type.kind() == TypeKind.INTERVAL_DAY_TIME ->
          literal.setDayTimeInterval(micros);
      case Double number -> literal.setDouble(number);
      case BigDecimal number ->
          literal.setDecimal(
              Literal.Decimal.newBuilder()
                  .setValue(number.toPlainString())
                  .setPrecision(type.precision())
                  .setScale(type.scale()));
      case String text -> literal.setString(text);
      case byte[] bytes -> literal.setBinary(ByteString.copyFrom(bytes));
      case LocalDate date -> literal.setDate(Math.toIntExact(date.toEpochDay()));
      case Instant time -> literal.setTimestamp(Dates.toMicros(time));
      case LocalDateTime time ->
          literal.setTimestampNtz(Dates.toMicros(time.toInstant(ZoneOffset.UTC)));
      default -> throw Refusals.createUnsupported("An observed metric of type " + type);
    }
    return literal.build();
  }
}
