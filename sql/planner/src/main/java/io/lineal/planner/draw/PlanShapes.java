package io.lineal.planner.draw;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.PlanCopy;
import io.lineal.planner.logical.Plans;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Numbers plans, so that two have the same number only if they always give the same rows. */
final class PlanShapes {
  private final Map<Object, Integer> shapeIds = new HashMap<>();

  int getShapeId(LogicalNode plan) {
    List<LogicalNode> nodes = Plans.listNodes(plan);
    Map<ColumnReference, ColumnReference> numbering = new HashMap<>();
    for (ColumnReference column : Lists.flatMap(nodes, LogicalNode::getDefinedColumns)) {
      numbering.putIfAbsent(column, new ColumnReference(-1 - numbering.size(), column.type()));
    }
    Object shape =
        nodes.stream().allMatch(Plans::isRepeatable)
            ? PlanCopy.replaceColumns(plan, numbering)
            : new Object();
    return shapeIds.computeIfAbsent(shape, _ -> shapeIds.size());
  }
}
