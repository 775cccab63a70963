package io.lineal.execution.join;

import io.lineal.core.expression.Expression;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.task.BatchContext;
import io.lineal.core.task.TaskInput;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes the values in one batch's broadcast tables to the scans that they prune. A scan skips only
 * rows that its join would drop, so a task's result does not depend on whether it prunes.
 */
public final class ProbeScanPruning {
  private record Source(JoinPruning pruning, Supplier<@Nullable JoinTable> table) {}

  private final IdentityHashMap<PlanNode.Scan, List<Source>> sourcesByScan =
      new IdentityHashMap<>();

  /** {@code table} returns null if the broadcast is too large to be held in memory. */
  void addJoin(PlanNode.Join join, Supplier<@Nullable JoinTable> table) {
    for (JoinPruning pruning : JoinPruning.findAll(join)) {
      sourcesByScan
          .computeIfAbsent(pruning.scan(), _ -> new ArrayList<>())
          .add(new Source(pruning, table));
    }
  }

  /** A join builds its table before it opens its probe side, and so before this call. */
  public TaskInput openScan(BatchContext context, PlanNode.Scan node) {
    TaskInput input = context.openScan(node.scan());
    for (Source source : sourcesByScan.getOrDefault(node, List.of())) {
      JoinPruning pruning = source.pruning();
      JoinTable table = source.table().get();
      if (table != null) {
        Expression predicate =
            table
                .getValues(pruning.buildColumn())
                .createComparison(pruning.operator(), pruning.operand());
        input.addPruningPredicate(predicate);
      }
    }
    return input;
  }
}
