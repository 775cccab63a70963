package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.PythonFunction;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.RowOrder;
import io.lineal.planner.logical.SeededCalls;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides whether two jobs get the same rows from a plan, if its tables do not change. */
public final class RepeatableRows {
  private static final Set<String> ROW_PICKERS = Set.of("first", "last", "min_by", "max_by");

  private RepeatableRows() {}

  /**
   * Returns a description of what can make the rows differ, or null.
   *
   * @param observed the only columns whose values matter; null if the rows' identities do too
   */
  public static @Nullable String findOrigin(
      LogicalNode plan, @Nullable Set<ColumnReference> observed) {
    Set<ColumnReference> needed = new HashSet<>(observed == null ? plan.getColumns() : observed);
    // Each node follows all of its readers, which have added the columns that they need.
    for (LogicalNode node : Plans.listAllNodes(List.of(plan))) {
      List<Expression> inputs = listNeededInputs(node, needed);
      needed.addAll(Expressions.getColumns(inputs));
      for (Call call : Expressions.findVolatileCalls(inputs)) {
        if (!SeededCalls.isSeeded(call) && !isDerived(call)) {
          PythonFunction python = PythonFunction.findFunction(call);
          return (python == null ? call.function() : python.name()) + "()";
        }
      }
      String origin = findOrderDependence(node, needed, observed == null);
      if (origin != null) {
        return origin;
      }
    }
    return null;
  }

  private static List<Expression> listNeededInputs(LogicalNode node, Set<ColumnReference> needed) {
    return switch (node) {
      case LogicalNode.Project project ->
          Lists.select(
              project.getExpressions(), Lists.findIndexes(project.getColumns(), needed::contains));
      case LogicalNode.SharedRead read ->
          List.copyOf(
              Lists.select(
                  read.sourceColumns(), Lists.findIndexes(read.columns(), needed::contains)));
      default -> node.getExpressions();
    };
  }

  /** Which of several tied rows comes first depends on the columns that each job reads. */
  private static @Nullable String findOrderDependence(
      LogicalNode node, Set<ColumnReference> needed, boolean needsIdentity) {
    return switch (node) {
      case LogicalNode.Limit _ when needsIdentity || !isOrderedByNeededColumns(node, needed) ->
          "a limit";
      case LogicalNode.Aggregate aggregate ->
          aggregate.aggregations().stream()
              .filter(call -> needed.contains(call.column()) && isOrderSensitive(call))
              .map(call -> "the order of the rows in " + call.signature().name())
              .findFirst()
              .orElse(null);
      case LogicalNode.Window window when needsIdentity || !hasNeededKeys(window, needed) ->
          window.functions().stream()
                  .anyMatch(call -> needed.contains(call.column()) && call.dependsOnTieOrder())
              ? "the order of tied rows in a window or in dropDuplicates"
              : null;
      default -> null;
    };
  }

  /** The rounding of a floating-point sum does not count. */
  private static boolean isOrderSensitive(Aggregation call) {
    return call.signature().determinism() != Determinism.DETERMINISTIC
        && (!call.column().type().isFloatingPoint()
            || ROW_PICKERS.contains(call.signature().name()));
  }

  /** These calls are volatile, but their arguments decide their results. */
  private static boolean isDerived(Call call) {
    return !call.arguments().isEmpty()
        && Set.of("uuid", "assert_true", "raise_error").contains(call.function());
  }

  /** Rows that tie are then equal in all that matters. */
  private static boolean isOrderedByNeededColumns(LogicalNode limit, Set<ColumnReference> needed) {
    return Ordering.getColumns(RowOrder.findOrder(limit).getGlobalKeys())
        .containsAll(Lists.filter(limit.getColumns(), needed::contains));
  }

  private static boolean hasNeededKeys(LogicalNode.Window window, Set<ColumnReference> needed) {
    return Lists.<ColumnReference>concat(
            window.partitionKeys(), Ordering.getColumns(window.orderings()))
        .containsAll(Lists.filter(window.input().getColumns(), needed::contains));
  }
}
