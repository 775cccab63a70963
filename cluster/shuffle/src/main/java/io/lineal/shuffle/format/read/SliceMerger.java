package io.lineal.shuffle.format.read;

import io.lineal.core.Heap;
import io.lineal.core.codec.Prefetcher;
import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import io.lineal.shuffle.format.PageFrames;
import io.lineal.shuffle.format.encoding.ColumnDecoder;
import io.lineal.shuffle.format.encoding.RowSelection;
import io.lineal.shuffle.format.memory.ByteRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Assembles pages of some partitions from the rows that each slice has of them. */
final class SliceMerger {
  /** Bounds output pages of wide rows, and the pages that are resumed for one of them. */
  private static final int MAX_PAGE_BYTES = 1 << 20;

  private final ColumnDecoder[] decoders;
  private final RunCursor[] cursors;

  /** Mirrors the cursors, so that the search for a partition's runs reads one array. */
  private final int[] nextPartitions;

  private final RowSelection selection;
  private final Prefetcher prefetcher = new Prefetcher();
  private final long memoryLimitBytes;
  private long[] rowPartitions = new long[0];
  private int nextRun;
  private long retainedBytes;

  /**
   * @param memoryLimitBytes bounds the open pages, of which every slice has one. The other pages
   *     are loaded again when their rows are read.
   */
  SliceMerger(List<FetchedSlice> slices, List<DataType> types, long memoryLimitBytes) {
    this.memoryLimitBytes = memoryLimitBytes;
    List<ByteRange[]> headers = new ArrayList<>(slices.size());
    for (FetchedSlice slice : slices) {
      Heap.checkColumns(types.size());
      ByteRange header = slice.header().loadFrame(0);
      headers.add(PageFrames.readChunks(header.bytes(), header.offset()));
    }
    decoders = new ColumnDecoder[types.size()];
    Arrays.setAll(
        decoders,
        column -> {
          Heap.checkColumn(column);
          return ColumnDecoder.createDecoder(
              types.get(column), headers.stream().map(chunks -> chunks[column + 1]).toList());
        });
    cursors = new RunCursor[slices.size()];
    nextPartitions = new int[cursors.length];
    for (int run = 0; run < cursors.length; run++) {
      Heap.checkColumns(decoders.length);
      cursors[run] = new RunCursor(run, slices.get(run), decoders);
    }
    selection = new RowSelection(cursors.length);
  }

  /**
   * Returns more rows of the partitions {@code start .. end)}, or null. Earlier partitions are
   * discarded.
   */
  @Nullable Page readPage(int start, int end) {
    return readRows(start, end, Page.TARGET_ROW_COUNT, null);
  }

  /** Like {@link #readPage}, with a further BIGINT column that has each row's partition. */
  @Nullable Page readPartitions(int start, int end, int maxRowCount) {
    if (rowPartitions.length < maxRowCount) {
      rowPartitions = Heap.allocateLongs(maxRowCount);
    }
    Page page = readRows(start, end, maxRowCount, rowPartitions);
    return page == null
        ? null
        : page.appendColumns(
            new LongColumn(page.rowCount(), Arrays.copyOf(rowPartitions, page.rowCount()), null));
  }

  private @Nullable Page readRows(
      int start, int end, int maxRowCount, long @Nullable [] partitions) {
    selectRows(start, end, maxRowCount, partitions);
    if (selection.getSize() == 0) {
      return null;
    }
    for (ColumnDecoder decoder : decoders) {
      decoder.prefetchRows(selection, prefetcher);
    }
    Column[] columns = new Column[decoders.length];
    for (int column = 0; column < columns.length; column++) {
      Heap.checkColumn(column);
      columns[column] = decoders[column].readRows(selection);
    }
    for (int i = 0; i < selection.getSize(); i++) {
      int run = selection.getRun(i);
      cursors[run].finishRows();
      recordPosition(run);
    }
    return new Page(selection.getTotalRowCount(), columns);
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  private void recordPosition(int run) {
    RunCursor cursor = cursors[run];
    nextPartitions[run] = cursor.getPartition();
    if (retainedBytes + cursor.getRetainedBytes() > memoryLimitBytes) {
      cursor.suspendPage();
    }
    retainedBytes += cursor.getRetainedBytes();
  }

  /**
   * Returns whether the run has rows in {@code start .. end)}. If so, its page is not counted until
   * {@link #recordPosition}.
   */
  private boolean seekRows(int run, int start, int end) {
    retainedBytes -= cursors[run].getRetainedBytes();
    cursors[run].skipToPartition(start);
    if (cursors[run].getPartition() < end) {
      return true;
    }
    recordPosition(run);
    return false;
  }

  /** Visits each run at most once, continuing where the previous page stopped. */
  private void selectRows(int start, int end, int maxRowCount, long @Nullable [] partitions) {
    selection.clearRows();
    long byteCount = 0;
    int run = nextRun;
    for (int visited = 0; visited < cursors.length; visited++) {
      long openBytes = nextPartitions[run] < end ? cursors[run].getRetainedBytes() : 0;
      if (nextPartitions[run] < end && seekRows(run, start, end)) {
        cursors[run].resumePage();
        byteCount += Math.max(0, cursors[run].getRetainedBytes() - openBytes);
        int rowCount =
            cursors[run].takeRows(end, selection.getTotalRowCount(), maxRowCount, partitions);
        selection.addRows(run, rowCount);
        byteCount += rowCount * cursors[run].getBytesPerRow();
        if (selection.getTotalRowCount() == maxRowCount || byteCount >= MAX_PAGE_BYTES) {
          break;
        }
      }
      run = run + 1 == cursors.length ? 0 : run + 1;
    }
    nextRun = run;
  }
}
