package io.lineal.planner.stage;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.WindowCall;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode.TopN;
import io.lineal.planner.logical.LogicalNode.Window;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.WindowFunction;
import io.lineal.planner.statistics.Estimate;
import java.util.List;

/**
 * Plans windows and top-N. SQL leaves the order of ties open, so sorting them by all remaining
 * columns is valid; it makes the result independent of the order in which rows arrive.
 */
record WindowPlanner(StageContext context) {
  List<Ordering> breakTies(
      List<Ordering> orderings,
      List<ColumnReference> partitionKeys,
      List<ColumnReference> columns) {
    List<ColumnReference> ordered = Lists.concat(partitionKeys, Ordering.getColumns(orderings));
    List<ColumnReference> remaining = Ordering.listTieColumns(columns, ordered, context.registry());
    return Lists.concat(orderings, Lists.map(remaining, Ordering::createAscending));
  }

  Fragment planWindow(Window window, List<ColumnReference> preferredKeys) {
    Estimate size = context.estimateSize(window.input());
    List<ColumnReference> keys = context.chooseKeys(window.partitionKeys(), preferredKeys, size);
    Fragment source = context.planInput(window.input(), context.proposeKeys(keys, size));
    Fragment input = source;
    if (!source.isGroupedBy(window.partitionKeys())) {
      Fragment parallel = new ParallelWindowPlanner(context, window).tryPlanWindow(source);
      if (parallel != null) {
        return parallel;
      }
      input = context.graph().shuffleByHash(source, keys, size);
    }
    input.taskCount().raiseEstimate(context.sizing().countForState(size.getByteCount()));
    return addWindow(input, window);
  }

  /** Adds {@code window} over the rows of each task. */
  Fragment addWindow(Fragment input, Window window) {
    boolean breaksTies = window.breaksTies();
    List<Ordering> orderings =
        breaksTies
            ? breakTies(window.orderings(), window.partitionKeys(), input.columns())
            : window.orderings();
    List<ColumnReference> columns = Lists.concat(input.columns(), window.getDefinedColumns());
    PlanNode node =
        new PlanNode.Window(
            input.root(),
            input.getIndexes(window.partitionKeys()),
            input.getSortKeys(orderings),
            Lists.map(window.functions(), function -> bindCall(function, input)),
            Fragment.getTypes(columns));
    Fragment result = input.withRoot(node, columns).addStep("window");
    for (WindowFunction function : window.functions()) {
      // Even in a fixed order, how a frame's rows are grouped, and so rounded, varies with pages.
      if (function.determinism() != Determinism.DETERMINISTIC
          || (!breaksTies && function.dependsOnTieOrder())) {
        result = result.addOrderSensitivity(function.position(), "");
      }
    }
    return result;
  }

  private static WindowCall bindCall(WindowFunction function, Fragment input) {
    WindowCall.Frame frame =
        new WindowCall.Frame(
            function.rangeFrame(),
            bindBound(function.start(), input),
            bindBound(function.end(), input));
    return new WindowCall(
        function.name(),
        input.getIndexes(function.arguments()),
        frame,
        function.ignoreNulls(),
        function.column().type());
  }

  private static WindowCall.Bound bindBound(WindowFunction.Bound bound, Fragment input) {
    return new WindowCall.Bound(
        bound.kind(),
        bound.rowOffset(),
        bound.value() == null ? null : Fragment.getIndex(bound.value(), input.columns()));
  }

  Fragment planTopN(TopN top, List<ColumnReference> preferredKeys) {
    Estimate size = context.estimateSize(top.input());
    List<ColumnReference> keys = context.chooseKeys(top.partitionKeys(), preferredKeys, size);
    return addTopN(context.planInput(top.input(), context.proposeKeys(keys, size)), top, keys);
  }

  /** Adds {@code top} to its planned input, with a shuffle by {@code keys} if one is needed. */
  Fragment addTopN(Fragment source, TopN top, List<ColumnReference> keys) {
    Estimate size = context.estimateSize(top);
    List<Ordering> orderings = breakTies(top.orderings(), top.partitionKeys(), source.columns());
    Fragment input = source;
    if (top.partitionKeys().isEmpty()
        ? !context.graph().tryPinSingleTask(source)
        : !source.isGroupedBy(top.partitionKeys())) {
      input =
          context
              .graph()
              .shuffleByHash(
                  addOperator(source, top, orderings, PlanNode.Mode.PARTIAL, source.columns()),
                  keys,
                  size);
    }
    input.taskCount().raiseEstimate(context.sizing().countForState(size.getByteCount()));
    return addOperator(
            input,
            top,
            orderings,
            PlanNode.Mode.COMPLETE,
            Lists.append(input.columns(), top.rowNumber()))
        .addStep("top " + top.limit() + describePartitions(top.partitionKeys()));
  }

  private String describePartitions(List<ColumnReference> keys) {
    List<String> names = Lists.map(keys, context.registry()::getName);
    return names.isEmpty()
        ? ""
        : " per " + (names.size() == 1 && !names.getFirst().isEmpty() ? names.getFirst() : "group");
  }

  private static Fragment addOperator(
      Fragment input,
      TopN top,
      List<Ordering> orderings,
      PlanNode.Mode mode,
      List<ColumnReference> columns) {
    return input.withRoot(
        new PlanNode.TopN(
            input.root(),
            mode,
            input.getIndexes(top.partitionKeys()),
            input.getSortKeys(orderings),
            top.limit(),
            Fragment.getTypes(columns)),
        columns);
  }
}
