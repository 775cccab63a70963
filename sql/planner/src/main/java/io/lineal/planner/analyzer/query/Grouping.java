package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.type.DataType;
import io.lineal.functions.Functions;
import io.lineal.functions.type.TypeCoercion;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Expand;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.parser.SqlErrors;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;

/** Collects the GROUP BY keys and aggregate calls of a SELECT, and creates its aggregation. */
public final class Grouping {
  /** An aggregate call. Equal calls share a result; volatile arguments are never equal (F39). */
  record AggregateValue(
      Functions.Signature signature,
      List<Expression> arguments,
      @Nullable Expression filter,
      boolean distinct) {
    List<Expression> getOperands() {
      return filter == null ? arguments : Lists.append(arguments, filter);
    }
  }

  private record Result(ColumnReference column, SourcePosition position) {}

  /** A call of {@code grouping} or {@code grouping_id}; no argument means all keys. */
  private record Indicator(ColumnReference column, List<Expression> arguments, SqlNode node) {}

  private final QueryContext context;
  private final PlanBuilder builder;
  private final SortedInput sortedInput;
  private final Map<AggregateValue, Result> results = new LinkedHashMap<>();
  private final List<Indicator> indicators = new ArrayList<>();
  private List<List<Expression>> keySets = List.of(List.of());
  private List<Expression> keys = List.of();
  private Clause keyClause = Clause.createPlain("GROUP BY");
  private @Nullable Expression rowFilter;
  private boolean skipsNulls;

  Grouping(QueryContext context, PlanBuilder builder) {
    this.context = context;
    this.builder = builder;
    sortedInput = new SortedInput(context, builder);
  }

  boolean hasCalls() {
    return !results.isEmpty() || !indicators.isEmpty();
  }

  boolean hasKeys() {
    return !keys.isEmpty();
  }

  /** Returns the rules for the names in a key, which also apply to the arguments of GROUPING. */
  Clause getKeyClause() {
    return keyClause;
  }

  void setKeyClause(Clause clause) {
    keyClause = clause;
  }

  boolean isKey(Expression expression) {
    return keys.contains(Expressions.findEquivalent(expression, keys));
  }

  /** Returns whether {@code expression} is a key that other keys compute too, with other NULLs. */
  boolean isDerivedKey(Expression expression) {
    return hasNullableKeys()
        && expression instanceof Call
        && isKey(expression)
        && keys.containsAll(Expressions.getColumns(expression));
  }

  /** Returns whether {@code expression} is the result of a call that reads a nullable key. */
  boolean isAggregateOfKey(Expression expression) {
    return hasNullableKeys()
        && results.entrySet().stream()
            .filter(entry -> entry.getValue().column().equals(expression))
            .flatMap(entry -> entry.getKey().getOperands().stream())
            .anyMatch(operand -> builder.hasPart(operand, this::isKey));
  }

  private boolean hasNullableKeys() {
    return keySets.size() > 1 || !keySets.getFirst().containsAll(keys);
  }

  /** Restricts the calls that are added from now on to the rows of one PIVOT value. */
  void setRowFilter(Expression predicate) {
    rowFilter = predicate;
  }

  /** Makes {@code first} and {@code last} skip NULL, whatever the call says. */
  void setSkipsNulls(boolean skipsNulls) {
    this.skipsNulls = skipsNulls;
  }

  boolean skipsNulls() {
    return skipsNulls;
  }

  /** Groups by those of {@code columns} that no call uses. */
  List<ColumnReference> groupByUnusedColumns(List<ColumnReference> columns) {
    List<ColumnReference> used =
        Lists.flatMap(
            Lists.flatMap(results.keySet(), AggregateValue::getOperands),
            builder::findSourceColumns);
    List<ColumnReference> unused = Lists.filter(columns, column -> !used.contains(column));
    return groupByColumns(unused);
  }

