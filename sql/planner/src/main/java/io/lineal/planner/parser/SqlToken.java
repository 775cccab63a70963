package io.lineal.planner.parser;

import io.lineal.core.task.Cancellation;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A token of the engine's lexer, for code that divides or edits SQL without parsing it. Spaces and
 * comments are no tokens.
 *
 * @param start the offset of {@code text} in the SQL
 */
public record SqlToken(String text, int start) implements SparkGrammarConstants {

  /**
   * Never fails. An invalid character is a token, and so is the rest of {@code sql} from a comment,
   * string or quoted name that is not closed, so the parser sees it and reports the error.
   */
  public static List<SqlToken> listTokens(String sql) {
    List<SqlToken> tokens = new ArrayList<>();
    int offset = 0;
    while (offset < sql.length()) {
      Cancellation.checkCancelled();
      offset = scanTokens(sql, offset, tokens);
    }
    return tokens;
  }

  /** Returns the offset after the first invalid character, or the length of {@code sql}. */
  private static int scanTokens(String sql, int offset, List<SqlToken> tokens) {
    String rest = sql.substring(offset);
    SimpleCharStream input = TokenSource.createStream(rest);
    SparkGrammarTokenManager lexer = new SparkGrammarTokenManager(input, BQID);
    TokenText positions = new TokenText(rest);
    int end = 0;
    try {
      Token token = lexer.getNextToken();
      for (; !isEndOfTokens(token); token = lexer.getNextToken()) {
        int start = positions.getStartOffset(token);
        end = positions.getEndOffset(token);
        tokens.add(new SqlToken(rest.substring(start, end), offset + start));
      }
      if (token.kind == EOF && !TokenSource.isInComment(lexer)) {
        return sql.length();
      }
    } catch (TokenMgrError _) {
      int start = positions.getOffset(input.getBeginLine(), input.getBeginColumn());
      if (!TokenSource.isInComment(lexer) && rest.charAt(start) != '`') {
        tokens.add(new SqlToken(rest.substring(start, start + 1), offset + start));
        return offset + start + 1;
      }
    }
    String unclosed = rest.substring(end).stripLeading();
    tokens.add(new SqlToken(unclosed, sql.length() - unclosed.length()));
    return sql.length();
  }

  /** A quote is a token by itself only if its string is not closed. */
  private static boolean isEndOfTokens(Token token) {
    return token.kind == EOF || token.kind == QUOTE || token.kind == DOUBLE_QUOTE;
  }

  public int getEnd() {
    return start + text.length();
  }

  public boolean isSemicolon() {
    return text.equals(";");
  }

  /**
   * Returns a word or a quoted name without its quotes, in lower case; or null for other tokens.
   */
  public @Nullable String findName() {
    String name = text.toLowerCase(Locale.ROOT);
    if (name.length() > 1 && name.startsWith("`") && name.endsWith("`")) {
      return name.substring(1, name.length() - 1).replace("``", "`");
    }
    return name.chars().allMatch(Character::isJavaIdentifierPart) ? name : null;
  }
}
