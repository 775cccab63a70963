package io.lineal.execution.window;

import io.lineal.core.column.Column;
import io.lineal.core.column.Page;
import io.lineal.core.column.PageBuilder;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.RowSizes;
import io.lineal.execution.runtime.SpillFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Flat pages with access by row index. The pages that exceed its reservation go to a spill file.
 */
final class RowStore {
  /** Readers move a few cursors forward, so a few cached pages avoid repeated reads. */
  private static final int CACHED_PAGE_COUNT = 8;

  /** A frame may span a page boundary, so this many stay cached whatever their size. */
  private static final int MIN_CACHED_PAGE_COUNT = 2;

  /** Wide rows are spilled in groups of columns, so that each call reads about only its own. */
  private static final int MAX_UNDIVIDED_COLUMN_COUNT = 32;

  private static final int GROUP_COLUMN_COUNT = 4;

  private final WindowMemory memory;
  private final List<List<Integer>> columnGroups;
  private final List<DataType> types;
  private final List<Page> residentPages = new ArrayList<>();

  /** By index in the file, which has one page for each column group of each spilled page. */
  private final LinkedHashMap<Integer, Page> cachedPages = new LinkedHashMap<>();

  private @Nullable SpillFile file;
  private int[] pageStarts = new int[8];
  private int pageCount;
  private long maxRowBytes = 1;

  /** One page of slack, and the reservation of the pages that made room for the cache. */
  private long cacheCapacityBytes = RowSizes.MAX_PAGE_BYTES;

  private long cachedBytes;

  RowStore(WindowMemory memory, List<DataType> types) {
    this.memory = memory;
    this.types = types;
    List<Integer> columns = Columns.createIndexes(0, types.size());
    columnGroups =
        columns.size() <= MAX_UNDIVIDED_COLUMN_COUNT
            ? List.of(columns)
            : columns.stream().gather(Gatherers.windowFixed(GROUP_COLUMN_COUNT)).toList();
  }

  void appendPage(Page page) {
    if (page.rowCount() >= Integer.MAX_VALUE - getRowCount()) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "A task of a window, EXCEPT ALL or INTERSECT ALL has more than 2^31 rows. Add PARTITION BY columns, count equal rows with GROUP BY, or raise shuffle.partitions.");
    }
    pageStarts = Columns.ensureLength(pageStarts, pageCount + 2);
    pageStarts[pageCount + 1] = getRowCount() + page.rowCount();
    pageCount++;
    maxRowBytes = Math.max(maxRowBytes, page.getRetainedBytes() / page.rowCount());
    if (file == null && memory.tryReserve(page.getRetainedBytes())) {
      residentPages.add(page);
      return;
    }
    if (file == null) {
      file = startSpill();
    }
    spillPage(page, file);
  }

  private void spillPage(Page page, SpillFile spillFile) {
    columnGroups.forEach(columns -> spillFile.appendPage(page.selectColumns(columns)));
  }

  /** Moves the last resident pages to a new file, so that the cache can use their reservation. */
  private SpillFile startSpill() {
    SpillFile spillFile = memory.createSpillFile();
    List<Page> movedPages =
        residentPages.subList(
            Math.max(0, residentPages.size() - CACHED_PAGE_COUNT), residentPages.size());
    for (Page page : movedPages) {
      spillPage(page, spillFile);
      cacheCapacityBytes += page.getRetainedBytes();
    }
    movedPages.clear();
    return spillFile;
  }

  DataType getType(int column) {
    return types.get(column);
  }

  int getRowCount() {
    return pageStarts[pageCount];
  }

  /** Returns how many rows may be gathered at once, judging by the page with the longest ones. */
  int getMaxGatherCount() {
    return Math.clamp(RowSizes.MAX_PAGE_BYTES / maxRowBytes, 1, Page.TARGET_ROW_COUNT);
  }

  int getPageCount() {
    return pageCount;
  }

  /** Returns the page's first row, or the row count for {@link #getPageCount}. */
  int getPageStart(int pageIndex) {
    return pageStarts[pageIndex];
  }

  int findPage(int row) {
    int index = Arrays.binarySearch(pageStarts, 0, pageCount, row);
    return index >= 0 ? index : -index - 2;
  }

  Page getPage(int pageIndex) {
    return getColumns(pageIndex, Columns.createIndexes(0, types.size()));
  }

  Page getColumns(int pageIndex, List<Integer> columns) {
    if (pageIndex < residentPages.size() || columnGroups.size() == 1) {
      return getColumnGroup(pageIndex, 0).selectColumns(columns);
    }
    return new Page(
        pageStarts[pageIndex + 1] - pageStarts[pageIndex],
        columns.stream()
            .map(
                column ->
                    getColumnGroup(pageIndex, column / GROUP_COLUMN_COUNT)
                        .getColumn(column % GROUP_COLUMN_COUNT))
            .toArray(Column[]::new));
  }

  /** Releases the cached pages and the file descriptor until the next read. */
  void releaseCache() {
    cachedPages.clear();
    cachedBytes = 0;
    if (file != null) {
      file.finishWriting();
    }
  }

  /** A resident page is not divided. */
  private Page getColumnGroup(int pageIndex, int groupIndex) {
    if (pageIndex < residentPages.size()) {
      return residentPages.get(pageIndex);
    }
    int fileIndex = (pageIndex - residentPages.size()) * columnGroups.size() + groupIndex;
    Page page = cachedPages.get(fileIndex);
    if (page == null) {
      page = Objects.requireNonNull(file).readPage(fileIndex).flatten();
      cachedBytes += page.getRetainedBytes();
    }
    cachedPages.putLast(fileIndex, page);
    while (cachedPages.size()
        > columnGroups.size()
            * (cachedBytes > cacheCapacityBytes ? MIN_CACHED_PAGE_COUNT : CACHED_PAGE_COUNT)) {
      cachedBytes -= cachedPages.pollFirstEntry().getValue().getRetainedBytes();
    }
    return page;
  }

  /**
   * Returns some columns of {@code rows[0 .. count)}, which should mostly rise; overwrites them.
   */
  Page gatherRows(List<Integer> columns, int[] rows, int count) {
    PageBuilder builder = new PageBuilder(Columns.selectTypes(types, columns));
    builder.reserveRows(count);
    int runStart = 0;
    while (runStart < count) {
      int pageIndex = findPage(rows[runStart]);
      int pageStart = pageStarts[pageIndex];
      int pageEnd = pageStarts[pageIndex + 1];
      int runEnd = runStart;
      while (runEnd < count && rows[runEnd] >= pageStart && rows[runEnd] < pageEnd) {
        rows[runEnd++] -= pageStart;
      }
      builder.appendRows(getColumns(pageIndex, columns), rows, runStart, runEnd - runStart);
      runStart = runEnd;
    }
    return builder.build();
  }
}
