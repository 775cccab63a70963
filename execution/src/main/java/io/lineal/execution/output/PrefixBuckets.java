package io.lineal.execution.output;

import io.lineal.core.WeakPool;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnViews;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.column.PageBuilder;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.CountingSort;
import io.lineal.execution.runtime.MemoryReservation;
import io.lineal.execution.runtime.RowSizes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Distributes rows among buckets by the prefix that {@link PrefixClustering} groups. A bucket then
 * has each prefix as often as a page of all buckets' rows would, and its reordering stays in the
 * CPU cache (journal/wide-clustering.md).
 */
final class PrefixBuckets {
  private static final int BUCKET_COUNT = 64;

  /** Growing new arrays for each batch would copy and clear twice the bytes of its rows. */
  private static final WeakPool<PageBuilder[]> IDLE_BUCKETS = new WeakPool<>();

  private final PageBuilder[] buckets;

  /** By the index of each column whose rows the buckets store as ids. */
  private final Map<Integer, SharedDictionary> dictionaries = new HashMap<>();

  private final int[] offsets = new int[BUCKET_COUNT + 1];
  private final MemoryReservation reservation;
  private final long maxBucketBytes;
  private final Consumer<Page> output;

  /**
   * @param firstPage decides which columns are stored as ids; it is not added
   * @param maxBytes the size that the buckets' arrays reach
   * @param output must not retain a page, whose arrays are reused
   */
  PrefixBuckets(
      List<DataType> types,
      Page firstPage,
      MemoryReservation reservation,
      long maxBytes,
      Consumer<Page> output) {
    this.reservation = reservation;
    this.output = output;
    // An array that grows can have twice the size of its content.
    maxBucketBytes = maxBytes / 2 / BUCKET_COUNT;
    List<DataType> storedTypes = new ArrayList<>(types);
    for (int i = 0; i < types.size(); i++) {
      if (SharedDictionary.appliesTo(firstPage.getColumn(i))) {
        dictionaries.put(i, new SharedDictionary());
        storedTypes.set(i, DataType.BIGINT);
      }
    }
    buckets =
        Objects.requireNonNullElseGet(
            IDLE_BUCKETS.pollObject(
                idle ->
                    idle[0].getTypes().equals(storedTypes) && sumRetainedBytes(idle) <= maxBytes),
            () ->
                Stream.generate(() -> new PageBuilder(storedTypes))
                    .limit(BUCKET_COUNT)
                    .toArray(PageBuilder[]::new));
  }

  /**
   * Copies the rows of {@code page} by the prefixes of {@code strings}, which is one of its
   * columns. Returns false if their memory is refused; the caller must then call {@link
   * #finishRows}.
   */
  boolean addPage(Page page, Column strings) {
    int rowCount = page.rowCount();
    int[] bucketIds = PrefixClustering.hashPrefixes(strings);
    for (int row = 0; row < rowCount; row++) {
      bucketIds[row] &= BUCKET_COUNT - 1;
    }
    int[] rows = new int[rowCount];
    CountingSort.sortRows(bucketIds, rowCount, BUCKET_COUNT, offsets, rows);
    Column[] columns = ColumnViews.createViews(page, rows, rowCount).columns();
    dictionaries.forEach((i, dictionary) -> columns[i] = dictionary.encodeRows(columns[i]));
    PageBuilder.appendRanges(new Page(rowCount, columns), offsets, buckets);

    boolean areDictionariesFull =
        dictionaries.values().stream().mapToLong(SharedDictionary::getContentBytes).sum()
            >= maxBucketBytes;
    for (PageBuilder bucket : buckets) {
      if (areDictionariesFull || RowSizes.sumBytes(bucket.build()) >= maxBucketBytes) {
        flushBucket(bucket);
      }
    }
    if (areDictionariesFull) {
      dictionaries.values().forEach(SharedDictionary::clear);
    }
    return reservation.tryResize(
        sumRetainedBytes(buckets)
            + dictionaries.values().stream().mapToLong(SharedDictionary::getRetainedBytes).sum());
  }

  /** Emits the remaining rows and releases the memory. No call may follow. */
  void finishRows() {
    for (PageBuilder bucket : buckets) {
      flushBucket(bucket);
    }
    reservation.release();
    IDLE_BUCKETS.addObject(buckets);
  }

  private static long sumRetainedBytes(PageBuilder[] builders) {
    return Arrays.stream(builders).mapToLong(PageBuilder::getRetainedBytes).sum();
  }

  private void flushBucket(PageBuilder bucket) {
    if (bucket.getRowCount() > 0) {
      Column[] columns = bucket.build().columns();
      dictionaries.forEach(
          (i, dictionary) -> columns[i] = dictionary.decodeRows((LongColumn) columns[i]));
      output.accept(new Page(bucket.getRowCount(), columns));
      bucket.clear();
    }
  }
}
