package io.lineal.planner.analyzer.query;

import com.google.common.collect.ImmutableMultiset;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.Syntax;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;

/**
 * Gives equal forms to the syntax trees that Spark treats as the same expression: those that differ
 * in qualifiers, the order and nesting of commutative operands, or the direction of a comparison.
 * Constants are not folded, so {@code 1 + 1} and {@code 2} have different forms.
 */
final class CanonicalSyntax {
  /** {@code operands} is a multiset if their order has no meaning, and otherwise a list. */
  private record Operation(Object operator, Object operands) {}

  private static final Set<String> ASSOCIATIVE =
      Set.of("+", "*", "&", "|", "^", "and", "or", "greatest", "least");
  private static final Map<String, String> NEGATIONS = Map.of("<", "<=", "<=", "<");

  private final Scope scope;
  private final IdentityHashMap<SqlNode, Object> forms = new IdentityHashMap<>();

  CanonicalSyntax(Scope scope) {
    this.scope = scope;
  }

  Object getForm(SqlNode node) {
    Object form = forms.get(node);
    if (form == null) {
      form = createForm(node);
      forms.put(node, form);
    }
    return form;
  }

  private Object createForm(SqlNode node) {
    return switch (Syntax.unwrap(node)) {
      case Syntax.Constant constant -> constant;
      case Syntax.Cast cast ->
          new Operation(List.of(cast.type(), cast.nullOnError()), getForm(cast.operand()));
      case Syntax.Case cases ->
          new Operation(
              SqlKind.CASE,
              List.of(
                  getOptionalForm(cases.operand()),
                  Lists.map(cases.conditions(), this::getForm),
                  Lists.map(cases.results(), this::getForm),
                  getOptionalForm(cases.defaultResult())));
      case Syntax.FunctionCall call when call.isPlain() ->
          createOperation(call.name(), Lists.map(call.arguments(), this::getForm));
      case Syntax.Lambda lambda -> new Operation(lambda.parameters(), getForm(lambda.body()));
      case Syntax.SelectItem item -> new Operation(item.aliases(), getForm(item.expression()));
      case null, default ->
          switch (node) {
            case SqlIdentifier identifier -> resolveName(identifier.names);
            case SqlNodeList candidates ->
                ImmutableMultiset.copyOf(Lists.map(candidates, this::getForm));
            case SqlCall call when !call.isA(SqlKind.QUERY) -> createOperatorForm(call);
            // A subquery or an aggregate call equals only itself.
            default -> node;
          };
    };
  }

  private List<Object> getOptionalForm(@Nullable SqlNode node) {
    return node == null ? List.of() : List.of(getForm(node));
  }

  private Object createOperatorForm(SqlCall call) {
    boolean chain = call.getKind() == SqlKind.AND || call.getKind() == SqlKind.OR;
    List<Object> operands =
        Lists.map(
            chain ? OperatorAnalyzer.flattenOperands(call, call.getKind()) : call.getOperandList(),
            this::getForm);
    return call.getKind() == SqlKind.NOT_EQUALS
        ? createOperation("not", List.of(createOperation("=", operands)))
        : createOperation(call.getOperator().getName().toLowerCase(Locale.ROOT), operands);
  }

  private static Object createOperation(String operator, List<?> operands) {
    if (ASSOCIATIVE.contains(operator)) {
      List<Object> flattened = new ArrayList<>();
      for (Object operand : operands) {
        flattened.addAll(
            operand instanceof Operation(Object inner, ImmutableMultiset<?> nested)
                    && inner.equals(operator)
                ? nested
                : List.of(operand));
      }
      return new Operation(operator, ImmutableMultiset.copyOf(flattened));
    }
    return switch (operator) {
      case "=", "is not distinct from" ->
          new Operation(operator, ImmutableMultiset.copyOf(operands));
      case ">", ">=" -> new Operation(operator.replace('>', '<'), operands.reversed());
      case "not" ->
          operands.size() == 1
                  && operands.getFirst() instanceof Operation(String inner, List<?> compared)
                  && NEGATIONS.containsKey(inner)
              ? new Operation(NEGATIONS.get(inner), compared.reversed())
              : new Operation(operator, operands);
      default -> new Operation(operator, operands);
    };
  }

  /** Returns the column and the path of fields, or only the names if they denote no one column. */
  private Object resolveName(List<String> names) {
    List<String> path = Lists.map(names, name -> name.toLowerCase(Locale.ROOT));
    for (int length = Math.min(2, path.size()); length > 0; length--) {
      List<NamedColumn> matches =
          scope.listMatches(length == 2 ? path.getFirst() : null, path.get(length - 1));
      if (matches.size() == 1) {
        return new Operation(matches.getFirst().column(), path.subList(length, path.size()));
      }
    }
    return path;
  }
}
