package io.lineal.planner.optimizer;

import io.lineal.core.table.Catalog;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.PlanCopy;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.SharedPlan;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Inlines a shared plan that has one reader, and copies one that is deterministic and cheap. */
final class SharedPlanInliner {
  private static final int MAX_COPY_COUNT = 8;

  private final ColumnRegistry registry;
  private final Map<SharedPlan, Integer> readCounts = new HashMap<>();
  private final Set<SharedPlan> copiedPlans = new HashSet<>();

  private SharedPlanInliner(ColumnRegistry registry) {
    this.registry = registry;
  }

  /**
   * Copies in a second pass, when each plan contains what only it reads and so shows its full cost.
   */
  static List<QueryOutput> inlinePlans(List<QueryOutput> outputs, ColumnRegistry registry) {
    return runPass(runPass(outputs, registry, 1), registry, MAX_COPY_COUNT);
  }

  private static List<QueryOutput> runPass(
      List<QueryOutput> outputs, ColumnRegistry registry, int maxCopyCount) {
    SharedPlanInliner inliner = new SharedPlanInliner(registry);
    List<LogicalNode> roots = Lists.map(outputs, QueryOutput::plan);
    List<SharedPlan> sharedPlans = Plans.listSharedPlans(roots);
    roots.forEach(root -> inliner.countReads(root, 1));
    sharedPlans.forEach(shared -> inliner.decideCopy(shared, maxCopyCount));
    sharedPlans.reversed().forEach(shared -> shared.setPlan(inliner.inlineReads(shared.getPlan())));
    return Lists.map(outputs, output -> output.withPlan(inliner.inlineReads(output.plan())));
  }

  private void countReads(LogicalNode plan, int copyCount) {
    Plans.listSharedReads(plan)
        .forEach(read -> readCounts.merge(read.source(), copyCount, Integer::sum));
  }

  private void decideCopy(SharedPlan shared, int maxCopyCount) {
    int readCount = readCounts.getOrDefault(shared, 0);
    boolean copied =
        readCount > 1
            && readCount <= maxCopyCount
            && Plans.isScanPipeline(shared.getPlan(), SharedPlanInliner::isCopiedTable);
    if (copied) {
      copiedPlans.add(shared);
    }
    countReads(shared.getPlan(), copied ? readCount : 1);
  }

  /** A shared scan has the columns of all its readers, which must not change its rows. */
  private static boolean isCopiedTable(Catalog.Table table) {
    return Plans.isParquet(table) || table.dependsOnReadColumns();
  }

  private LogicalNode inlineReads(LogicalNode plan) {
    return Plans.rewriteBottomUp(
        plan, node -> node instanceof SharedRead read ? inlineRead(read) : node);
  }

  private LogicalNode inlineRead(SharedRead read) {
    if (copiedPlans.contains(read.source())) {
      PlanCopy copy = PlanCopy.create(read.source().getPlan(), registry);
      return Plans.renameColumns(
          copy.plan(), copy.mapColumns(read.sourceColumns()), read.columns());
    }
    return readCounts.getOrDefault(read.source(), 0) == 1
        ? Plans.renameColumns(read.source().getPlan(), read.sourceColumns(), read.columns())
        : read;
  }
}
