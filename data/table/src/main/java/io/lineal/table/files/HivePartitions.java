package io.lineal.table.files;

import io.lineal.core.column.JavaValues;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.SchemaGuesses;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import io.lineal.table.files.FileLister.ListedFile;
import io.lineal.table.location.TableDefinition;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The columns that {@code NAME=VALUE} directories add to a table of plain files. */
final class HivePartitions {
  /** The values of the table option {@code partitions}. */
  enum Mode {
    INFER,
    STRING,
    IGNORE
  }

  private static final String NULL_TEXT = "__HIVE_DEFAULT_PARTITION__";

  /** A lenient offset may have minutes and seconds, with or without colons. */
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      new DateTimeFormatterBuilder()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .optionalStart()
          .parseLenient()
          .appendOffset("+HH", "Z")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private final ListedFile firstFile;
  private final Mode mode;
  private final ZoneId timeZone;
  private final List<String> names = new ArrayList<>();
  private final Map<String, List<String>> textsByDirectory = new LinkedHashMap<>();
  private final Map<String, Map<String, Expression.Literal>> valuesByDirectory = new HashMap<>();

  HivePartitions(List<ListedFile> files, Mode mode, ZoneId timeZone) {
    this.mode = mode;
    this.timeZone = timeZone;
    this.firstFile = files.getFirst();
    files.forEach(this::addFile);
  }

  List<String> getNames() {
    return List.copyOf(names);
  }

  /** Throws unless the file's path has the same partition columns as the first file's. */
  void addFile(ListedFile file) {
    if (!textsByDirectory.containsKey(getDirectory(file))) {
      addDirectory(file);
    }
  }

  /**
   * Returns the stored columns, then the partition columns that the files do not store. As in
   * Spark, the directories also type a column that is stored as STRING, unless it is among {@code
   * declaredFields} or that would change the text of a value.
   */
  List<Field> extendSchema(List<Field> storedSchema, List<Field> declaredFields) {
    List<Field> schema = new ArrayList<>(storedSchema);
    for (int i = 0; i < names.size(); i++) {
      List<String> texts = listTexts(i);
      DataType type = mode == Mode.STRING ? DataType.STRING : inferType(texts);
      Field stored = findField(storedSchema, names.get(i));
      if (stored == null) {
        Field declared = findField(declaredFields, names.get(i));
        schema.add(declared == null ? new Field(names.get(i), type) : declared);
      } else if (stored.type().equals(DataType.STRING)
          && !declaredFields.contains(stored)
          && texts.stream().noneMatch(text -> PartitionTypes.changesText(text, type))) {
        schema.set(storedSchema.indexOf(stored), new Field(stored.name(), type));
      }
    }
    return List.copyOf(schema);
  }

  /** Two directories never become one value, as version=1.1 and version=1.10 would in a DOUBLE. */
  private DataType inferType(List<String> texts) {
    DataType type = PartitionTypes.inferType(texts);
    long valueCount = texts.stream().map(text -> parseValue(text, type)).distinct().count();
    return valueCount < texts.size() ? DataType.STRING : type;
  }

  /** Adds the guesses about the partition columns; {@code schema} is from {@link #extendSchema}. */
  SchemaGuesses addGuesses(
      SchemaGuesses storedGuesses, List<Field> schema, List<Field> declaredFields) {
    SchemaGuesses guesses = storedGuesses;
    for (int i = 0; i < names.size(); i++) {
      Field field = Objects.requireNonNull(findField(schema, names.get(i)));
      boolean isInferredText =
          mode == Mode.INFER
              && field.type().equals(DataType.STRING)
              && findField(declaredFields, field.name()) == null;
      guesses =
          guesses.withMixedText(
              field.name(),
              isInferredText ? PartitionTypes.findMixedText(field.name(), listTexts(i)) : null);
    }
    return guesses;
  }

