package io.lineal.planner.analyzer.dataframe;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.functions.Functions;
import io.lineal.planner.analyzer.query.Clause;
import io.lineal.planner.analyzer.query.Coalescing;
import io.lineal.planner.analyzer.query.ExpressionAnalyzer;
import io.lineal.planner.analyzer.query.FrameRows;
import io.lineal.planner.analyzer.query.Grouping;
import io.lineal.planner.analyzer.query.NamedColumn;
import io.lineal.planner.analyzer.query.OrderAnalyzer;
import io.lineal.planner.analyzer.query.PlanBuilder;
import io.lineal.planner.analyzer.query.Relation;
import io.lineal.planner.analyzer.query.RepeatableRows;
import io.lineal.planner.analyzer.query.SourceOrder;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.RowOrder;
import io.lineal.planner.logical.WindowFunction;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** The DataFrame steps that select, order or distribute rows, and keep their columns. */
final class FrameRowOperators {
  private FrameRowOperators() {}

  static FrameRows filterRows(FrameStep step) {
    SqlNode condition = step.getExpression(1, 0);
    FrameStep aggregation = findAggregation(step, List.of(condition));
    if (aggregation != null) {
      return FrameAggregations.aggregateRows(aggregation, condition, List.of())
          .addPlanId(aggregation.syntax().id().getSimple());
    }
    FrameRows input = step.readInput();
    ExpressionAnalyzer analyzer = input.createAnalyzer("filter", step.context());
    PlanBuilder builder = analyzer.builder();
    builder.addFilter(analyzer.analyzeFilter(condition), condition);
    builder.restoreInputOrder();
    return input.withPlan(builder.getPlan());
  }

  static FrameRows repartitionByRange(FrameStep step) {
    FrameRows sorted = sortRows(step, true);
    return sorted.withPlan(RowOrder.groupTies(sorted.getPlan()));
  }

  static FrameRows sortRows(FrameStep step, boolean isGlobal) {
    List<SqlNode> keys = step.syntax().getExpressions(1);
    FrameStep aggregation = isGlobal ? findAggregation(step, keys) : null;
    if (aggregation != null) {
      return FrameAggregations.aggregateRows(aggregation, null, keys)
          .addPlanId(aggregation.syntax().id().getSimple());
    }
    FrameRows input = step.readInput();
    ExpressionAnalyzer analyzer =
        input
            .createAnalyzer("sort", step.context())
            .withClause(new Clause("sort", null, List.of(), Clause.INPUT_ONLY));
    Syntax.OrderedQuery clauses =
        new Syntax.OrderedQuery(
            step.getNode(),
            isGlobal ? keys : List.of(),
            List.of(),
            isGlobal ? List.of() : keys,
            null,
            null);
    new OrderAnalyzer(clauses, input.relation().getColumns(), analyzer).applyClauses();
    return input.withPlan(analyzer.builder().getPlan());
  }

  /**
   * Returns the input, if it is an aggregation to which {@code nodes} add calls, as HAVING does.
   */
  private static @Nullable FrameStep findAggregation(FrameStep step, List<SqlNode> nodes) {
    Functions functions = step.context().factory().getFunctions();
    return nodes.stream().anyMatch(node -> FrameAggregations.hasAggregate(node, functions))
        ? step.findExclusiveInput("aggregate")
        : null;
  }

  /** Analyzes {@code limit(input)(offset [, count])}. */
  static FrameRows limitRows(FrameStep step) {
    FrameRows input = step.readInput();
    long offset = step.getCount(1, 0);
    long count = step.getItems(1).size() > 1 ? step.getCount(1, 1) : Long.MAX_VALUE;
    return input.withPlan(
        new LogicalNode.Limit(
            input.getPlan(),
            offset,
            Math.min(count, Long.MAX_VALUE - offset),
            SqlErrors.getPosition(step.getNode())));
  }

  /** Analyzes {@code sample(input)(draw, lower bound, upper bound)}; the latter is exclusive. */
  static FrameRows sampleRows(FrameStep step) {
    FrameRows input = step.readInput();
    ExpressionAnalyzer analyzer = input.createAnalyzer("sample", step.context());
    SqlNode node = step.getNode();
    Expression draw =
        analyzer.builder().evaluateOnce(analyzer.analyzeExpression(step.getExpression(1, 0)));
    Expression lower = analyzer.analyzeExpression(step.getExpression(1, 1));
    Expression upper = analyzer.analyzeExpression(step.getExpression(1, 2));
    analyzer
        .builder()
        .addFilter(
            Expressions.combineConjuncts(
                List.of(
                    analyzer.createCall(node, ">=", draw, lower),
                    analyzer.createCall(node, "<", draw, upper))),
            node);
    return input.withPlan(analyzer.builder().getPlan());
  }

