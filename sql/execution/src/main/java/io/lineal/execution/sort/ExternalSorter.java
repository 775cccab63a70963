package io.lineal.execution.sort;

import io.lineal.core.WeakPool;
import io.lineal.core.column.Column;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.Page;
import io.lineal.core.column.PageBuilder;
import io.lineal.core.plan.SortKey;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.MemoryReservation;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.RowSizes;
import io.lineal.execution.runtime.SpillFile;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Sorts rows in memory, or by merging sorted runs from spill files. It is reusable. */
public final class ExternalSorter {
  private static final int MAX_MERGED_RUNS = 32;

  /** Bounds the memory of a merge, which holds one page per run. */
  private static final long TARGET_PAGE_BYTES = 512 << 10;

  /** Fewer runs are merged at once if single rows exceed the page size. */
  private static final long MAX_MERGED_BYTES = 32 << 20;

  /** A merge step can copy all its pages into a buffer, which grows by doubling. */
  private static final long MERGE_COPY_COUNT = 3;

  /** Empty buffers of {@link #sortViews}, which a batch of one task would grow from nothing. */
  private static final WeakPool<PageBuilder> IDLE_BUFFERS = new WeakPool<>();

  private final BatchResources resources;
  private final List<DataType> types;
  private final List<SortKey> keys;
  private final RowSorter sorter;
  private final MemoryReservation reservation;
  private final Deque<SpillFile> runs = new ArrayDeque<>();
  private PageBuilder buffer;
  private long maxRunPageBytes;

  public ExternalSorter(BatchResources resources, List<DataType> types, List<SortKey> keys) {
    this.resources = resources;
    this.types = types;
    this.keys = keys;
    sorter = new RowSorter(types, keys);
    reservation = resources.createReservation();
    buffer = new PageBuilder(types);
  }

  /** Returns all rows of {@code input} in order, as flat pages. */
  public PageSource sortPages(PageSource input) {
    clear();
    input.forEachPage(this::addPage);
    return finish();
  }

  /**
   * Like {@link #sortPages}, but rows that fit in memory are not copied again: they are one page of
   * views, which share their ids and are valid until the next page is requested.
   */
  public PageSource sortViews(PageSource input) {
    clear();
    PageBuilder idle = IDLE_BUFFERS.pollObject(builder -> builder.getTypes().equals(types));
    buffer = idle == null ? buffer : idle;
    input.forEachPage(this::addPage);
    return finish(this::createSortedViews).runAtEnd(this::releaseBuffer);
  }

  public void addPage(Page page) {
    buffer.appendPage(page);
    // The buffer may double with the next page.
    if (!reservation.tryResize(
        2 * buffer.getRetainedBytes() + (long) RowSorter.BYTES_PER_ROW * buffer.getRowCount())) {
      spillBuffer();
    }
  }

  /** Returns the rows added since the last {@link #clear} in order, as flat pages. */
  public PageSource finish() {
    return finish(this::sortPage);
  }

  private PageSource finish(Function<Page, PageSource> sortBuffer) {
    if (runs.isEmpty()) {
      reservation.forceResize(
          buffer.getRetainedBytes() + (long) Integer.BYTES * buffer.getRowCount());
      return sortBuffer.apply(buffer.build()).runAtEnd(this::clear);
    }
    spillBuffer();
    // A third of the budget leaves room for the other input of a join, and for the consumer.
    long mergedBytes =
        Math.min(MAX_MERGED_BYTES, resources.getMemoryLimitBytes() / 3 / MERGE_COPY_COUNT);
    int fanIn = Math.clamp(mergedBytes / (maxRunPageBytes + 1), 2, MAX_MERGED_RUNS);
    reservation.forceResize(MERGE_COPY_COUNT * Math.min(fanIn, runs.size()) * maxRunPageBytes);
    while (runs.size() > fanIn) {
      writeRun(mergeRuns(Math.min(fanIn, runs.size() - fanIn + 1)));
    }
    return mergeRuns(runs.size()).runAtEnd(reservation::release);
  }

  public void clear() {
    runs.clear();
    maxRunPageBytes = 0;
    if (reservation.tryRetain(buffer.getRetainedBytes())) {
      buffer.clear();
    } else {
      buffer = new PageBuilder(types);
    }
  }

  private PageSource sortPage(Page page) {
    int[] rows = sorter.sortRows(page);
    long pageRowCount = TARGET_PAGE_BYTES * page.rowCount() / (page.getRetainedBytes() + 1);
    return RowSizes.sliceRows(
        page,
        rows.length,
        index -> rows[index],
        Math.clamp(pageRowCount, 64, Page.TARGET_ROW_COUNT),
        2 * TARGET_PAGE_BYTES,
        (start, count) -> page.gatherRows(rows, start, count));
  }

  private void releaseBuffer() {
    IDLE_BUFFERS.addObject(buffer);
    buffer = new PageBuilder(types);
    reservation.release();
  }

  private PageSource createSortedViews(Page page) {
    int[] rows = sorter.sortRows(page);
    Column[] views = new Column[types.size()];
    Arrays.setAll(views, i -> new DictionaryColumn(rows.length, rows, page.getColumn(i).flatten()));
    return PageSource.of(rows.length == 0 ? null : new Page(rows.length, views));
  }

  private void spillBuffer() {
    writeRun(sortPage(buffer.build()));
    buffer = new PageBuilder(types);
    reservation.release();
  }

  private void writeRun(PageSource pages) {
    SpillFile run = resources.createSpillFile();
    pages.forEachPage(
        page -> {
          maxRunPageBytes = Math.max(maxRunPageBytes, page.getRetainedBytes());
          run.appendPage(page);
        });
    run.finishWriting();
    runs.addLast(run);
  }

  private PageSource mergeRuns(int runCount) {
    List<SpillFile> merged = Stream.generate(runs::removeFirst).limit(runCount).toList();
    return new RunMerger(types, keys, merged).expandPages(this::sortPage);
  }
}
