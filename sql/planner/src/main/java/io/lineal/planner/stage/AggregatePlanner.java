package io.lineal.planner.stage;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.AggregateCall;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.PlanNode;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Expand;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.statistics.Estimate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans an aggregation: in place, after a shuffle, or in a partial and a final step around one. */
record AggregatePlanner(StageContext context) {
  /** Most groups then have a task of their own. */
  private static final int TASKS_PER_GROUP = 4;

  Fragment planAggregate(Aggregate aggregate, List<ColumnReference> preferredKeys) {
    Estimate inputSize = context.estimateSize(aggregate.input());
    List<ColumnReference> keys = context.chooseKeys(aggregate.keys(), preferredKeys, inputSize);
    Expand expand = findExpand(aggregate.input());
    // Rows that are partitioned before an expansion need no shuffle of their copies.
    List<ColumnReference> inputKeys =
        expand != null
            ? Lists.filter(keys, key -> !expand.columns().contains(key))
            : context.proposeKeys(keys, inputSize);
    return addAggregation(context.planInput(aggregate.input(), inputKeys), aggregate, keys);
  }

  private static @Nullable Expand findExpand(LogicalNode plan) {
    return switch (plan) {
      case Project _, Filter _ -> findExpand(plan.getInputs().getFirst());
      case Expand expand -> expand;
      default -> null;
    };
  }

  /**
   * Adds {@code aggregate} to its planned input, with a shuffle by {@code keys} if one is needed.
   */
  Fragment addAggregation(Fragment input, Aggregate aggregate, List<ColumnReference> keys) {
    Estimate inputSize = context.estimateSize(aggregate.input());
    Estimate outputSize = context.estimateSize(aggregate);
    Fragment result;
    if (input.isGroupedBy(aggregate.keys())) {
      result = addAggregate(input, aggregate, PlanNode.Mode.COMPLETE);
    } else if (!keys.isEmpty()
        && inputSize.countMeasuredGroups(aggregate.keys())
            > Math.max(inputSize.rowCount() / 2, 1)) {
      // A partial aggregation would not even halve the rows.
      result =
          addAggregate(
              new CopartitionPlanner(context, aggregate).shuffleGroups(input, keys, inputSize),
              aggregate,
              PlanNode.Mode.COMPLETE);
    } else {
      result = planInTwoSteps(input, aggregate, keys);
    }
    double valueBytes = estimateRetainedBytes(aggregate, inputSize);
    // No group is divided, so further tasks would be empty.
    int valueTaskCount =
        (int)
            Math.min(
                context.sizing().countForState(valueBytes),
                TASKS_PER_GROUP * outputSize.rowCount());
    result
        .taskCount()
        .raiseEstimate(
            Math.max(valueTaskCount, context.sizing().countForState(outputSize.getByteCount())));
    return result.addStep(aggregate.aggregations().isEmpty() ? "deduplicate" : "aggregate");
  }

  /** Returns the bytes of the input values that states keep, as that of a median does. */
  private static double estimateRetainedBytes(Aggregate aggregate, Estimate input) {
    return aggregate.aggregations().stream()
        .filter(Aggregation::retainsValues)
        .mapToDouble(
            call -> input.rowCount() * input.getColumn(call.arguments().getFirst()).byteWidth())
        .sum();
  }

  /** Each slot emits a group about once. */
  private Estimate estimateStates(Estimate input, Estimate groups) {
    return new Estimate(
        Math.min(input.rowCount(), groups.rowCount() * context.sizing().slotCount()),
        groups.columns());
  }

  private Fragment planInTwoSteps(Fragment input, Aggregate aggregate, List<ColumnReference> keys) {
    List<List<ColumnReference>> states =
        Lists.map(
            aggregate.aggregations(),
            call ->
                Lists.map(
                    call.signature().stateTypes(),
                    type -> context.registry().createColumn("", type, List.of(call.column()))));
    List<ColumnReference> partialColumns =
        Lists.concat(aggregate.keys(), Lists.flatMap(states, columns -> columns));
    Fragment partial =
        addOperator(
            input, aggregate, PlanNode.Mode.PARTIAL, bindCalls(input, aggregate), partialColumns);
    Estimate size =
        estimateStates(context.estimateSize(aggregate.input()), context.estimateSize(aggregate));
    Fragment shuffled =
        new CopartitionPlanner(context, aggregate).shuffleGroups(partial, keys, size);
    Estimate maxInput = context.estimateMaxSize(aggregate.input());
    Estimate maxGroups = context.estimateMaxSize(aggregate);
    context.raiseWorstCase(
        shuffled,
        estimateStates(maxInput, maxGroups).getByteCount()
            + estimateRetainedBytes(aggregate, maxInput));
    List<AggregateCall> calls = new ArrayList<>();
    for (Aggregation call : aggregate.aggregations()) {
      calls.add(createCall(call, shuffled.getIndexes(states.get(calls.size())), null));
    }
    return addOperator(shuffled, aggregate, PlanNode.Mode.FINAL, calls, aggregate.getColumns());
  }

  Fragment addAggregate(Fragment input, Aggregate aggregate, PlanNode.Mode mode) {
    return addOperator(input, aggregate, mode, bindCalls(input, aggregate), aggregate.getColumns());
  }

  private List<AggregateCall> bindCalls(Fragment input, Aggregate aggregate) {
    return Lists.map(
        aggregate.aggregations(),
        call ->
            createCall(
                call,
                input.getIndexes(call.arguments()),
                call.filter() == null ? null : Fragment.getIndex(call.filter(), input.columns())));
  }

  private AggregateCall createCall(
      Aggregation call, List<Integer> arguments, @Nullable Integer filter) {
    return new AggregateCall(
        call.signature().name(),
        arguments,
        call.signature().argumentTypes(),
        filter,
        call.column().type(),
        context.source().findSite(call.position()));
  }

  private static Fragment addOperator(
      Fragment input,
      Aggregate aggregate,
      PlanNode.Mode mode,
      List<AggregateCall> calls,
      List<ColumnReference> columns) {
    Fragment result =
        input.withRoot(
            new PlanNode.Aggregate(
                input.root(),
                mode,
                input.getIndexes(aggregate.keys()),
                calls,
                Fragment.getTypes(columns)),
            columns);
    for (Aggregation call : aggregate.aggregations()) {
      if (call.signature().determinism() != Determinism.DETERMINISTIC) {
        result = result.addOrderSensitivity(call.position(), "");
      }
    }
    return result;
  }
}
