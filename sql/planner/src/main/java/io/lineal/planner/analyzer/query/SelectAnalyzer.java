package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.jspecify.annotations.Nullable;

/**
 * Analyzes one SELECT. All clauses are resolved first, because any of them can add an aggregate
 * call; the operators are then stacked in SQL's order of evaluation.
 */
public final class SelectAnalyzer {
  private final SqlSelect select;
  private final QueryContext context;
  private final Hints hints;
  private final Scope scope;
  private final PlanBuilder builder;
  private final Grouping grouping;
  private final SelectList selectList;

  /** For each select item, the count of columns up to its last one. */
  private final List<Integer> itemEnds = new ArrayList<>();

  /**
   * A name in QUALIFY that denotes both an input column and a window function of the select list.
   */
  private @Nullable SqlNode shadowedWindow;

  SelectAnalyzer(SqlSelect select, QueryContext context) {
    this(select, analyzeFrom(select, context), context);
  }

  /** Takes {@code input} in place of the FROM clause. */
  public SelectAnalyzer(SqlSelect select, Relation input, QueryContext context) {
    this.select = select;
    this.context = context;
    hints = getHints(select);
    builder = new PlanBuilder(input.plan(), context);
    scope = addTimeWindow(context.createScope(input));
    grouping = new Grouping(context, builder);
    selectList = new SelectList(context, builder);
  }

  private static Hints getHints(SqlSelect select) {
    return new Hints(Objects.requireNonNullElse(select.getHints(), SqlNodeList.EMPTY));
  }

  private static Relation analyzeFrom(SqlSelect select, QueryContext context) {
    SqlNode from = select.getFrom();
    return from == null
        ? FromAnalyzer.createSingleRow()
        : FileNameTable.addColumn(
            new FromAnalyzer(context, getHints(select).getBroadcastNames()).analyzeRelation(from),
            select,
            context);
  }

  public Relation analyzeSelect(Syntax.OrderedQuery clauses) {
    SqlNode where = select.getWhere();
    if (where != null) {
      builder.addFilter(createAnalyzer(Clause.createPlain("WHERE")).analyzeFilter(where), where);
    }
    TimeWindow timeWindow = builder.findTimeWindow();
    if (timeWindow != null) {
      builder.addFilter(timeWindow.condition(), select);
    }
    List<SqlNode> windows = select.getWindowList();
    SqlNodeList group = select.getGroup();
    GroupKeyMatcher matcher = group == null ? null : createKeyMatcher(group);
    grouping.setKeyClause(
        new Clause("GROUP BY", null, null, selectList::resolveInputFirst, matcher));
    ExpressionAnalyzer itemAnalyzer =
        createAnalyzer(
            new Clause("SELECT", grouping, windows, selectList::resolveInputFirst, matcher));
    for (SqlNode item : select.getSelectList()) {
      selectList.addItem(item, itemAnalyzer);
      itemEnds.add(selectList.getSize());
    }
    if (group != null) {
      grouping.analyzeKeys(group, selectList, createAnalyzer(grouping.getKeyClause()));
    }
    Expression having =
        analyzeFilter(
            select.getHaving(),
            new Clause("HAVING", grouping, null, this::resolveInHaving, matcher));
    Expression qualify =
        analyzeFilter(
            select.getQualify(), new Clause("QUALIFY", grouping, windows, this::resolveInQualify));
    if (shadowedWindow != null && !builder.usesWindow(qualify)) {
      throw SqlErrors.createInvalid(
          shadowedWindow,
          "This name in QUALIFY is both an input column and the alias of a window function; rename the alias");
    }
    if (matcher != null) {
      matcher.refuseAmbiguousConstants();
    }
    ExpressionAnalyzer orderAnalyzer =
        createAnalyzer(new Clause("ORDER BY", grouping, windows, selectList::resolveOutputFirst));
    OrderAnalyzer order =
        new OrderAnalyzer(
            clauses, selectList.getColumns(), selectList.getExpressions(), orderAnalyzer);

    boolean aggregated = isAggregated();
    if (aggregated) {
      new ClauseCombinations(select, selectList, grouping, builder)
          .checkClauses(having, qualify, order.getSortKeys());
      grouping.addAggregation(group != null ? group : select);
    }
    builder.addFilter(having, Objects.requireNonNullElse(select.getHaving(), select));
    if (select.getQualify() == null) {
      selectList.addProjection(aggregated, UnaryOperator.identity());
    } else {
      List<Expression> windowKeys = Lists.filter(order.getSortKeys(), builder::usesWindow);
      PostponedCasts casts =
          new PostponedCasts(
              context.registry(),
              Lists.flatMap(Lists.append(windowKeys, qualify), builder::findSourceColumns));
      selectList.addProjection(aggregated, casts::rewriteItems);
      order.prepareWindows();
      builder.addFilter(qualify, select.getQualify());
      builder.setPlan(casts.addResults(builder.getPlan()));
    }
    if (select.isDistinct()) {
      Grouping.refuseMapKeys(selectList.getExpressions(), select);
      builder.setPlan(Plans.createDistinct(builder.getPlan(), selectList.getColumns()));
      builder.setGroupKeys(
          Lists.zipToMap(selectList.getExpressions(), selectList.getColumns()),
          "the select list of SELECT DISTINCT");
    }
    hints.applyRepartition(orderAnalyzer);
    order.applyClauses();
    return Relation.create(builder.getPlan(), selectList.getNames(), selectList.getColumns());
  }

