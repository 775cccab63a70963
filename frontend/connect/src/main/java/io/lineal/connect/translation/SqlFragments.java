package io.lineal.connect.translation;

import io.lineal.planner.parser.ScriptParser;
import io.lineal.planner.parser.SqlToken;
import io.lineal.planner.parser.Statement;
import io.lineal.planner.parser.Syntax;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlSelect;
import org.jspecify.annotations.Nullable;

/** Prepares SQL that a client has written for use inside a DataFrame plan. */
final class SqlFragments {
  /** An expression that can be an operand, and the names that its text gives it. */
  record Fragment(String expression, List<String> aliases) {}

  private SqlFragments() {}

  /** Replaces the markers {@code :name} and {@code ?} by expressions. */
  static String bindArguments(String sql, Map<String, String> named, List<String> positional) {
    if (named.isEmpty() && positional.isEmpty()) {
      return sql;
    }
    Iterator<String> remaining = positional.iterator();
    StringBuilder bound = new StringBuilder();
    int copiedLength = 0;
    List<SqlToken> tokens = SqlToken.listTokens(sql);
    for (int index = 0; index < tokens.size(); index++) {
      SqlToken token = tokens.get(index);
      if (token.text().equals("?") && remaining.hasNext()) {
        bound.append(sql, copiedLength, token.start()).append(remaining.next());
        copiedLength = token.getEnd();
      } else if (isNamedMarker(tokens, index) && named.containsKey(tokens.get(index + 1).text())) {
        SqlToken name = tokens.get(index + 1);
        bound.append(sql, copiedLength, token.start()).append(named.get(name.text()));
        copiedLength = name.getEnd();
      }
    }
    return bound.append(sql, copiedLength, sql.length()).toString();
  }

  /** The colon in {@code STRUCT<a:INT>} directly follows a name, and is no marker. */
  private static boolean isNamedMarker(List<SqlToken> tokens, int index) {
    SqlToken colon = tokens.get(index);
    return colon.text().equals(":")
        && index + 1 < tokens.size()
        && tokens.get(index + 1).start() == colon.getEnd()
        && (index == 0
            || tokens.get(index - 1).getEnd() < colon.start()
            || tokens.get(index - 1).findName() == null);
  }

  /** Returns {@code sql} in a form that parentheses can enclose, or null unless it is one query. */
  static @Nullable String findQuery(String sql) {
    List<Statement> statements = ScriptParser.parseScript(sql, Map.of());
    if (statements.size() != 1 || !(statements.getFirst() instanceof Statement.Query)) {
      return null;
    }
    StringBuilder query = new StringBuilder(sql);
    SqlToken.listTokens(sql).stream()
        .filter(SqlToken::isSemicolon)
        .forEach(token -> query.setCharAt(token.start(), ' '));
    return endComment(query.toString());
  }

  /** Parses the argument of {@code expr}, so that it cannot change the text around it. */
  static Fragment parseExpression(String text) {
    List<Statement> statements = ScriptParser.parseScript("SELECT\n" + text, Map.of());
    if (statements.size() != 1
        || !(statements.getFirst() instanceof Statement.Query(SqlSelect select))
        || select.getFrom() != null
        || select.getSelectList().size() != 1
        || !(Syntax.unwrap(select.getSelectList().getFirst()) instanceof Syntax.SelectItem item)) {
      throw Refusals.createInvalid("'%s' is not one expression".formatted(text));
    }
    if (item.expression() instanceof SqlIdentifier name && name.isStar()) {
      return new Fragment(endComment(text), List.of());
    }
    String expression =
        item.aliases().isEmpty() ? text : removeAliases(text, item.aliases().size());
    return new Fragment("(" + endComment(expression.strip()) + ")", item.aliases());
  }

  /** Removes a final {@code [AS] name} or {@code [AS] (name, ...)}. */
  private static String removeAliases(String text, int aliasCount) {
    List<SqlToken> tokens = SqlToken.listTokens(text);
    int index = tokens.size() - (tokens.getLast().text().equals(")") ? 2 * aliasCount + 1 : 1);
    return text.substring(
        0,
        tokens
            .get(tokens.get(index - 1).text().equalsIgnoreCase("AS") ? index - 1 : index)
            .start());
  }

  private static String endComment(String text) {
    return text.contains("--") ? text + "\n" : text;
  }
}
