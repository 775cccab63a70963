package io.lineal.planner.exceptions;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.planner.exceptions.FlowAnalysis.JoinedInput;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.ExceptionCriteria;
import io.lineal.planner.logical.ExceptionCriteria.Match;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.RowLookup;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.SourceRead;
import io.lineal.planner.logical.PlanCopy;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.RowSource;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.statistics.Estimate;
import io.lineal.planner.statistics.Estimator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Removes the rows from the input of a lookup that would only pass through it. In {@code SELECT
 * c.*, o.n FROM (SELECT DISTINCT * FROM clicks) c LEFT JOIN orders o USING (k)}, one shuffle finds
 * the duplicates and the clicks that have an order. The join gets only the latter, and the lookup
 * emits all other clicks with a NULL {@code n}. See journal/exception-rows.md.
 */
public record ExceptionRule(
    ColumnRegistry registry, ExpressionFactory factory, long broadcastThreshold) {
  /** Allows for the frequent and the listed keys, whose rows no statistics count. */
  private static final double MIN_EXCEPTION_SHARE = 0.1;

  /** Rewrites {@code outputs}, whose columns must be pruned, and changes their shared plans. */
  public List<QueryOutput> rewriteOutputs(List<QueryOutput> outputs) {
    List<QueryOutput> result = new ArrayList<>();
    for (QueryOutput output : outputs) {
      List<LogicalNode> otherRoots = Lists.map(outputs, QueryOutput::plan);
      otherRoots.remove(result.size());
      result.add(
          output.withPlan(
              Plans.rewriteBottomUp(
                  output.plan(),
                  node ->
                      node instanceof RowLookup lookup
                          ? rewriteLookup(lookup, otherRoots)
                          : node)));
    }
    return result;
  }

  private LogicalNode rewriteLookup(RowLookup lookup, List<LogicalNode> otherRoots) {
    RowSource source = lookup.read().source();
    LogicalNode table =
        Plans.listAllNodes(List.of(lookup.input())).stream()
            .filter(node -> node instanceof SourceRead read && read.source().equals(source))
            .findFirst()
            .orElseThrow();
    DefaultValues values = new DefaultValues(factory, table.getColumns());
    FlowAnalysis analysis = new FlowAnalysis(table, values);
    if (!(analysis.findFlow(lookup.input()) instanceof RowFlow.Carried flow)
        || !isRestorable(lookup, flow)
        || (analysis.getJoinedInputs().isEmpty() && !source.hasSelection())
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
    ExceptionCriteria criteria =
        new ExceptionCriteria(
            source.getRowId(),
            values.getConditions(),
            matches,
            analysis.getClosureKeys(),
            partitionKeys,
            estimateShare(table, analysis.getJoinedInputs()));
    replacements.put(
        table,
        new LogicalNode.Exceptions((SourceRead) table, others, criteria, table.getColumns()));
    analysis
        .listDependentPlans()
        .forEach(shared -> shared.setPlan(replaceNodes(shared.getPlan(), replacements)));
    return recomputeColumns(lookup, replaceNodes(lookup.input(), replacements), flow);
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
    return Lists.filter(lookup.columns(), column -> !lookup.read().columns().contains(column));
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
  private LogicalNode recomputeColumns(RowLookup lookup, LogicalNode input, RowFlow flow) {
    List<ColumnReference> computed =
        Lists.filter(listInputColumns(lookup), flow.sources()::containsKey);
    List<Expression> values =
        Lists.map(computed, column -> Expressions.substituteColumns(column, flow.sources()));
    List<ColumnReference> added = List.copyOf(Expressions.getColumns(values));
    List<ColumnReference> aliases = Lists.map(added, registry::createAlias);
    SourceRead read =
        new SourceRead(
            lookup.read().source(),
            Lists.concat(lookup.read().sourceColumns(), added),
            Lists.concat(lookup.read().columns(), aliases));
    Map<ColumnReference, Expression> definitions =
        Lists.zipToMap(
            computed,
            Lists.map(
                values,
                value -> Expressions.substituteColumns(value, Lists.zipToMap(added, aliases))));
    List<Expression> outputs =
        Lists.map(lookup.columns(), column -> definitions.getOrDefault(column, column));
    return Plans.renameColumns(
        new RowLookup(
            input, lookup.rowId(), read, List.copyOf(Expressions.getColumns(outputs)), true),
        outputs,
        lookup.columns());
  }
}
