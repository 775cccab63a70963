package io.lineal.execution.aggregate;

import io.lineal.core.Heap;
import io.lineal.core.column.ColumnViews;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.type.DataType;
import io.lineal.execution.key.KeyLookup;
import io.lineal.execution.key.KeyTable;
import io.lineal.execution.key.RepeatFilter;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.MemoryReservation;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.SpillFile;
import io.lineal.execution.runtime.SpillPartitioner;
import io.lineal.functions.expression.Selections;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Evaluates a {@link PlanNode.FirstRowMark}. It holds the input pages until it has seen all ids,
 * and groups only the rows whose keys a {@link RepeatFilter} finds repeated. An input beyond its
 * reservation is divided into spill partitions, each of which is read twice, so that only the
 * distinct keys of one partition must fit in memory.
 */
public final class FirstRowMarkOperator implements Operator {
  /** The rows of a page that may have duplicates, and the group of each. */
  private record GroupedPage(Page page, int[] rows, int[] groupIds) {}

  private final BatchResources resources;
  private final Operator input;
  private final PlanNode.FirstRowMark node;
  private final List<Integer> allKeyColumns;
  private final List<DataType> keyTypes;
  private final KeyLookup lookup;
  private final MemoryReservation reservation;
  private KeyTable table;
  private RepeatFilter filter;
  private int[] selectedRows = new int[0];
  private long[] leastRowIds = new long[0];

  /** For each group, the least value of the order column. */
  private long[] leastRanks = new long[0];

  public FirstRowMarkOperator(
      BatchResources resources, Operator input, PlanNode.FirstRowMark node) {
    this.resources = resources;
    this.input = input;
    this.node = node;
    allKeyColumns =
        Stream.concat(node.keyColumns().stream(), node.dependentColumns().stream())
            .distinct()
            .toList();
    keyTypes = Columns.selectTypes(node.input().outputTypes(), allKeyColumns);
    lookup = new KeyLookup(keyTypes);
    reservation = resources.createReservation();
    table = new KeyTable(keyTypes);
    filter = createFilter();
  }

  @Override
  public PageSource openTask(int taskIndex) {
    clearGroups();
    PageSource pages = input.openTask(taskIndex);
    Deque<Page> heldPages = new ArrayDeque<>();
    long heldBytes = 0;
    long rowCount = 0;
    for (Page page = pages.nextPage(); page != null; page = pages.nextPage()) {
      heldPages.add(page);
      heldBytes += page.getRetainedBytes();
      rowCount += page.rowCount();
      if (!reservation.tryResize(
          heldBytes + RepeatFilter.computeBytes(rowCount) + getGroupBytes())) {
        PageSource earlierPages = heldPages::poll;
        return markInPartitions(earlierPages.appendSource(() -> pages), 0);
      }
    }
    filter.reset(rowCount);
    heldPages.forEach(page -> filter.addRows(page.selectColumns(node.keyColumns())));
    Deque<GroupedPage> groupedPages = new ArrayDeque<>();
    for (Page page : heldPages) {
      groupedPages.add(groupRepeatedRows(page));
      heldBytes += 2L * Integer.BYTES * groupedPages.getLast().rows().length;
      if (!reservation.tryResize(heldBytes + 2 * getGroupBytes())) {
        return markInPartitions(heldPages::poll, 0);
      }
    }
    PageSource markedPages =
        () -> groupedPages.isEmpty() ? null : releasePage(groupedPages.remove());
    return markedPages.runAtEnd(this::clearGroups);
  }

  /** Marks a held page, and leaves its memory to the consumer, which may be a buffer. */
  private Page releasePage(GroupedPage grouped) {
    long byteCount = reservation.getReservedBytes() - grouped.page().getRetainedBytes();
    reservation.forceResize(Math.max(byteCount, getGroupBytes()));
    return markRows(grouped);
  }

