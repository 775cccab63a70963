package io.lineal.functions.datetime;

import io.lineal.core.text.TextBuffer;
import io.lineal.core.time.Dates;
import io.lineal.core.time.ZoneConverter;
import io.lineal.core.type.PowersOfTen;
import io.lineal.functions.kernel.Slice;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A datetime pattern whose fields have fixed positions, such as {@code dd/MMM/yyyy:HH:mm:ss Z}. It
 * declines any value that is not in the common form, so it needs no error handling.
 */
final class FixedWidthPattern {
  private static final int YEAR = 0;
  private static final int MONTH = 1;
  private static final int DAY = 2;
  private static final int HOUR = 3;
  private static final int MINUTE = 4;
  private static final int SECOND = 5;
  private static final int FRACTION = 6;
  private static final int OFFSET_HOUR = 7;
  private static final int OFFSET_MINUTE = 8;
  private static final int[] DEFAULT_VALUES = {1970, 1, 1, 0, 0, 0, 0, 0, 0};
  private static final List<String> NUMERIC_TOKENS = List.of("yyyy", "MM", "dd", "HH", "mm", "ss");
  private static final byte[] MONTH_NAMES =
      "JanFebMarAprMayJunJulAugSepOctNovDec".getBytes(StandardCharsets.US_ASCII);

  private final int[] starts = new int[DEFAULT_VALUES.length];
  private final int[] widths = new int[DEFAULT_VALUES.length];
  private final int[] values = DEFAULT_VALUES.clone();

  /** The literal bytes, with zero at the positions of fields. */
  private final TextBuffer template = new TextBuffer(32);

  private int monthNameStart = -1;
  private int offsetSignIndex = -1;
  private int offsetSign;

  private FixedWidthPattern() {}

  /** Returns null if a token has no fixed width. */
  static @Nullable FixedWidthPattern compileTokens(List<String> tokens) {
    FixedWidthPattern pattern = new FixedWidthPattern();
    boolean hasRepeatedField =
        tokens.stream()
            .map(token -> token.charAt(0))
            .filter(Character::isLetter)
            .collect(Collectors.groupingBy(letter -> letter))
            .values()
            .stream()
            .anyMatch(uses -> uses.size() > 1);
    return !hasRepeatedField && tokens.stream().allMatch(pattern::addToken) ? pattern : null;
  }

  /** Returns false for a pattern with an offset, and for a year outside 0 to 9999. */
  boolean writeTime(long localMicros, TextBuffer output) {
    long date = Dates.splitDate(Dates.toEpochDay(localMicros));
    if (offsetSignIndex >= 0 || Dates.getYear(date) < 0 || Dates.getYear(date) > 9999) {
      return false;
    }
    long microsOfDay = Math.floorMod(localMicros, Dates.MICROS_PER_DAY);
    int secondOfDay = (int) (microsOfDay / Dates.MICROS_PER_SECOND);
    int start = output.getLength();
    output.appendBytes(template.getBytes(), 0, template.getLength());
    byte[] target = output.getBytes();
    writeField(YEAR, Dates.getYear(date), target, start);
    writeField(MONTH, Dates.getMonth(date), target, start);
    writeField(DAY, Dates.getDay(date), target, start);
    writeField(HOUR, secondOfDay / 3600, target, start);
    writeField(MINUTE, secondOfDay / 60 % 60, target, start);
    writeField(SECOND, secondOfDay % 60, target, start);
    if (widths[FRACTION] > 0) {
      writeField(
          FRACTION,
          (int) (microsOfDay % Dates.MICROS_PER_SECOND / getFractionUnit()),
          target,
          start);
    }
    if (monthNameStart >= 0) {
      System.arraycopy(
          MONTH_NAMES, 3 * (Dates.getMonth(date) - 1), target, start + monthNameStart, 3);
    }
    return true;
  }

