package io.lineal.planner.logical;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Explode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Limit;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.PythonMap;
import io.lineal.planner.logical.LogicalNode.Repartition;
import io.lineal.planner.logical.LogicalNode.Sort;
import io.lineal.planner.logical.LogicalNode.TopN;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * The order that a sort has given the rows of a plan. {@link #keepsOrder} says which operators pass
 * it on. A shuffle does not, so whoever adds one below a consumer of the order sorts again.
 *
 * @param keys sorting by them restores the order; empty if the rows have none, or if the plan does
 *     not emit them
 * @param isExact whether the rows already follow {@code keys}. After a generator they need not: two
 *     tied rows become a0, a1, b0, b1, and sorting by the element's index gives a0, b0, a1, b1
 */
public record RowOrder(List<Ordering> keys, Scope scope, boolean isExact) {
  /** The rows among which an order holds. */
  public enum Scope {
    NONE,
    /** Those of each task, as after SORT BY. */
    TASK,
    /** All rows, after a SORT BY of a single partition or of ranges of its first keys. */
    ORDERED_TASKS,
    /** All rows, in the order of their tasks. */
    GLOBAL
  }

  private static final RowOrder NONE = new RowOrder(List.of(), Scope.NONE, false);
  public static final String POSITION_FUNCTION = "monotonically_increasing_id";

  /** The name of the first key by which a UNION ALL with a sorted input is sorted. */
  public static final String UNION_INDEX_NAME = "(input index)";

  /** Returns whether the operator emits the results of its input's rows in their order. */
  public static boolean keepsOrder(LogicalNode node) {
    return switch (node) {
      case Project _, Filter _, Limit _, Explode _, BroadcastHint _ -> true;
      case PythonMap map -> map.groupOrderings() == null;
      default -> false;
    };
  }

  /** Returns whether {@code plan} keeps the order of a sort that may split its ties. */
  public static boolean splitsTies(LogicalNode plan) {
    return plan instanceof Sort sort
        ? sort.splitsTies()
        : keepsOrder(plan) && splitsTies(plan.getInputs().getFirst());
  }

  /** Makes the sort whose order {@code plan} keeps, if any, give equal keys one task. */
  public static LogicalNode groupTies(LogicalNode plan) {
    if (plan instanceof Sort sort && sort.splitsTies()) {
      return new Sort(sort.input(), sort.orderings(), sort.global());
    }
    return keepsOrder(plan) ? plan.mapInputs(RowOrder::groupTies) : plan;
  }

  public static RowOrder findOrder(LogicalNode plan) {
    if (plan instanceof Sort sort) {

      return new RowOrder(
          sort.orderings(),
          sort.global() ? Scope.GLOBAL : hasOrderedTasks(sort) ? Scope.ORDERED_TASKS : Scope.TASK,
          true);
    }
    if (plan instanceof TopN top && top.partitionKeys().isEmpty()) {
      return new RowOrder(List.of(Ordering.createAscending(top.rowNumber())), Scope.GLOBAL, true);
    }
    if (!keepsOrder(plan)) {
      return NONE;
    }
    RowOrder input = findOrder(plan.getInputs().getFirst());
    return switch (plan) {
      case LogicalNode _ when input.scope == Scope.NONE -> NONE;
      case Project project -> input.projectKeys(project);
      case Explode explode when !input.keys.isEmpty() ->
          new RowOrder(
              Lists.append(input.keys, Ordering.createAscending(explode.index())),
              input.scope,
              false);
      case PythonMap _ -> input.withKeys(List.of());
      default -> input;
    };
  }

  private static boolean hasOrderedTasks(Sort sort) {
    if (sort.input() instanceof Repartition repartition) {
      return repartition.partitionCount() == 1;
    }
    List<Ordering> ranges = findOrder(sort.input()).getGlobalKeys();
    return !ranges.isEmpty() && Collections.indexOfSubList(sort.orderings(), ranges) == 0;
  }

  /** Returns {@code plan} with the further columns that its order needs to have keys. */
  public static LogicalNode exposeKeys(LogicalNode plan, ColumnRegistry registry) {
    RowOrder order = findOrder(plan);
    if (order.scope == Scope.NONE || !order.keys.isEmpty()) {
      return plan;
    }
    if (plan instanceof PythonMap map) {
      return addPosition(map, registry);
    }
    LogicalNode input = exposeKeys(plan.getInputs().getFirst(), registry);
    if (!(plan instanceof Project project)) {
      return plan.withInputs(List.of(input));
    }
    List<ColumnReference> omitted =
        Lists.filter(
            Lists.removeDuplicates(Ordering.getColumns(findOrder(input).keys)),
            column -> !project.getExpressions().contains(column));
    return new Project(
        input, Lists.concat(project.assignments(), Assignment.createIdentities(omitted)));
  }

  /** No column of the function's result need follow the order, but the rows' positions do. */
  public static LogicalNode addPosition(PythonMap map, ColumnRegistry registry) {
    Expression position =
        new Expression.Call(POSITION_FUNCTION, List.of(), DataType.BIGINT, map.call().callId());
    return Plans.addColumns(
        map, List.of(new Assignment(registry.createColumn("", position), position)));
  }

  public boolean isGlobal() {
    return scope == Scope.GLOBAL;
  }

  /** Returns the keys of an ORDER BY, and none for a SORT BY. */
  public List<Ordering> getGlobalKeys() {
    return isGlobal() ? keys : List.of();
  }

  private RowOrder withKeys(List<Ordering> newKeys) {
    return new RowOrder(newKeys, scope, isExact);
  }

  private RowOrder projectKeys(Project project) {
    if (project.input() instanceof PythonMap) {
      return withKeys(
          project.assignments().stream()
              .filter(item -> Expressions.isCall(item.expression(), POSITION_FUNCTION))
              .limit(1)
              .map(item -> Ordering.createAscending(item.column()))
              .toList());
    }
    Map<Expression, ColumnReference> outputs =
        Lists.zipToMap(project.getExpressions(), project.getColumns());
    return withKeys(
        outputs.keySet().containsAll(Ordering.getColumns(keys))
            ? Lists.map(keys, key -> key.mapColumn(column -> outputs.getOrDefault(column, column)))
            : List.of());
  }
}
