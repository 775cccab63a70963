package io.lineal.planner.parser;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decodes the escape sequences of a Spark SQL string literal. */
final class StringEscapes {
  private static final Pattern ESCAPE =
      Pattern.compile(
          "\\\\(u\\p{XDigit}{4}|U(?:000\\p{XDigit}|0010)\\p{XDigit}{4}|[01][0-7]{2}|.)|''|\"\"",
          Pattern.DOTALL);

  private StringEscapes() {}

  /** Returns the value of {@code literal}, which includes its quotes. */
  static String decodeLiteral(String literal) {
    String quote = literal.substring(0, 1);
    return ESCAPE
        .matcher(literal.substring(1, literal.length() - 1))
        .replaceAll(
            match ->
                match.group(1) == null
                    ? match.group().replace(quote + quote, quote)
                    : Matcher.quoteReplacement(decodeEscape(match.group(1))));
  }

  private static String decodeEscape(String escape) {
    if (escape.codePointCount(0, escape.length()) > 1) {
      return Character.toString(
          Character.isDigit(escape.charAt(0))
              ? Integer.parseInt(escape, 8)
              : Integer.parseInt(escape.substring(1), 16));
    }
    return switch (escape) {
      case "0" -> "\0";
      case "b" -> "\b";
      case "n" -> "\n";
      case "r" -> "\r";
      case "t" -> "\t";
      case "Z" -> "\032";
      // The backslash stays, because LIKE interprets it.
      case "%", "_" -> "\\" + escape;
      default -> escape;
    };
  }
}
