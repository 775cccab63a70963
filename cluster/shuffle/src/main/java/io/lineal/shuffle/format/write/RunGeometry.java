package io.lineal.shuffle.format.write;

import io.lineal.core.column.Page;

/**
 * Sizes runs and pages for the number of batches that will read them. Each reader fetches the
 * header and up to two partly needed pages of every run, so more readers call for smaller pages and
 * longer runs. See journal/shuffle-layout.md.
 */
record RunGeometry(int readerCount, int partitionCount) {
  static final int MIN_READER_COUNT = 64;

  private static final int PAGES_PER_READER = 16;
  private static final int MIN_PAGE_BYTES = 512;

  /** Below this size a page's fixed costs matter, so it is smaller only for smaller slices. */
  private static final int SMALL_PAGE_BYTES = 8 << 10;

  /** The frame and the directory, and then each column, add about this much to a page. */
  private static final int PAGE_OVERHEAD_BYTES = 48;

  private static final int COLUMN_OVERHEAD_BYTES = 16;

  /**
   * Writing, verifying, storing and opening a page takes about three times as long as sending its
   * overhead. See journal/shuffle-pages.md.
   */
  private static final int OVERHEAD_COST_FACTOR = 4;

  private static final int MAX_PAGE_BYTES = 96 << 10;
  private static final int MIN_HEADER_BYTES = 256;
  private static final int RUN_ROWS_PER_READER = 2048;
  private static final int RUN_ROWS_PER_PARTITION = 16;
  private static final int MIN_RUN_ROWS = 1 << 20;
  private static final int MAX_RUN_ROWS = 1 << 23;
  private static final int MIN_WIDE_COLUMN_COUNT = 256;

  /** A column's chunk in a page takes about this much of the writer's heap beside its values. */
  private static final int MIN_CHUNK_BYTES = 64;

  /**
   * Short runs sort within the CPU cache, but each run costs its readers a little per partition.
   */
  int getMaxRunRows() {
    long rowCount =
        Math.max(
            (long) readerCount * RUN_ROWS_PER_READER,
            (long) partitionCount * RUN_ROWS_PER_PARTITION);
    return Math.clamp(rowCount, MIN_RUN_ROWS, MAX_RUN_ROWS);
  }

  /**
   * The byte bounds of a page apply to its size in the buffer, which is about 1.5 times its stored
   * size.
   */
  int getTargetPageRows(int runRowCount, long runByteCount, int columnCount) {
    long sliceBytes = runByteCount / readerCount;
    // A slice wastes one page and the overhead of all its pages. This size minimizes their sum.
    long overheadBytes = PAGE_OVERHEAD_BYTES + (long) COLUMN_OVERHEAD_BYTES * columnCount;
    long balancedBytes =
        (long) Math.sqrt((double) sliceBytes * OVERHEAD_COST_FACTOR * overheadBytes);
    long pageBytes =
        Math.clamp(
            sliceBytes / PAGES_PER_READER,
            Math.clamp(balancedBytes, MIN_PAGE_BYTES, SMALL_PAGE_BYTES),
            MAX_PAGE_BYTES);
    if (columnCount >= MIN_WIDE_COLUMN_COUNT) {
      pageBytes = Math.max(pageBytes, (long) MIN_CHUNK_BYTES * columnCount);
    }
    return countRows(pageBytes, runRowCount, runByteCount);
  }

  /**
   * Returns the rows of a page that has only one partition. Every reader needs whole partitions, so
   * such a page wastes nothing, whatever its size.
   */
  static int getMaxPageRows(int runRowCount, long runByteCount, int targetPageRows) {
    return Math.max(2 * targetPageRows, countRows(MAX_PAGE_BYTES, runRowCount, runByteCount));
  }

  private static int countRows(long pageBytes, int runRowCount, long runByteCount) {
    return Math.clamp(
        pageBytes * runRowCount / Math.max(1, runByteCount), 1, Page.TARGET_ROW_COUNT / 2);
  }

  /**
   * Returns the power of two at whose multiples pages start, so that they have about {@code
   * targetPageRows}. A reader whose range is aligned to it fetches no row of another reader.
   */
  int getGridPartitionCount(int runRowCount, int targetPageRows) {
    long partitionsPerPage = (long) targetPageRows * partitionCount * 4 / 3 / runRowCount;
    return Integer.highestOneBit(Math.clamp(partitionsPerPage, 1, Integer.MAX_VALUE));
  }

  /** All readers together fetch at most about one byte of dictionary per row. */
  int getMaxHeaderBytes(int runRowCount) {
    return Math.max(runRowCount / readerCount, MIN_HEADER_BYTES);
  }
}
