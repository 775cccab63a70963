package io.lineal.execution.aggregate;

import io.lineal.core.column.Page;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.type.DataType;
import io.lineal.execution.key.FloatNormalizer;
import io.lineal.execution.key.KeyLookup;
import io.lineal.execution.key.KeyTable;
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
 * <p>Once the table outgrows its reservation it only filters: rows that it lacks go to spill
 * partitions, and each partition is then deduplicated in the same way.
 */
public final class DistinctOperator implements Operator {
  private final BatchResources resources;
  private final Operator input;
  private final List<Integer> columns;
  private final List<DataType> types;
  private final FloatNormalizer normalizer;
  private final KeyLookup lookup;
  private final MemoryReservation reservation;
  private KeyTable table;
  private boolean isTableFull;
  private int[] groupIds = new int[0];
  private int[] rows = new int[0];

  public DistinctOperator(BatchResources resources, Operator input, PlanNode.Aggregate node) {
    this.resources = resources;
    this.input = input;
    columns = node.groupColumns();
    types = node.outputTypes();
    normalizer = new FloatNormalizer(types);
    lookup = new KeyLookup(types);
    reservation = resources.createReservation();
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
    clearTable();
    PageSource untilFull = () -> isTableFull ? null : pages.nextPage();
    return untilFull
        .transformPages(page -> selectNewRows(page, level))
        .appendSource(() -> deduplicateRemainder(pages, level));
  }

  private @Nullable Page selectNewRows(Page page, int level) {
    reserveBuffers(page.rowCount());
    int firstNewGroup = table.getGroupCount();
    lookup.addGroups(table, page, groupIds);
    if (!reservation.tryResize(table.getRetainedBytes())) {
      reservation.forceResize(table.getRetainedBytes());
      isTableFull = level < SpillPartitioner.MAX_LEVEL;
    }
    int newCount = table.getGroupCount() - firstNewGroup;
    if (newCount < page.rowCount()) {
      for (int row = page.rowCount() - 1; row >= 0; row--) {
        if (groupIds[row] >= firstNewGroup) {
          rows[groupIds[row] - firstNewGroup] = row;
        }
      }
    }
    return Columns.filterRows(page, rows, newCount);
  }

  private PageSource deduplicateRemainder(PeekingSource pages, int level) {
    if (!pages.hasNextPage()) {
      clearTable();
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
    reserveBuffers(page.rowCount());
    lookup.findGroups(table, page, groupIds);
    int count = 0;
    for (int row = 0; row < page.rowCount(); row++) {
      rows[count] = row;
      count += groupIds[row] >>> 31;
    }
    return Columns.filterRows(page, rows, count);
  }

  private void reserveBuffers(int rowCount) {
    groupIds = Columns.ensureLength(groupIds, rowCount);
    rows = Columns.ensureLength(rows, rowCount);
  }

  private void clearTable() {
    isTableFull = false;
    if (!reservation.tryRetain(table.getRetainedBytes())) {
      table = new KeyTable(types);
    } else if (table.getGroupCount() > 0) {
      table.clear();
    }
  }
}
