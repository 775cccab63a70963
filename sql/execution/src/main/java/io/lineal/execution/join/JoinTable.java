package io.lineal.execution.join;

import io.lineal.core.column.Column;
import io.lineal.core.column.Page;
import io.lineal.core.column.PageBuilder;
import io.lineal.core.plan.JoinType;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.MemoryReservation;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.PeekingSource;
import io.lineal.execution.runtime.RowSizes;
import io.lineal.execution.runtime.SharedValue;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Build rows and their indexes. Several threads may read a table once it is indexed. */
final class JoinTable {
  private static final Page NO_ROWS = new Page(0, new Column[0]);

  private final JoinLayout layout;
  private final JoinIndex index;
  private final JoinIndex candidateIndex;
  private Page rows = NO_ROWS;
  private Page keys = NO_ROWS;
  private SharedValue<IntervalIndex> intervalIndex = new SharedValue<>();
  private SharedValue<RankedIndex> rankedIndex = new SharedValue<>();
  private final Map<Integer, ColumnValues> valuesByColumn = new ConcurrentHashMap<>();
  private boolean isIndexed;

  JoinTable(JoinLayout layout) {
    this.layout = layout;
    index = new JoinIndex(layout.keyTypes);
    candidateIndex = new JoinIndex(layout.keyTypes.subList(0, layout.partitionKeyCount));
  }

  /**
   * Replaces the rows by the next pages that fit in {@code reservation}, and at least one page.
   *
   * @return whether the table took all pages
   */
  boolean loadRows(PeekingSource pages, MemoryReservation reservation) {
    releaseRows();
    // Output pages keep views of the rows, so their arrays cannot be reused.
    PageBuilder builder = PageBuilder.createKeepingHashes(layout.buildTypes);
    Page loaded = null;
    long byteCount = 0;
    boolean hasRoom = true;
    while (hasRoom && pages.hasNextPage()) {
      builder.appendPage(pages.takePage());
      loaded = builder.build();
      byteCount = estimateBytes(loaded);
      // The builder may double with the next page.
      hasRoom = reservation.tryResize(byteCount + loaded.getRetainedBytes());
    }
    if (loaded == null) {
      loaded = builder.build();
      byteCount = estimateBytes(loaded);
    }
    reservation.forceResize(byteCount);
    keys = loaded.selectColumns(layout.buildKeyColumns);
    if (layout.emitsNullBuildColumns()) {
      builder.appendNullRow();
      loaded = builder.build();
    }
    rows = loaded;
    isIndexed = false;
    return !pages.hasNextPage();
  }

  /** Does nothing after the first call for the current rows. */
  void indexRows() {
    if (!isIndexed) {
      index.indexRows(keys);
      if (layout.type == JoinType.NULL_AWARE_MARK) {
        candidateIndex.indexRows(
            keys.selectColumns(Columns.createIndexes(0, layout.partitionKeyCount)));
      }
      isIndexed = true;
    }
  }

  void releaseRows() {
    rows = NO_ROWS;
    keys = NO_ROWS;
    intervalIndex = new SharedValue<>();
    rankedIndex = new SharedValue<>();
    valuesByColumn.clear();
  }

  int getRowCount() {
    return keys.rowCount();
  }

  /** For an outer join, row {@link #getRowCount} exists too, and is NULL in every column. */
  Page getRows() {
    return rows;
  }

  PageSource readRows() {
    return RowSizes.copyRows(rows, getRowCount());
  }

  /** Returns the index on all keys. */
  JoinIndex getIndex() {
    return index;
  }

  /** Returns a null-aware join's index on the keys other than the IN comparison. */
  JoinIndex getCandidateIndex() {
    return candidateIndex;
  }

  /** Sorts the groups of {@link #getIndex} on the first call for the current rows. */
  IntervalIndex getIntervalIndex(IntervalEncoder encoder) {
    return intervalIndex.getValue(
        () -> new IntervalIndex(index, encoder.encodeRows(rows, getRowCount())));
  }

  /** Like {@link #getIntervalIndex}, for an as-of join that ranks these rows. */
  RankedIndex getRankedIndex(IntervalEncoder encoder) {
    return rankedIndex.getValue(
        () -> new RankedIndex(layout, index, rows, encoder.encodeRows(rows, getRowCount())));
  }

  ColumnValues getValues(int column) {
    return valuesByColumn.computeIfAbsent(
        column,
        _ ->
            ColumnValues.collectValues(
                layout.buildTypes.get(column), rows.getColumn(column), getRowCount()));
  }

  long getIndexBytes() {
    return index.getRetainedBytes() + candidateIndex.getRetainedBytes();
  }

  private long estimateBytes(Page buildRows) {
    long indexBytes =
        buildRows.selectColumns(layout.buildKeyColumns).getRetainedBytes()
            + (long) JoinIndex.BYTES_PER_ROW * buildRows.rowCount();
    int indexCount = layout.type == JoinType.NULL_AWARE_MARK ? 2 : 1;
    long intervalBytesPerRow = layout.overlap == null ? 0 : IntervalIndex.BYTES_PER_ROW;
    long intervalBytes =
        (layout.ranksBuildRows ? RankedIndex.BYTES_PER_ROW : intervalBytesPerRow)
            * buildRows.rowCount();
    return buildRows.getRetainedBytes()
        + intervalBytes
        + Math.max(getIndexBytes(), indexCount * indexBytes);
  }
}
