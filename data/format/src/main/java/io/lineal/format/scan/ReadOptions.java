package io.lineal.format.scan;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.FileFormat;
import io.lineal.core.settings.SettingParsers;
import io.lineal.core.text.TypeParser;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import io.lineal.format.schema.FieldNames;
import io.lineal.format.text.ValueFormats;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The options of a table of plain files. {@code docs/reference/formats.md} describes them. */
public record ReadOptions(Map<String, String> values) {
  public static final String COLUMN_FORMAT_PREFIX = "format.";

  /** Set by the sampler for a numeric column whose decimal separator the sample does not show. */
  public static final String UNKNOWN_SEPARATOR_PREFIX = "sample.unknown_separator.";

  /** Set by the sampler for a column or nested field that is a STRING for lack of values. */
  public static final String UNKNOWN_TYPE_PREFIX = "sample.unknown_type.";

  /** Set by the sampler for a STRING that holds only JSON numbers, or only JSON objects. */
  public static final String EMPTY_AS_NULL_PREFIX = "sample.empty_as_null.";

  /** Set by the sampler for a JSON key that Spark omits, because it has only empty objects. */
  public static final String EMPTY_OBJECT_PREFIX = "sample.empty_object.";

  /** Set by the sampler for a column whose values come from the names of directories. */
  public static final String PARTITION_PREFIX = "sample.partition.";

  /** Set by the planner for a column that the script omits from a selection of all columns. */
  public static final String OMITTED_PREFIX = "sample.omitted.";

  /** Set by the planner for a JSON key, in lower case, on whose absence the script relies. */
  public static final String ABSENT_PREFIX = "sample.absent.";

  public static final byte NO_CHARACTER = (byte) 0xFF;

  public static final int DEFAULT_SAMPLE_FILE_COUNT = 16;

  static final List<String> COMMON_NAMES =
      List.of(
          "schema",
          "sample_files",
          "time_zone",
          "skip_empty_files",
          "conventions",
          "check_columns");
  public static final List<String> TEXT_NAMES =
      List.of("sample_bytes", "encoding", "split", "mode", "max_malformed_rows");
  public static final List<String> TYPED_TEXT_NAMES =
      Stream.concat(
              TEXT_NAMES.stream(),
              Stream.of(
                  "date_format",
                  "timestamp_format",
                  "corrupt_record_column",
                  "infer_types",
                  COLUMN_FORMAT_PREFIX))
          .toList();
  private static final long MAX_SAMPLE_BYTES = 256 << 20;

