package io.lineal.core.time;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.regex.Pattern;

/**
 * Converts between instants and local times of one zone, both in microseconds. It caches the period
 * between two offset transitions, so it is not thread-safe.
 */
public final class ZoneConverter {
  private static final Pattern ONE_DIGIT_HOUR = Pattern.compile("([+-])(\\d):");
  private static final Pattern ONE_DIGIT_MINUTE = Pattern.compile("([+-]\\d\\d):(\\d)$");

  /** Exceeds every offset change, so a local time this far inside a period is unambiguous. */
  private static final long TRANSITION_MARGIN_MICROS = 2 * Dates.MICROS_PER_DAY;

  private final ZoneId zone;
  private final ZoneRules rules;
  private long periodStart;
  private long periodEnd;
  private long offsetMicros;

  public ZoneConverter(ZoneId zone) {
    this.zone = zone;
    this.rules = zone.getRules();
    loadPeriod(0);
  }

  /** Parses a region, an abbreviation such as PST, or an offset such as +8:00. */
  public static ZoneId parseZone(String text) {
    String padded = ONE_DIGIT_HOUR.matcher(text).replaceFirst("$10$2:");
    return ZoneId.of(ONE_DIGIT_MINUTE.matcher(padded).replaceFirst("$1:0$2"), ZoneId.SHORT_IDS);
  }

  public ZoneId getZone() {
    return zone;
  }

  public long toLocal(long instantMicros) {
    if (instantMicros < periodStart || instantMicros >= periodEnd) {
      loadPeriod(instantMicros);
    }
    return Math.addExact(instantMicros, offsetMicros);
  }

  /**
   * Moves a time in a gap forward by the gap's length, and takes the earlier time of an overlap.
   */
  public long toInstant(long localMicros) {
    long instantMicros = Math.subtractExact(localMicros, offsetMicros);
    if (instantMicros >= periodStart + TRANSITION_MARGIN_MICROS
        && instantMicros < periodEnd - TRANSITION_MARGIN_MICROS) {
      return instantMicros;
    }
    LocalDateTime local = LocalDateTime.ofInstant(Dates.toInstant(localMicros), ZoneOffset.UTC);
    instantMicros = Dates.toMicros(local.atZone(zone).toInstant());
    loadPeriod(instantMicros);
    return instantMicros;
  }

  /**
   * Like {@link #toInstant(long)}, but in an overlap it keeps the offset of {@code originMicros}.
   */
  public long toInstant(long localMicros, long originMicros) {
    long candidate = Math.subtractExact(localMicros, toLocal(originMicros) - originMicros);
    return toLocal(candidate) == localMicros ? candidate : toInstant(localMicros);
  }

  private void loadPeriod(long instantMicros) {
    Instant instant = Dates.toInstant(instantMicros);
    ZoneOffsetTransition previous = rules.previousTransition(instant.plusNanos(1));
    ZoneOffsetTransition next = rules.nextTransition(instant);
    periodStart = previous == null ? Long.MIN_VALUE : Dates.toMicros(previous.getInstant());
    periodEnd = next == null ? Long.MAX_VALUE : Dates.toMicros(next.getInstant());
    offsetMicros = rules.getOffset(instant).getTotalSeconds() * Dates.MICROS_PER_SECOND;
  }
}
