package io.lineal.planner.deferral;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.deferral.FlowAnalysis.JoinedInput;
import io.lineal.planner.logical.ActiveRowCriteria;
import io.lineal.planner.logical.ActiveRowCriteria.Match;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.ActiveRows;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.PlanCopy;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.RowSource;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.statistics.Estimate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds the operator that selects the active rows of a sparse source. */
final class ActiveRowSelection {
  /** Allows for the frequent and the listed keys, whose rows no statistics count. */
  private static final double MIN_ACTIVE_SHARE = 0.1;

  private final Propagation propagation;
  private final DeferralContext context;
  private final FlowAnalysis flows;
  private final MatchPartitioning partitioning;
  private final List<Expression> partitionKeys;

  ActiveRowSelection(Propagation propagation) {
    this.propagation = propagation;
    context = propagation.getContext();
    flows = propagation.getFlows();
    partitioning = new MatchPartitioning(context.estimator(), context.broadcastThreshold());
    partitionKeys = partitioning.chooseKeys(flows.getJoinedInputs(), flows.getClosureKeys());
  }

  /**
   * Returns the share of the source's rows that match. The estimator assumes that every row finds
   * its key in a smaller table. That fits a dimension, but not a small list of special keys, such
   * as the hot visitors.
   *
   * @param isDecisive whether a match decides that a row draws
   */
  static double estimateShare(DeferralContext context, JoinedInput input, boolean isDecisive) {
    Estimate other = context.estimateSize(input.getOther());
    Match match = input.match();
    boolean hasOnlyKeys =
        Lists.map(match.keys(), EquiCondition::right)
            .containsAll(
                Lists.filter(
                    input.getOther().getColumns(), column -> !context.registry().isRowKey(column)));
    if (other.getByteCount() <= context.broadcastThreshold() && (isDecisive || hasOnlyKeys)) {
      return 0;
    }
    LogicalNode source = context.source().getPlan();
    double rowCount =
        context
            .estimateSize(new Join(JoinKind.SEMI, source, input.getOther(), match.getConditions()))
            .rowCount();
    return (match.nearest() == null
            ? rowCount
            : Math.min(rowCount, other.rowCount() * match.nearest().limit()))
        / context.estimateSize(source).rowCount();
  }

  /** Returns an input that is too large to broadcast, and lacks a partition key; or null. */
  @Nullable JoinedInput findUnpartitionedInput() {
    return flows.getJoinedInputs().stream()
        .filter(input -> partitioning.distributeInput(input, partitionKeys) == null)
        .findFirst()
        .orElse(null);
  }

  /** Returns a plan with the rows of {@code other} that both the join and the match can read. */
  LogicalNode makeRepeatable(JoinedInput input, LogicalNode other) {
    if (findMatch(input).otherKeys().isEmpty() && Plans.isCheapToRepeat(other)) {
      return other;
    }
    // Rows with a NULL key would all be in one partition.
    List<EquiCondition> strictKeys =
        Lists.filter(input.match().keys(), key -> input.dropsNullKeys() && !key.nullSafe());
    return shareRows(
        other instanceof SharedRead
            ? other
            : Plans.addFilter(
                other,
                Lists.map(
                    strictKeys, key -> Expressions.createPredicate("is_not_null", key.right()))));
  }

  static SharedRead shareRows(LogicalNode plan) {
    return plan instanceof SharedRead read
        ? read
        : new SharedRead(new SharedPlan("", plan), plan.getColumns(), plan.getColumns());
  }

  /** {@code repeatableInputs} returns the result of {@link #makeRepeatable} for a join. */
  LogicalNode createOperator(Function<JoinedInput, LogicalNode> repeatableInputs) {
    List<LogicalNode> others = new ArrayList<>();
    List<Match> matches = new ArrayList<>();
    double share = MIN_ACTIVE_SHARE;
    for (JoinedInput input : flows.getJoinedInputs()) {
      PlanCopy copy = PlanCopy.create(repeatableInputs.apply(input), context.registry());
      others.add(copy.plan());
      matches.add(findMatch(input).replaceColumns(copy.columnMapping()));
      share += propagation.estimateMatchShare(input);
    }
    RowSource source = context.source();
    List<ColumnReference> columns = Lists.append(source.getColumns(), source.getRowId());
    return new ActiveRows(
        source.createRead(columns),
        others,
        new ActiveRowCriteria(
            source.getRowId(),
            flows.getConditions(),
            matches,
            flows.getClosureKeys(),
            partitionKeys,
            Math.min(1, share)),
        columns);
  }

  private Match findMatch(JoinedInput input) {
    return Objects.requireNonNull(partitioning.distributeInput(input, partitionKeys));
  }
}
