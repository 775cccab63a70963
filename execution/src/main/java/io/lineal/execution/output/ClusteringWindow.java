package io.lineal.execution.output;

import io.lineal.core.column.Page;
import io.lineal.core.column.PageBuilder;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.MemoryReservation;
import io.lineal.execution.runtime.RowSizes;
import java.util.List;
import java.util.function.Consumer;

/**
 * Collects small pages for {@link PrefixClustering}, since more rows have more repetitions of each
 * prefix (journal/last-stage-limits.md).
 */
public final class ClusteringWindow {
  private static final int MAX_ROW_COUNT = Page.CLUSTERED_ROW_COUNT / 2;
  private static final long MAX_BYTES = 32 << 20;

  /** The window takes about this fraction of the operators' memory. */
  private static final int MEMORY_DIVISOR = 8;

  /** A larger page gains too little from a copy. */
  private static final int MAX_COLLECTED_ROW_COUNT = Page.TRANSIENT_ROW_COUNT * 3 / 4;

  private final PrefixClustering clustering = new PrefixClustering();
  private final List<DataType> types;
  private final MemoryReservation reservation;
  private final long maxBytes;
  private final Consumer<Page> output;
  private PageBuilder rows;

  /** False once the memory is refused, or a window has shown that its rows gain nothing. */
  private boolean isCollecting = true;

  /** {@code output} must not retain a page, whose arrays are reused. */
  public ClusteringWindow(
      List<DataType> types,
      MemoryReservation reservation,
      long memoryLimitBytes,
      Consumer<Page> output) {
    this.types = types;
    this.reservation = reservation;
    this.output = output;
    maxBytes = Math.min(memoryLimitBytes / MEMORY_DIVISOR, MAX_BYTES);
    rows = new PageBuilder(types);
  }

  public void addPage(Page page) {
    if (!isCollecting
        || page.rowCount() > MAX_COLLECTED_ROW_COUNT
        || PrefixClustering.findWidestColumn(page) == null) {
      output.accept(clustering.clusterRows(page));
      return;
    }
    rows.appendPage(page);
    Page window = rows.build();
    isCollecting = reservation.tryResize(window.getRetainedBytes());
    // The arrays keep their capacity, which can be twice their content.
    if (!isCollecting
        || rows.getRowCount() >= MAX_ROW_COUNT
        || 2 * RowSizes.sumBytes(window) >= maxBytes) {
      flushRows();
    }
  }

  /** A task of a partitioned write has one partition, whose rows should stay together. */
  public void finishTask() {
    if (rows.getRowCount() >= Page.TARGET_ROW_COUNT) {
      flushRows();
    }
  }

  /** Emits the remaining rows, and releases the memory. */
  public void finishBatch() {
    isCollecting = false;
    flushRows();
  }

  private void flushRows() {
    if (rows.getRowCount() > 0) {
      output.accept(clustering.clusterRows(rows.build()));
      isCollecting &= clustering.hasMovedRows();
      rows.clear();
    }
    if (!isCollecting) {
      rows = new PageBuilder(types);
      reservation.release();
    }
  }
}
