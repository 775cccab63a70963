package io.lineal.planner.analyzer;

import io.lineal.core.plan.Expression.Call;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.SeededCalls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether two jobs get the same rows from a plan, if its tables do not change. */
final class RepeatableRows {
  private RepeatableRows() {}

  /** Returns a description of what can make the rows differ, or null. */
  static @Nullable String findOrigin(LogicalNode plan) {
    for (LogicalNode node : Plans.listAllNodes(List.of(plan))) {
      for (Call call : Expressions.findVolatileCalls(node.getExpressions())) {
        if (!SeededCalls.isSeeded(call)) {
          return call.function() + "()";
        }
      }
      // Which of several tied rows survives depends on the columns that each job reads.
      if (!Plans.isRepeatable(node) && !Plans.hasVolatileCall(node)) {
        return switch (node) {
          case LogicalNode.Limit _ -> "a limit";
          case LogicalNode.Aggregate _ -> "an order-sensitive aggregate";
          default -> "the order of tied rows in a window or in dropDuplicates";
        };
      }
    }
    return null;
  }
}
