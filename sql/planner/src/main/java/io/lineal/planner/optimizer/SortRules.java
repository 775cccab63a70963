package io.lineal.planner.optimizer;

import io.lineal.core.type.DataType;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Limit;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Sort;
import io.lineal.planner.logical.LogicalNode.TopN;
import io.lineal.planner.logical.LogicalNode.Values;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.RowOrder;
import java.util.List;

/** Removes sorts that nothing observes, and turns ORDER BY with LIMIT into a top-N. */
record SortRules(ColumnRegistry registry) {
  static final int MAX_TOP_N_LIMIT = 1_000_000;

  /** Rewrites a plan; {@code ordered} says whether its consumer observes the order of its rows. */
  LogicalNode rewritePlan(LogicalNode plan, boolean ordered) {
    return switch (plan) {
      case Sort sort when !ordered && sort.global() -> rewritePlan(sort.input(), false);
      case Sort sort when isRedundant(sort) -> rewritePlan(sort.input(), ordered);
      // After repartitionByRange, a SORT BY shows which task has which keys.
      case Sort sort when !sort.global() ->
          sort.mapInputs(input -> rewritePlan(RowOrder.groupTies(input), ordered));
      case Limit limit -> pushLimit(limit, rewritePlan(limit.input(), true));
      // A volatile call, such as monotonically_increasing_id() or a Python function, observes the
      // order too, and which rows share a task.
      case LogicalNode node when RowOrder.keepsOrder(node) && Plans.hasVolatileCall(node) ->
          node.mapInputs(input -> rewritePlan(RowOrder.groupTies(input), true));
      default -> plan.mapInputs(input -> rewritePlan(input, RowOrder.keepsOrder(plan) && ordered));
    };
  }

  private static boolean isRedundant(Sort sort) {
    RowOrder order = RowOrder.findOrder(sort.input());
    return order.isExact()
        && order.isGlobal() == sort.global()
        && order.keys().equals(sort.orderings());
  }

  private LogicalNode pushLimit(Limit limit, LogicalNode input) {
    if (limit.limit() == 0) {
      return new Values(List.of(), input.getColumns());
    }
    if ((input instanceof Project || input instanceof BroadcastHint)
        && !(limit.offset() > 0 && Plans.numbersRows(input))) {
      return input.mapInputs(rows -> pushLimit(limit, rows));
    }
    // A filter or generator above a sort keeps its order, but the gathering of its tasks does not.
    RowOrder order = RowOrder.findOrder(input);
    if (order.scope() == RowOrder.Scope.ORDERED_TASKS
        || (order.isGlobal() && RowOrder.keepsOrder(input) && !(input instanceof Limit))) {
      LogicalNode keyed = RowOrder.exposeKeys(input, registry);
      return pushLimit(limit, new Sort(keyed, RowOrder.findOrder(keyed).keys(), true));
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
