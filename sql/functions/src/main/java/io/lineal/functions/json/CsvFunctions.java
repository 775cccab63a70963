package io.lineal.functions.json;

import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;

import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.JavaValues;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.text.TypeParser;
import io.lineal.core.text.ValueFormatter;
import io.lineal.core.text.ValueParser;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.LiteralArguments;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.RowErrors;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts between a struct and one CSV row, in which a backslash escapes a quote. */
final class CsvFunctions {
  private static final String TRIM_OPTION = "ignoreLeadingWhiteSpace";
  private static final String QUOTED = "\"((?:[^\"\\\\]++|\\\\.|\"\")*+)\"";
  private static final Set<TypeKind> UNWRITABLE_KINDS =
      Set.of(TypeKind.MAP, TypeKind.BINARY, TypeKind.TIMESTAMP, TypeKind.TIMESTAMP_NTZ);

  private CsvFunctions() {}

  static void defineFunctions(FunctionFamily family) {
    family
        .defineObject(
            "from_csv(STRING, STRING, MAP<STRING,STRING>?) -> STRUCT",
            FALLIBLE,
            CsvFunctions::parseRow)
        .requireLosslessCasts(0, 2)
        .deriveResult(
            arguments ->
                parseSchema(
                    LiteralArguments.requireString("The schema of from_csv", arguments.get(1))));
    family
        .defineObject(
            "schema_of_csv(STRING, MAP<STRING,STRING>?) -> STRING",
            FALLIBLE,
            CsvFunctions::describeRow)
        .requireLosslessCasts(0, 1);
    family
        .defineObject(
            "to_csv(ANY, MAP<STRING,STRING>?) -> STRING", FALLIBLE, CsvFunctions::formatRow)
        .requireLosslessCasts(1)
        .refuseTypes(
            types -> types.getFirst().kind() != TypeKind.STRUCT || !isWritable(types.getFirst()));
  }

  private static boolean isWritable(DataType type) {
    return !UNWRITABLE_KINDS.contains(type.kind())
        && type.children().stream().allMatch(field -> isWritable(field.type()));
  }

  private static DataType parseSchema(String text) {
    DataType type =
        text.matches("(?is)\\s*struct\\s*<.*")
            ? TypeParser.parseType(text)
            : DataType.createStruct(TypeParser.parseSchema(text));
    if (type.children().stream().anyMatch(field -> !field.type().children().isEmpty())) {
      throw new LinealException(
          ErrorCode.SQL_INVALID, "The schema of from_csv has a nested type: " + type);
    }
    return type;
  }

  private static String getDelimiter(Map<String, String> options) {
    String delimiter = options.getOrDefault("sep", options.getOrDefault("delimiter", ","));
    if (delimiter.isEmpty()) {
      throw RowErrors.createInvalidArgument("the delimiter is empty");
    }
    return delimiter;
  }

  /** An empty field without quotes is null. */
  private static List<@Nullable String> splitRow(Arguments row, int optionsIndex) {
    Map<String, String> options =
        FormatOptions.readOptions(row, optionsIndex, "sep", "delimiter", TRIM_OPTION);
    String padding = Boolean.parseBoolean(options.get(TRIM_OPTION)) ? " *+" : "";
    Matcher field =
        Pattern.compile(
                "(?s)\\G%s(?:%s|(?!\")(.*?))(%s|\\z)"
                    .formatted(padding, QUOTED, Pattern.quote(getDelimiter(options))))
            .matcher(row.getString(0));
    List<@Nullable String> values = new ArrayList<>();
    while (field.find()) {
      values.add(
          field.group(1) != null
              ? field.group(1).replaceAll("\\\\([\"\\\\])|\"(\")", "$1$2")
              : field.group(2).isEmpty() ? null : field.group(2));
      if (field.group(3).isEmpty()) {
        return values;
      }
    }
    throw RowErrors.createInvalidArgument(
        "field %d has a misplaced quote".formatted(values.size() + 1));
  }