  /**
   * Throws INVALID_ARGUMENT for an option that is neither common nor one of {@code formatNames}.
   */
  public void checkNames(FileFormat format, List<String> formatNames) {
    List<String> names = new ArrayList<>(COMMON_NAMES);
    formatNames.stream().filter(name -> !name.endsWith(".")).forEach(names::add);
    for (String name : values.keySet()) {
      if (!names.contains(name)
          && !formatNames.contains(name.substring(0, name.indexOf('.') + 1))) {
        throw new LinealException(
            ErrorCode.INVALID_ARGUMENT,
            "Unknown option '%s'; the options of %s files are %s"
                .formatted(name, format, String.join(", ", names)));
      }
    }
    if (getFlag("multi_line", false) && toleratesMalformedRows()) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED, "multiLine is not supported with the mode " + getMode());
    }
    if (getMaxMalformedRowCount() < Long.MAX_VALUE && !toleratesMalformedRows()) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "The option max_malformed_rows needs mode=PERMISSIVE or mode=DROPMALFORMED");
    }
  }

  /** Throws INVALID_ARGUMENT for an option format.COLUMN whose column {@code schema} lacks. */
  public void checkColumnFormats(List<Field> schema) {
    for (String name : values.keySet()) {
      if (name.startsWith(COLUMN_FORMAT_PREFIX)
          && streamPaths(COLUMN_FORMAT_PREFIX, schema).noneMatch(name::equalsIgnoreCase)) {
        throw new LinealException(
            ErrorCode.INVALID_ARGUMENT,
            "The option '%s' names no column; the columns are %s"
                .formatted(name, schema.stream().map(Field::name).toList()));
      }
    }
  }

  private static Stream<String> streamPaths(String prefix, List<Field> fields) {
    return fields.stream()
        .flatMap(
            field -> {
              String path = prefix + field.name();
              DataType type = field.type();
              List<Field> children =
                  type.kind() == TypeKind.MAP ? type.getElementType().children() : type.children();
              return Stream.concat(Stream.of(path), streamPaths(path + ".", children));
            });
  }

  public boolean hasDeclaredSchema() {
    return values.containsKey("schema");
  }

  /** Returns whether files are selected, and their text is parsed, as by Spark's readers. */
  public boolean followsSpark() {
    return Boolean.TRUE.equals(
        parseOption("conventions", "lineal or spark", Map.of("lineal", false, "spark", true)::get));
  }

  /** Returns whether a CSV row ends with its line, even within quotes. */
  public boolean hasSingleLineRows() {
    return toleratesMalformedRows() || !getFlag("multi_line", !followsSpark());
  }

  public boolean infersSparkTypes() {
    return "spark".equals(values.get("infer_types"));
  }

  public boolean isOmittedField(Field field) {
    return values.containsKey(OMITTED_PREFIX + field.name());
  }

  public boolean isAssumedAbsent(String key) {
    return values.containsKey(ABSENT_PREFIX + key.toLowerCase(Locale.ROOT));
  }

  public boolean isPartitionField(Field field) {
    return values.containsKey(PARTITION_PREFIX + field.name().toLowerCase(Locale.ROOT));
  }

  public ParseMode getMode() {
    return Objects.requireNonNullElse(
        parseOption(
            "mode",
            "FAILFAST, PERMISSIVE or DROPMALFORMED",
            text -> ParseMode.valueOf(text.toUpperCase(Locale.ROOT))),
        ParseMode.FAILFAST);
  }

  public boolean toleratesMalformedRows() {
    return getMode() != ParseMode.FAILFAST;
  }

  public long getMaxMalformedRowCount() {
    Long count =
        parseOption(
            "max_malformed_rows",
            "a number of rows",
            text -> Optional.of(Long.parseLong(text)).filter(value -> value >= 0).orElse(null));
    return Objects.requireNonNullElse(count, Long.MAX_VALUE);
  }

  public Field getCorruptRecordField() {
    return new Field(
        values.getOrDefault("corrupt_record_column", "_corrupt_record"), DataType.STRING);
  }

  /** Without the option mode, no column is special. */
  public boolean isCorruptRecordField(Field field) {
    return values.containsKey("mode")
        && field.name().equalsIgnoreCase(getCorruptRecordField().name());
  }

  /**
   * Returns the declared columns that files can have. That excludes the corrupt record, and in
   * Spark the partition columns.
   */
  public @Nullable List<Field> findSchema() {
    List<Field> declared = findDeclaredSchema();
    return declared == null
        ? null
        : declared.stream()
            .filter(field -> !isCorruptRecordField(field) && !isMovedLast(field))
            .toList();
  }

  /** Spark returns declared partition columns after all others. */
  public boolean isMovedLast(Field declared) {
    return followsSpark() && isPartitionField(declared);
  }

  public @Nullable List<Field> findDeclaredSchema() {
    return parseOption(
        "schema",
        "columns with distinct names, such as 'id BIGINT, name STRING'",
        text -> {
          List<Field> fields = TypeParser.parseSchema(text);
          return FieldNames.findDuplicate(fields.stream().map(Field::name).toList()) == null
              ? fields
              : null;
        });
  }

  /** Returns the {@code fields} whose type an option states. */
  public List<Field> selectDeclaredFields(List<Field> fields) {
    return fields.stream().filter(field -> declaresType(field.name())).toList();
  }

  public boolean declaresType(String path) {
    return hasDeclaredSchema() || "text".equals(findFormat(path, DataType.STRING));
  }

  /** Returns whether the JSON string "" is NULL in a STRING column. */
  public boolean readsEmptyStringAsNull(String path) {
    return values.containsKey(EMPTY_AS_NULL_PREFIX + path);
  }

  public int getSampleFileCount(int defaultCount) {
    Integer count =
        parseOption(
            "sample_files",
            "a positive number or 'all'",
            text ->
                text.equalsIgnoreCase("all")
                    ? Integer.valueOf(Integer.MAX_VALUE)
                    : parseInteger(text, 1));
    return Objects.requireNonNullElse(count, defaultCount);
  }

  public long getSampleBytes() {
    Long size =
        parseOption(
            "sample_bytes",
            "a size from 1 to 256m",
            text ->
                Optional.of(SettingParsers.parseSize(text))
                    .filter(bytes -> bytes > 0 && bytes <= MAX_SAMPLE_BYTES)
                    .orElse(null));
    return Objects.requireNonNullElse(size, 4L << 20);
  }

  public Charset getEncoding() {
    return Objects.requireNonNullElse(
        parseOption("encoding", "a character set such as UTF-16 or windows-1252", Charset::forName),
        StandardCharsets.UTF_8);
  }

  public ZoneId getTimeZone() {
    return Objects.requireNonNullElse(
        parseOption(
            "time_zone", "a zone such as Europe/Paris", text -> ZoneId.of(text, ZoneId.SHORT_IDS)),
        ZoneOffset.UTC);
  }

  public @Nullable Integer findSkippedRowCount() {
    return parseOption("skip_rows", "a number of lines", text -> parseInteger(text, 0));
  }

  /** Returns the declared or detected spelling of a column's values, or null for the default. */
  public @Nullable String findFormat(String columnName, DataType type) {
    String format = findColumnFormat(columnName);
    return format != null ? format : findTypeFormat(type);
  }

  public @Nullable String findColumnFormat(String columnName) {
    for (Map.Entry<String, String> entry : values.entrySet()) {
      if (entry.getKey().equalsIgnoreCase(COLUMN_FORMAT_PREFIX + columnName)) {
        return entry.getValue();
      }
    }
    return null;
  }

  public @Nullable String findTypeFormat(DataType type) {
    return switch (type.kind()) {
      case DATE -> values.get("date_format");
      case TIMESTAMP, TIMESTAMP_NTZ -> values.get("timestamp_format");
      default -> type.isNumeric() ? findNumberFormat() : null;
    };
  }

  private @Nullable String findNumberFormat() {
    return parseOption(
        "decimal_separator",
        "'.' or ','",
        Map.of(",", ValueFormats.DECIMAL_COMMA, ".", ValueFormats.GROUPED_DECIMAL_POINT)::get);
  }

  public boolean isEmptyObject(String path) {
    return values.containsKey(EMPTY_OBJECT_PREFIX + path.toLowerCase(Locale.ROOT));
  }

  public boolean hasUnknownType(String path) {
    return values.containsKey(UNKNOWN_TYPE_PREFIX + path);
  }

  public boolean hasUnknownSeparator(String columnName) {
    return values.containsKey(UNKNOWN_SEPARATOR_PREFIX + columnName);
  }

  public boolean checksRows() {
    return getFlag("check_rows", true);
  }

  public @Nullable Boolean findFlag(String name) {
    return parseOption(
        name,
        "true or false",
        text -> Map.of("true", true, "false", false).get(text.toLowerCase(Locale.ROOT)));
  }

  public boolean getFlag(String name, boolean defaultValue) {
    return Objects.requireNonNullElse(findFlag(name), defaultValue);
  }

  /** Returns an ASCII character; {@code none} gives a byte that UTF-8 never uses. */
  public @Nullable Byte findCharacter(String name) {
    return parseOption(
        name,
        "one ASCII character other than a line break, 'tab', 'space' or 'none'",
        text ->
            switch (text.toLowerCase(Locale.ROOT)) {
              case "tab", "\\t" -> Byte.valueOf((byte) '\t');
              case "space" -> Byte.valueOf((byte) ' ');
              case "none" -> Byte.valueOf(NO_CHARACTER);
              default ->
                  text.matches("[\\p{ASCII}&&[^\\r\\n]]")
                      ? Byte.valueOf((byte) text.charAt(0))
                      : null;
            });
  }

  private static @Nullable Integer parseInteger(String text, int minimum) {
    int value = Integer.parseInt(text);
    return value < minimum ? null : value;
  }

  /**
   * Returns null if the option is absent. The parser returns null or throws for an invalid value.
   */
  private <T> @Nullable T parseOption(
      String name, String expected, Function<String, @Nullable T> parser) {
    String text = values.get(name);
    if (text == null) {
      return null;
    }
    String message =
        "Invalid value '%s' for option %s; expected %s".formatted(text, name, expected);
    try {
      T value = parser.apply(text);
      if (value == null) {
        throw new LinealException(ErrorCode.INVALID_ARGUMENT, message);
      }
      return value;
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
      throw new LinealException(ErrorCode.INVALID_ARGUMENT, message, e);
    }
  }
}
