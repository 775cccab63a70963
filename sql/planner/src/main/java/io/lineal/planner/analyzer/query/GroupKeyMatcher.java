package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.plan.PythonFunction;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.sql.SqlNode;

/**
 * Recognizes a repetition of a GROUP BY key by its syntax tree. After analysis it is too late if
 * the key is a constant, which has been folded, or if HAVING has resolved one of its names to an
 * alias.
 */
final class GroupKeyMatcher {
  private final CanonicalSyntax syntax;
  private final Grouping grouping;
  private final Map<Object, SqlNode> keysByForm;
  private final boolean nullableKeys;
  private final Map<List<Object>, ColumnReference> constantColumns = new HashMap<>();
  private final Set<Expression> foldedKeys = new HashSet<>();
  private final Map<Expression, Object> formsByValue;
  private final boolean matchesConstants;
  private final Map<Expression, SqlNode> unmatchedFoldedValues = new LinkedHashMap<>();

  /** {@code nullableKeys} says that a grouping set can omit a key. */
  GroupKeyMatcher(Scope scope, Grouping grouping, List<SqlNode> keys, boolean nullableKeys) {
    syntax = new CanonicalSyntax(scope);
    this.grouping = grouping;
    keysByForm = Lists.zipToMap(Lists.map(keys, syntax::getForm), keys);
    this.nullableKeys = nullableKeys;
    formsByValue = new HashMap<>();
    matchesConstants = true;
  }

  private GroupKeyMatcher(GroupKeyMatcher original) {
    syntax = original.syntax;
    grouping = original.grouping;
    keysByForm = original.keysByForm;
    nullableKeys = original.nullableKeys;
    formsByValue = original.formsByValue;
    matchesConstants = false;
  }

  /** In the arguments of a window function, a constant keeps its value in every grouping set. */
  GroupKeyMatcher excludeConstants() {
    return new GroupKeyMatcher(this);
  }

  boolean matchesKey(SqlNode node) {
    return keysByForm.containsKey(syntax.getForm(node));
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
    ExpressionAnalyzer keyAnalyzer = analyzer.withClause(keyClause);
    Expression written = keyAnalyzer.analyzeExpression(node);
    Expression value =
        written instanceof Literal ? written : unifyWithKey(node, written, keyAnalyzer);
    if (nullableKeys && matchesConstants && value instanceof Literal) {
      if (isFolded(node, value)) {
        foldedKeys.add(value);
      }
      // A literal would keep its value in the grouping sets that omit it.
      return constantColumns.computeIfAbsent(
          List.of(syntax.getForm(node), value), _ -> analyzer.builder().deferColumn(value));
    }
    return grouping.hasKeys() && !grouping.isKey(value)
        ? analyzer.withClause(clause).analyzeExpression(node)
        : value;
  }

  /** Gives all spellings of a key one value, which the aggregation then replaces by its column. */
  private Expression unifyWithKey(SqlNode node, Expression value, ExpressionAnalyzer analyzer) {
    Object form = syntax.getForm(node);
    SqlNode keyNode = Objects.requireNonNull(keysByForm.get(form));
    Expression key = keyNode.equals(node) ? value : analyzer.analyzeExpression(keyNode);
    if (PythonFunction.hasImmovableCall(value)
        || !key.type().equals(value.type())
        || !Expressions.getColumns(key).equals(Expressions.getColumns(value))) {
      return value;
    }
    if (nullableKeys && !form.equals(formsByValue.computeIfAbsent(key, _ -> form))) {
      throw SqlErrors.createUnsupported(
          node, "A key of grouping sets that equals another key but is written differently");
    }
    return key;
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
                "This constant equals a key of the grouping sets that is written differently; write it like the key, or use a literal for an unrelated value");
          }
        });
  }

  private static boolean isFolded(SqlNode node, Expression value) {
    return value instanceof Literal && !(Syntax.unwrap(node) instanceof Syntax.Constant);
  }
}
