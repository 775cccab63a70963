package io.lineal.planner.deferral;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.TopN;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** Proves that columns identify the rows of a source. NULLs count as equal. */
final class UniqueKeys {
  private UniqueKeys() {}

  static boolean isUnique(LogicalNode plan, Collection<ColumnReference> columns) {
    return switch (plan) {
      case Aggregate aggregate -> columns.containsAll(aggregate.keys());
      case TopN top -> top.limit() == 1 && columns.containsAll(top.partitionKeys());
      case Filter _, Project _ -> {
        Map<ColumnReference, ColumnReference> passed =
            new HashMap<>(ColumnNeeds.findPassedColumns(plan, 0));
        passed.keySet().retainAll(columns);
        yield isUnique(plan.getInputs().getFirst(), passed.values());
      }
      default -> false;
    };
  }
}