  List<ColumnReference> groupByColumns(List<ColumnReference> columns) {
    keys = Lists.removeDuplicates(columns);
    keySets = List.of(keys);
    return columns;
  }

  Expression addAggregate(AggregateValue call, SourcePosition position) {
    return sortedInput.isObservedBy(call)
        ? sortedInput.rewriteCall(call, position, rewritten -> addResult(rewritten, position))
        : addResult(call, position);
  }

  private ColumnReference addResult(AggregateValue call, SourcePosition position) {
    List<Expression> filters =
        Stream.of(rowFilter, call.filter()).filter(Objects::nonNull).toList();
    AggregateValue value =
        filters.isEmpty() ? call : applyFilter(call, Expressions.combineConjuncts(filters));
    return results
        .computeIfAbsent(
            value,
            _ ->
                new Result(
                    context
                        .registry()
                        .createResult(
                            value.signature().resultType(), value.getOperands(), position),
                    position))
        .column();
  }

  /** Guards computed arguments too, because they may fail on the rows that the filter rejects. */
  private AggregateValue applyFilter(AggregateValue call, Expression predicate) {
    Expression filter = builder.evaluateOnce(predicate);
    List<Expression> arguments =
        Lists.map(
            call.arguments(),
            argument ->
                argument instanceof Call ? Expressions.createIf(filter, argument) : argument);
    return new AggregateValue(call.signature(), arguments, filter, call.distinct());
  }

  ColumnReference addIndicator(List<Expression> arguments, DataType type, SqlNode node) {
    for (Indicator indicator : indicators) {
      if (indicator.arguments().equals(arguments) && indicator.column().type().equals(type)) {
        return indicator.column();
      }
    }
    indicators.add(
        new Indicator(context.registry().createColumn("", type, List.of()), arguments, node));
    return indicators.getLast().column();
  }

  void analyzeKeys(SqlNodeList group, SelectList selectList, ExpressionAnalyzer analyzer) {

    if (SelectList.isAll(group, analyzer.scope())) {
      List<Expression> items =
          Lists.filter(
              Lists.map(selectList.getExpressions(), builder::replaceGenerator),
              this::isImplicitKey);
      List<Expression> variables =
          Lists.filter(
              items,
              item -> !builder.findSourceColumns(item).isEmpty() || Expressions.isVolatile(item));
      // A constant key matters only if it is the sole reason for an empty input to have no group.
      keys = Lists.removeDuplicates(variables.isEmpty() ? items : variables);
      keySets = List.of(keys);
    } else {
      Map<SqlNode, Expression> values = new LinkedHashMap<>();
      for (SqlNode node : GroupingSets.listKeys(group)) {
        Expression item = SelectList.findByOrdinal(node, selectList.getExpressions());
        values.put(node, item != null ? item : analyzer.analyzeExpression(node));
      }
      keys = Lists.removeDuplicates(values.values());
      keySets = Lists.map(GroupingSets.expandElements(group), set -> Lists.map(set, values::get));
    }
    refuseMapKeys(keys, group);
    if (keys.stream().anyMatch(builder::usesWindow)) {
      throw SqlErrors.createInvalid(group, "A window function is not allowed in GROUP BY");
    }
    TimeWindow window = builder.findTimeWindow();
    if (window != null && window.session() != null) {
      window.session().addColumn(keySets);
    }
  }

  /** Equal maps can differ in the order of their entries, and would then form different groups. */
  public static void refuseMapKeys(List<? extends Expression> keys, SqlNode node) {
    if (keys.stream().anyMatch(key -> TypeCoercion.containsMap(key.type()))) {
      throw SqlErrors.createInvalid(
          node,
          "A MAP cannot be a grouping key, a sort key or a column of DISTINCT or a set operation; use sort_array(map_entries(m))");
    }
  }

  private boolean isImplicitKey(Expression item) {
    Set<ColumnReference> sources = builder.findSourceColumns(item);
    return !builder.usesWindow(item)
        && results.values().stream().noneMatch(result -> sources.contains(result.column()));
  }

