package io.lineal.execution.aggregate;

import io.lineal.core.plan.PlanNode;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.MemoryReservation;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.PeekingSource;
import io.lineal.execution.runtime.SpillFile;
import io.lineal.execution.runtime.SpillPartitioner;
import java.util.List;

/**
 * FINAL or COMPLETE hash aggregation. A table that outgrows its reservation is written to spill
 * partitions as state rows, and each partition is then aggregated in the same way. A frequent key
 * adds only one state row per spill.
 */
public final class AggregateOperator implements Operator {
  private final BatchResources resources;
  private final Operator input;
  private final boolean isGlobal;
  private final AggregateTable table;
  private final MemoryReservation reservation;

  public AggregateOperator(BatchResources resources, Operator input, PlanNode.Aggregate node) {
    this.resources = resources;
    this.input = input;
    isGlobal = node.groupColumns().isEmpty();
    table = new AggregateTable(resources, node);
    reservation = resources.createReservation();
  }

  @Override
  public PageSource openTask(int taskIndex) {
    clearTable();
    if (isGlobal) {
      table.createGlobalGroup();
    }
    return aggregatePages(new PeekingSource(input.openTask(taskIndex)), 0);
  }

  /** Level 0 reads the operator's input, and deeper levels read spilled state rows. */
  private PageSource aggregatePages(PeekingSource pages, int level) {
    if (fillTable(pages, level)) {
      return table.readResults().runAtEnd(this::clearTable);
    }
    SpillPartitioner partitioner =
        new SpillPartitioner(
            resources, table.getStateRowTypes(), table.getStateKeyColumns(), level);
    spillTable(partitioner);
    while (pages.hasNextPage()) {
      fillTable(pages, level);
      spillTable(partitioner);
    }
    List<SpillFile> files = partitioner.finish();
    return PageSource.concatenate(
        files.size(),
        i -> aggregatePages(new PeekingSource(files.get(i).consumePages()), level + 1));
  }

  /** Returns whether the table took all pages. */
  private boolean fillTable(PeekingSource pages, int level) {
    while (pages.hasNextPage()) {
      if (level == 0) {
        table.addPage(pages.takePage());
      } else {
        table.addStateRows(pages.takePage());
      }
      boolean hasRoom = reservation.tryReserveGrowth(table.getRetainedBytes());
      // Partitioning cannot shrink a single group, such as one large COLLECT_LIST.
      if (!hasRoom && table.getGroupCount() > 1 && level < SpillPartitioner.MAX_LEVEL) {
        return !pages.hasNextPage();
      }
    }
    return true;
  }

  private void spillTable(SpillPartitioner partitioner) {
    table.readRows().forEachPage(partitioner::addPage);
    clearTable();
  }

  private void clearTable() {
    table.clear(reservation.tryRetain(table.getRetainedBytes()));
  }
}
