package io.lineal.planner.analyzer.query;

import io.lineal.core.column.JavaValues;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.type.DataType;
import io.lineal.functions.Functions;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Converts PIVOT to an aggregation with one filtered call per value and aggregate. */
public final class PivotAnalyzer {
  private PivotAnalyzer() {}

  /** Groups by {@code givenKeys}, or if that is null by the columns that {@code pivot} omits. */
  public static Relation analyzePivot(
      Syntax.Pivot pivot,
      Relation input,
      @Nullable List<ColumnReference> givenKeys,
      QueryContext context) {
    SqlNode node = pivot.column();
    PlanBuilder builder = new PlanBuilder(input.plan(), context);
    Grouping grouping = new Grouping(context, builder);
    // As in Spark, if all results are numbers or booleans, a combination without rows is NULL,
    // even for COUNT. Otherwise it is the aggregate of no rows, and FIRST and LAST skip NULL.
    boolean nullIfEmpty = hasOnlyNumbersAndBooleans(pivot, input, context);
    grouping.setSkipsNulls(!nullIfEmpty);
    ExpressionAnalyzer analyzer = createAnalyzer(input, builder, grouping, context);
    Expression pivotColumn = builder.evaluateOnce(analyzer.analyzeExpression(node));
    Functions.Signature count =
        context.factory().getFunctions().resolveFunction("count", List.of());
    LiteralNames literalNames = context.namespace().literalNames;
    List<String> names = new ArrayList<>();
    List<Expression> results = new ArrayList<>();
    List<Expression> nullableResults = new ArrayList<>();
    for (SqlNode valueItem : pivot.values()) {
      Expression value =
          ExpressionAnalyzer.analyzeConstant(context, getItem(valueItem).expression(), "PIVOT");
      grouping.setRowFilter(
          analyzer.createCall(
              valueItem,
              "<=>",
              pivotColumn,
              analyzer.createCast(value, pivotColumn.type(), valueItem)));
      Expression rowCount =
          grouping.addAggregate(
              new Grouping.AggregateValue(count, List.of(), null, false),
              SqlErrors.getPosition(node));
      Expression present = Expressions.createPredicate(">", rowCount, Expressions.createBigint(0));
      String valueName = getName(valueItem, value, context);
      for (SqlNode aggregateItem : pivot.aggregates()) {
        Expression result = analyzer.analyzeExpression(getItem(aggregateItem).expression());
        if (builder.findSourceColumns(result).stream()
            .noneMatch(context.registry()::isCallResult)) {
          throw SqlErrors.createInvalid(
              aggregateItem, "Each value of PIVOT needs an aggregate function");
        }
        results.add(result);
        nullableResults.add(Expressions.createIf(present, result));
        String suffix =
            pivot.aggregates().size() == 1 ? null : getName(aggregateItem, result, context);
        names.add(suffix == null ? valueName : valueName + "_" + suffix);
        context.namespace().getViews().addExpressionName(names.getLast());
        if (literalNames.hasName(valueName) || (suffix != null && literalNames.hasName(suffix))) {
          literalNames.addName(names.getLast());
        }
      }
    }
    List<ColumnReference> keys =
        givenKeys == null
            ? grouping.groupByUnusedColumns(input.getColumns())
            : grouping.groupByColumns(givenKeys);
    grouping.addAggregation(node);
    List<ColumnReference> columns =
        builder.computeColumns(Lists.concat(keys, nullIfEmpty ? nullableResults : results), node);
    List<String> keyNames =
        Lists.select(input.getNames(), Lists.map(keys, input.getColumns()::indexOf));
    return Relation.create(builder.getPlan(), Lists.concat(keyNames, names), columns);
  }

  /** Analyzes the aggregates for a plan that is discarded. */
  private static boolean hasOnlyNumbersAndBooleans(
      Syntax.Pivot pivot, Relation input, QueryContext context) {
    PlanBuilder builder = new PlanBuilder(input.plan(), context);
    ExpressionAnalyzer analyzer =
        createAnalyzer(input, builder, new Grouping(context, builder), context);
    return pivot.aggregates().stream()
        .map(item -> analyzer.analyzeExpression(getItem(item).expression()).type())
        .allMatch(type -> type.isNumeric() || type.equals(DataType.BOOLEAN));
  }

  private static ExpressionAnalyzer createAnalyzer(
      Relation input, PlanBuilder builder, Grouping grouping, QueryContext context) {
    return new ExpressionAnalyzer(
        context,
        context.createScope(input),
        builder,
        new Clause("PIVOT", grouping, null, Clause.INPUT_ONLY));
  }

  private static Syntax.SelectItem getItem(SqlNode node) {
    return (Syntax.SelectItem) Objects.requireNonNull(Syntax.unwrap(node));
  }

  private static String getName(SqlNode item, Expression value, QueryContext context) {
    if (!getItem(item).aliases().isEmpty()) {
      return getItem(item).aliases().getFirst();
    }
    LiteralNames literalNames = context.namespace().literalNames;
    if (value instanceof Literal literal) {
      String name = String.valueOf(JavaValues.getValue(literal));
      literalNames.addName(name);
      return name;
    }
    String text = context.source().getText(SqlErrors.getPosition(item));
    literalNames.addExpressionText(text);
    return text;
  }
}
