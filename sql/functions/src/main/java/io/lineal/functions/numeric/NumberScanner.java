package io.lineal.functions.numeric;

import io.lineal.functions.kernel.RowErrors;
import io.lineal.functions.numeric.NumberPattern.Sign;
import java.math.BigDecimal;
import java.util.List;

/** Reads one number in a {@link NumberPattern}. Whitespace among its digits is ignored. */
final class NumberScanner {
  private final String text;
  private final NumberPattern pattern;
  private int position;

  NumberScanner(String text, NumberPattern pattern) {
    this.text = text;
    this.pattern = pattern;
  }

  BigDecimal readNumber() {
    boolean isNegative =
        pattern.sign() == Sign.PR ? skipCharacter('<') : !pattern.isSignTrailing() && readSign();
    requireMatch(!pattern.hasDollar() || skipCharacter('$'));
    String integer = readDigits(pattern.groups(), true);
    String fraction =
        pattern.hasPoint() && skipCharacter('.') && !pattern.fraction().isEmpty()
            ? readDigits(List.of(pattern.fraction()), false)
            : "";
    if (pattern.sign() == Sign.PR) {
      requireMatch(!isNegative || skipCharacter('>'));
    } else if (pattern.isSignTrailing()) {
      isNegative = readSign();
    }
    requireMatch(position == text.length() && !(integer + fraction).isEmpty());
    BigDecimal value =
        new BigDecimal("0" + integer + "." + fraction).setScale(pattern.fraction().length());
    return isNegative ? value.negate() : value;
  }

  /** Returns whether there is a minus sign. */
  private boolean readSign() {
    return pattern.sign() != Sign.NONE
        && !(pattern.sign() == Sign.S && skipCharacter('+'))
        && skipCharacter('-');
  }

  /** Groups are matched from the right. Before the point, one that starts with 0 must be full. */
  private String readDigits(List<String> groups, boolean isInteger) {
    if (groups.isEmpty()) {
      return "";
    }
    StringBuilder digits = new StringBuilder();
    for (; position < text.length(); position++) {
      char character = text.charAt(position);
      if (character == ',' || Character.isDigit(character)) {
        digits.append(character);
      } else if (!Character.isWhitespace(character)) {
        break;
      }
    }
    String[] actual = digits.toString().split(",", -1);
    requireMatch(actual.length <= groups.size());
    for (int i = 1; i <= groups.size(); i++) {
      String group = groups.get(groups.size() - i);
      int length = i <= actual.length ? actual[actual.length - i].length() : 0;
      boolean mustBeFull = isInteger && group.startsWith("0");
      requireMatch(mustBeFull ? length == group.length() : length <= group.length());
    }
    return String.join("", actual);
  }

  private boolean skipCharacter(char expected) {
    boolean isPresent = position < text.length() && text.charAt(position) == expected;
    position += isPresent ? 1 : 0;
    return isPresent;
  }

  private static void requireMatch(boolean matches) {
    if (!matches) {
      throw RowErrors.createInvalidArgument(
          "the text does not match the format. Use try_to_number to get NULL instead");
    }
  }
}
