package io.lineal.execution.output;

import io.lineal.core.WeakPool;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnViews;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.column.PageBuilder;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.CountingSort;
import io.lineal.execution.runtime.MemoryReservation;
import io.lineal.execution.runtime.RowSizes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Distributes rows among buckets by the prefix that {@link PrefixClustering} groups. A bucket then
 * has each prefix as often as a page of all buckets' rows would, and its reordering stays in the
 * CPU cache (journal/wide-clustering.md).
 */
final class PrefixBuckets {
  private static final int BUCKET_COUNT = 32;

  /** All buckets are flushed when the dictionaries have the size of this many full ones. */
  private static final int DICTIONARY_BUCKET_COUNT = BUCKET_COUNT / 8;

  /**
   * A third of the main job's window gives one small file, whose upload the next window overlaps.
   */
  private static final int URGENT_DIVISOR = 3;

  /** A bucket is found full only after a page, which its arrays must still hold. */
  private static final double CAPACITY_MARGIN = 1.25;

  /**
   * A bucket with this fraction of its size gets its final arrays. Doubling them would touch three
   * times as much memory, which takes a new worker a second of page faults.
   */
  private static final int PRESIZE_DIVISOR = 8;

  /**
   * A bucket is emitted this many input rows after its first, even if it is not full. One with rare
   * prefixes would otherwise put the batch's first timestamps into the bounds of late row groups.
   */
  private static final int MAX_DELAY_ROW_COUNT = 500_000;

  /** Growing new arrays for each batch would copy and clear twice the bytes of its rows. */
  private static final WeakPool<PageBuilder[]> IDLE_BUCKETS = new WeakPool<>();

  /** A bucket has the flat columns, the ids in each dictionary, and the prefix keys. */
  private final PageBuilder[] buckets;

  private final List<Integer> flatColumns;
  private final List<SharedDictionary> dictionaries;
  private final int columnCount;
  private final OptionalInt subgroupColumn;
  private final int[] offsets = new int[BUCKET_COUNT + 1];
  private final PrefixClustering clustering;
  private final MemoryReservation reservation;
  private final long maxBucketBytes;
  private final Consumer<Page> output;
  private long addedRowCount;

  /** The last {@link #addedRowCount} at which each bucket was empty. */
  private final long[] startRowCounts = new long[BUCKET_COUNT];

  /**
   * @param firstPage decides the order within a prefix, and which columns are stored as ids; it is
   *     not added
   * @param firstStrings its column whose prefixes are grouped
   * @param maxBytes about the size that the buckets' arrays reach
   * @param output gets clustered pages, and must not retain them, since their arrays are reused
   */
  PrefixBuckets(
      List<DataType> types,
      Page firstPage,
      Column firstStrings,
      PrefixClustering clustering,
      MemoryReservation reservation,
      long maxBytes,
      Consumer<Page> output) {
    this.clustering = clustering;
    this.reservation = reservation;
    this.output = output;
    maxBucketBytes = (long) (maxBytes / CAPACITY_MARGIN / BUCKET_COUNT);
    columnCount = types.size();
    subgroupColumn = SubgroupColumn.findColumn(firstPage, clustering.findGroups(firstStrings));
    dictionaries = SharedDictionary.createForPage(types, firstPage);
    Set<Integer> remainingColumns = new TreeSet<>(Columns.createIndexes(0, columnCount));
    dictionaries.forEach(dictionary -> dictionary.getColumns().forEach(remainingColumns::remove));
    flatColumns = List.copyOf(remainingColumns);
    List<DataType> storedTypes = new ArrayList<>(flatColumns.stream().map(types::get).toList());
    storedTypes.addAll(Collections.nCopies(dictionaries.size() + 1, DataType.BIGINT));
    buckets =
        Objects.requireNonNullElseGet(
            IDLE_BUCKETS.pollObject(
                idle ->
                    idle[0].getTypes().equals(storedTypes)
                        && sumRetainedBytes(idle) <= 2 * maxBytes),
            () ->
                Stream.generate(() -> new PageBuilder(storedTypes))
                    .limit(BUCKET_COUNT)
                    .toArray(PageBuilder[]::new));
  }

