package io.lineal.planner.parser;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.task.Cancellation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Refuses a parameter that is a string here, and means something else in Spark, which inserts its
 * text before parsing. With the value {@code 'DE','FR'}, {@code NOT IN (${countries})} excludes two
 * countries there, and would exclude none here.
 */
final class AmbiguousParameters {
  /** Spark computes 2013 from 2026-12-01, which no script intends. */
  private static final Pattern DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");

  private static final Pattern JOIN_KEYWORD =
      Pattern.compile("(?i)LEFT|RIGHT|FULL|SEMI|ANTI|NATURAL");
  private static final Set<String> JOIN_CONTINUATIONS =
      Set.of("join", "inner", "outer", "left", "right", "full", "semi", "anti");

  private record Substitution(Token token, String image, String sparkText) {}

  private final String sql;
  private final TokenText positions;
  private final Map<String, Substitution> substitutionsByImage = new LinkedHashMap<>();

  AmbiguousParameters(String sql, TokenText positions) {
    this.sql = sql;
    this.positions = positions;
  }

  /** Records that the parameter {@code token} becomes the string {@code value}. */
  void addUnquoted(Token token, String value) {
    if (!DATE.matcher(value).matches()) {
      addSubstitution(token, value);
    }
  }

  /**
   * Refuses the name {@code value} where Spark reads a join type. In {@code a ${type} JOIN b USING
   * (id)} it would be an alias of {@code a}, and the join an inner one.
   */
  void checkName(Token token, String value) {
    if (JOIN_KEYWORD.matcher(value).matches()
        && SqlToken.listTokens(sql.substring(positions.getEndOffset(token))).stream()
            .limit(1)
            .map(next -> next.text().toLowerCase(Locale.ROOT))
            .anyMatch(JOIN_CONTINUATIONS::contains)) {
      throw ScriptParser.createError(
          ErrorCode.SQL_UNSUPPORTED,
          token,
          "Spark would read the value in %s as a join type, but a parameter is data. Write the keyword in the statement"
              .formatted(token.image));
    }
  }

  /** Records that the literal {@code token} is {@code value} here, and {@code sparkText} there. */
  void addQuoted(Token token, String sparkText, String value) {
    if (!SqlToken.listTokens(sparkText).equals(List.of(new SqlToken(sparkText, 0)))
        || !StringEscapes.decodeLiteral(sparkText).equals(value)) {
      addSubstitution(token, sparkText);
    }
  }

  /** Spark runs a script only if all uses of a parameter are valid, so the first one decides. */
  private void addSubstitution(Token token, String sparkText) {
    substitutionsByImage.putIfAbsent(token.image, new Substitution(token, token.image, sparkText));
  }

  /** Throws if {@code isValidScript} holds with Spark's text in place of one recorded token. */
  void checkSubstitutions(Predicate<String> isValidScript) {
    for (Substitution substitution : substitutionsByImage.values()) {
      Cancellation.checkCancelled();
      Token token = substitution.token();
      if (isValidScript.test(
          sql.substring(0, positions.getStartOffset(token))
              + substitution.sparkText()
              + sql.substring(positions.getEndOffset(token)))) {
        throw ScriptParser.createError(
            ErrorCode.SQL_UNSUPPORTED,
            token,
            "Spark would read the value in %s as SQL, but a parameter is data. Write :name to use the value as one string, or array_contains(split(:name, ','), column) for a list such as DE,FR"
                .formatted(substitution.image()));
      }
    }
  }
}