  /**
   * Analyzes {@code repeatable(input)(purpose [, value])}, whose input several jobs must read
   * alike. With a value, only the set of those values and the number of rows must be equal.
   */
  static FrameRows checkRepeatable(FrameStep step) {
    FrameRows input = step.readInput();
    Set<ColumnReference> observed = step.getItems(1).size() > 1 ? findSources(step, input) : null;
    String origin = RepeatableRows.findOrigin(input.getPlan(), observed);
    // The analysis is repeated once the cached inputs are stored.
    if (origin != null && !step.context().namespace().getCaches().hasUnstoredRead()) {
      throw SqlErrors.create(
          ErrorCode.SQL_UNSUPPORTED,
          SqlErrors.getPosition(step.getNode()),
          "%s needs the same rows in several jobs, but its input depends on %s. Cache the input first"
              .formatted(step.getString(1, 0), origin));
    }
    return input;
  }

  /** Analyzes {@code deduplicate(input)(name, ...)}. Without names, all columns are keys. */
  static FrameRows removeDuplicates(FrameStep step) {
    FrameRows input = step.readInput();
    List<ColumnReference> columns = input.relation().getColumns();
    List<ColumnReference> keys =
        step.getItems(1).isEmpty()
            ? columns
            : Lists.removeDuplicates(
                Lists.map(step.getColumns(input, step.getStrings(1)), NamedColumn::column));
    Grouping.refuseMapKeys(keys, step.getNode());
    if (keys.containsAll(columns) && !columns.isEmpty()) {
      return new FrameRows(
          new Relation(Plans.createDistinct(input.getPlan(), columns), input.getColumns()));
    }
    // The first row of each key survives, in the order of a preceding sort.
    WindowFunction rowNumber =
        WindowFunction.createRowNumber(
            step.context().registry(), SqlErrors.getPosition(step.getNode()));
    List<Ordering> orderings =
        Lists.filter(
            RowOrder.findOrder(input.getPlan()).keys(), key -> !keys.contains(key.column()));
    return input.withPlan(
        new LogicalNode.Filter(
            new LogicalNode.Window(input.getPlan(), keys, orderings, List.of(rowNumber)),
            List.of(
                Expressions.createPredicate("=", rowNumber.column(), Expressions.createInt(1)))));
  }

  /** Analyzes {@code repartition(input)(count)(key, ...)}. The planner chooses an absent count. */
  static FrameRows repartitionRows(FrameStep step) {
    FrameRows input = step.readInput();
    ExpressionAnalyzer analyzer = input.createAnalyzer("repartition", step.context());
    List<ColumnReference> keys =
        analyzer
            .builder()
            .computeColumns(
                Lists.map(step.syntax().getExpressions(2), analyzer::analyzeExpression),
                step.getNode());
    int partitionCount = step.getItems(1).isEmpty() ? 0 : getPartitionCount(step);
    return input.withPlan(
        SourceOrder.keepOrder(
            new LogicalNode.Repartition(
                analyzer.builder().getPlan(),
                keys,
                partitionCount,
                SqlErrors.getPosition(step.getNode())),
            step.context()));
  }

  static FrameRows coalesceRows(FrameStep step) {
    FrameRows input = step.readInput();
    return input.withPlan(
        Coalescing.mergePartitions(
            input.getPlan(), getPartitionCount(step), step.getNode(), step.context()));
  }

  private static int getPartitionCount(FrameStep step) {
    long count = step.getCount(1, 0);
    if (count == 0 || count > LogicalNode.Repartition.MAX_PARTITION_COUNT) {
      throw SqlErrors.createInvalid(
          step.getNode(),
          "The partition count must be 1 to %d, not %d"
              .formatted(LogicalNode.Repartition.MAX_PARTITION_COUNT, count));
    }
    return (int) count;
  }

  private static Set<ColumnReference> findSources(FrameStep step, FrameRows input) {
    ExpressionAnalyzer analyzer = input.createAnalyzer("repeatable", step.context());
    return analyzer
        .builder()
        .findSourceColumns(analyzer.analyzeExpression(step.getExpression(1, 1)));
  }
}
