package io.lineal.format.csv;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.text.ValueParser;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.text.NumberText;
import io.lineal.format.text.ValueFormats;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the type and the spelling that fit all sampled values of a CSV column. */
final class TypeDetector {
  /** A type with a format of {@link ValueFormats}, or null for the default one. */
  record Spelling(DataType type, @Nullable String format) {}

  private static final List<String> DATE_PATTERNS =
      List.of(
          "d/M/yyyy",
          "M/d/yyyy",
          "d-M-yyyy",
          "M-d-yyyy",
          "d.M.yyyy",
          "yyyy/M/d",
          "yyyy.M.d",
          "d MMM yyyy",
          "d MMMM yyyy",
          "d-MMM-yyyy",
          "MMM d[,] yyyy",
          "MMMM d[,] yyyy");
  private static final List<String> TIME_PATTERNS =
      List.of("[[,] H:mm[:ss[.SSSSSS][.SSS]][ ][XXX]]", "[[,] h:mm[:ss] a]");
  private static final String ACCESS_LOG_PATTERN = "d/MMM/yyyy:HH:mm:ss Z";
  private static final Pattern SPELLED_DATE = Pattern.compile("(?=.*\\d{4})[\\w ,./:+-]{8,48}");
  private static final DataType WIDE_INTEGER =
      DataType.createDecimal(DataType.MAX_DECIMAL_PRECISION, 0);

  private final String name;
  private final List<BytesColumn> parts;
  private final ReadOptions options;

  TypeDetector(String name, List<BytesColumn> parts, ReadOptions options) {
    this.name = name;
    this.parts = parts;
    this.options = options;
  }

  /** Returns the first value that is not NULL in a typed column, or null if there is none. */
  private @Nullable String findExample() {
    return streamValues().findFirst().map(String::strip).orElse(null);
  }

  boolean hasValue(Predicate<String> predicate) {
    return streamValues().anyMatch(predicate);
  }

  /** Returns whether a value contains a point or a comma. */
  boolean hasSeparator() {
    for (BytesColumn part : parts) {
      for (int i = 0; i < part.offsets()[part.rowCount()]; i++) {
        if (part.bytes()[i] == '.' || part.bytes()[i] == ',') {
          return true;
        }
      }
    }
    return false;
  }

  private Stream<String> streamValues() {
    return parts.stream()
        .flatMap(part -> IntStream.range(0, part.rowCount()).mapToObj(part::getString))
        .filter(text -> !CsvColumn.isNullMarker(text));
  }

  /**
   * Returns the spelling of the values.
   *
   * @param declaredType null to infer the type too
   */
  Spelling detectSpelling(@Nullable DataType declaredType, NumberFormatDetector numberFormats) {
    Spelling fallback =
        new Spelling(Objects.requireNonNullElse(declaredType, DataType.STRING), null);
    String example = findExample();
    if (example == null) {
      return fallback;
    }
    List<DataType> types =
        declaredType != null ? List.of(declaredType) : listCandidateTypes(example);
    for (DataType type : types) {
      List<@Nullable String> formats = listFormats(type, example, numberFormats);
      for (String format : formats) {
        Spelling spelling = new Spelling(type, format);
        if (acceptsAllValues(spelling, declaredType == null)) {
          // 1,234 is ambiguous although only one of its readings is an integer.
          checkAmbiguity(
              new Spelling(
                  declaredType == null && type.isNumeric() ? DataType.DOUBLE : type, format),
              formats,
              example);
          return spelling;
        }
      }
    }
    return fallback;
  }

  private List<DataType> listCandidateTypes(String example) {
    if (example.equalsIgnoreCase("true") || example.equalsIgnoreCase("false")) {
      return List.of(DataType.BOOLEAN);
    }
    String format = options.findFormat(name, DataType.STRING);
    if (format != null && !ValueFormats.isNumberFormat(format)) {
      return List.of(hasTimeField(format) ? DataType.TIMESTAMP : DataType.DATE);
    }
    return List.of(
        DataType.BIGINT, WIDE_INTEGER, DataType.DOUBLE, DataType.DATE, DataType.TIMESTAMP);
  }

  private static boolean hasTimeField(String pattern) {
    return pattern.chars().anyMatch(letter -> "HhKk".indexOf(letter) >= 0);
  }

