package io.lineal.connect.translation;

import io.lineal.planner.parser.ScriptParser;
import io.lineal.planner.parser.Statement;
import io.lineal.planner.parser.Syntax;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlSelect;
import org.jspecify.annotations.Nullable;

/** Prepares SQL that a client has written for use inside a DataFrame plan. */
final class SqlFragments {
  /** Strings, quoted names and hints, which are kept; then comments, markers and separators. */
  private static final Pattern TOKEN =
      Pattern.compile(
          """
          (?<kept>\\b[rR]'[^']*+' | \\b[rR]"[^"]*+" | '(?:[^'\\\\]++|\\\\.)*+' | "(?:[^"\\\\]++|\\\\.)*+"
            | `[^`]*+` | /\\*.*?\\*/ | --[^\\n]*+ | ::)
          | (?<![\\w`]):(?<name>\\w+) | \\? | ;""",
          Pattern.COMMENTS | Pattern.DOTALL);

  private static final Pattern ALIAS =
      Pattern.compile("(?is)(\\bAS\\s*)?(\\b\\w+|`([^`]|``)+`|\\([^()]*\\))\\s*\\z");

  /** An expression that can be an operand, and the names that its text gives it. */
  record Fragment(String expression, List<String> aliases) {}

  private SqlFragments() {}

  /** Replaces the markers {@code :name} and {@code ?} by expressions. */
  static String bindArguments(String sql, Map<String, String> named, List<String> positional) {
    if (named.isEmpty() && positional.isEmpty()) {
      return sql;
    }
    Iterator<String> remaining = positional.iterator();
    return TOKEN
        .matcher(sql)
        .replaceAll(
            token -> {
              String value = token.group();
              if (token.group("name") != null) {
                value = named.getOrDefault(token.group("name"), value);
              } else if (value.equals("?") && remaining.hasNext()) {
                value = remaining.next();
              }
              return Matcher.quoteReplacement(value);
            });
  }

  /** Returns {@code sql} in a form that parentheses can enclose, or null unless it is one query. */
  static @Nullable String findQuery(String sql) {
    List<Statement> statements = ScriptParser.parseScript(sql, Map.of());
    if (statements.size() != 1 || !(statements.getFirst() instanceof Statement.Query)) {
      return null;
    }
    return endComment(
        TOKEN.matcher(sql).replaceAll(token -> token.group().equals(";") ? " " : "$0"));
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
    String expression = text;
    if (!item.aliases().isEmpty()) {
      String uncommented =
          TOKEN
              .matcher(text)
              .replaceAll(token -> token.group().matches("(?s)(--|/\\*).*") ? " " : "$0");
      expression = ALIAS.matcher(uncommented).replaceFirst("");
    }
    return new Fragment("(" + endComment(expression.strip()) + ")", item.aliases());
  }

  private static String endComment(String text) {
    return text.contains("--") ? text + "\n" : text;
  }
}
