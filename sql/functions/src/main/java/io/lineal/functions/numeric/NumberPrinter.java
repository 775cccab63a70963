package io.lineal.functions.numeric;

import io.lineal.functions.numeric.NumberPattern.Sign;
import java.math.BigDecimal;

/**
 * Writes a number in a {@link NumberPattern}. One that does not fit has {@code #} as its digits.
 */
final class NumberPrinter {
  private NumberPrinter() {}

  static String formatNumber(BigDecimal value, NumberPattern pattern) {
    boolean isNegative = value.signum() < 0;
    String[] parts = value.abs().stripTrailingZeros().toPlainString().split("\\.", -1);
    String integer = parts[0].equals("0") ? "" : parts[0];
    String fraction = parts.length > 1 ? parts[1] : "";
    int integerPadding = pattern.getIntegerDigitCount() - integer.length();
    int fractionPadding = pattern.fraction().length() - fraction.length();
    boolean fits = integerPadding >= 0 && fractionPadding >= 0;

    StringBuilder text = new StringBuilder();
    String sign = isNegative ? "-" : pattern.sign() == Sign.S ? "+" : " ";
    if (pattern.sign() == Sign.PR) {
      text.append(isNegative ? "<" : "");
    } else if (pattern.sign() != Sign.NONE && !pattern.isSignTrailing()) {
      text.append(sign);
    }
    text.append(pattern.hasDollar() ? "$" : "");
    appendGroups(
        text,
        fits ? " ".repeat(integerPadding) + integer : "#".repeat(pattern.getIntegerDigitCount()),
        pattern);
    if (pattern.hasPoint()) {
      if (endsWithAny(text, " ")) {
        text.setCharAt(text.length() - 1, '0');
      }
      text.append(pattern.fraction().isEmpty() ? " " : ".");
      text.append(
          fits ? fraction + "0".repeat(fractionPadding) : "#".repeat(pattern.fraction().length()));
    }
    if (pattern.sign() == Sign.PR) {
      insertBeforeSpaces(text, isNegative ? ">" : "  ");
    } else if (pattern.isSignTrailing()) {
      insertBeforeSpaces(text, sign);
    }
    return text.toString();
  }

  /** A group that starts with 0 is padded with zeros, and any other with spaces. */
  private static void appendGroups(StringBuilder text, String digits, NumberPattern pattern) {
    int index = 0;
    for (String group : pattern.groups()) {
      if (index > 0) {
        appendCharacter(text, endsWithAny(text, "0123456789") ? ',' : ' ');
      }
      for (int end = index + group.length(); index < end; index++) {
        char digit = digits.charAt(index);
        appendCharacter(text, digit == ' ' && group.startsWith("0") ? '0' : digit);
      }
    }
  }

  /** A leading sign stays next to the digits. */
  private static void appendCharacter(StringBuilder text, char character) {
    text.insert(text.length() - (character == ' ' && endsWithAny(text, "+-<") ? 1 : 0), character);
  }

  private static void insertBeforeSpaces(StringBuilder text, String sign) {
    text.insert(text.toString().stripTrailing().length(), sign);
  }

  private static boolean endsWithAny(StringBuilder text, String characters) {
    return !text.isEmpty() && characters.indexOf(text.charAt(text.length() - 1)) >= 0;
  }
}
