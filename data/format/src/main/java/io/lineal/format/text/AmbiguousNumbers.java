package io.lineal.format.text;

import io.lineal.core.type.TypeKind;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** Recognizes text that the parsers of numbers accept, although they would change its meaning. */
public final class AmbiguousNumbers {
  /** Every integer of up to this many digits is a DOUBLE. */
  private static final int MAX_EXACT_DIGITS = 15;

  /** No number of up to this many digits overflows a FLOAT. */
  private static final int MAX_FINITE_DIGITS = 38;

  private static final int MIN_PHONE_DIGITS = 8;

  private static final Pattern GROUPED_INTEGER = Pattern.compile("[+-]?[1-9]\\d{0,2}\\.\\d{3}");

  private AmbiguousNumbers() {}

  /**
   * Returns whether an inferred column of {@code kind} may hold the text: not a code such as 007, a
   * phone number, or an integer that a DOUBLE would round.
   */
  static boolean isInferable(byte[] bytes, int textStart, int textEnd, TypeKind kind) {
    int end = trimEnd(bytes, textStart, textEnd);
    int start = trimStart(bytes, textStart, end);
    if (end - start < 2) {
      return true;
    }
    // A signed fraction such as -05.5 is a padded number, not a code.
    boolean isSignedInteger =
        (bytes[start] == '-' || bytes[start] == '+') && areDigits(bytes, start + 1, end);
    int digitStart = isSignedInteger ? start + 1 : start;
    if ((bytes[digitStart] == '0' && digitStart + 1 < end && isDigit(bytes[digitStart + 1]))
        || (bytes[start] == '+'
            && end - start > MIN_PHONE_DIGITS
            && areDigits(bytes, start + 1, end))) {
      return false;
    }
    return kind != TypeKind.DOUBLE || !isRoundedInteger(bytes, start, end);
  }

  /** Returns whether the text is an integer that neither is a DOUBLE nor is how one is printed. */
  public static boolean isRoundedInteger(byte[] bytes, int start, int end) {
    if (end - start <= MAX_EXACT_DIGITS
        || !areDigits(bytes, bytes[start] == '-' ? start + 1 : start, end)) {
      return false;
    }
    String text = decodeText(bytes, start, end);
    double rounded = Double.parseDouble(text);
    if (Double.isInfinite(rounded)) {
      return true;
    }
    BigDecimal exact = new BigDecimal(text);
    return exact.compareTo(new BigDecimal(rounded)) != 0
        && exact.compareTo(BigDecimal.valueOf(rounded)) != 0;
  }

  /** Returns whether the text's point can also separate thousands, as in 1.234. */
  static boolean mayBeGroupedInteger(byte[] bytes, int textStart, int textEnd) {
    int end = trimEnd(bytes, textStart, textEnd);
    int start = trimStart(bytes, textStart, end);
    return end - start > 4
        && bytes[end - 4] == '.'
        && GROUPED_INTEGER.matcher(decodeText(bytes, start, end)).matches();
  }

  /** Returns false for Java's syntax, such as 30d or 0x1p3, and for a value that overflows. */
  static boolean fitsFloatingPoint(byte[] bytes, int start, int end, TypeKind kind) {
    boolean hasDigit = false;
    boolean hasExponent = false;
    boolean hasOtherLetter = false;
    for (int i = start; i < end; i++) {
      hasDigit |= isDigit(bytes[i]);
      if (bytes[i] > '9') {
        hasExponent |= (bytes[i] | 0x20) == 'e';
        hasOtherLetter |= (bytes[i] | 0x20) != 'e';
      }
    }
    if (hasOtherLetter || !hasDigit) {
      return !hasDigit;
    }
    try {
      return (!hasExponent && end - start <= MAX_FINITE_DIGITS)
          || Double.isFinite(
              kind == TypeKind.FLOAT
                  ? Float.parseFloat(decodeText(bytes, start, end))
                  : Double.parseDouble(decodeText(bytes, start, end)));
    } catch (NumberFormatException e) {
      return false;
    }
  }

  private static int trimStart(byte[] bytes, int start, int end) {
    int index = start;
    while (index < end && isPadding(bytes[index])) {
      index++;
    }
    return index;
  }

  private static int trimEnd(byte[] bytes, int start, int end) {
    int index = end;
    while (start < index && isPadding(bytes[index - 1])) {
      index--;
    }
    return index;
  }

  /** The parsers of numbers ignore spaces and control characters at both ends. */
  private static boolean isPadding(byte character) {
    return (character >= 0 && character <= ' ') || character == 0x7F;
  }

  static boolean areDigits(byte[] bytes, int start, int end) {
    int index = start;
    while (index < end && isDigit(bytes[index])) {
      index++;
    }
    return index == end;
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }

  private static String decodeText(byte[] bytes, int start, int end) {
    return new String(bytes, start, end - start, StandardCharsets.ISO_8859_1);
  }
}
