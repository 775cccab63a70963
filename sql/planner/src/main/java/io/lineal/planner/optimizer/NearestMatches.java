package io.lineal.planner.optimizer;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Nearest;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.TopN;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.LogicalNode.Window;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Turns a range join below a bound on ROW_NUMBER or RANK into an as-of join:
 *
 * <pre>{@code
 * FROM orders o JOIN clicks c ON c.visitor = o.visitor AND c.ts <= o.ts
 * QUALIFY row_number() OVER (PARTITION BY o.id ORDER BY c.ts DESC) = 1
 * }</pre>
 *
 * <p>All pairs of one order row are in one partition, so a pair that the same row's other pairs
 * outrank cannot pass the bound. The join omits those. The window stays: it decides ties, and ranks
 * the pairs of different rows with the same {@code o.id}.
 */
final class NearestMatches {
  private static final int MAX_LIMIT = 1000;
  private static final Set<String> INEQUALITIES = Set.of("<", "<=", ">", ">=");

  /** {@code orderValues} has the value of each of {@code orderings} over some node's columns. */
  private record Ranking(
      List<Expression> partitionValues,
      List<Ordering> orderings,
      List<Expression> orderValues,
      int limit) {
    Ranking substituteColumns(Map<ColumnReference, Expression> definitions) {
      return new Ranking(
          Lists.map(partitionValues, value -> Expressions.substituteColumns(value, definitions)),
          orderings,
          Lists.map(orderValues, value -> Expressions.substituteColumns(value, definitions)),
          limit);
    }

    boolean isLarge() {
      return Lists.concat(partitionValues, orderValues).stream().anyMatch(Expressions::isLarge);
    }
  }

  private NearestMatches() {}

  static LogicalNode rewritePlan(LogicalNode plan) {
    if (plan instanceof TopN top) {
      return limitInput(top, top.partitionKeys(), top.orderings(), top.limit());
    }
    return plan instanceof Filter filter && !Plans.hasVolatileCall(filter)
        ? filter.mapInputs(input -> pushRankBound(input, filter.conjuncts()))
        : plan;
  }

  private static LogicalNode pushRankBound(LogicalNode plan, List<Expression> conjuncts) {
    if (plan instanceof Project && !Plans.hasVolatileCall(plan)) {
      return plan.mapInputs(input -> pushRankBound(input, conjuncts));
    }
    if (plan instanceof Window window
        && window.functions().size() == 1
        && window.functions().getFirst().name().equals("rank")) {
      ColumnReference rank = window.functions().getFirst().column();
      long limit =
          conjuncts.stream()
              .mapToLong(conjunct -> FilterPushdown.findUpperBound(conjunct, rank))
              .min()
              .orElse(Long.MAX_VALUE);
      return limitInput(window, window.partitionKeys(), window.orderings(), limit);
    }
    return plan;
  }

  private static LogicalNode limitInput(
      LogicalNode window,
      List<ColumnReference> partitionKeys,
      List<Ordering> orderings,
      long limit) {
    if (limit < 1 || limit > MAX_LIMIT) {
      return window;
    }
    Ranking ranking =
        new Ranking(
            List.copyOf(partitionKeys),
            orderings,
            List.copyOf(Ordering.getColumns(orderings)),
            (int) limit);
    return window.mapInputs(input -> pushRanking(input, ranking));
  }

  private static LogicalNode pushRanking(LogicalNode plan, Ranking ranking) {
    if (Plans.hasVolatileCall(plan) || ranking.isLarge()) {
      return plan;
    }
    return switch (plan) {
      case Project project ->
          project.mapInputs(
              input -> pushRanking(input, ranking.substituteColumns(project.getDefinitions())));
      case Union union -> {
        List<LogicalNode> inputs = new ArrayList<>();
        for (int i = 0; i < union.inputs().size(); i++) {
          Map<ColumnReference, Expression> sources =
              Lists.zipToMap(union.columns(), union.inputColumns().get(i));
          inputs.add(pushRanking(union.inputs().get(i), ranking.substituteColumns(sources)));
        }
        yield union.withInputs(inputs);
      }
      case Join join when join.kind() == JoinKind.INNER || join.kind() == JoinKind.LEFT -> {
        List<Ordering> keys = findRankKeys(join, join.right(), join.left(), ranking);
        if (keys.isEmpty() && join.kind() == JoinKind.INNER) {
          keys = findRankKeys(join, join.left(), join.right(), ranking);
        }
        yield keys.isEmpty() ? join : join.withNearest(new Nearest(keys, ranking.limit()));
      }
      default -> plan;
    };
  }

  /** Returns the columns of {@code ranked} that order the pairs of one row of {@code other}. */
  private static List<Ordering> findRankKeys(
      Join join, LogicalNode ranked, LogicalNode other, Ranking ranking) {
    Set<ColumnReference> otherColumns = Set.copyOf(other.getColumns());
    if (!otherColumns.containsAll(Expressions.getColumns(ranking.partitionValues()))) {
      return List.of();
    }
    List<Ordering> keys = new ArrayList<>();
    for (int i = 0; i < ranking.orderings().size(); i++) {
      Expression value = ranking.orderValues().get(i);
      if (value instanceof ColumnReference column && ranked.getColumns().contains(column)) {
        keys.add(ranking.orderings().get(i).mapColumn(_ -> column));
      } else if (!Expressions.usesOnly(value, otherColumns)) {
        break;
      }
    }
    boolean isRangeJoin =
        !keys.isEmpty()
            && join.conditions().stream()
                .anyMatch(
                    condition -> boundsColumn(condition, keys.getFirst().column(), otherColumns));
    return isRangeJoin ? keys : List.of();
  }

  private static boolean boundsColumn(
      Expression condition, ColumnReference column, Set<ColumnReference> otherColumns) {
    if (!(condition instanceof Expression.Call call)) {
      return false;
    }
    if (Set.of(Fallibility.PREFILTER, Fallibility.RECHECK).contains(call.function())) {
      return boundsColumn(call.arguments().getFirst(), column, otherColumns);
    }
    return INEQUALITIES.contains(call.function())
        && Expressions.usesAny(call, Set.of(column))
        && Expressions.usesAny(call, otherColumns);
  }
}
