package io.lineal.planner.optimizer;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableScan;
import io.lineal.planner.logical.ForwardingTable;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.SharedPlan;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells each scan whose rows {@linkplain Catalog.Table#dependsOnReadColumns depend on its columns}
 * which of them all its readers use. A shared scan has the columns of any reader, and so could drop
 * a row that each reader's own scan would keep.
 */
final class CommonColumns {
  private final Map<SharedPlan, Set<ColumnReference>> columnsByPlan = new HashMap<>();

  /** Tables with different {@code commonColumns} are unequal, so no rule fuses their scans. */
  private record AnnotatedTable(Catalog.Table table, List<Integer> commonColumns)
      implements ForwardingTable {
    @Override
    public TableScan planScan(List<Integer> columns, @Nullable Expression pruningPredicate) {
      return table.planScan(columns, pruningPredicate).withCommonColumns(commonColumns);
    }
  }

  private CommonColumns() {}

  static List<QueryOutput> annotateScans(List<QueryOutput> outputs) {
    List<LogicalNode> roots = Lists.map(outputs, QueryOutput::plan);
    if (Plans.listAllNodes(roots).stream().noneMatch(CommonColumns::isDependentScan)) {
      return outputs;
    }
    CommonColumns rule = new CommonColumns();
    List<QueryOutput> result =
        Lists.map(
            outputs,
            output ->
                output.withPlan(rule.annotatePlan(output.plan(), Set.copyOf(output.columns()))));
    for (SharedPlan shared : Plans.listSharedPlans(roots)) {
      shared.setPlan(
          rule.annotatePlan(shared.getPlan(), rule.columnsByPlan.getOrDefault(shared, Set.of())));
    }
    return result;
  }

  private LogicalNode annotatePlan(LogicalNode plan, Set<ColumnReference> required) {
    Set<ColumnReference> scannedColumns = new HashSet<>();
    for (LogicalNode node : Plans.listNodes(ColumnPruner.prunePlan(plan, required))) {
      if (node instanceof Scan scan) {
        scannedColumns.addAll(scan.columns());
      } else if (node instanceof SharedRead read) {
        columnsByPlan
            .computeIfAbsent(read.source(), _ -> new HashSet<>(read.sourceColumns()))
            .retainAll(read.sourceColumns());
      }
    }
    return Plans.rewriteBottomUp(
        plan, node -> isDependentScan(node) ? annotateScan((Scan) node, scannedColumns) : node);
  }

  private static Scan annotateScan(Scan scan, Set<ColumnReference> commonColumns) {
    List<Integer> fields =
        Lists.select(scan.fields(), Lists.findIndexes(scan.columns(), commonColumns::contains));
    return new Scan(
        scan.name(), new AnnotatedTable(scan.table(), fields), scan.fields(), scan.columns());
  }

  private static boolean isDependentScan(LogicalNode node) {
    return node instanceof Scan scan && scan.table().dependsOnReadColumns();
  }
}
