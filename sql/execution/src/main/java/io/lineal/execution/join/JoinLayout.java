package io.lineal.execution.join;

import io.lineal.core.expression.Expression;
import io.lineal.core.plan.JoinType;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.SortKey;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.PrunedExpressions;
import io.lineal.execution.sort.RowSorter;
import io.lineal.functions.expression.FlagNode;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the join operators derive from a plan node. Immutable. */
final class JoinLayout {
  final PlanNode.Join node;
  final JoinType type;
  final List<DataType> probeTypes;
  final List<DataType> buildTypes;
  final List<DataType> keyTypes;
  final List<Integer> probeKeyColumns;
  final List<Integer> buildKeyColumns;

  /** The indexes of the keys whose NULL matches nothing. */
  final int[] strictKeys;

  /**
   * The number of leading keys in which any two rows that affect each other agree. It excludes the
   * IN comparison of a null-aware join.
   */
  final int partitionKeyCount;

  /** The leading conjuncts of the node's residual that are flags of the probe row. */
  final @Nullable Expression probeCondition;

  /** The other conjuncts. */
  final @Nullable PrunedExpressions residual;

  /** Null also for a null-aware join, which groups its rows in two ways. */
  final @Nullable OverlapCondition overlap;

  final List<Integer> outputColumns;

  /** The sort keys of an as-of join, over the columns of the side that it ranks; otherwise none. */
  final List<SortKey> rankKeys;

  final int rankLimit;
  final boolean ranksBuildRows;
  final boolean ranksProbeRows;
  private final @Nullable RowSorter rankSorter;

  JoinLayout(PlanNode.Join node) {
    this.node = node;
    type = node.type();
    probeTypes = node.probe().outputTypes();
    buildTypes = node.build().outputTypes();
    probeKeyColumns = node.keys().stream().map(PlanNode.JoinKey::probeColumn).toList();
    buildKeyColumns = node.keys().stream().map(PlanNode.JoinKey::buildColumn).toList();
    keyTypes = Columns.selectTypes(buildTypes, buildKeyColumns);
    partitionKeyCount = keyTypes.size() - (type == JoinType.NULL_AWARE_MARK ? 1 : 0);
    strictKeys =
        IntStream.range(0, partitionKeyCount).filter(i -> !node.keys().get(i).nullSafe()).toArray();
    List<Expression> conjuncts = splitConjuncts(node.residual());
    int probeConjunctCount = (int) conjuncts.stream().takeWhile(this::isProbeFlag).count();
    probeCondition = combineConjuncts(conjuncts.subList(0, probeConjunctCount));
    Expression predicate =
        probeConjunctCount == 0
            ? node.residual()
            : combineConjuncts(conjuncts.subList(probeConjunctCount, conjuncts.size()));
    residual = predicate == null ? null : PrunedExpressions.pruneColumns(List.of(predicate));
    overlap =
        predicate == null || type == JoinType.NULL_AWARE_MARK
            ? null
            : OverlapCondition.findCondition(predicate, probeTypes.size(), buildTypes.size());
    outputColumns = node.outputColumns();
    PlanNode.Nearest nearest = node.nearest();
    ranksBuildRows = nearest != null && nearest.keys().getFirst().column() >= probeTypes.size();
    ranksProbeRows = nearest != null && !ranksBuildRows;
    int keyOffset = ranksBuildRows ? probeTypes.size() : 0;
    rankKeys =
        nearest == null ? List.of() : nearest.mapColumns(column -> column - keyOffset).keys();
    rankLimit = nearest == null ? 0 : nearest.limit();
    rankSorter = ranksBuildRows ? new RowSorter(buildTypes, rankKeys) : null;
  }

  /** Returns the sorter of a join that {@link #ranksBuildRows}. */
  RowSorter getRankSorter() {
    return Objects.requireNonNull(rankSorter);
  }

  /** Returns whether the output has a row per matching pair, not just per matching row. */
  boolean emitsPairs() {
    return switch (type) {
      case INNER, PROBE_OUTER, BUILD_OUTER, FULL_OUTER, SINGLE -> true;
      default -> false;
    };
  }

  boolean emitsNullBuildColumns() {
    return type == JoinType.PROBE_OUTER || type == JoinType.FULL_OUTER || type == JoinType.SINGLE;
  }

  boolean tracksProbeMatches() {
    return switch (type) {
      case INNER, BUILD_OUTER, BUILD_SEMI, BUILD_ANTI -> false;
      default -> true;
    };
  }

  boolean tracksBuildMatches() {
    return emitsUnmatchedBuildRows() || type == JoinType.BUILD_SEMI;
  }

  boolean emitsUnmatchedProbeRows() {
    return tracksProbeMatches() && type != JoinType.PROBE_SEMI;
  }

  boolean emitsUnmatchedBuildRows() {
    return type == JoinType.BUILD_OUTER
        || type == JoinType.FULL_OUTER
        || type == JoinType.BUILD_ANTI;
  }

  private boolean isProbeFlag(Expression conjunct) {
    return type != JoinType.NULL_AWARE_MARK
        && FlagNode.isFlagExpression(conjunct)
        && PrunedExpressions.pruneColumns(List.of(conjunct)).columns().getLast()
            < probeTypes.size();
  }

  private static List<Expression> splitConjuncts(@Nullable Expression predicate) {
    return predicate instanceof Expression.Call call && call.function().equals("and")
        ? call.arguments().stream().flatMap(argument -> splitConjuncts(argument).stream()).toList()
        : Stream.ofNullable(predicate).toList();
  }

  private static @Nullable Expression combineConjuncts(List<Expression> conjuncts) {
    return conjuncts.size() > 1
        ? new Expression.Call("and", conjuncts, DataType.BOOLEAN, null)
        : conjuncts.stream().findFirst().orElse(null);
  }
}