  /**
   * Copies the rows of {@code page} by the prefixes of {@code strings}, which is one of its
   * columns. Returns false if their memory is refused; the caller must then call {@link
   * #finishRows}.
   *
   * @param isUrgent whether a bucket is emitted before it is full
   */
  boolean addPage(Page page, Column strings, boolean isUrgent) {
    int rowCount = page.rowCount();
    long[] keys =
        PrefixKeys.computeKeys(
            strings, subgroupColumn.isPresent() ? page.getColumn(subgroupColumn.getAsInt()) : null);
    int[] bucketIds = PrefixKeys.hashLevel(keys, rowCount, 0);
    for (int row = 0; row < rowCount; row++) {
      bucketIds[row] &= BUCKET_COUNT - 1;
    }
    int[] rows = new int[rowCount];
    CountingSort.sortRows(bucketIds, rowCount, BUCKET_COUNT, offsets, rows);
    Column[] addedColumns = new Column[dictionaries.size() + 1];
    for (int i = 0; i < dictionaries.size(); i++) {
      addedColumns[i] = dictionaries.get(i).encodeRows(page);
    }
    addedColumns[dictionaries.size()] = new LongColumn(rowCount, keys, null);
    Page stored = page.selectColumns(flatColumns).appendColumns(addedColumns);
    PageBuilder.appendRanges(ColumnViews.createViews(stored, rows, rowCount), offsets, buckets);
    addedRowCount += rowCount;
    return flushBuckets(isUrgent ? maxBucketBytes / URGENT_DIVISOR : maxBucketBytes);
  }

  /** Returns false if the memory of the remaining rows is refused. */
  private boolean flushBuckets(long minBytes) {
    long dictionaryBytes = 0;
    long retainedBytes = 0;
    for (SharedDictionary dictionary : dictionaries) {
      dictionaryBytes += dictionary.getContentBytes();
      retainedBytes += dictionary.getRetainedBytes();
    }
    boolean areDictionariesFull = dictionaryBytes >= DICTIONARY_BUCKET_COUNT * maxBucketBytes;
    for (int i = 0; i < BUCKET_COUNT; i++) {
      PageBuilder bucket = buckets[i];
      long contentBytes = RowSizes.sumBytes(bucket.build());
      if (areDictionariesFull
          || contentBytes >= minBytes
          || addedRowCount - startRowCounts[i] >= MAX_DELAY_ROW_COUNT) {
        flushBucket(bucket);
      } else if (contentBytes > maxBucketBytes / PRESIZE_DIVISOR
          && bucket.getRetainedBytes() < maxBucketBytes) {
        bucket.reserveMultiple(CAPACITY_MARGIN * maxBucketBytes / contentBytes);
      }
      if (bucket.getRowCount() == 0) {
        startRowCounts[i] = addedRowCount;
      }
      retainedBytes += bucket.getRetainedBytes();
    }
    if (areDictionariesFull) {
      dictionaries.forEach(SharedDictionary::clear);
    }
    return reservation.tryResize(retainedBytes);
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
    if (bucket.getRowCount() == 0) {
      return;
    }
    Column[] stored = bucket.build().columns();
    Column[] columns = new Column[columnCount];
    int index = 0;
    for (int column : flatColumns) {
      columns[column] = stored[index++];
    }
    for (SharedDictionary dictionary : dictionaries) {
      dictionary.decodeRows((LongColumn) stored[index++], columns);
    }
    output.accept(
        clustering.clusterRows(
            new Page(bucket.getRowCount(), columns),
            ((LongColumn) stored[index]).values(),
            PrefixKeys.LEVEL_COUNT));
    bucket.clear();
  }
}