  void addAggregation(SqlNode node) {
    List<Expression> operands =
        Lists.removeDuplicates(Lists.flatMap(results.keySet(), AggregateValue::getOperands));
    List<? extends Expression> keyValues = sortedInput.needsRowNumbers() ? numberRows(node) : keys;
    List<ColumnReference> columns = builder.computeColumns(Lists.concat(keyValues, operands), node);
    List<ColumnReference> keyColumns = columns.subList(0, keys.size());
    Map<Expression, ColumnReference> operandColumns =
        Lists.zipToMap(operands, columns.subList(keys.size(), columns.size()));
    List<Aggregation> aggregations = new ArrayList<>();
    results.forEach(
        (value, result) -> {
          List<ColumnReference> inputs =
              Lists.map(
                  value.getOperands(),
                  operand -> Objects.requireNonNull(operandColumns.get(operand)));
          aggregations.add(
              new Aggregation(
                  result.column(),
                  value.signature(),
                  inputs.subList(0, value.arguments().size()),
                  value.filter() == null ? null : inputs.getLast(),
                  value.distinct(),
                  result.position()));
        });
    boolean expands = hasNullableKeys();
    List<ColumnReference> groupColumns = expands ? addExpand(keyColumns) : keyColumns;
    builder.setPlan(
        new Aggregate(builder.getPlan(), Lists.removeDuplicates(groupColumns), aggregations));
    if (!expands) {
      builder.setPlan(
          Plans.addColumns(
              builder.getPlan(),
              Lists.map(
                  indicators,
                  indicator ->
                      new Assignment(indicator.column(), evaluateIndicator(indicator, keys)))));
    }
    builder.setGroupKeys(
        Lists.zipToMap(keys, groupColumns), "GROUP BY or in an aggregate function");
  }

  /** Returns the columns of the keys, which it computes first to partition the rows. */
  private List<ColumnReference> numberRows(SqlNode node) {
    List<ColumnReference> keyColumns = builder.computeColumns(keys, node);
    sortedInput.addRowNumbers(
        Lists.select(
            keyColumns,
            Lists.findIndexes(keys, key -> keySets.stream().allMatch(set -> set.contains(key)))));
    return keyColumns;
  }

  /** Repeats each row per grouping set, and returns the columns to group by, the keys first. */
  private List<ColumnReference> addExpand(List<ColumnReference> keyColumns) {
    List<ColumnReference> groupColumns = Lists.map(keyColumns, context.registry()::createAlias);
    groupColumns.add(context.registry().createColumn("", DataType.INT, List.of()));
    groupColumns.addAll(Lists.map(indicators, Indicator::column));
    List<List<Expression>> projections = new ArrayList<>();
    for (List<Expression> set : keySets) {
      List<Expression> row = new ArrayList<>();
      for (int i = 0; i < keys.size(); i++) {
        row.add(
            set.contains(keys.get(i))
                ? keyColumns.get(i)
                : Expressions.createNull(keys.get(i).type()));
      }
      row.add(Expressions.createInt(projections.size()));
      indicators.forEach(indicator -> row.add(evaluateIndicator(indicator, set)));
      projections.add(row);
    }
    builder.setPlan(new Expand(builder.getPlan(), projections, groupColumns));
    return groupColumns;
  }

  private Literal evaluateIndicator(Indicator indicator, List<Expression> set) {
    long bits = 0;
    for (Expression argument : indicator.arguments().isEmpty() ? keys : indicator.arguments()) {
      if (!keys.contains(argument)) {
        throw SqlErrors.createInvalid(
            indicator.node(), "The arguments of GROUPING must appear in GROUP BY");
      }
      bits = bits << 1 | (set.contains(argument) ? 0 : 1);
    }
    return new Literal(Long.toString(bits), indicator.column().type());
  }
}
