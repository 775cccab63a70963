package io.lineal.core.text;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A Spark datetime pattern in terms of java.time, for functions and readers. Not thread-safe. */
public final class SparkDateTimeFormat {
  /** A quoted literal, a run of one letter, or any other character. */
  private static final Pattern TOKEN =
      Pattern.compile("(?:'[^']*')+|([a-zA-Z])\\1*|.", Pattern.DOTALL);

  private final List<String> tokens;
  private @Nullable DateTimeFormatter printer;
  private @Nullable DateTimeFormatter parser;

  /** Throws IllegalArgumentException for a letter that Spark refuses. */
  public SparkDateTimeFormat(String pattern, boolean isForParsing) {
    tokens = TOKEN.matcher(pattern).results().map(MatchResult::group).toList();
    for (String token : tokens) {
      if ("YWwuecABnNp".indexOf(token.charAt(0)) >= 0) {
        throw new IllegalArgumentException(
            "the pattern letter '"
                + token.charAt(0)
                + "' is not supported. Use yyyy for the year and EXTRACT for week-based fields");
      }
      if (isForParsing && "FQq".indexOf(token.charAt(0)) >= 0) {
        throw new IllegalArgumentException("'" + token + "' can be formatted but not parsed");
      }
      if ("GMLEQq".indexOf(token.charAt(0)) >= 0 && token.length() > 4) {
        throw new IllegalArgumentException("'" + token + "' has more than four letters");
      }
    }
  }

  public List<String> getTokens() {
    return tokens;
  }

  /** Throws IllegalArgumentException if the pattern is invalid. */
  public DateTimeFormatter getPrinter() {
    printer = printer == null ? buildFormatter(false) : printer;
    return printer;
  }

  /** Missing fields default to 1970-01-01 00:00:00 in {@code defaultZone}. */
  public ZonedDateTime parseText(String text, ZoneId defaultZone, boolean ignoresOffset) {
    parser = parser == null ? buildFormatter(true) : parser;
    TemporalAccessor fields = parser.parse(text);
    ZoneId zone =
        Objects.requireNonNullElse(
            ignoresOffset ? null : fields.query(TemporalQueries.zone()), defaultZone);
    return ZonedDateTime.of(resolveDate(fields), resolveTime(fields), zone);
  }

  private DateTimeFormatter buildFormatter(boolean isParser) {
    DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
    boolean hasEra = tokens.stream().anyMatch(token -> token.startsWith("G"));
    for (String token : tokens) {
      if (token.charAt(0) == 'S' && isParser) {
        builder.appendFraction(ChronoField.NANO_OF_SECOND, 1, token.length(), false);
      } else if (token.equals("yyyy") && !hasEra) {
        builder.appendValue(ChronoField.YEAR, 4, 19, SignStyle.EXCEEDS_PAD);
      } else if (token.equals("F")) {
        // Since JDK 19, java.time reads this letter as the week of the month.
        builder.appendValue(ChronoField.ALIGNED_DAY_OF_WEEK_IN_MONTH);
      } else if (token.equals("[")) {
        builder.optionalStart();
      } else if (token.equals("]")) {
        builder.optionalEnd();
      } else {
        builder.appendPattern(token.charAt(0) == 'y' && !hasEra ? token.replace('y', 'u') : token);
      }
    }
    return builder.toFormatter(Locale.US).withResolverStyle(ResolverStyle.STRICT);
  }

  private static LocalDate resolveDate(TemporalAccessor fields) {
    LocalDate date = fields.query(TemporalQueries.localDate());
    if (date != null) {
      return date;
    }
    int year = getField(fields, ChronoField.YEAR, 1970);
    if (!fields.isSupported(ChronoField.DAY_OF_YEAR)) {
      return LocalDate.of(
          year,
          getField(fields, ChronoField.MONTH_OF_YEAR, 1),
          getField(fields, ChronoField.DAY_OF_MONTH, 1));
    }
    // java.time compares these fields only if the text has a year.
    date = LocalDate.ofYearDay(year, fields.get(ChronoField.DAY_OF_YEAR));
    for (ChronoField field : List.of(ChronoField.MONTH_OF_YEAR, ChronoField.DAY_OF_MONTH)) {
      if (fields.isSupported(field) && fields.get(field) != date.get(field)) {
        throw new DateTimeException(
            "the day of the year is " + date + ", which contradicts the field " + field);
      }
    }
    return date;
  }

  private static LocalTime resolveTime(TemporalAccessor fields) {
    int hour =
        getField(
            fields,
            ChronoField.HOUR_OF_DAY,
            getField(fields, ChronoField.HOUR_OF_AMPM, 0)
                + 12 * getField(fields, ChronoField.AMPM_OF_DAY, 0));
    return LocalTime.of(
        hour,
        getField(fields, ChronoField.MINUTE_OF_HOUR, 0),
        getField(fields, ChronoField.SECOND_OF_MINUTE, 0),
        getField(fields, ChronoField.NANO_OF_SECOND, 0));
  }

  private static int getField(TemporalAccessor fields, ChronoField field, int defaultValue) {
    return fields.isSupported(field) ? fields.get(field) : defaultValue;
  }
}