  public boolean isAggregated() {
    return select.getGroup() != null || select.getHaving() != null || grouping.hasCalls();
  }

  /** Divides the columns of {@code output} among the items, of which a star has several. */
  public List<List<NamedColumn>> groupByItem(Relation output) {
    return IntStream.range(0, itemEnds.size())
        .mapToObj(
            i -> output.namedColumns().subList(i == 0 ? 0 : itemEnds.get(i - 1), itemEnds.get(i)))
        .toList();
  }

  private Scope addTimeWindow(Scope input) {
    TimeWindow window =
        TimeWindow.findKey(
            select,
            new ExpressionAnalyzer(context, input, builder, Clause.createPlain("GROUP BY")));
    builder.setTimeWindow(window);
    return window == null
        ? input
        : new Scope(
            Lists.append(input.columns(), new NamedColumn(null, window.getName(), window.column())),
            input.outer());
  }

  private GroupKeyMatcher createKeyMatcher(SqlNodeList group) {
    ExpressionAnalyzer analyzer = createAnalyzer(Clause.createPlain("SELECT"));
    List<Syntax.SelectItem> items =
        Lists.map(
            select.getSelectList(),
            node -> (Syntax.SelectItem) Objects.requireNonNull(Syntax.unwrap(node)));
    List<SqlNode> keys =
        SelectList.isAll(group, scope)
            ? Lists.map(items, Syntax.SelectItem::expression)
            : Lists.map(
                GroupingSets.listKeys(group),
                key -> SelectList.findKeyDefinition(key, items, analyzer));
    return new GroupKeyMatcher(scope, grouping, keys, GroupingSets.hasNullableKeys(group));
  }

  private ExpressionAnalyzer createAnalyzer(Clause clause) {
    return new ExpressionAnalyzer(context, scope, builder, clause);
  }

  private Expression analyzeFilter(@Nullable SqlNode node, Clause clause) {
    return node == null ? Expressions.TRUE : createAnalyzer(clause).analyzeFilter(node);
  }

  private @Nullable Expression resolveInHaving(
      String name, Supplier<Optional<ColumnReference>> inputColumn, SqlNode node) {
    if (!selectList.hasItem(name)) {
      return inputColumn.get().orElse(null);
    }
    return namesGroupKey(name) ? inputColumn.get().orElse(null) : selectList.shareItem(name, node);
  }

  private @Nullable Expression resolveInQualify(
      String name, Supplier<Optional<ColumnReference>> inputColumn, SqlNode node) {
    boolean aggregated = select.getGroup() != null || grouping.hasCalls();
    Expression column = !aggregated || namesGroupKey(name) ? inputColumn.get().orElse(null) : null;
    if (column != null && selectList.hasWindowItem(name)) {
      shadowedWindow = node;
    }
    return column != null ? column : selectList.resolveOutputFirst(name, inputColumn, node);
  }

  private boolean namesGroupKey(String name) {
    List<NamedColumn> matches = scope.listMatches(null, name);
    return matches.size() == 1 && grouping.isKey(matches.getFirst().column());
  }
}
