package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.List;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;

/** Converts {@code listagg ... WITHIN GROUP} to a collection of structs that is then sorted. */
record OrderedListAnalyzer(ExpressionAnalyzer analyzer, Syntax.FunctionCall call, SqlNode node) {
  /** The parser makes the sort keys the first argument. */
  static boolean isCall(Syntax.FunctionCall call) {
    return !call.arguments().isEmpty() && call.arguments().getFirst() instanceof SqlNodeList;
  }

  Expression analyzeCall() {
    List<SqlNode> arguments = call.arguments();
    List<SortItem> keys = Lists.map((SqlNodeList) arguments.getFirst(), SortItem::parse);
    boolean descending = keys.getFirst().descending();
    if (call.window() != null
        || keys.stream()
            .anyMatch(key -> key.descending() != descending || key.nullsFirst() == descending)) {
      throw SqlErrors.createUnsupported(
          node, "WITHIN GROUP with OVER, mixed sort directions or another order of NULL");
    }
    if (arguments.size() < 2 || arguments.size() > 3) {
      throw SqlErrors.createInvalid(node, call.name() + " takes a value and an optional delimiter");
    }
    if (call.distinct()
        && (keys.size() > 1
            || !analyzer
                .analyzeExpression(keys.getFirst().key())
                .equals(analyzer.analyzeExpression(arguments.get(1))))) {
      throw SqlErrors.createInvalid(node, "With DISTINCT, WITHIN GROUP must order by the value");
    }
    SqlNode entry =
        Syntax.wrap(
            Syntax.FunctionCall.create(
                "struct", Lists.append(Lists.map(keys, SortItem::key), arguments.get(1))),
            node);
    Expression entries =
        analyzer.analyzeExpression(
            Syntax.wrap(
                new Syntax.FunctionCall(
                    call.distinct() ? "collect_set" : "collect_list",
                    List.of(entry),
                    false,
                    false,
                    call.filter(),
                    null),
                node));
    Expression sorted =
        analyzer.createCall(
            node, "sort_array", entries, descending ? Expressions.FALSE : Expressions.TRUE);
    return joinValues(
        analyzer.createCall(
            node,
            "array_compact",
            analyzer.createCall(node, "get_field", sorted, Expressions.createInt(keys.size()))));
  }

  private Expression joinValues(Expression values) {
    Object delimiter =
        call.arguments().size() > 2
            ? analyzer
                .context()
                .evaluateConstant(call.arguments().getLast(), DataType.STRING, call.name())
            : "";
    return SqlErrors.callAt(
        node,
        () ->
            SortedInput.joinValues(
                analyzer.context().factory(),
                values,
                new Literal((String) delimiter, DataType.STRING)));
  }
}