  private List<@Nullable String> listFormats(
      DataType type, String example, NumberFormatDetector numberFormats) {
    List<@Nullable String> formats = new ArrayList<>();
    String declared = options.findFormat(name, type);
    if (declared != null) {
      formats.add(type.isNumeric() == ValueFormats.isNumberFormat(declared) ? declared : null);
    } else if (type.isNumeric()) {
      formats.addAll(numberFormats.listFormats(this));
    } else {
      formats.add(null);
      boolean isDate = type.kind() == TypeKind.DATE;
      if ((isDate || type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMP_NTZ)
          && SPELLED_DATE.matcher(example).matches()) {
        List<String> datePatterns =
            options.values().containsKey("date_format")
                ? List.of(options.values().get("date_format"))
                : DATE_PATTERNS;
        (isDate ? List.of("") : TIME_PATTERNS)
            .forEach(time -> datePatterns.forEach(date -> formats.add(date + time)));
        formats.addAll(isDate ? List.of() : List.of(ACCESS_LOG_PATTERN));
      }
    }
    return formats;
  }

  /** Returns whether all values are numbers in one of {@code formats}. */
  boolean hasNumberFormat(List<@Nullable String> formats) {
    for (String format : formats) {
      if (acceptsAllValues(new Spelling(DataType.DOUBLE, format), false)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a detected date pattern fits all values with its day and month swapped too. */
  boolean hasUnknownDateOrder(Spelling spelling) {
    String format = spelling.format();
    return format != null
        && options.findFormat(name, spelling.type()) == null
        && !options.values().containsKey("date_format")
        && format.matches("d[/-]M[/-].*")
        && acceptsAllValues(
            new Spelling(spelling.type(), "M" + format.charAt(1) + "d" + format.substring(3)),
            false);
  }

  /** A format must not have a rival that reads other values. ISO dates have none. */
  private void checkAmbiguity(Spelling spelling, List<@Nullable String> formats, String example) {
    if (spelling.format() == null && !formats.contains(ValueFormats.DECIMAL_COMMA)) {
      return;
    }
    for (String other : formats) {
      Spelling rival = new Spelling(spelling.type(), other);
      if (other != null
          && !rival.equals(spelling)
          && acceptsAllValues(rival, false)
          && !parseValues(rival).equals(parseValues(spelling))) {
        throw new LinealException(
            ErrorCode.INVALID_ARGUMENT,
            "Column '%s' has values such as '%s' that fit both the formats %s and %s. Choose one with the option %s, or declare the column as STRING with the option schema"
                .formatted(
                    name,
                    streamValues()
                        .filter(text -> text.matches(".*[.,].*"))
                        .findFirst()
                        .orElse(example),
                    Objects.requireNonNullElse(spelling.format(), "1234.5"),
                    other,
                    spelling.type().isNumeric()
                        ? "decimal_separator"
                        : "date_format, such as date_format=d/M/yyyy"));
      }
    }
  }

  private List<List<@Nullable Object>> parseValues(Spelling spelling) {
    ValueParser parser =
        ValueFormats.createParser(spelling.type(), spelling.format(), options.getTimeZone());
    List<List<@Nullable Object>> values = new ArrayList<>();
    for (BytesColumn part : parts) {
      ColumnBuilder builder = ColumnBuilder.create(spelling.type());
      IntStream.range(0, part.rowCount())
          .forEach(
              row ->
                  parser.appendValue(
                      part.bytes(), part.offsets()[row], part.offsets()[row + 1], builder));
      FlatColumn column = builder.build();
      values.add(
          IntStream.range(0, column.rowCount())
              .<@Nullable Object>mapToObj(row -> JavaValues.getValue(spelling.type(), column, row))
              .toList());
    }
    return values;
  }

  private boolean acceptsAllValues(Spelling spelling, boolean isInferred) {
    DataType type = spelling.type();
    ValueParser parser = ValueFormats.createParser(type, spelling.format(), options.getTimeZone());
    for (BytesColumn part : parts) {
      ColumnBuilder discarded = ColumnBuilder.create(type);
      for (int row = 0; row < part.rowCount(); row++) {
        int start = part.offsets()[row];
        int end = part.offsets()[row + 1];
        boolean isValid =
            start == end
                || ((!isInferred || suggestsType(type, part.bytes(), start, end))
                    && parser.appendValue(part.bytes(), start, end, discarded));
        if (!isValid && !CsvColumn.isNullMarker(part.getString(row))) {
          return false;
        }
      }
    }
    return true;
  }

  /** Rejects text that parses as the type but usually means something else, such as 007 or y. */
  private static boolean suggestsType(DataType type, byte[] bytes, int start, int end) {
    if (!type.isNumeric()) {
      return type.kind() != TypeKind.BOOLEAN || end - start >= "true".length();
    }
    boolean isWholeDouble =
        type.kind() == TypeKind.DECIMAL
            && IntStream.range(start, end).anyMatch(i -> bytes[i] == '.');
    return !isWholeDouble && NumberText.isInferable(bytes, start, end, type.kind());
  }
}
