package io.lineal.planner.stage;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.PlanNode;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.statistics.Estimate;
import java.util.List;

/** Plans a Python function of whole rows. Each group is in one task, and contiguous there. */
record PythonMapPlanner(StageContext context) {
  Fragment planMap(LogicalNode.PythonMap map) {
    Fragment input = context.planInput(map.input(), List.of());
    List<ColumnReference> keys = Lists.removeDuplicates(map.keys());
    if (map.groupOrderings() != null) {
      Estimate size = context.estimateSize(map.input());
      if (!input.isGroupedBy(keys)) {
        input = context.graph().shuffleByHash(input, keys, size);
      }
      input.taskCount().raiseEstimate(context.sizing().countForState(size.getByteCount()));
      input =
          SortPlanner.addSort(
              input,
              Lists.concat(Lists.map(keys, Ordering::createAscending), map.groupOrderings()));
    }
    PlanNode node =
        new PlanNode.PythonMap(
            input.root(),
            input.getIndexes(map.keys()),
            (Expression.Call) Fragment.bindExpression(map.call(), input.columns()),
            Fragment.getTypes(map.columns()));
    return input
        .withRoot(node, map.columns())
        .withDistribution(Distribution.ARBITRARY)
        .addStep("python");
  }
}
