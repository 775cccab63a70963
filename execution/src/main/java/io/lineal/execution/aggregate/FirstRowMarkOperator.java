package io.lineal.execution.aggregate;

import io.lineal.core.Heap;
import io.lineal.core.column.FloatNormalizer;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.type.DataType;
import io.lineal.execution.key.KeyLookup;
import io.lineal.execution.key.KeyTable;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.MemoryReservation;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.SpillFile;
import io.lineal.execution.runtime.SpillPartitioner;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * Evaluates a {@link PlanNode.FirstRowMark}. It holds the input pages until it has seen all ids. An
 * input beyond its reservation is divided into spill partitions, each of which is read twice, so
 * that only the distinct keys of one partition must fit in memory.
 */
public final class FirstRowMarkOperator implements Operator {
  private record GroupedPage(Page page, int[] groupIds) {}

  private final BatchResources resources;
  private final Operator input;
  private final PlanNode.FirstRowMark node;
  private final List<DataType> keyTypes;
  private final FloatNormalizer normalizer;
  private final KeyLookup lookup;
  private final MemoryReservation reservation;
  private KeyTable table;
  private long[] leastRowIds = new long[0];

  public FirstRowMarkOperator(
      BatchResources resources, Operator input, PlanNode.FirstRowMark node) {
    this.resources = resources;
    this.input = input;
    this.node = node;
    keyTypes = Columns.selectTypes(node.input().outputTypes(), node.keyColumns());
    normalizer = FloatNormalizer.createForKeys(keyTypes);
    lookup = new KeyLookup(keyTypes);
    reservation = resources.createReservation();
    table = new KeyTable(keyTypes);
  }

  @Override
  public PageSource openTask(int taskIndex) {
    clearGroups();
    PageSource pages = input.openTask(taskIndex);
    Deque<GroupedPage> heldPages = new ArrayDeque<>();
    long heldBytes = 0;
    for (Page page = pages.nextPage(); page != null; page = pages.nextPage()) {
      heldPages.add(new GroupedPage(page, addGroups(page)));
      heldBytes += page.getRetainedBytes() + (long) Integer.BYTES * page.rowCount();
      if (!reservation.tryResize(heldBytes + 2 * getGroupBytes())) {
        PageSource earlierPages = () -> heldPages.isEmpty() ? null : heldPages.remove().page();
        return markInPartitions(earlierPages.appendSource(() -> pages), 0);
      }
    }
    PageSource markedPages = () -> heldPages.isEmpty() ? null : markRows(heldPages.remove());
    return markedPages.runAtEnd(this::clearGroups);
  }

  private PageSource markInPartitions(PageSource pages, int level) {
    clearGroups();
    SpillPartitioner partitioner =
        new SpillPartitioner(resources, node.input().outputTypes(), node.keyColumns(), level);
    pages.forEachPage(partitioner::addPage);
    List<SpillFile> files = partitioner.finish();
    return PageSource.concatenate(files.size(), i -> markPartition(files.get(i), level + 1));
  }

  private PageSource markPartition(SpillFile file, int level) {
    for (int i = 0; i < file.getPageCount(); i++) {
      addGroups(file.readPage(i));
      boolean isDivisible =
          level < SpillPartitioner.MAX_LEVEL && table.getGroupCount() > Page.TARGET_ROW_COUNT;
      if (!reservation.tryReserveGrowth(getGroupBytes()) && isDivisible) {
        return markInPartitions(file.consumePages(), level);
      }
    }
    return file.consumePages()
        .transformPages(page -> markRows(new GroupedPage(page, addGroups(page))))
        .runAtEnd(this::clearGroups);
  }

  private int[] addGroups(Page page) {
    int[] groupIds = Heap.allocateInts(page.rowCount());
    int oldGroupCount = table.getGroupCount();
    lookup.addGroups(
        table, normalizer.normalizePage(page.selectColumns(node.keyColumns())), groupIds);
    if (leastRowIds.length < table.getGroupCount()) {
      leastRowIds = Heap.copyArray(leastRowIds, 2 * table.getGroupCount());
    }
    Arrays.fill(leastRowIds, oldGroupCount, table.getGroupCount(), Long.MAX_VALUE);
    long[] rowIds = getRowIds(page);
    for (int row = 0; row < page.rowCount(); row++) {
      leastRowIds[groupIds[row]] = Math.min(leastRowIds[groupIds[row]], rowIds[row]);
    }
    return groupIds;
  }

  private Page markRows(GroupedPage grouped) {
    Page page = grouped.page();
    long[] marks = Heap.allocateLongs(page.rowCount());
    for (int row = 0; row < page.rowCount(); row++) {
      marks[row] = leastRowIds[grouped.groupIds()[row]];
    }
    return page.appendColumns(new LongColumn(page.rowCount(), marks, null));
  }

  private long[] getRowIds(Page page) {
    return ((LongColumn) page.getColumn(node.rowIdColumn()).flatten()).values();
  }

  private long getGroupBytes() {
    return table.getRetainedBytes() + (long) Long.BYTES * leastRowIds.length;
  }

  private void clearGroups() {
    if (reservation.tryRetain(getGroupBytes())) {
      table.clear();
    } else {
      table = new KeyTable(keyTypes);
      leastRowIds = new long[0];
    }
  }
}
