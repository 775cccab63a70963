package io.lineal.format.text;

import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.LongColumnBuilder;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.text.ValueParser;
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
import java.util.Locale;
import java.util.Objects;

/** Parses dates and timestamps with a {@link DateTimeFormatter} pattern. */
final class PatternParser implements ValueParser {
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
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid date pattern '%s': %s".formatted(pattern, e.getMessage()),
          e);
    }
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
          .appendLong(kind == TypeKind.DATE ? date.toEpochDay() : convertToMicros(fields));
      return true;
    } catch (DateTimeException | ArithmeticException e) {
      return false;
    }
  }

  private long convertToMicros(TemporalAccessor fields) {
    // A time that did not resolve, such as a 12-hour one without AM or PM, must not become
    // midnight.
    boolean hasTime =
        fields.isSupported(ChronoField.MINUTE_OF_HOUR)
            || fields.isSupported(ChronoField.HOUR_OF_AMPM);
    LocalDateTime local =
        LocalDate.from(fields).atTime(hasTime ? LocalTime.from(fields) : LocalTime.MIDNIGHT);
    ZoneId zone =
        kind == TypeKind.TIMESTAMP_NTZ
            ? ZoneOffset.UTC
            : Objects.requireNonNullElse(fields.query(TemporalQueries.zone()), defaultZone);
    Instant instant = local.atZone(zone).toInstant();
    return Math.addExact(
        Math.multiplyExact(instant.getEpochSecond(), 1_000_000), instant.getNano() / 1000);
  }
}