  private PageSource markInPartitions(PageSource pages, int level) {
    clearGroups();
    SpillPartitioner partitioner =
        new SpillPartitioner(resources, node.input().outputTypes(), allKeyColumns, level);
    pages.forEachPage(partitioner::addPage);
    List<SpillFile> files = partitioner.finish();
    return PageSource.concatenate(files.size(), i -> markPartition(files.get(i), level + 1));
  }

  private PageSource markPartition(SpillFile file, int level) {
    for (int i = 0; i < file.getPageCount(); i++) {
      groupAllRows(file.readPage(i));
      boolean isDivisible =
          level < SpillPartitioner.MAX_LEVEL && table.getGroupCount() > Page.TARGET_ROW_COUNT;
      if (!reservation.tryReserveGrowth(getGroupBytes()) && isDivisible) {
        return markInPartitions(file.consumePages(), level);
      }
    }
    return file.consumePages()
        .transformPages(page -> markRows(groupAllRows(page)))
        .runAtEnd(this::clearGroups);
  }

  private GroupedPage groupAllRows(Page page) {
    return addGroups(page, selectKeys(page), Selections.selectAll(page.rowCount()));
  }

  private GroupedPage groupRepeatedRows(Page page) {
    selectedRows = Columns.ensureLength(selectedRows, page.rowCount());
    int count = filter.selectRepeatedRows(page.selectColumns(node.keyColumns()), selectedRows);
    return addGroups(
        page,
        ColumnViews.selectRows(selectKeys(page), selectedRows, count),
        Heap.copyArray(selectedRows, count));
  }

  /** {@code keys} has those of {@code rows}. */
  private GroupedPage addGroups(Page page, Page keys, int[] rows) {
    int[] groupIds = Heap.allocateInts(rows.length);
    int oldGroupCount = table.getGroupCount();
    if (rows.length > 0) {
      lookup.addGroups(table, keys, groupIds);
    }
    if (leastRowIds.length < table.getGroupCount()) {
      leastRowIds = Heap.copyArray(leastRowIds, 2 * table.getGroupCount());
      leastRanks = Heap.copyArray(leastRanks, leastRowIds.length);
    }
    Arrays.fill(leastRowIds, oldGroupCount, table.getGroupCount(), Long.MAX_VALUE);
    Arrays.fill(leastRanks, oldGroupCount, table.getGroupCount(), Long.MAX_VALUE);
    long[] rowIds = getRowIds(page);
    long[] ranks = ((LongColumn) page.getColumn(node.orderColumn()).flatten()).values();
    for (int i = 0; i < rows.length; i++) {
      int group = groupIds[i];
      long rank = ranks[rows[i]];
      if (rank < leastRanks[group]
          || (rank == leastRanks[group] && rowIds[rows[i]] < leastRowIds[group])) {
        leastRanks[group] = rank;
        leastRowIds[group] = rowIds[rows[i]];
      }
    }
    return new GroupedPage(page, rows, groupIds);
  }

  private Page markRows(GroupedPage grouped) {
    Page page = grouped.page();
    long[] marks = Heap.copyArray(getRowIds(page), page.rowCount());
    for (int i = 0; i < grouped.rows().length; i++) {
      marks[grouped.rows()[i]] = leastRowIds[grouped.groupIds()[i]];
    }
    return page.appendColumns(new LongColumn(page.rowCount(), marks, null));
  }

  private RepeatFilter createFilter() {
    return new RepeatFilter(Columns.selectTypes(node.input().outputTypes(), node.keyColumns()));
  }

  private Page selectKeys(Page page) {
    return page.selectColumns(allKeyColumns);
  }

  private long[] getRowIds(Page page) {
    return ((LongColumn) page.getColumn(node.rowIdColumn()).flatten()).values();
  }

  private long getGroupBytes() {
    return table.getRetainedBytes()
        + filter.getRetainedBytes()
        + 2L * Long.BYTES * leastRowIds.length;
  }

  private void clearGroups() {
    if (reservation.tryRetain(getGroupBytes())) {
      table.clear();
    } else {
      table = new KeyTable(keyTypes);
      filter = createFilter();
      leastRowIds = new long[0];
      leastRanks = new long[0];
    }
  }
}
