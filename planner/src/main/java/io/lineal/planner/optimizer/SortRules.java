package io.lineal.planner.optimizer;

import io.lineal.core.type.DataType;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Explode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Limit;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Sort;
import io.lineal.planner.logical.LogicalNode.TopN;
import io.lineal.planner.logical.LogicalNode.Values;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.Plans;
import java.util.List;

/** Removes sorts that nothing observes, and turns ORDER BY with LIMIT into a top-N. */
record SortRules(ColumnRegistry registry) {
  static final int MAX_TOP_N_LIMIT = 1_000_000;

  /** Rewrites a plan; {@code ordered} says whether its consumer observes the order of its rows. */
  LogicalNode rewritePlan(LogicalNode plan, boolean ordered) {
    return switch (plan) {
      case Sort sort when !ordered && sort.global() -> rewritePlan(sort.input(), false);
      case Sort sort
          when sort.global() && Plans.findOrderings(sort.input()).equals(sort.orderings()) ->
          rewritePlan(sort.input(), true);
      case Sort sort
          when !sort.global()
              && Plans.findTaskOrderings(sort.input()).equals(sort.orderings())
              && Plans.findOrderings(sort.input()).isEmpty() ->
          rewritePlan(sort.input(), ordered);
      case Limit limit -> pushLimit(limit, rewritePlan(limit.input(), true));
      // A volatile call such as monotonically_increasing_id() observes the order too.
      case Project _, Filter _, Explode _, BroadcastHint _ ->
          plan.mapInputs(input -> rewritePlan(input, ordered || Plans.hasVolatileCall(plan)));
      case LogicalNode.PythonMap map ->
          plan.mapInputs(input -> rewritePlan(input, map.groupOrderings() == null));
      default -> plan.mapInputs(input -> rewritePlan(input, false));
    };
  }

  private LogicalNode pushLimit(Limit limit, LogicalNode input) {
    if (limit.limit() == 0) {
      return new Values(List.of(), input.getColumns());
    }
    if (input instanceof Project || input instanceof BroadcastHint) {
      return input.mapInputs(rows -> pushLimit(limit, rows));
    }
    // A filter that stays above a sort keeps its order, but the gathering of its tasks does not.
    List<Ordering> orderings = Plans.findOrderings(input);
    if (input instanceof Filter && !orderings.isEmpty()) {
      return pushLimit(limit, new Sort(input, orderings, true));
    }
    long rowCount = limit.offset() + limit.limit();
    if (input instanceof Sort sort && sort.global() && rowCount <= MAX_TOP_N_LIMIT) {
      TopN top =
          new TopN(
              sort.input(),
              List.of(),
              sort.orderings(),
              (int) rowCount,
              registry.createColumn("", DataType.INT, List.of()));
      return limit.offset() == 0 ? top : limit.withInputs(List.of(top));
    }
    return limit.withInputs(List.of(input));
  }
}
