package io.lineal.execution.output;

import io.lineal.core.column.Column;
import io.lineal.core.column.Page;
import io.lineal.core.column.PageBuilder;
import io.lineal.core.task.PageSink;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.MemoryReservation;
import io.lineal.execution.runtime.RowSizes;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects small pages for {@link PrefixClustering}, since more rows have more repetitions of each
 * prefix (journal/last-stage-limits.md). For a sink that favors compression, it collects many more
 * rows in {@link PrefixBuckets}.
 */
public final class ClusteringWindow {
  private static final int MAX_ROW_COUNT = Page.CLUSTERED_ROW_COUNT;
  private static final long MAX_BYTES = 32 << 20;

  /** The window takes about this fraction of the operators' memory. */
  private static final int MEMORY_DIVISOR = 8;

  private static final int BUCKETS_MEMORY_DIVISOR = 5;

  /** About 500,000 rows of the main job. A larger bucket would not fit the CPU cache. */
  private static final long MAX_BUCKETS_BYTES = 240 << 20;

  /** A smaller page would give each bucket too few rows for the calls that append them. */
  private static final int MIN_DISTRIBUTED_ROW_COUNT = 512;

  /** A larger page gains too little from a copy. */
  private static final int MAX_COLLECTED_ROW_COUNT = Page.TRANSIENT_ROW_COUNT * 3 / 4;

  private final PrefixClustering clustering = new PrefixClustering();
  private final List<DataType> types;
  private final Supplier<MemoryReservation> reservations;
  private final MemoryReservation reservation;
  private final long maxBytes;
  private final PageSink sink;
  private final Consumer<Page> output;
  private PageBuilder rows;
  private final long bucketsBytes;
  private @Nullable PrefixBuckets buckets;
  private boolean mayUseBuckets;

  /** False once the memory is refused, or a window has shown that its rows gain nothing. */
  private boolean isCollecting = true;

  /**
   * @param sink where the pages of {@code output} go, whose needs decide the size of the window
   * @param output must not retain a page, whose arrays are reused
   */
  public ClusteringWindow(
      List<DataType> types,
      Supplier<MemoryReservation> reservations,
      long memoryLimitBytes,
      PageSink sink,
      Consumer<Page> output) {
    this.types = types;
    this.reservations = reservations;
    reservation = reservations.get();
    this.output = output;
    this.sink = sink;
    mayUseBuckets = sink.favorsCompression();
    bucketsBytes = Math.min(memoryLimitBytes / BUCKETS_MEMORY_DIVISOR, MAX_BUCKETS_BYTES);
    maxBytes = Math.min(memoryLimitBytes / MEMORY_DIVISOR, MAX_BYTES);
    rows = new PageBuilder(types);
  }

  public void addPage(Page page) {
    Column strings = PrefixClustering.findWidestColumn(page);
    if (strings != null
        && page.rowCount() >= MIN_DISTRIBUTED_ROW_COUNT
        && addToBuckets(page, strings)) {
      return;
    }
    if (!isCollecting || page.rowCount() > MAX_COLLECTED_ROW_COUNT || strings == null) {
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
    finishBuckets();
  }

  private void finishBuckets() {
    mayUseBuckets = false;
    if (buckets != null) {
      buckets.finishRows();
      buckets = null;
    }
  }

  /** Returns false if the caller has to emit {@code page}. */
  private boolean addToBuckets(Page page, Column strings) {
    if (mayUseBuckets && buckets == null && clustering.hasDistantRepetitions(strings)) {
      buckets =
          new PrefixBuckets(
              types, page, strings, clustering, reservations.get(), bucketsBytes, output);
    }
    if (buckets == null || estimateExpandedBytes(page) > bucketsBytes) {
      return false;
    }
    if (!buckets.addPage(page, strings, sink.hasIdleStore())) {
      finishBuckets();
    }
    return true;
  }

  /** Returns a bound on the copies of the columns that repeat values, such as a long literal. */
  private static long estimateExpandedBytes(Page page) {
    long rowBytes = 0;
    for (Column column : page.columns()) {
      if (Column.getBase(column).rowCount() < page.rowCount()) {
        rowBytes += RowSizes.getMaxValueBytes(column);
      }
    }
    return rowBytes * page.rowCount();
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
