package io.lineal.format.text;

import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.LongColumnBuilder;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.text.ValueParser;
import io.lineal.core.time.Dates;
import io.lineal.core.type.TypeKind;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** Parses dates and timestamps with a {@link DateTimeFormatter} pattern. */
final class PatternParser implements ValueParser {
  private static final List<ChronoField> TIME_FIELDS =
      Arrays.stream(ChronoField.values()).filter(ChronoField::isTimeBased).toList();

  private final DateTimeFormatter formatter;
  private final TypeKind kind;
  private final ZoneId defaultZone;

  PatternParser(String pattern, TypeKind kind, ZoneId defaultZone) {
    this.kind = kind;
    this.defaultZone = defaultZone;
    try {
      // Strict resolution rejects 31 February, but needs an era for the pattern letter y.
      formatter =
          new DateTimeFormatterBuilder()
              .parseCaseInsensitive()
              .appendPattern(pattern)
              .parseDefaulting(ChronoField.ERA, 1)
              .toFormatter(Locale.US)
              .withResolverStyle(ResolverStyle.STRICT);
    } catch (IllegalArgumentException e) {
      throw createPatternError(pattern, e);
    }
  }

  static LinealException createPatternError(String pattern, RuntimeException cause) {
    return new LinealException(
        ErrorCode.INVALID_ARGUMENT,
        "Invalid date pattern '%s': %s".formatted(pattern, cause.getMessage()),
        cause);
  }

  @Override
  public boolean appendValue(byte[] bytes, int start, int end, ColumnBuilder builder) {
    try {
      TemporalAccessor fields =
          formatter.parse(new String(bytes, start, end - start, StandardCharsets.UTF_8).strip());
      if (kind == TypeKind.TIMESTAMP_NTZ && fields.query(TemporalQueries.zone()) != null) {
        return false;
      }
      LocalDate date = LocalDate.from(fields);
      ((LongColumnBuilder) builder)
          .appendLong(
              kind == TypeKind.DATE
                  ? Math.toIntExact(date.toEpochDay())
                  : Dates.toMicros(resolveInstant(fields)));
      return true;
    } catch (DateTimeException | ArithmeticException e) {
      return false;
    }
  }

  private Instant resolveInstant(TemporalAccessor fields) {
    // The formatter selects the instant of a repeated local time by its offset or zone name.
    if (fields.isSupported(ChronoField.INSTANT_SECONDS)) {
      return Instant.from(fields);
    }
    // A time that did not resolve, such as a 12-hour one without AM or PM, must not become
    // midnight.
    boolean hasTime = TIME_FIELDS.stream().anyMatch(fields::isSupported);
    LocalDateTime local =
        LocalDate.from(fields).atTime(hasTime ? LocalTime.from(fields) : LocalTime.MIDNIGHT);
    ZoneId zone =
        fields.isSupported(ChronoField.OFFSET_SECONDS)
            ? ZoneOffset.from(fields)
            : Objects.requireNonNullElse(fields.query(TemporalQueries.zoneId()), defaultZone);
    return local.atZone(kind == TypeKind.TIMESTAMP_NTZ ? ZoneOffset.UTC : zone).toInstant();
  }
}
