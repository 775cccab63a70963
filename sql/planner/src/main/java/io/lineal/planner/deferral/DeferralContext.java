package io.lineal.planner.deferral;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Expand;
import io.lineal.planner.logical.LogicalNode.Explode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.RowSource;
import io.lineal.planner.statistics.ColumnEstimate;
import io.lineal.planner.statistics.Estimate;
import io.lineal.planner.statistics.Estimator;
import java.util.Collection;
import java.util.List;

/**
 * A source and the statements that read it, with the estimates that steer its placement.
 *
 * @param outputs with pruned columns. Nothing changes them or their shared plans
 */
record DeferralContext(
    List<QueryOutput> outputs,
    RowSource source,
    ColumnRegistry registry,
    ExpressionFactory factory,
    Estimator estimator,
    long broadcastThreshold) {
  private static final double MAX_KEY_ROW_COUNT = 10_000_000;

  /** Returns whether {@code node} is the plan that the source replaces. */
  @SuppressWarnings("ReferenceEquality") // A comparison of records would traverse both plans.
  boolean isSource(LogicalNode node) {
    return node == source.getPlan();
  }

  boolean isSharedSource(LogicalNode node) {
    return node instanceof SharedRead read && isSource(read.source().getPlan());
  }

  List<LogicalNode> listRoots() {
    return Lists.map(outputs, QueryOutput::plan);
  }

  Estimate estimateSize(LogicalNode node) {
    return estimator.estimateSize(node);
  }

  /** Returns the bytes per row of some columns of the source. */
  double estimateWidth(Collection<ColumnReference> sourceColumns) {
    return sourceColumns.isEmpty() ? 0 : estimateSize(source.getPlan()).getRowWidth(sourceColumns);
  }

  boolean hasWideColumn() {
    return source.getColumns().stream().anyMatch(this::isWide);
  }

  /**
   * Returns whether one value of {@code keys} has more rows than a task should get. An operator
   * with a partial step then needs that step, which would follow a shuffle of the row ids.
   */
  static boolean hasFrequentKey(Estimate size, List<ColumnReference> keys) {
    return size.rowCount() > MAX_KEY_ROW_COUNT
        && size.rowCount() * size.measureMaxKeyShare(keys) > MAX_KEY_ROW_COUNT;
  }

  boolean isWide(ColumnReference sourceColumn) {
    return estimateWidth(List.of(sourceColumn)) >= ColumnEstimate.WIDE_BYTE_COUNT;
  }

  /** Returns whether the rows of one input stay in their tasks, since the other is broadcast. */
  boolean broadcastsOtherInput(Join join, int inputIndex) {
    double otherByteCount = estimateSize(join.getInputs().get(1 - inputIndex)).getByteCount();
    return (otherByteCount <= broadcastThreshold || join.getExpressions().isEmpty())
        && (join.kind() == JoinKind.INNER
            ? otherByteCount <= estimateSize(join.getInputs().get(inputIndex)).getByteCount()
            : !ColumnNeeds.padsRows(join, inputIndex));
  }

  /**
   * Predicts whether {@code node} shuffles an input. A wrong prediction only misplaces a lookup.
   */
  boolean movesRows(LogicalNode node, int inputIndex) {
    return switch (node) {
      case Join join -> !broadcastsOtherInput(join, inputIndex);
      case Project _, Filter _, Explode _, Expand _, Union _, BroadcastHint _ -> false;
      default -> true;
    };
  }
}