  /** Returns whether the text is a valid time in the common form. */
  boolean scanText(Slice text) {
    if (text.getLength() != template.getLength() || !matchesLiterals(text.bytes, text.start)) {
      return false;
    }
    for (int field = 0; field < values.length; field++) {
      if (widths[field] > 0 && !scanField(field, text.bytes, text.start + starts[field])) {
        return false;
      }
    }
    if (monthNameStart >= 0) {
      values[MONTH] = findMonth(text.bytes, text.start + monthNameStart);
    }
    byte sign = offsetSignIndex < 0 ? (byte) '+' : text.bytes[text.start + offsetSignIndex];
    offsetSign = sign == '+' ? 1 : -1;
    return (sign == '+' || sign == '-')
        && Dates.isValidDate(values[YEAR], values[MONTH], values[DAY])
        && values[HOUR] < 24
        && values[MINUTE] < 60
        && values[SECOND] < 60
        && values[OFFSET_HOUR] < 18
        && values[OFFSET_MINUTE] < 60;
  }

  long getScannedInstant(ZoneConverter defaultZone, boolean ignoresOffset) {
    long seconds =
        Dates.toEpochDay(values[YEAR], values[MONTH], values[DAY]) * 86_400
            + values[HOUR] * 3600L
            + values[MINUTE] * 60L
            + values[SECOND];
    long localMicros = seconds * Dates.MICROS_PER_SECOND + values[FRACTION] * getFractionUnit();
    return offsetSignIndex < 0 || ignoresOffset
        ? defaultZone.toInstant(localMicros)
        : localMicros
            - offsetSign
                * (values[OFFSET_HOUR] * 60L + values[OFFSET_MINUTE])
                * Dates.MICROS_PER_MINUTE;
  }

  private boolean addToken(String token) {
    char first = token.charAt(0);
    if (NUMERIC_TOKENS.contains(token) || (first == 'S' && token.length() <= 6)) {
      addField(first == 'S' ? FRACTION : NUMERIC_TOKENS.indexOf(token), token.length());
    } else if (token.equals("MMM")) {
      monthNameStart = template.allocateBytes(3);
    } else if (offsetSignIndex < 0 && (token.equals("Z") || token.equals("XXX"))) {
      offsetSignIndex = template.allocateBytes(1);
      addField(OFFSET_HOUR, 2);
      template.appendString(first == 'X' ? ":" : "");
      addField(OFFSET_MINUTE, 2);
    } else if (token.matches("'[^'\\d]+'|[-/:., _]")) {
      template.appendString(token.replace("'", ""));
    } else {
      return false;
    }
    return true;
  }

  private void addField(int field, int width) {
    starts[field] = template.allocateBytes(width);
    widths[field] = width;
  }

  private long getFractionUnit() {
    return PowersOfTen.getPower(6 - widths[FRACTION]);
  }

  private void writeField(int field, int value, byte[] target, int start) {
    int first = start + starts[field];
    for (int i = first + widths[field] - 1; i >= first; i--) {
      target[i] = (byte) ('0' + value % 10);
      value /= 10;
    }
  }

  private boolean matchesLiterals(byte[] bytes, int start) {
    byte[] literals = template.getBytes();
    for (int i = 0; i < template.getLength(); i++) {
      if (literals[i] != 0 && literals[i] != bytes[start + i]) {
        return false;
      }
    }
    return true;
  }

  private boolean scanField(int field, byte[] bytes, int start) {
    int value = 0;
    for (int i = start; i < start + widths[field]; i++) {
      if (bytes[i] < '0' || bytes[i] > '9') {
        return false;
      }
      value = value * 10 + bytes[i] - '0';
    }
    values[field] = value;
    return true;
  }

  private static int findMonth(byte[] bytes, int start) {
    for (int i = 0; i < MONTH_NAMES.length; i += 3) {
      if (bytes[start] == MONTH_NAMES[i]
          && bytes[start + 1] == MONTH_NAMES[i + 1]
          && bytes[start + 2] == MONTH_NAMES[i + 2]) {
        return i / 3 + 1;
      }
    }
    return 0;
  }
}
