package io.lineal.execution.aggregate;

import io.lineal.core.column.FloatNormalizer;
import io.lineal.core.column.Page;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.type.DataType;
import io.lineal.execution.key.KeyLookup;
import io.lineal.execution.key.KeyTable;
import io.lineal.execution.key.RetainedRowSet;
import io.lineal.execution.key.RowSelections;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.MemoryReservation;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.PeekingSource;
import io.lineal.execution.runtime.SpillFile;
import io.lineal.execution.runtime.SpillPartitioner;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Aggregation without calls, which streams the first occurrence of each row.
 *
 * <p>It starts with a {@link RetainedRowSet}, and changes to a {@link KeyTable} for the rest of the
 * batch if duplicates are frequent or memory is short. Once the table outgrows its reservation it
 * only filters: rows that it lacks go to spill partitions, which are deduplicated in the same way.
 */
public final class DistinctOperator implements Operator {
  private final BatchResources resources;
  private final Operator input;
  private final List<Integer> columns;
  private final List<DataType> types;
  private final FloatNormalizer normalizer;
  private final KeyLookup lookup;
  private final MemoryReservation reservation;
  private @Nullable RetainedRowSet retainedRows;
  private KeyTable table;
  private boolean isTableFull;
  private int[] groupIds = new int[0];
  private int[] rows = new int[0];

  public DistinctOperator(BatchResources resources, Operator input, PlanNode.Aggregate node) {
    this.resources = resources;
    this.input = input;
    columns = node.groupColumns();
    types = node.outputTypes();
    normalizer = FloatNormalizer.createForKeys(types);
    lookup = new KeyLookup(types);
    reservation = resources.createReservation();
    retainedRows = new RetainedRowSet(types);
    table = new KeyTable(types);
  }

  @Override
  public PageSource openTask(int taskIndex) {
    PageSource pages =
        input
            .openTask(taskIndex)
            .transformPages(page -> normalizer.normalizePage(page.selectColumns(columns)));
    return deduplicatePages(new PeekingSource(pages), 0);
  }

  private PageSource deduplicatePages(PeekingSource pages, int level) {
    clearRows();
    PageSource untilFull = () -> isTableFull ? null : pages.nextPage();
    return untilFull
        .transformPages(page -> selectNewRows(page, level))
        .appendSource(() -> deduplicateRemainder(pages, level));
  }

  private @Nullable Page selectNewRows(Page page, int level) {
    rows = Columns.ensureLength(rows, page.rowCount());
    RetainedRowSet retained = retainedRows;
    if (retained != null) {
      // The reservation also covers the table that may replace the set, with its spare capacity.
      boolean hasRoom = reservation.tryResize(3 * retained.getRetainedBytes());
      int newCount = hasRoom ? retained.addRows(page, rows) : -1;
      if (newCount >= 0) {
        return Columns.filterRows(page, rows, newCount);
      }
      retainedRows = null;
      retained.getPages().forEach(this::addToTable);
    }
    int firstNewGroup = table.getGroupCount();
    addToTable(page);
    isTableFull =
        !reservation.tryReserveGrowth(table.getRetainedBytes())
            && level < SpillPartitioner.MAX_LEVEL;
    return selectFirstRows(page, firstNewGroup);
  }

  private void addToTable(Page page) {
    groupIds = Columns.ensureLength(groupIds, page.rowCount());
    lookup.addGroups(table, page, groupIds);
  }

  /** Returns one row of each group from {@code firstNewGroup} on. */
  private @Nullable Page selectFirstRows(Page page, int firstNewGroup) {
    int newCount = table.getGroupCount() - firstNewGroup;
    if (newCount > 0 && newCount < page.rowCount()) {
      // The rows of old groups all go to the unused index newCount, which avoids a branch.
      for (int row = 0; row < page.rowCount(); row++) {
        rows[Math.min((groupIds[row] - firstNewGroup) & Integer.MAX_VALUE, newCount)] = row;
      }
    }
    return Columns.filterRows(page, rows, newCount);
  }

  private PageSource deduplicateRemainder(PeekingSource pages, int level) {
    if (!pages.hasNextPage()) {
      clearRows();
      return PageSource.EMPTY;
    }
    SpillPartitioner partitioner =
        new SpillPartitioner(resources, types, Columns.createIndexes(0, types.size()), level);
    pages.transformPages(this::selectAbsentRows).forEachPage(partitioner::addPage);
    List<SpillFile> files = partitioner.finish();
    return PageSource.concatenate(
        files.size(),
        i -> deduplicatePages(new PeekingSource(files.get(i).consumePages()), level + 1));
  }

  private @Nullable Page selectAbsentRows(Page page) {
    groupIds = Columns.ensureLength(groupIds, page.rowCount());
    lookup.findGroups(table, page, groupIds);
    return Columns.filterRows(
        page, groupIds, RowSelections.selectNegative(groupIds, page.rowCount(), groupIds));
  }

  private void clearRows() {
    isTableFull = false;
    if (retainedRows != null) {
      retainedRows.clear();
      if (!reservation.tryRetain(retainedRows.getRetainedBytes())) {
        retainedRows = new RetainedRowSet(types);
      }
    } else if (reservation.tryRetain(table.getRetainedBytes())) {
      table.clear();
    } else {
      table = new KeyTable(types);
    }
  }
}
