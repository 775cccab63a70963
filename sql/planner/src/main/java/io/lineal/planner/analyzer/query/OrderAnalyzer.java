package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode.Limit;
import io.lineal.planner.logical.LogicalNode.Repartition;
import io.lineal.planner.logical.LogicalNode.Sort;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.Collections;
import java.util.List;
import org.apache.calcite.sql.SqlNode;

/** Analyzes ORDER BY, DISTRIBUTE BY, SORT BY, LIMIT and OFFSET. */
public final class OrderAnalyzer {
  private final Syntax.OrderedQuery clauses;
  private final ExpressionAnalyzer analyzer;
  private final List<SortItem> sortItems;
  private final List<Expression> sortKeys;
  private final List<Expression> distributionKeys;

  /** Resolves the clauses; an ordinal refers to {@code outputs}. */
  public OrderAnalyzer(
      Syntax.OrderedQuery clauses, List<ColumnReference> outputs, ExpressionAnalyzer analyzer) {
    this(clauses, outputs, List.of(), analyzer);
  }

  /** {@code definitions} are the select items that compute {@code outputs}. */
  OrderAnalyzer(
      Syntax.OrderedQuery clauses,
      List<ColumnReference> outputs,
      List<Expression> definitions,
      ExpressionAnalyzer analyzer) {
    this.clauses = clauses;
    this.analyzer = analyzer;
    List<SortItem> items =
        Lists.map(Lists.concat(clauses.orderBy(), clauses.sortBy()), SortItem::parse);
    boolean all =
        SelectList.isAll(Lists.map(items, SortItem::key), analyzer.scope())
            && outputs.stream()
                .map(analyzer.context().registry()::getName)
                .noneMatch("all"::equalsIgnoreCase);
    sortItems = all ? Collections.nCopies(outputs.size(), items.getFirst()) : items;
    sortKeys =
        all
            ? List.copyOf(outputs)
            : Lists.map(
                items,
                item ->
                    PythonCalls.findEqualItem(
                        analyzeKey(item.key(), outputs, analyzer), definitions, outputs));
    Grouping.refuseMapKeys(sortKeys, clauses.query());
    // CLUSTER BY uses the same nodes for both lists.
    distributionKeys =
        clauses.distributeBy().equals(clauses.sortBy()) && clauses.orderBy().isEmpty()
            ? sortKeys
            : Lists.map(clauses.distributeBy(), analyzer::analyzeExpression);
  }

  private static Expression analyzeKey(
      SqlNode key, List<ColumnReference> outputs, ExpressionAnalyzer analyzer) {
    ColumnReference column = SelectList.findByOrdinal(key, outputs);
    return column != null ? column : analyzer.analyzeExpression(key);
  }

  List<Expression> getSortKeys() {
    return sortKeys;
  }

  /** Evaluates the window functions in the sort keys, before QUALIFY removes rows. */
  void prepareWindows() {
    PlanBuilder builder = analyzer.builder();
    builder.prepareExpressions(Lists.filter(sortKeys, builder::usesWindow), clauses.query());
  }

  public void applyClauses() {
    PlanBuilder builder = analyzer.builder();
    List<SqlNode> nodes = Lists.concat(clauses.distributeBy(), Lists.map(sortItems, SortItem::key));
    if (nodes.isEmpty()) {
      builder.restoreInputOrder();
    } else {
      List<ColumnReference> columns =
          builder.computeColumns(Lists.concat(sortKeys, distributionKeys), nodes.getFirst());
      if (!distributionKeys.isEmpty()) {
        List<ColumnReference> keys = columns.subList(sortKeys.size(), columns.size());
        Repartition repartition =
            new Repartition(builder.getPlan(), keys, 0, SqlErrors.getPosition(nodes.getFirst()));
        builder.setPlan(
            sortKeys.isEmpty()
                ? SourceOrder.keepOrder(repartition, analyzer.context())
                : repartition);
      }
      if (!sortKeys.isEmpty()) {
        List<Ordering> orderings =
            SortItem.createOrderings(sortItems, columns.subList(0, sortKeys.size()));
        boolean isGlobal = !clauses.orderBy().isEmpty();
        builder.setPlan(new Sort(builder.getPlan(), orderings, isGlobal, isGlobal));
      }
    }
    SqlNode node = clauses.limit() != null ? clauses.limit() : clauses.offset();
    if (node != null) {
      QueryContext context = analyzer.context();
      long offset =
          clauses.offset() == null ? 0 : context.evaluateCount(clauses.offset(), "OFFSET");
      long limit =
          clauses.limit() == null
              ? Long.MAX_VALUE
              : context.evaluateCount(clauses.limit(), "LIMIT");
      builder.setPlan(
          new Limit(
              builder.getPlan(),
              offset,
              Math.min(limit, Long.MAX_VALUE - offset),
              SqlErrors.getPosition(node)));
    }
  }
}
