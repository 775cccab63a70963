package io.lineal.core.text;

import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.time.Dates;
import io.lineal.core.time.ZoneConverter;
import io.lineal.core.type.TypeKind;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Parses {@code [+-]yyyy[-m[-d[( |T)h[:m[:s[.fraction][zone]]]]]]}. A DATE ignores everything after
 * the day's separator, and a TIMESTAMP_NTZ ignores the zone.
 */
final class DateTimeParser extends TrimmingParser {
  private final TypeKind kind;
  private final ZoneConverter defaultZone;
  private final @Nullable Long currentMicros;
  private byte[] lastZoneText = new byte[0];
  private ZoneConverter lastZone;
  private byte[] text = new byte[0];
  private int position;
  private int limit;
  private boolean isMalformed;
  private boolean hasTimePrefix;

  /** With {@code currentMicros}, a time without a date is accepted as a time of that day. */
  DateTimeParser(TypeKind kind, ZoneId zone, @Nullable Long currentMicros) {
    this.kind = kind;
    this.currentMicros = currentMicros;
    defaultZone = new ZoneConverter(zone);
    lastZone = defaultZone;
  }

  @Override
  public boolean appendValue(byte[] bytes, int start, int end, ColumnBuilder builder) {
    // Spark accepts no whitespace before the T of a time without a date.
    hasTimePrefix = start < end && bytes[start] == 'T';
    return super.appendValue(bytes, start, end, builder);
  }

  @Override
  boolean appendTrimmed(byte[] bytes, int start, int end, ColumnBuilder builder) {
    text = bytes;
    position = skipSign(bytes, start);
    limit = end;
    isMalformed = false;
    long year = readNumber(4, kind == TypeKind.DATE ? 7 : 6) * (bytes[start] == '-' ? -1L : 1L);
    int month = skipCharacter('-') ? readNumber(1, 2) : 1;
    boolean hasDay = skipCharacter('-');
    int day = hasDay ? readNumber(1, 2) : 1;
    boolean hasTime = hasDay && (skipCharacter(' ') || skipCharacter('T'));
    if (isMalformed || !Dates.isValidDate(year, month, day) || (!hasTime && position < end)) {
      return currentMicros != null && appendTimeOfDay(start, currentMicros, builder);
    }
    long epochDay = Dates.toEpochDay(year, month, day);
    if (kind == TypeKind.DATE) {
      return epochDay == (int) epochDay && appendLong(builder, epochDay);
    }
    long timeMicros = hasTime ? readTime() : 0;
    try {
      long localMicros =
          Math.addExact(Math.multiplyExact(epochDay, Dates.MICROS_PER_DAY), timeMicros);
      ZoneConverter zone = isMalformed || position == end ? defaultZone : readZone();
      return !isMalformed
          && appendLong(
              builder, kind == TypeKind.TIMESTAMP ? zone.toInstant(localMicros) : localMicros);
    } catch (DateTimeException | ArithmeticException e) {
      return false;
    }
  }

  private boolean appendTimeOfDay(int start, long nowMicros, ColumnBuilder builder) {
    position = start;
    isMalformed = false;
    boolean hasPrefix = hasTimePrefix && skipCharacter('T');
    long timeMicros = readTime();
    if (isMalformed || (!hasPrefix && position - start <= 2)) {
      return false;
    }
    try {
      ZoneConverter zone = position == limit ? defaultZone : readZone();
      long midnight = Dates.toEpochDay(zone.toLocal(nowMicros)) * Dates.MICROS_PER_DAY;
      return appendLong(builder, zone.toInstant(midnight + timeMicros));
    } catch (DateTimeException e) {
      return false;
    }
  }

  private long readTime() {
    int hour = readNumber(1, 2);
    int minute = skipCharacter(':') ? readNumber(1, 2) : 0;
    boolean hasSecond = skipCharacter(':');
    int second = hasSecond ? readNumber(1, 2) : 0;
    long micros = 0;
    if (hasSecond && skipCharacter('.')) {
      for (int unit = 100_000; position < limit && isDigit(text[position]); unit /= 10) {
        micros += (long) (text[position++] - '0') * unit;
      }
    }
    isMalformed |= hour > 23 || minute > 59 || second > 59 || (!hasSecond && position < limit);
    return (hour * 3600L + minute * 60L + second) * Dates.MICROS_PER_SECOND + micros;
  }

  private ZoneConverter readZone() {
    if (!Arrays.equals(text, position, limit, lastZoneText, 0, lastZoneText.length)) {
      String name = new String(text, position, limit - position, StandardCharsets.UTF_8);
      lastZone = new ZoneConverter(ZoneConverter.parseZone(name.strip()));
      lastZoneText = Arrays.copyOfRange(text, position, limit);
    }
    return lastZone;
  }

  private int readNumber(int minimumDigitCount, int maximumDigitCount) {
    int start = position;
    int index = start;
    int value = 0;
    while (index < limit && isDigit(text[index])) {
      value = value * 10 + text[index++] - '0';
    }
    position = index;
    isMalformed |= index - start < minimumDigitCount || index - start > maximumDigitCount;
    return value;
  }

  private boolean skipCharacter(char expected) {
    if (position < limit && text[position] == expected) {
      position++;
      return true;
    }
    return false;
  }
}