  private static List<@Nullable Object> parseRow(Arguments row) {
    List<Field> fields = row.getSite().resultType().children();
    List<@Nullable String> texts = splitRow(row, 2);
    if (texts.size() != fields.size()) {
      throw RowErrors.createInvalidArgument(
          "the row has %d fields instead of %d".formatted(texts.size(), fields.size()));
    }
    List<@Nullable Object> values = new ArrayList<>();
    for (Field field : fields) {
      String text = texts.get(values.size());
      Object value = text == null || text.isEmpty() ? null : parseValue(text, field.type(), row);
      if (value == null && text != null && !text.isEmpty()) {
        throw RowErrors.createInvalidArgument("'%s' is no %s".formatted(text, field.type()));
      }
      values.add(value);
    }
    return values;
  }

  private static @Nullable Object parseValue(String text, DataType type, Arguments row) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    ColumnBuilder builder = ColumnBuilder.create(type);
    return ValueParser.create(type, row.getSite().environment().timeZone())
            .appendValue(bytes, 0, bytes.length, builder)
        ? JavaValues.getValue(type, builder.build(), 0)
        : null;
  }

  private static String describeRow(Arguments row) {
    List<Field> fields = new ArrayList<>();
    for (String text : splitRow(row, 1)) {
      fields.add(
          new Field("_c" + fields.size(), text == null ? DataType.STRING : inferType(text, row)));
    }
    return FormatOptions.formatType(DataType.createStruct(fields));
  }

  private static DataType inferType(String text, Arguments row) {
    if (text.matches("(?i)true|false")) {
      return DataType.BOOLEAN;
    }
    Stream<DataType> candidates =
        text.matches("\\d{4}-\\d\\d-\\d\\d.*")
            ? Stream.of(text.length() == 10 ? DataType.DATE : DataType.TIMESTAMP)
            : text.matches("[-+]?\\d+")
                ? Stream.of(DataType.INT, DataType.BIGINT, DataType.DOUBLE)
                : Stream.of(DataType.DOUBLE);
    return candidates
        .filter(type -> parseValue(text, type, row) != null)
        .findFirst()
        .orElse(DataType.STRING);
  }

  /** As in Spark, strings are trimmed. */
  private static String formatRow(Arguments row) {
    String delimiter = getDelimiter(FormatOptions.readOptions(row, 1, "sep", "delimiter"));
    List<Field> fields = row.getSite().getType(0).children();
    List<?> values = (List<?>) Objects.requireNonNull(row.getValue(0));
    StringJoiner line = new StringJoiner(delimiter);
    for (int i = 0; i < fields.size(); i++) {
      Object value = values.get(i);
      String text = value == null ? null : formatValue(fields.get(i).type(), value).trim();
      boolean needsQuotes =
          text != null
              && (text.isEmpty() || text.contains(delimiter) || text.matches("(?s).*[\"\r\n].*"));
      line.add(
          text == null
              ? ""
              : needsQuotes ? '"' + text.replaceAll("[\"\\\\]", "\\\\$0") + '"' : text);
    }
    return line.toString();
  }

  /** Unlike a cast, writes nothing for a nested NULL: {@code [a,]}. */
  private static String formatValue(DataType type, Object value) {
    if (!(value instanceof List<?> children)) {
      return ValueFormatter.create(type, ZoneOffset.UTC)
          .formatValue(JavaValues.createColumn(type, List.of(value)), 0);
    }
    boolean isArray = type.kind() == TypeKind.ARRAY;
    StringJoiner text = new StringJoiner(",", isArray ? "[" : "{", isArray ? "]" : "}");
    for (int i = 0; i < children.size(); i++) {
      Object child = children.get(i);
      text.add(
          child == null
              ? ""
              : (i == 0 ? "" : " ")
                  + formatValue(type.children().get(isArray ? 0 : i).type(), child));
    }
    return text.toString();
  }
}
