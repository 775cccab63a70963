package io.lineal.planner.analyzer;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.plan.Expression.Literal;
import io.lineal.core.type.DataType;
import io.lineal.planner.analyzer.ExpressionAnalyzer.NamedValue;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;

/** Converts UNPIVOT to the explosion of an array of name and value structs. */
final class UnpivotAnalyzer {
  private UnpivotAnalyzer() {}

  static Relation analyzeUnpivot(
      Syntax.Unpivot unpivot, SqlNode node, Relation input, QueryContext context) {
    PlanBuilder builder = new PlanBuilder(input.plan(), context);
    ExpressionAnalyzer analyzer =
        new ExpressionAnalyzer(
            context, context.createScope(input), builder, Clause.createPlain("UNPIVOT"));
    List<Expression> sources = new ArrayList<>();
    List<Expression> rows = new ArrayList<>();
    for (SqlNode itemNode : unpivot.columns()) {
      if (!(Syntax.unwrap(itemNode) instanceof Syntax.SelectItem item)
          || !(item.expression() instanceof SqlIdentifier column)) {
        throw SqlErrors.createInvalid(itemNode, "UNPIVOT needs a column name here");
      }
      sources.add(analyzer.analyzeExpression(column));
      String name = item.aliases().isEmpty() ? column.names.getLast() : item.aliases().getFirst();
      rows.add(
          analyzer.createStruct(
              itemNode,
              List.of(
                  new NamedValue(unpivot.nameColumn(), new Literal(name, DataType.STRING)),
                  new NamedValue(unpivot.valueColumn(), sources.getLast()))));
    }
    List<NamedValue> fields =
        new Generator(analyzer, node, "UNPIVOT", false)
            .expandStructs(analyzer.createCall(node, "array", rows));
    List<ColumnReference> generated =
        builder.computeColumns(Lists.map(fields, NamedValue::expression), node);
    if (!unpivot.includeNulls()) {
      builder.addFilter(Expressions.createPredicate("is_not_null", generated.getLast()), node);
    }
    List<Integer> kept = Lists.findIndexes(input.getColumns(), column -> !sources.contains(column));
    return Relation.create(
        builder.getPlan(),
        Lists.concat(Lists.select(input.getNames(), kept), Lists.map(fields, NamedValue::name)),
        Lists.concat(Lists.select(input.getColumns(), kept), generated));
  }
}
