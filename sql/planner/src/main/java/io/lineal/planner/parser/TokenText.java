package io.lineal.planner.parser;

import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Recovers the text of a range of tokens, so that it can be parsed again without the script. */
final class TokenText implements SparkGrammarConstants {
  private static final Pattern LINE_TERMINATOR = Pattern.compile("\r\n?|\n");

  private final String sql;
  private final int[] lineOffsets;

  TokenText(String sql) {
    this.sql = sql;
    lineOffsets =
        IntStream.concat(
                IntStream.of(0), LINE_TERMINATOR.matcher(sql).results().mapToInt(MatchResult::end))
            .toArray();
  }

  /** Keeps spaces and comments, and replaces each parameter by its value. */
  String getText(Token first, Token last) {
    StringBuilder text = new StringBuilder(formatToken(first));
    for (Token token = first; !token.equals(last); token = token.next) {
      text.append(sql, getEndOffset(token), getStartOffset(token.next))
          .append(formatToken(token.next));
    }
    return text.toString();
  }

  private String formatToken(Token token) {
    String original = sql.substring(getStartOffset(token), getEndOffset(token));
    if (!original.contains("${") && !original.startsWith(":")) {
      return original;
    }
    if (token.kind == STRING_VALUE) {
      return SqlText.quoteString(token.image);
    }
    if (token.kind == BACK_QUOTED_IDENTIFIER) {
      return SqlText.escapeParameters(token.image);
    }
    // In "1-${n}", a negative value would start a comment.
    return token.image.startsWith("-") ? " " + token.image : token.image;
  }

  int getOffset(int line, int column) {
    return lineOffsets[line - 1] + column - 1;
  }

  int getStartOffset(Token token) {
    return getOffset(token.beginLine, token.beginColumn);
  }

  int getEndOffset(Token token) {
    return lineOffsets[token.endLine - 1] + token.endColumn;
  }
}
