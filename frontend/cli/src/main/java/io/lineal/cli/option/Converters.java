package io.lineal.cli.option;

import io.lineal.core.settings.SettingParsers;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.TypeConversionException;

/** Parsers of option values. */
public final class Converters {
  private static final Pattern DURATION =
      Pattern.compile("(\\d{1,9}(?:\\.\\d+)?)\\s*(ms|s|m|h|d|)");
  private static final Map<String, Long> UNIT_MILLIS =
      Map.of("ms", 1L, "", 1000L, "s", 1000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

  private Converters() {}

  /** Parses a number with a unit; a number alone means seconds. */
  public static Duration parseDuration(String text) {
    Matcher matcher = DURATION.matcher(text.strip());
    if (!matcher.matches()) {
      throw new TypeConversionException(
          "'" + text + "' is not a duration such as 500ms, 2s, 10m, 1h or 30d");
    }
    return Duration.ofMillis(
        Math.round(
            Double.parseDouble(matcher.group(1))
                * Objects.requireNonNull(UNIT_MILLIS.get(matcher.group(2)))));
  }

  /** An age beyond which data is deleted, where a guessed unit would delete too much. */
  public static final class Age implements CommandLine.ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      Duration age = parseDuration(text);
      if (!age.isZero() && Character.isDigit(text.strip().charAt(text.strip().length() - 1))) {
        throw new TypeConversionException(
            "'%s' needs a unit: ms, s, m, h or d, as in %sd".formatted(text, text.strip()));
      }
      return age;
    }
  }

  /** A process's memory, such as {@code 2g}. */
  public static final class MemorySize implements CommandLine.ITypeConverter<Long> {
    private static final long MIN_BYTES = 256L << 20;

    @Override
    public Long convert(String text) {
      long byteCount;
      try {
        byteCount = SettingParsers.parseSize(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
      if (byteCount < MIN_BYTES) {
        throw new TypeConversionException("'" + text + "' is below the minimum of 256m");
      }
      return byteCount;
    }
  }

  /** A count of processes or cores. */
  public static final class Count implements CommandLine.ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      if (!text.matches("[1-9]\\d{0,3}")) {
        throw new TypeConversionException("'" + text + "' is not an integer from 1 to 9999");
      }
      return Integer.valueOf(text);
    }
  }
}
