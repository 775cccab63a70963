package io.lineal.format.csv;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.SchemaGuesses.MixedText;
import io.lineal.core.text.ValueParser;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.schema.TextProfile;
import io.lineal.format.text.ValueFormats;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the only type and format that fit all sampled values of a CSV column. */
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
  private static final String YEAR_DAY_MONTH_EXAMPLE = "2024-31-12";
  private static final Pattern SPELLED_DATE = Pattern.compile("(?=.*\\d{4})[\\w ,./:+-]{8,48}");
  private static final Pattern DATE_WITH_MONTH_NAME =
      Pattern.compile("(?:\\d\\d?[ /-]\\p{L}{3,9}|\\p{L}{3,9} \\d\\d?,?)[ /-]\\d{4}");
  private static final Pattern IP_ADDRESS = Pattern.compile("[12]?\\d\\d?(?:\\.[012]\\d\\d){3}");

  private static final int EXAMPLE_COUNT = 16;

  private static final DataType WIDE_INTEGER =
      DataType.createDecimal(DataType.MAX_DECIMAL_PRECISION, 0);

  private final String name;
  private final List<BytesColumn> parts;
  private final byte delimiter;
  private final ReadOptions options;

  TypeDetector(String name, List<BytesColumn> parts, byte delimiter, ReadOptions options) {
    this.name = name;
    this.parts = parts;
    this.delimiter = delimiter;
    this.options = options;
  }

  /** Returns the spelling of the values; {@code declaredType} is null to infer the type too. */
  Spelling detectSpelling(@Nullable DataType declaredType) {
    DataType fallbackType = Objects.requireNonNullElse(declaredType, DataType.STRING);
    Spelling fallback = new Spelling(fallbackType, findIsoOverride(fallbackType));
    String example = streamValues().findFirst().orElse(null);
    if (example == null) {
      return fallback;
    }
    for (DataType type : declaredType != null ? List.of(declaredType) : listTypes(example)) {
      Spelling spelling = new Spelling(type, detectFormat(type, example));
      if (acceptsAllValues(spelling, declaredType == null)) {
        return spelling;
      }
    }
    return fallback;
  }

  /** Returns whether a scan would accept all sampled values without a detected format. */
  boolean fitsColumnParser(DataType type) {
    return streamValues()
        .allMatch(createMatcher(type, ValueFormats.createColumnParser(name, type, options)));
  }

  /** Returns whether 1.234 would be ambiguous in the rows outside the sample. */
  boolean hasUnknownSeparator() {
    return mayGroupWithPoints() && !hasValueWith(".") && !hasValueWith(",");
  }

  /** Returns whether neither a sampled value nor an option shows the column's type. */
  boolean hasUnknownType() {
    return streamValues().findAny().isEmpty() && !options.declaresType(name);
  }

  /** Returns null unless most values of this STRING column resemble numbers or dates. */
  @Nullable MixedText findMixedText() {
    TextProfile profile = new TextProfile();
    streamTexts().filter(text -> !text.isEmpty()).forEach(profile::addValue);
    if (options.declaresType(name) || !profile.isMostlyTyped()) {
      return null;
    }
    String value = findConflictingValue();
    return profile.createMixedText(
        value,
        "%s, or set the option format.%s=text to use text order"
            .formatted(
                TextProfile.resemblesNumberOrDate(value)
                    ? "Correct the value, declare the type with the option schema"
                    : "Set the option null_value to this value if it means NULL",
                name));
  }

  /** Returns the first value that does not fit the spelling of most of the first values. */
  private String findConflictingValue() {
    List<String> examples =
        streamValues().filter(TextProfile::resemblesNumberOrDate).limit(EXAMPLE_COUNT).toList();
    Stream<Spelling> spellings =
        Stream.concat(
            Stream.of(
                new Spelling(DataType.DOUBLE, null),
                new Spelling(DataType.DOUBLE, ValueFormats.GROUPED_DECIMAL_POINT),
                new Spelling(DataType.DOUBLE, ValueFormats.DECIMAL_COMMA),
                new Spelling(DataType.TIMESTAMP, null)),
            streamTimestampPatterns().map(pattern -> new Spelling(DataType.TIMESTAMP, pattern)));
    Predicate<String> fitsSpelling =
        spellings
            .map(this::createMatcher)
            .max(Comparator.comparingLong(matcher -> examples.stream().filter(matcher).count()))
            .orElseThrow();
    return streamValues().filter(fitsSpelling.negate()).findFirst().orElse(examples.getFirst());
  }

  private Predicate<String> createMatcher(Spelling spelling) {
    return createMatcher(
        spelling.type(),
        ValueFormats.createParser(spelling.type(), spelling.format(), options.getTimeZone(), true));
  }

  static Predicate<String> createMatcher(DataType type, ValueParser parser) {
    ColumnBuilder discarded = ColumnBuilder.create(type);
    return text -> {
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      return parser.appendValue(bytes, 0, bytes.length, discarded);
    };
  }

  /** Returns whether a column of values like {@code text} may be inferred as other than STRING. */
  static boolean mayBeTyped(String text) {
    return HeaderRule.isTyped(text) || DATE_WITH_MONTH_NAME.matcher(text).lookingAt();
  }

  private List<DataType> listTypes(String example) {
    String format = options.findFormat(name, DataType.STRING);
    if (format != null && !ValueFormats.isNumberFormat(format)) {
      boolean hasTime = format.chars().anyMatch(letter -> "HhKk".indexOf(letter) >= 0);
      return format.equals("text")
          ? List.of()
          : List.of(hasTime ? DataType.TIMESTAMP : DataType.DATE);
    } else if (example.equalsIgnoreCase("true") || example.equalsIgnoreCase("false")) {
      return List.of(DataType.BOOLEAN);
    } else if (format == null && streamValues().allMatch(IP_ADDRESS.asMatchPredicate())) {
      return List.of();
    }
    return List.of(
        DataType.BIGINT, WIDE_INTEGER, DataType.DOUBLE, DataType.DATE, DataType.TIMESTAMP);
  }

  private @Nullable String detectFormat(DataType type, String example) {
    String declared = options.findFormat(name, type);
    if (declared != null) {
      return type.isNumeric() == ValueFormats.isNumberFormat(declared) ? declared : null;
    }
    return switch (type.kind()) {
      case DATE, TIMESTAMP, TIMESTAMP_NTZ -> detectDatePattern(type, example);
      default -> type.isNumeric() ? detectNumberFormat() : null;
    };
  }

  /** Tries DOUBLE, because 1,234 is ambiguous although only one of its readings is an integer. */
  private @Nullable String detectNumberFormat() {
    if (fitsNumberFormat(null)) {
      if (mayGroupWithPoints()
          && hasValueWith(".")
          && fitsNumberFormat(ValueFormats.DECIMAL_COMMA)) {
        throw createNumberError();
      }
      return null;
    }
    boolean fitsPoint = fitsNumberFormat(ValueFormats.GROUPED_DECIMAL_POINT);
    boolean fitsComma = fitsNumberFormat(ValueFormats.DECIMAL_COMMA);
    if (!fitsPoint && !fitsComma) {
      return null;
    }
    // One kind of separator may also divide a list, as in 1,5 or 101,205.
    boolean excludesText = options.hasDeclaredSchema() || (hasValueWith(",") && hasValueWith("."));
    if ((fitsPoint && fitsComma) || !excludesText) {
      throw createNumberError();
    }
    return fitsPoint ? ValueFormats.GROUPED_DECIMAL_POINT : ValueFormats.DECIMAL_COMMA;
  }

  private @Nullable String detectDatePattern(DataType type, String example) {
    String defaultPattern = findIsoOverride(type);
    if (!SPELLED_DATE.matcher(example).matches()
        || acceptsAllValues(new Spelling(type, defaultPattern), false)) {
      return defaultPattern;
    }
    List<String> patterns =
        (type.kind() == TypeKind.DATE ? streamDatePatterns() : streamTimestampPatterns())
            .filter(pattern -> acceptsAllValues(new Spelling(type, pattern), false))
            .toList();
    // Patterns that fit the same text and start with the same field read the same values.
    if (patterns.stream().map(pattern -> pattern.charAt(0)).distinct().count() > 1) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Column '%s' has values such as '%s', whose day and month can be in either order. Set the option date_format, such as date_format=d/M/yyyy"
              .formatted(name, example));
    }
    return patterns.isEmpty() ? defaultPattern : patterns.getFirst();
  }

  private Stream<String> streamDatePatterns() {
    String dateFormat = options.values().get("date_format");
    return dateFormat == null ? DATE_PATTERNS.stream() : Stream.of(dateFormat);
  }

  private Stream<String> streamTimestampPatterns() {
    return Stream.concat(
        TIME_PATTERNS.stream().flatMap(time -> streamDatePatterns().map(date -> date + time)),
        Stream.of(ACCESS_LOG_PATTERN));
  }

  /**
   * Returns the pattern that replaces ISO 8601 for a timestamp column without a declared format, if
   * {@code date_format} reads ISO text with day and month swapped; otherwise null.
   */
  private @Nullable String findIsoOverride(DataType type) {
    String dateFormat = options.values().get("date_format");
    boolean isTimestamp =
        type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMP_NTZ;
    if (dateFormat == null || !isTimestamp || options.findFormat(name, type) != null) {
      return null;
    }
    return createMatcher(new Spelling(DataType.DATE, dateFormat)).test(YEAR_DAY_MONTH_EXAMPLE)
        ? dateFormat + TIME_PATTERNS.getFirst()
        : null;
  }

  private boolean mayGroupWithPoints() {
    return options.findFormat(name, DataType.DOUBLE) == null
        && delimiter != ','
        && !options.followsSpark();
  }

  private LinealException createNumberError() {
    return new LinealException(
        ErrorCode.INVALID_ARGUMENT,
        "Column '%s' has values such as '%s', which have more than one reading. Set the option decimal_separator to '.' or ',' if they are numbers, or format.%s=text if they are not"
            .formatted(
                name,
                streamValues().filter(text -> !text.matches("[+-]?\\d+")).findFirst().orElse(""),
                name));
  }

  private boolean hasValueWith(String character) {
    return streamValues().anyMatch(text -> text.contains(character));
  }

  private Stream<String> streamValues() {
    return streamTexts().filter(text -> !CsvColumn.isNullMarker(text)).map(String::strip);
  }

  private Stream<String> streamTexts() {
    return parts.stream()
        .flatMap(part -> IntStream.range(0, part.rowCount()).mapToObj(part::getString));
  }

  private boolean fitsNumberFormat(@Nullable String format) {
    return acceptsAllValues(new Spelling(DataType.DOUBLE, format), !options.hasDeclaredSchema());
  }

  private boolean acceptsAllValues(Spelling spelling, boolean isInferred) {
    DataType type = spelling.type();
    ValueParser parser =
        ValueFormats.createParser(type, spelling.format(), options.getTimeZone(), isInferred);
    for (BytesColumn part : parts) {
      ColumnBuilder discarded = ColumnBuilder.create(type);
      for (int row = 0; row < part.rowCount(); row++) {
        int start = part.offsets()[row];
        int end = part.offsets()[row + 1];
        boolean isValid =
            start == end
                || ((!isInferred || suggestsType(spelling, part.bytes(), start, end))
                    && parser.appendValue(part.bytes(), start, end, discarded));
        if (!isValid && !CsvColumn.isNullMarker(part.getString(row))) {
          return false;
        }
      }
    }
    return true;
  }

  /** Rejects text that parses as the type but usually means something else, such as y or 1.0. */
  private static boolean suggestsType(Spelling spelling, byte[] bytes, int start, int end) {
    char separator = ValueFormats.DECIMAL_COMMA.equals(spelling.format()) ? ',' : '.';
    return switch (spelling.type().kind()) {
      case BOOLEAN -> end - start >= "true".length();
      case DECIMAL -> IntStream.range(start, end).noneMatch(i -> bytes[i] == separator);
      default -> true;
    };
  }
}
