package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.type.DataType;
import io.lineal.planner.analyzer.query.ExpressionAnalyzer.NamedValue;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;

/** Converts UNPIVOT to the explosion of an array of name and value structs. */
public final class UnpivotAnalyzer {
  private UnpivotAnalyzer() {}

  public static Relation analyzeUnpivot(
      Syntax.Unpivot unpivot, SqlNode node, Relation input, QueryContext context) {
    PlanBuilder builder = new PlanBuilder(input.plan(), context);
    ExpressionAnalyzer analyzer =
        new ExpressionAnalyzer(
            context, context.createScope(input), builder, Clause.createPlain("UNPIVOT"));
    List<Expression> sources = new ArrayList<>();
    List<String> names = new ArrayList<>();
    for (SqlNode itemNode : unpivot.columns()) {
      if (!(Syntax.unwrap(itemNode) instanceof Syntax.SelectItem item)
          || !(item.expression() instanceof SqlIdentifier column)) {
        throw SqlErrors.createInvalid(itemNode, "UNPIVOT needs a column name here");
      }
      sources.add(analyzer.analyzeExpression(column));
      names.add(item.aliases().isEmpty() ? column.names.getLast() : item.aliases().getFirst());
    }
    List<DataType> types = Lists.map(sources, Expression::type);
    DataType common = SqlErrors.callAt(node, () -> context.factory().findCommonType(types));
    DataType type =
        QueryAnalyzer.chooseColumnType(types, common, "The value column of UNPIVOT", node);
    List<Expression> rows = new ArrayList<>();
    for (int i = 0; i < sources.size(); i++) {
      // The array casts to the common type, and also checks the names of struct fields.
      Expression value =
          type.equals(common) ? sources.get(i) : context.factory().createCast(sources.get(i), type);
      rows.add(
          analyzer.createStruct(
              node,
              List.of(
                  new NamedValue(unpivot.nameColumn(), new Literal(names.get(i), DataType.STRING)),
                  new NamedValue(unpivot.valueColumn(), value))));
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
