package io.lineal.core.settings;

import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parsers of setting values. Each throws {@code IllegalArgumentException} for invalid text. */
public final class SettingParsers {
  private static final int MAX_TASK_COUNT = 1_000_000;
  private static final Pattern SIZE = Pattern.compile("(\\d+)\\s*([kmgt]?)(?:i?b)?");

  private SettingParsers() {}

  /** Parses a byte count with an optional binary suffix, such as {@code 512m} or {@code 2GiB}. */
  public static long parseSize(String text) {
    Matcher matcher = SIZE.matcher(text.strip().toLowerCase(Locale.ROOT));
    if (!matcher.matches()) {
      throw new IllegalArgumentException("'" + text + "' is not a size such as 512m or 2g");
    }
    int shift = matcher.group(2).isEmpty() ? 0 : 10 * ("kmgt".indexOf(matcher.group(2)) + 1);
    return Math.multiplyExact(Long.parseLong(matcher.group(1)), 1L << shift);
  }

  static int parsePositiveInteger(String text) {
    int value = Integer.parseInt(text);
    if (value < 1) {
      throw new IllegalArgumentException(value + " is not positive");
    }
    return value;
  }

  public static boolean parseBoolean(String text) {
    if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
      throw new IllegalArgumentException("'" + text + "' is neither true nor false");
    }
    return Boolean.parseBoolean(text);
  }

  /** Returns 0 for {@code auto}. */
  static int parseTaskCount(String text) {
    if (text.equalsIgnoreCase("auto")) {
      return 0;
    }
    int taskCount = Integer.parseInt(text);
    if (taskCount < 1 || taskCount > MAX_TASK_COUNT) {
      throw new IllegalArgumentException(
          "task count " + taskCount + " is outside 1 to " + MAX_TASK_COUNT);
    }
    return taskCount;
  }

  static <E extends Enum<E>> Function<String, E> createEnumParser(Class<E> type) {
    return text -> Enum.valueOf(type, text.toUpperCase(Locale.ROOT));
  }
}
