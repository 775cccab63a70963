package io.lineal.cli.shell;

import io.lineal.planner.parser.SqlToken;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Divides the user's text at the semicolons outside strings, quoted names and comments. */
public final class StatementSplitter {
  /** {@code remainder} follows the last semicolon, and is empty if it has only comments. */
  record Split(List<String> statements, String remainder) {}

  static final Pattern EXIT = Pattern.compile("(?i)\\s*(exit|quit)\\s*;?\\s*");

  private StatementSplitter() {}

  /** Returns the statements before any EXIT. The last one needs no semicolon. */
  public static List<String> listStatements(String text) {
    Split split = splitText(text);
    return Stream.concat(split.statements().stream(), Stream.of(split.remainder()))
        .filter(sql -> !sql.isEmpty())
        .takeWhile(sql -> !EXIT.matcher(sql).matches())
        .toList();
  }

  static Split splitText(String text) {
    List<String> statements = new ArrayList<>();
    int startIndex = -1;
    for (SqlToken token : SqlToken.listTokens(text)) {
      if (token.isSemicolon()) {
        if (startIndex >= 0) {
          statements.add(text.substring(startIndex, token.start()));
        }
        startIndex = -1;
      } else if (startIndex < 0) {
        startIndex = token.start();
      }
    }
    return new Split(statements, startIndex < 0 ? "" : text.substring(startIndex));
  }
}
