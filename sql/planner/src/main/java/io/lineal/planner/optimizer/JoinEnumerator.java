package io.lineal.planner.optimizer;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.statistics.Estimate;
import io.lineal.planner.statistics.Estimator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Orders inner joins: greedily while there are many inputs, then by dynamic programming over all
 * connected subsets. The cost is in bytes hashed, shuffled and emitted.
 */
final class JoinEnumerator {
  private static final int MAX_EXHAUSTIVE_INPUT_COUNT = 8;

  /** With more inputs, a step joins the smallest connected pair, to avoid cubic time. */
  private static final int MAX_PAIRWISE_INPUT_COUNT = 32;

  private static final double PROBE_COST_PER_ROW = 8;
  private static final double BUILD_COST_PER_ROW = 24;
  private static final double SHUFFLE_COST_PER_BYTE = 3;
  private static final double BROADCAST_COST_PER_BYTE = 4;

  private record Candidate(LogicalNode plan, Set<ColumnReference> columns, double cost) {}

  private final List<Set<ColumnReference>> equalColumns;
  private final List<Expression> otherConditions;
  private final Estimator estimator;
  private final long broadcastThreshold;
  private final List<Candidate> parts;

  JoinEnumerator(
      List<LogicalNode> inputs,
      List<Expression> conditions,
      Estimator estimator,
      long broadcastThreshold) {
    this.estimator = estimator;
    this.broadcastThreshold = broadcastThreshold;
    equalColumns = Predicates.findEqualColumns(conditions);
    otherConditions =
        Lists.filter(conditions, condition -> !Predicates.isColumnEquality(condition));
    parts = Lists.map(inputs, this::createLeaf);
  }

  private Candidate createLeaf(LogicalNode input) {
    Set<ColumnReference> columns = Set.copyOf(input.getColumns());
    List<Expression> filters =
        Lists.filter(otherConditions, condition -> Expressions.usesOnly(condition, columns));
    for (Set<ColumnReference> members : equalColumns) {
      List<ColumnReference> own = Lists.filter(members, columns::contains);
      for (int i = 1; i < own.size(); i++) {
        filters.add(Expressions.createPredicate("=", own.getFirst(), own.get(i)));
      }
    }
    return new Candidate(Plans.addFilter(input, filters), columns, 0);
  }

  LogicalNode findBestPlan() {
    while (parts.size() > 1) {
      Candidate best = parts.size() <= MAX_EXHAUSTIVE_INPUT_COUNT ? searchExhaustively() : null;
      if (best != null) {
        return best.plan();
      }
      mergeCheapestPair();
    }
    return parts.getFirst().plan();
  }

  /** Returns null if the parts are not connected by conditions. */
  private @Nullable Candidate searchExhaustively() {
    Map<Integer, Candidate> best = new HashMap<>();
    for (int i = 0; i < parts.size(); i++) {
      best.put(1 << i, parts.get(i));
    }
    int all = (1 << parts.size()) - 1;
    for (int set = 3; set <= all; set++) {
      for (int subset = (set - 1) & set; subset > (set ^ subset); subset = (subset - 1) & set) {
        Candidate left = best.get(set ^ subset);
        Candidate right = best.get(subset);
        Candidate joined = left == null || right == null ? null : joinIfConnected(left, right);
        if (joined != null) {
          best.merge(set, joined, (first, second) -> second.cost() < first.cost() ? second : first);
        }
      }
    }
    return best.get(all);
  }

  private void mergeCheapestPair() {
    parts.sort(Comparator.comparingDouble(part -> estimator.estimateSize(part.plan()).rowCount()));
    // Without any condition, the two smallest parts form a cross product.
    Candidate best = null;
    int first = 0;
    int second = 1;
    boolean triesAllPairs = parts.size() <= MAX_PAIRWISE_INPUT_COUNT;
    for (int i = 0; i < parts.size() && (triesAllPairs || best == null); i++) {
      for (int j = i + 1; j < parts.size() && (triesAllPairs || best == null); j++) {
        Candidate joined = joinIfConnected(parts.get(j), parts.get(i));
        if (joined != null && (best == null || joined.cost() < best.cost())) {
          best = joined;
          first = i;
          second = j;
        }
      }
    }
    Candidate removed = parts.remove(second);
    parts.set(
        first,
        best != null
            ? best
            : createJoin(removed, parts.get(first), findConditions(removed, parts.get(first))));
  }

  private @Nullable Candidate joinIfConnected(Candidate left, Candidate right) {
    List<Expression> conditions = findConditions(left, right);
    return conditions.isEmpty() ? null : createJoin(left, right, conditions);
  }

  private List<Expression> findConditions(Candidate left, Candidate right) {
    List<Expression> conditions = new ArrayList<>();
    for (Set<ColumnReference> members : equalColumns) {
      List<ColumnReference> leftMembers = Lists.filter(members, left.columns()::contains);
      List<ColumnReference> rightMembers = Lists.filter(members, right.columns()::contains);
      if (!leftMembers.isEmpty() && !rightMembers.isEmpty()) {
        conditions.add(
            Expressions.createPredicate("=", leftMembers.getFirst(), rightMembers.getFirst()));
      }
    }
    for (Expression condition : otherConditions) {
      Set<ColumnReference> used = Expressions.getColumns(condition);
      if (!left.columns().containsAll(used)
          && !right.columns().containsAll(used)
          && used.stream()
              .allMatch(
                  column -> left.columns().contains(column) || right.columns().contains(column))) {
        conditions.add(condition);
      }
    }
    return conditions;
  }

  private Candidate createJoin(Candidate left, Candidate right, List<Expression> conditions) {
    Join join = new Join(JoinKind.INNER, left.plan(), right.plan(), conditions);
    List<Estimate> inputs = Lists.map(join.getInputs(), estimator::estimateSize);
    inputs.sort(Comparator.comparingDouble(Estimate::getByteCount));
    Estimate build = inputs.getFirst();
    Estimate probe = inputs.getLast();
    boolean nestedLoop =
        conditions.stream()
            .allMatch(
                condition ->
                    EquiCondition.matchCondition(condition, left.columns(), right.columns())
                        == null);
    double cost =
        probe.rowCount() * PROBE_COST_PER_ROW * (nestedLoop ? build.rowCount() : 1)
            + build.rowCount() * BUILD_COST_PER_ROW;
    cost +=
        nestedLoop || build.getByteCount() <= broadcastThreshold
            ? build.getByteCount() * BROADCAST_COST_PER_BYTE
            : (build.getByteCount() + probe.getByteCount()) * SHUFFLE_COST_PER_BYTE;
    cost += estimator.estimateSize(join).getByteCount();
    return new Candidate(
        join,
        Set.copyOf(Lists.concat(left.columns(), right.columns())),
        left.cost() + right.cost() + cost);
  }
}
