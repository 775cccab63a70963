package io.lineal.planner.parser;

import com.google.common.base.CharMatcher;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * SQL with a question mark for each character of its strings, numbers and comments, so that lines
 * and columns stay valid.
 *
 * @param values the masked strings and numbers
 * @param quotedNames the unmasked names in backticks, by the offset of the first backtick
 */
public record LiteralMask(String text, Set<String> values, Map<Integer, String> quotedNames) {
  private static final Pattern NUMBER = Pattern.compile("\\.?\\d.*");
  private static final Pattern SHORT_NUMBER = Pattern.compile("-?\\d{1,3}");

  /** A number under 1,000 identifies nobody, and is in names such as {@code count(1)}. */
  public static boolean isShortNumber(String text) {
    return SHORT_NUMBER.matcher(text).matches();
  }

  /** Returns whether {@code sql} has a string, a comment, or a number that is not short. */
  public static boolean hasValues(String sql) {
    LiteralMask mask = maskSql(sql);
    return sql.contains("--")
        || sql.contains("/*")
        || mask.values().stream().anyMatch(value -> !value.isBlank() && !isShortNumber(value));
  }

  public static LiteralMask maskSql(String sql) {
    return maskSql(sql, Set.of());
  }

  /**
   * Only tokens that are known to be no literals are kept, so a lexical error masks the rest.
   *
   * @param literalNameOffsets of the quoted names to mask too
   */
  public static LiteralMask maskSql(String sql, Set<Integer> literalNameOffsets) {
    Map<Integer, String> quotedNames = new HashMap<>();
    char[] masked = sql.toCharArray();
    for (int index = 0; index < masked.length; index++) {
      masked[index] = Character.isWhitespace(masked[index]) ? masked[index] : '?';
    }
    Set<String> values = new HashSet<>();
    SimpleCharStream input =
        new SimpleCharStream(
            new StringReader(sql.replaceFirst("^\\uFEFF", " ")), 1, 1, sql.length() + 2);
    input.setTabSize(1);
    SparkGrammarTokenManager lexer =
        new SparkGrammarTokenManager(input, SparkGrammarConstants.BQID);
    TokenText positions = new TokenText(sql);
    // The value of SET has no quotes. It starts after "=", and ends with the statement.
    List<Token> statement = new ArrayList<>();
    boolean isSetValue = false;
    try {
      for (Token token = lexer.getNextToken();
          token.kind != SparkGrammarConstants.EOF;
          token = lexer.getNextToken()) {
        int start = positions.getStartOffset(token);
        int end = positions.getEndOffset(token);
        String image = sql.substring(start, end);
        int quoteIndex =
            !image.startsWith("`") ? findQuote(image) : literalNameOffsets.contains(start) ? 0 : -1;
        isSetValue &= token.kind != SparkGrammarConstants.SEMICOLON;
        if (quoteIndex == image.length() - 1) {
          break;
        } else if (isSetValue) {
          values.add(image);
        } else if (quoteIndex >= 0) {
          masked[start + quoteIndex] = image.charAt(quoteIndex);
          masked[end - 1] = image.charAt(quoteIndex);
          values.add(image.substring(quoteIndex + 1, image.length() - 1));
        } else if (NUMBER.matcher(image).matches()) {
          values.add(image);
        } else if (token.kind != SparkGrammarConstants.CONTINUED_COMMENT) {
          sql.getChars(start, end, masked, start);
          if (image.length() > 1 && image.startsWith("`")) {
            quotedNames.put(start, image.substring(1, image.length() - 1).replace("``", "`"));
          }
        }
        if (token.kind == SparkGrammarConstants.SEMICOLON) {
          statement.clear();
        } else if (statement.size() < 2) {
          statement.add(token);
        }
        isSetValue |= token.kind == SparkGrammarConstants.EQ && assignsSetting(statement);
      }
    } catch (TokenMgrError _) {
      // The rest stays masked.
    }
    return new LiteralMask(new String(masked), values, quotedNames);
  }

  /** {@code tokens} are the first two of a statement. */
  private static boolean assignsSetting(List<Token> tokens) {
    return tokens.getFirst().kind == SparkGrammarConstants.SET
        && !SetStatements.isVariableKeyword(tokens.getLast());
  }

  private static int findQuote(String image) {
    return CharMatcher.anyOf("'\"").indexIn(image);
  }
}
