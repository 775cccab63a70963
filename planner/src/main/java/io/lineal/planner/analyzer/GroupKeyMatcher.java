package io.lineal.planner.analyzer;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.plan.Expression.Literal;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.calcite.sql.SqlNode;

/**
 * Recognizes a repetition of a GROUP BY key by its text. After analysis it is too late if the key
 * is a constant, which has been folded, or if HAVING has resolved one of its names to an alias.
 */
final class GroupKeyMatcher {
  /** Qualifiers, spaces, quotes and parentheses. A match is confirmed by the analyzed value. */
  private static final Pattern IGNORED_TEXT = Pattern.compile("\\b\\w++`?\\.|[\\s'\"`()]");

  private final QueryContext context;
  private final Grouping grouping;
  private final Set<Object> keyTexts;
  private final boolean nullableKeys;
  private final Map<List<Object>, ColumnReference> constantColumns = new HashMap<>();
  private final Set<Expression> foldedKeys = new HashSet<>();
  private final Map<Expression, SqlNode> unmatchedFoldedValues = new LinkedHashMap<>();

  /** {@code nullableKeys} says that there are several grouping sets. */
  GroupKeyMatcher(
      QueryContext context, Grouping grouping, List<SqlNode> keys, boolean nullableKeys) {
    this.context = context;
    this.grouping = grouping;
    keyTexts = Set.copyOf(Lists.map(keys, this::normalizeText));
    this.nullableKeys = nullableKeys;
  }

  boolean matchesKey(SqlNode node) {
    return (nullableKeys || grouping.hasKeys()) && keyTexts.contains(normalizeText(node));
  }

  boolean matchesNullableKey(SqlNode node) {
    return nullableKeys && matchesKey(node);
  }

  Expression analyzeKey(SqlNode node, ExpressionAnalyzer analyzer) {
    Clause clause = analyzer.clause().withKeyMatcher(null);
    Clause.Aliases inputFirst =
        (name, inputColumn, reference) ->
            analyzer.scope().listMatches(null, name).size() == 1
                ? inputColumn.get().orElseThrow()
                : clause.aliases().resolveName(name, inputColumn, reference);
    LambdaScope scope = LambdaScope.getScope(clause);
    Clause keyClause =
        clause.withAliases(new LambdaScope(scope.parameters(), scope.nextId(), inputFirst));
    Expression value = analyzer.withClause(keyClause).analyzeExpression(node);
    if (nullableKeys && value instanceof Literal) {
      if (isFolded(node, value)) {
        foldedKeys.add(value);
      }
      // A literal would keep its value in the grouping sets that omit it.
      return constantColumns.computeIfAbsent(
          List.of(normalizeText(node), value), _ -> analyzer.builder().deferColumn(value));
    }
    return grouping.hasKeys() && !grouping.isKey(value)
        ? analyzer.withClause(clause).analyzeExpression(node)
        : value;
  }

  /** Returns {@code value}, the analyzed form of a {@code node} that matches no key. */
  Expression recordUnmatched(SqlNode node, Expression value) {
    if (isFolded(node, value)) {
      unmatchedFoldedValues.putIfAbsent(value, node);
    }
    return value;
  }

  /** After folding, another spelling of a key cannot be told from an unrelated, equal constant. */
  void refuseAmbiguousConstants() {
    unmatchedFoldedValues.forEach(
        (value, node) -> {
          if (foldedKeys.contains(value)) {
            throw SqlErrors.createInvalid(
                node,
                "This constant equals a key of the grouping sets that is written differently; use the key's text, or a literal for an unrelated value");
          }
        });
  }

  private static boolean isFolded(SqlNode node, Expression value) {
    return value instanceof Literal && !(Syntax.unwrap(node) instanceof Syntax.Constant);
  }

  private Object normalizeText(SqlNode node) {
    if (Syntax.unwrap(node) instanceof Syntax.Constant constant) {
      return constant;
    }
    String text =
        context
            .source()
            .getText(SqlErrors.getPosition(node))
            .replace("==", "=")
            .replace("!=", "<>");
    char[] characters =
        IGNORED_TEXT.matcher(text).replaceAll("").toLowerCase(Locale.ROOT).toCharArray();
    // The operands of a commutative operator may be in either order.
    Arrays.sort(characters);
    return new String(characters);
  }
}
