package io.lineal.execution.topn;

import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.plan.PlanNode;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.MemoryReservation;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.sort.ChangeDetector;
import io.lineal.execution.sort.ExternalSorter;
import io.lineal.execution.sort.SortKeys;
import org.jspecify.annotations.Nullable;

/**
 * COMPLETE TopN. A table that outgrows its reservation is emptied into an external sort, whose
 * output is then numbered and cut at the limit.
 */
public final class TopNOperator implements Operator {
  private final Operator input;
  private final PlanNode.TopN node;
  private final TopNTable table;
  private final MemoryReservation reservation;
  private final ExternalSorter overflow;
  private long rowNumber;

  public TopNOperator(BatchResources resources, Operator input, PlanNode.TopN node) {
    this.input = input;
    this.node = node;
    table = new TopNTable(node);
    reservation = resources.createReservation();
    overflow =
        new ExternalSorter(
            resources,
            node.input().outputTypes(),
            SortKeys.prependPartitionColumns(node.partitionColumns(), node.orderKeys()));
  }

  @Override
  public PageSource openTask(int taskIndex) {
    clearTable();
    PageSource pages = input.openTask(taskIndex);
    boolean hasOverflowed = false;
    for (Page page = pages.nextPage(); page != null; page = pages.nextPage()) {
      table.addPage(page);
      if (!reservation.tryReserveGrowth(table.getRetainedBytes())) {
        if (!hasOverflowed) {
          overflow.clear();
        }
        hasOverflowed = true;
        moveToOverflow();
      }
    }
    if (!hasOverflowed) {
      return table.readNumberedRows().runAtEnd(this::clearTable);
    }
    moveToOverflow();
    ChangeDetector detector =
        new ChangeDetector(node.input().outputTypes(), node.partitionColumns());
    return overflow.finish().transformPages(page -> numberRows(page, detector));
  }

  private void moveToOverflow() {
    table.readRows().forEachPage(overflow::addPage);
    clearTable();
  }

  private void clearTable() {
    table.clear(reservation.tryRetain(table.getRetainedBytes()));
  }

  private @Nullable Page numberRows(Page page, ChangeDetector detector) {
    boolean[] startsPartition = new boolean[page.rowCount()];
    detector.markChanges(page, startsPartition);
    long[] numbers = new long[page.rowCount()];
    int[] rows = new int[page.rowCount()];
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      rowNumber = startsPartition[row] ? 1 : rowNumber + 1;
      numbers[row] = rowNumber;
      if (rowNumber <= node.limit()) {
        rows[count++] = row;
      }
    }
    return Columns.filterRows(
        page.appendColumns(new LongColumn(rows.length, numbers, null)), rows, count);
  }
}
