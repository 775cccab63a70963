package io.lineal.execution.output;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.Page;
import io.lineal.core.column.PageBuilder;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.CountingSort;
import io.lineal.execution.runtime.MemoryReservation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Widens {@link PrefixClustering} beyond one page. Rows are collected in buckets by their prefix,
 * so an emitted page has fewer prefixes and more rows of each. Appending to a few buffers is
 * sequential, whereas a gather over the same window would miss the cache
 * (journal/string-clustering.md).
 */
public final class PrefixBuckets {
  private static final int MAX_BUCKET_COUNT = 32;

  /** A bucket takes about 2 MiB, and all of them at most an eighth of the operators' memory. */
  private static final int MEMORY_LIMIT_BYTES_PER_BUCKET = 16 << 20;

  /** Of the widest column in an emitted page. */
  private static final int BUCKET_BYTES = 768 << 10;

  /** With more groups per row, prefixes hardly repeat, and the copy into a bucket gains nothing. */
  private static final double MAX_GROUP_SHARE = 0.9;

  private final PrefixClustering clustering = new PrefixClustering();
  private final List<PageBuilder> buckets = new ArrayList<>();
  private final long[] bucketBytes;
  private final int bucketCount;
  private final List<DataType> types;
  private final MemoryReservation reservation;
  private final Consumer<Page> output;
  private boolean hasMemory = true;

  /** {@code output} must not retain a page, whose arrays are reused. */
  public PrefixBuckets(
      List<DataType> types,
      MemoryReservation reservation,
      long memoryLimitBytes,
      Consumer<Page> output) {
    bucketCount =
        Integer.highestOneBit(
            Math.clamp(memoryLimitBytes / MEMORY_LIMIT_BYTES_PER_BUCKET, 1, MAX_BUCKET_COUNT));
    bucketBytes = new long[bucketCount];
    this.types = types;
    this.reservation = reservation;
    this.output = output;
  }

  public void addPage(Page page) {
    // An enlarged page has about as many rows as all buckets together.
    if (!hasMemory || bucketCount == 1 || page.rowCount() > 2 * Page.TRANSIENT_ROW_COUNT) {
      output.accept(clustering.clusterRows(page));
      return;
    }
    Column column = PrefixClustering.findWidestColumn(page);
    if (column == null) {
      output.accept(page);
      return;
    }
    int[] hashes = PrefixClustering.hashPrefixes(column);
    if (!hasRepeatedPrefixes(hashes)) {
      output.accept(clustering.clusterRows(page));
      return;
    }
    distributeRows(page, column, hashes);
    if (!reservation.tryResize(buckets.stream().mapToLong(PageBuilder::getRetainedBytes).sum())) {
      hasMemory = false;
      flushBuckets();
    }
  }

  /** Emits the remaining rows, and releases the memory. */
  public void flushBuckets() {
    for (int bucket = 0; bucket < buckets.size(); bucket++) {
      flushBucket(bucket);
    }
    buckets.clear();
    reservation.release();
  }

  private boolean hasRepeatedPrefixes(int[] hashes) {
    int[] groups = clustering.findGroups(hashes);
    int groupCount = 0;
    for (int row = 0; row < groups.length; row++) {
      groupCount += groups[row] == row ? 1 : 0;
    }
    return groupCount > bucketCount && groupCount <= MAX_GROUP_SHARE * groups.length;
  }

  private void distributeRows(Page page, Column column, int[] hashes) {
    while (buckets.size() < bucketCount) {
      buckets.add(new PageBuilder(types));
    }
    BytesColumn strings = (BytesColumn) Column.getBase(column);
    int[] rowBuckets = new int[hashes.length];
    int[] rowCounts = new int[bucketCount];
    for (int row = 0; row < hashes.length; row++) {
      int bucket = hashes[row] & (bucketCount - 1);
      rowBuckets[row] = bucket;
      rowCounts[bucket]++;
      bucketBytes[bucket] += strings.getLength(Column.getBaseRow(column, row));
    }
    int[] rows = new int[hashes.length];
    CountingSort.sortRows(rowBuckets, rows.length, bucketCount, new int[bucketCount + 1], rows);
    for (int bucket = 0, start = 0; bucket < bucketCount; start += rowCounts[bucket++]) {
      buckets.get(bucket).appendRows(page, rows, start, rowCounts[bucket]);
      if (bucketBytes[bucket] >= BUCKET_BYTES
          || buckets.get(bucket).getRowCount() >= Page.TARGET_ROW_COUNT) {
        flushBucket(bucket);
      }
    }
  }

  private void flushBucket(int bucket) {
    PageBuilder rows = buckets.get(bucket);
    if (rows.getRowCount() > 0) {
      output.accept(clustering.clusterRows(rows.build()));
      rows.clear();
      bucketBytes[bucket] = 0;
    }
  }
}
