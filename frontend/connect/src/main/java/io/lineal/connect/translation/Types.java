package io.lineal.connect.translation;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.ColumnDescription;
import io.lineal.core.text.TypeParser;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.IntervalField;
import io.lineal.core.type.TypeKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlText;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Converts the types that clients send: as messages, in DDL syntax or in Spark's JSON form. */
final class Types {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Pattern NOT_NULL = Pattern.compile("(?i)\\s+NOT\\s+NULL\\b");
  private static final Pattern COMMENT =
      Pattern.compile("(?i)\\s+COMMENT\\s+'(?:[^'\\\\]|\\\\.)*'");
  private static final List<IntervalField> INTERVAL_FIELDS = List.of(IntervalField.values());

  private Types() {}

  static DataType convertType(org.apache.spark.connect.proto.DataType type) {
    return switch (type.getKindCase()) {
      case NULL -> DataType.NULL;
      case BINARY,
          BOOLEAN,
          BYTE,
          SHORT,
          INTEGER,
          LONG,
          FLOAT,
          DOUBLE,
          DATE,
          TIMESTAMP,
          TIMESTAMP_NTZ ->
          TypeParser.parseType(type.getKindCase().name());
      case STRING -> {
        String collation = type.getString().getCollation();
        Refusals.refuseIf(!collation.matches("|UTF8_BINARY"), "The collation " + collation);
        yield DataType.STRING;
      }
      case CHAR, VAR_CHAR -> DataType.STRING;
      case DECIMAL ->
          DataType.createDecimal(
              type.getDecimal().hasPrecision() ? type.getDecimal().getPrecision() : 10,
              type.getDecimal().getScale());
      case YEAR_MONTH_INTERVAL -> {
        var range = type.getYearMonthInterval();
        yield createInterval(range.getStartField(), range.hasEndField() ? range.getEndField() : 1);
      }
      case DAY_TIME_INTERVAL -> {
        var range = type.getDayTimeInterval();
        yield createInterval(
            range.getStartField() + 2, (range.hasEndField() ? range.getEndField() : 3) + 2);
      }
      case ARRAY -> DataType.createArray(convertType(type.getArray().getElementType()));
      case MAP ->
          DataType.createMap(
              convertType(type.getMap().getKeyType()), convertType(type.getMap().getValueType()));
      case STRUCT ->
          DataType.createStruct(
              Lists.map(
                  type.getStruct().getFieldsList(),
                  field -> new Field(field.getName(), convertType(field.getDataType()))));
      case UNPARSED -> parseType(type.getUnparsed().getDataTypeString());
      default -> throw Refusals.createUnsupported("The type", type.getKindCase());
    };
  }

  private static DataType createInterval(int first, int last) {
    if (first < 0 || first > last || last >= INTERVAL_FIELDS.size()) {
      throw Refusals.createInvalid(
          "An interval type has the invalid fields %d to %d".formatted(first, last));
    }
    return IntervalField.createType(INTERVAL_FIELDS.get(first), INTERVAL_FIELDS.get(last));
  }

  /** Parses a type, a list of fields, or the JSON form of either. */
  static DataType parseType(String text) {
    if (isJson(text)) {
      return convertJson(parseJson(text));
    }
    String plain = COMMENT.matcher(NOT_NULL.matcher(text).replaceAll("")).replaceAll("");
    try {
      return TypeParser.parseType(plain);
    } catch (LinealException _) {
      return DataType.createStruct(TypeParser.parseSchema(plain));
    }
  }

  /** Like {@link #parseType}, with the nullability of the top level. */
  static List<ColumnDescription> parseSchema(String text) {
    DataType type = parseType(text);
    if (type.kind() != TypeKind.STRUCT) {
      return List.of(new ColumnDescription("value", type, false, null));
    }
    JsonNode fields = isJson(text) ? parseJson(text).path("fields") : null;
    List<String> definitions = splitFields(text);
    List<ColumnDescription> columns = new ArrayList<>();
    for (Field field : type.children()) {
      int index = columns.size();
      boolean isNotNull =
          fields != null
              ? !fields.path(index).path("nullable").asBoolean(true)
              : definitions.size() == type.children().size()
                  && NOT_NULL.matcher(definitions.get(index)).find();
      columns.add(new ColumnDescription(field.name(), field.type(), isNotNull, null));
    }
    return columns;
  }

  /** Returns the text of each top-level field, without its nested types. */
  private static List<String> splitFields(String ddl) {
    String flat = COMMENT.matcher(ddl).replaceAll("").replaceAll("`[^`]*`|\\([^)]*\\)", "");
    for (String previous = ""; !flat.equals(previous); ) {
      previous = flat;
      flat = flat.replaceAll("<[^<>]*>", "");
    }
    return List.of(flat.split(",", -1));
  }

  static boolean isJson(String text) {
    return text.stripLeading().startsWith("{") || text.startsWith("\"");
  }

  private static JsonNode parseJson(String text) {
    try {
      return JSON.readTree(text);
    } catch (JsonProcessingException e) {
      throw Refusals.createInvalid("The schema is no valid JSON: " + e.getOriginalMessage());
    }
  }

  private static DataType convertJson(JsonNode node) {
    if (node.isTextual()) {
      return node.asText().equals("void") ? DataType.NULL : TypeParser.parseType(node.asText());
    }
    return switch (node.path("type").asText()) {
      case "array" -> DataType.createArray(convertJson(node.path("elementType")));
      case "map" ->
          DataType.createMap(
              convertJson(node.path("keyType")), convertJson(node.path("valueType")));
      case "struct" -> {
        List<Field> fields = new ArrayList<>();
        for (JsonNode field : node.path("fields")) {
          Refusals.refuseIf(field.path("metadata").has("__COLLATIONS"), "A collation");
          fields.add(new Field(field.path("name").asText(), convertJson(field.path("type"))));
        }
        yield DataType.createStruct(fields);
      }
      default -> throw Refusals.createUnsupported("The type " + node.path("type"));
    };
  }

  /** Returns the type as CAST names it. Unlike {@link SqlText#formatType}, quotes keywords. */
  static String formatType(DataType type) {
    return switch (type.kind()) {
      case NULL -> "VOID";
      case INTERVAL_DAY_TIME, INTERVAL_YEAR_MONTH -> "INTERVAL " + IntervalField.formatRange(type);
      case ARRAY -> "ARRAY<" + formatType(type.getElementType()) + ">";
      case MAP ->
          "MAP<%s, %s>".formatted(formatType(type.getKeyType()), formatType(type.getValueType()));
      case STRUCT -> "STRUCT<" + formatFields(type.children()) + ">";
      default -> type.toString();
    };
  }

  static String formatFields(List<Field> fields) {
    return String.join(
        ", ",
        Lists.map(
            fields, field -> Names.quoteField(field.name()) + " " + formatType(field.type())));
  }

  static String formatCast(String expression, DataType type) {
    return "CAST(%s AS %s)".formatted(expression, SqlText.escapeParameters(formatType(type)));
  }

  /** Returns a field as the steps {@code local} and {@code to_schema} declare it. */
  static String formatDeclaration(String name, DataType type) {
    return Names.addAlias(formatCast("NULL", type), name);
  }
}