  /** Returns a file's values, typed by the result of {@link #extendSchema}. */
  Map<String, Expression.Literal> getValues(ListedFile file, List<Field> schema) {
    return valuesByDirectory.computeIfAbsent(
        getDirectory(file),
        directory -> {
          List<String> texts = Objects.requireNonNull(textsByDirectory.get(directory));
          Map<String, Expression.Literal> values = new HashMap<>();
          for (int i = 0; i < names.size(); i++) {
            Field field = Objects.requireNonNull(findField(schema, names.get(i)));
            Expression.Literal value = parseValue(texts.get(i), field.type());
            if (value == null) {
              throw new LinealException(
                  ErrorCode.CORRUPT_INPUT,
                  "Partition value '%s' in the path of %s is not a valid %s for column %s; to disregard the directory names, add the table option partitions=ignore"
                      .formatted(texts.get(i), file.object().uri(), field.type(), field.name()));
            }
            values.put(field.name(), value);
          }
          return Map.copyOf(values);
        });
  }

  private void addDirectory(ListedFile file) {
    List<String> directoryNames = new ArrayList<>();
    List<String> texts = new ArrayList<>();
    for (String segment : getDirectory(file).split("/", -1)) {
      int equalsIndex = segment.indexOf('=');
      if (equalsIndex > 0 && mode != Mode.IGNORE) {
        directoryNames.add(TableDefinition.decodePercentEscapes(segment.substring(0, equalsIndex)));
        texts.add(TableDefinition.decodePercentEscapes(segment.substring(equalsIndex + 1)));
      }
    }
    if (textsByDirectory.isEmpty()) {
      names.addAll(directoryNames);
    }
    List<String> lowerCaseNames = convertToLowerCase(directoryNames);
    if (!lowerCaseNames.equals(convertToLowerCase(names))
        || Set.copyOf(lowerCaseNames).size() < names.size()) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "Partition columns are inconsistent or repeated: %s has %s, and %s has %s; narrow the path or add the table option partitions=ignore"
              .formatted(firstFile.object().uri(), names, file.object().uri(), directoryNames));
    }
    textsByDirectory.put(getDirectory(file), texts);
  }

  /** As in Spark, the text NULL is a string unless the files give the column another type. */
  private List<String> listTexts(int index) {
    return textsByDirectory.values().stream()
        .map(texts -> texts.get(index))
        .filter(text -> !text.equals(NULL_TEXT))
        .distinct()
        .toList();
  }

  /** Returns null if the text is not a value of the type. */
  private Expression.@Nullable Literal parseValue(String text, DataType type) {
    // Hive and Spark write the first spelling, and DuckDB writes the second.
    if (text.equals(NULL_TEXT) || (text.equals("NULL") && type.kind() != TypeKind.STRING)) {
      return new Expression.Literal(null, type);
    }
    try {
      Object value =
          switch (type.kind()) {
            case STRING -> text;
            case BOOLEAN -> Map.of("true", true, "false", false).get(text.toLowerCase(Locale.ROOT));
            case TINYINT -> Byte.valueOf(text);
            case SMALLINT -> Short.valueOf(text);
            case INT -> Integer.valueOf(text);
            case BIGINT -> Long.valueOf(text);
            case FLOAT, DOUBLE -> Double.valueOf(text);
            case DECIMAL -> {
              BigDecimal decimal = new BigDecimal(text).setScale(type.scale());
              yield decimal.precision() <= type.precision() ? decimal : null;
            }
            case DATE -> LocalDate.parse(text);
            case TIMESTAMP_NTZ -> LocalDateTime.parse(convertToIsoTimestamp(text));
            case TIMESTAMP ->
                TIMESTAMP_FORMAT
                    .withZone(timeZone)
                    .parse(convertToIsoTimestamp(text), Instant::from);
            default -> null;
          };
      return value == null ? null : JavaValues.createLiteral(type, value);
    } catch (NumberFormatException | ArithmeticException | DateTimeException e) {
      return null;
    }
  }

  private static String convertToIsoTimestamp(String text) {
    return text.contains(":") ? text.replace(' ', 'T') : text + "T00:00";
  }

  private static String getDirectory(ListedFile file) {
    return file.relativePath().substring(0, file.relativePath().lastIndexOf('/') + 1);
  }

  private static @Nullable Field findField(List<Field> schema, String name) {
    return schema.stream()
        .filter(field -> field.name().equalsIgnoreCase(name))
        .findFirst()
        .orElse(null);
  }

  private static List<String> convertToLowerCase(List<String> texts) {
    return texts.stream().map(text -> text.toLowerCase(Locale.ROOT)).toList();
  }
}
