package io.lineal.planner.stage;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.table.TableScan;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.ScanPruning;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Plans the scans that are not part of a row source. */
final class ScanPlanner {
  private final Set<Scan> interleavedScans = Collections.newSetFromMap(new IdentityHashMap<>());

  /**
   * Interleaves the files of the scans that a join below {@code aggregate} may prune at run time.
   * The remaining files are otherwise adjacent, and so fall into a few batches. Other scans keep
   * their order, which a write or an order-sensitive function would show.
   */
  void interleavePrunableScans(Aggregate aggregate) {
    if (Plans.isRepeatable(aggregate)) {
      collectScans(aggregate.input(), false);
    }
  }

  private void collectScans(LogicalNode plan, boolean isPrunable) {
    if (plan instanceof Scan scan && isPrunable) {
      interleavedScans.add(scan);
    } else if ((plan instanceof Filter
            || plan instanceof Project
            || plan instanceof Union
            || plan instanceof Join)
        && !Plans.hasVolatileCall(plan)) {
      boolean prunes =
          plan instanceof Join join
              && (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI);
      plan.getInputs().forEach(input -> collectScans(input, isPrunable || prunes));
    }
  }

  /** Returns the read of the files that {@code filters} do not exclude. */
  static TableScan pinScan(StageContext context, Scan scan, List<Expression> filters) {
    Map<ColumnReference, ColumnReference> fields = new HashMap<>();
    for (int i = 0; i < scan.columns().size(); i++) {
      fields.put(
          scan.columns().get(i),
          new ColumnReference(scan.fields().get(i), scan.columns().get(i).type()));
    }
    return scan.table()
        .planScan(
            scan.fields(),
            ScanPruning.createPredicate(
                Lists.map(filters, filter -> Expressions.substituteColumns(filter, fields)),
                context.factory().getTimeZone()));
  }

  Fragment planScan(StageContext context, Scan scan, List<Expression> filters) {
    TableScan tableScan = pinScan(context, scan, filters);
    TaskCount taskCount = TaskCount.createForScan(0);
    taskCount.raiseEstimate(
        context.sizing().countForInput((double) tableScan.splits().byteCount()));
    if (interleavedScans.contains(scan)) {
      tableScan = tableScan.withSplits(FileInterleaver.interleaveFiles(tableScan.getFileList()));
    }
    PlanNode.Scan node = new PlanNode.Scan(tableScan, Fragment.getTypes(scan.columns()));
    return context.createSource(node, scan, taskCount).addStep("scan " + scan.name());
  }
}
