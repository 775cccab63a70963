package io.lineal.planner.exceptions;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.planner.exceptions.FlowAnalysis.JoinedInput;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.ExceptionCriteria;
import io.lineal.planner.logical.ExceptionCriteria.Match;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.RowLookup;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.PlanCopy;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.logical.TableRows;
import io.lineal.planner.statistics.Estimate;
import io.lineal.planner.statistics.Estimator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Removes the rows from the input of a lookup that would only pass through it. In {@code SELECT
 * c.*, o.n FROM (SELECT DISTINCT * FROM clicks) c LEFT JOIN orders o USING (k)}, one shuffle finds
 * the duplicates and the clicks that have an order. The join gets only the latter, and the lookup
 * emits all other clicks with a NULL {@code n}. See journal/exception-rows.md.
 *
 * @param digestKeys replaces the wide keys of an aggregation by their digest
 */
public record ExceptionRule(
    ColumnRegistry registry,
    ExpressionFactory factory,
    long broadcastThreshold,
    UnaryOperator<Aggregate> digestKeys) {
  /** Allows for the frequent and the listed keys, whose rows no statistics count. */
  private static final double MIN_EXCEPTION_SHARE = 0.1;

  /** Rewrites {@code outputs}, whose columns must be pruned, and changes their shared plans. */
  public List<QueryOutput> rewriteOutputs(List<QueryOutput> outputs) {
    List<QueryOutput> result = new ArrayList<>();
    for (QueryOutput output : outputs) {
      List<LogicalNode> otherRoots = Lists.map(outputs, QueryOutput::plan);
      otherRoots.remove(result.size());
      boolean readsAllRows =
          Plans.listNodes(output.plan()).stream()
              .noneMatch(
                  node ->
                      node instanceof LogicalNode.Limit
                          || (node instanceof LogicalNode.TopN top && top.limit() == 0));
      result.add(
          output.withPlan(
              Plans.rewriteBottomUp(
                  output.plan(),
                  node ->
                      node instanceof RowLookup lookup
                          ? rewriteLookup(lookup, otherRoots, readsAllRows)
                          : node)));
    }
    return result;
  }

  private LogicalNode rewriteLookup(
      RowLookup lookup, List<LogicalNode> otherRoots, boolean readsAllRows) {
    // Each node precedes its inputs, so the first match has the most operators.
    for (LogicalNode table : Plans.listAllNodes(List.of(lookup.input()))) {
      TableRows rows = matchRows(table, lookup.sourceRowId());
      if (rows != null) {
        return rewriteLookup(lookup, otherRoots, table, rows, readsAllRows);
      }
    }
    return lookup;
  }

  private LogicalNode rewriteLookup(
      RowLookup lookup,
      List<LogicalNode> otherRoots,
      LogicalNode table,
      TableRows rows,
      boolean readsAllRows) {
    DefaultValues values = new DefaultValues(factory, table.getColumns());
    FlowAnalysis analysis = new FlowAnalysis(table, values);
    if (!(analysis.findFlow(lookup.input()) instanceof RowFlow.Carried flow)
        || !isRestorable(lookup, flow)
        || (analysis.getJoinedInputs().isEmpty() && !(table instanceof Aggregate))
        || !Collections.disjoint(
            analysis.listDependentPlans(), Plans.listSharedPlans(otherRoots))) {
      return lookup;
    }
    MatchPartitioning partitioning = new MatchPartitioning(new Estimator(), broadcastThreshold);
    List<Expression> partitionKeys =
        partitioning.chooseKeys(analysis.getJoinedInputs(), analysis.getClosureKeys());
    IdentityHashMap<LogicalNode, LogicalNode> replacements = new IdentityHashMap<>();
    List<LogicalNode> others = new ArrayList<>();
    List<Match> matches = new ArrayList<>();
    for (JoinedInput input : analysis.getJoinedInputs()) {
      Match match = partitioning.distributeInput(input, partitionKeys);
      if (match == null) {
        return lookup;
      }
      LogicalNode repeatable =
          match.otherKeys().isEmpty() && Plans.isCheapToRepeat(input.other())
              ? input.other()
              : shareInput(input);
      PlanCopy copy = PlanCopy.create(repeatable, registry);
      replacements.put(input.other(), repeatable);
      others.add(copy.plan());
      matches.add(match.replaceColumns(copy.columnMapping()));
    }
    List<ColumnReference> distinctKeys =
        table instanceof Aggregate aggregate ? aggregate.keys() : List.of();
    Aggregate groups = digestKeys.apply(new Aggregate(rows.createPlan(), distinctKeys, List.of()));
    Aggregation leastKey = findLeastRowKey(table);
    ExceptionCriteria criteria =
        new ExceptionCriteria(
            rows,
            groups.keys(),
            leastKey == null ? rows.getRowId() : leastKey.column(),
            readsAllRows ? distinctKeys : List.of(),
            values.getConditions(),
            matches,
            analysis.getClosureKeys(),
            partitionKeys,
            estimateShare(table, analysis.getJoinedInputs()));
    LogicalNode exceptions =
        new LogicalNode.Exceptions(
            groups.input(), others, criteria, List.copyOf(rows.values().keySet()));
    // The only column that the rows lack is the least row id of a group.
    List<ColumnReference> sources =
        Lists.map(
            table.getColumns(),
            column -> rows.values().containsKey(column) ? column : rows.getRowId());
    replacements.put(table, Plans.renameColumns(exceptions, sources, table.getColumns()));
    analysis
        .listDependentPlans()
        .forEach(shared -> shared.setPlan(replaceNodes(shared.getPlan(), replacements)));
    return recomputeColumns(lookup, replaceNodes(lookup.input(), replacements), rows, flow);
  }

  /**
   * The estimator assumes that every row finds its key in a smaller table. That fits a dimension,
   * but not a small table of only keys, such as the hot visitors.
   */
  private double estimateShare(LogicalNode table, List<JoinedInput> inputs) {
    Estimator estimator = new Estimator();
    double matchCount = 0;
    for (JoinedInput input : inputs) {
      Estimate other = estimator.estimateSize(input.other());
      Match match = input.match();
      if (other.getByteCount() > broadcastThreshold
          || !Lists.map(match.keys(), EquiCondition::right)
              .containsAll(Lists.filter(input.other().getColumns(), column -> !isRowKey(column)))) {
        double rowCount =
            estimator
                .estimateSize(new Join(JoinKind.SEMI, table, input.other(), match.getConditions()))
                .rowCount();
        matchCount +=
            match.nearest() == null
                ? rowCount
                : Math.min(rowCount, other.rowCount() * match.nearest().limit());
      }
    }
    return Math.min(1, MIN_EXCEPTION_SHARE + matchCount / estimator.estimateSize(table).rowCount());
  }

  /** Also matches a deduplication of the rows, whose keys have 0.0 in place of -0.0. */
  private @Nullable TableRows matchRows(LogicalNode plan, ColumnReference rowId) {
    TableRows input =
        TableRows.matchPlan(plan instanceof Aggregate aggregate ? aggregate.input() : plan, rowId);
    if (input == null || !input.values().containsKey(rowId)) {
      return null;
    }
    if (!(plan instanceof Aggregate aggregate)) {
      return input;
    }
    Aggregation leastKey = findLeastRowKey(aggregate);
    List<Aggregation> others =
        Lists.filter(aggregate.aggregations(), call -> !call.equals(leastKey));
    if (aggregate.keys().isEmpty()
        || !Lists.map(others, Aggregation::arguments).equals(List.of(List.of(rowId)))) {
      return null;
    }
    Map<ColumnReference, Expression> values = new LinkedHashMap<>(input.values());
    if (leastKey != null) {
      values.put(leastKey.column(), input.expandColumns(leastKey.arguments().getFirst()));
    }
    for (ColumnReference key : aggregate.keys()) {
      if (key.type().isFloatingPoint()) {
        Expression zero = factory.createCast(Expressions.createInt(0), key.type());
        values.put(
            key,
            factory.createCast(
                factory.createCall("+", input.expandColumns(key), zero), key.type()));
      } else if (key.type().containsFloatingPoint()) {
        return null;
      }
    }
    return new TableRows(input.scan(), input.conjuncts(), values);
  }

  /**
   * Returns the call that gives a group its key for seeded draws. The row with that key survives,
   * so the result is a value of that row.
   */
  private @Nullable Aggregation findLeastRowKey(LogicalNode plan) {
    return plan instanceof Aggregate aggregate
        ? aggregate.aggregations().stream()
            .filter(call -> isRowKey(call.column()))
            .findFirst()
            .orElse(null)
        : null;
  }

  private boolean isRowKey(ColumnReference column) {
    return registry.getName(column).equals(ColumnRegistry.ROW_KEY_NAME);
  }

  /** Each column must follow from the table's row, or be equal in all rows but the exceptions. */
  private static boolean isRestorable(RowLookup lookup, RowFlow.Carried flow) {
    return flow.filters().isEmpty()
        && listInputColumns(lookup).stream()
            .allMatch(
                column ->
                    flow.sources().containsKey(column)
                        || Expressions.getColumns(flow.defaults().getOrDefault(column, column))
                            .isEmpty());
  }

  private static List<ColumnReference> listInputColumns(RowLookup lookup) {
    return Lists.filter(lookup.columns(), column -> !lookup.scan().columns().contains(column));
  }

  /** Rows with a NULL key would all be in one partition. */
  private static LogicalNode shareInput(JoinedInput input) {
    LogicalNode other = input.other();
    if (other instanceof SharedRead) {
      return other;
    }
    List<EquiCondition> strictKeys =
        Lists.filter(input.match().keys(), key -> input.dropsNullKeys() && !key.nullSafe());
    LogicalNode filtered =
        Plans.addFilter(
            other,
            Lists.map(strictKeys, key -> Expressions.createPredicate("is_not_null", key.right())));
    return new SharedRead(new SharedPlan("", filtered), other.getColumns(), other.getColumns());
  }

  private static LogicalNode replaceNodes(
      LogicalNode plan, IdentityHashMap<LogicalNode, LogicalNode> replacements) {
    LogicalNode replacement = replacements.get(plan);
    return replacement != null
        ? replacement
        : plan.mapInputs(input -> replaceNodes(input, replacements));
  }

  /** A column such as {@code lower(url)} has no default, so it is computed after the lookup. */
  private LogicalNode recomputeColumns(
      RowLookup lookup, LogicalNode input, TableRows rows, RowFlow flow) {
    List<ColumnReference> computed =
        Lists.filter(listInputColumns(lookup), flow.sources()::containsKey);
    List<Expression> values =
        Lists.map(
            computed,
            column -> rows.expandColumns(Expressions.substituteColumns(column, flow.sources())));
    Scan scan = rows.extendScan(lookup.scan(), values, registry);
    Map<ColumnReference, Expression> definitions =
        Lists.zipToMap(computed, Lists.map(values, value -> rows.bindToScan(value, scan)));
    List<Expression> outputs =
        Lists.map(lookup.columns(), column -> definitions.getOrDefault(column, column));
    return Plans.renameColumns(
        new RowLookup(
            input,
            lookup.rowId(),
            lookup.sourceRowId(),
            scan,
            List.copyOf(Expressions.getColumns(outputs))),
        outputs,
        lookup.columns());
  }
}
