package io.lineal.core.table;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An Iceberg transform, which derives a partition value or a sort key from a column.
 *
 * @param parameter the bucket count of BUCKET, the width of TRUNCATE, and otherwise 0
 */
public record Transform(Kind kind, int parameter) {
  public enum Kind {
    IDENTITY,
    YEAR,
    MONTH,
    DAY,
    HOUR,
    BUCKET,
    TRUNCATE,
    VOID
  }

  public static final Transform IDENTITY = new Transform(Kind.IDENTITY, 0);

  private static final Pattern NAME =
      Pattern.compile("(identity|year|month|day|hour|bucket|truncate|void)(?:\\[(\\d+)])?");

  /** Reverses {@link #toString}; returns null for an unknown transform. */
  public static @Nullable Transform parseName(String name) {
    Matcher matcher = NAME.matcher(name);
    return matcher.matches()
        ? new Transform(
            Kind.valueOf(matcher.group(1).toUpperCase(Locale.ROOT)),
            matcher.group(2) == null ? 0 : Integer.parseInt(matcher.group(2)))
        : null;
  }

  /** Returns the name in Iceberg's metadata, such as {@code day} or {@code bucket[16]}. */
  @Override
  public String toString() {
    return kind.name().toLowerCase(Locale.ROOT) + (parameter == 0 ? "" : "[" + parameter + "]");
  }
}
