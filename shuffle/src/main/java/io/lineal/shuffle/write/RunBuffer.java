package io.lineal.shuffle.write;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.column.Page;
import io.lineal.shuffle.encoding.ChunkList;
import io.lineal.shuffle.encoding.ColumnEncoder;
import io.lineal.shuffle.memory.BlockArena;
import io.lineal.shuffle.memory.ByteRange;
import io.lineal.shuffle.memory.SortArrays;
import io.lineal.shuffle.segment.PageFrames;
import io.lineal.shuffle.segment.RunIndex;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The rows of one run in arrival order, and their conversion to sorted pages. */
final class RunBuffer {
  /** Sorting needs a position and two scratch words per row, and its arrays have spare capacity. */
  private static final int SORT_BYTES_PER_ROW = 24;

  private final ShuffleOutput shuffle;
  private final BlockArena arena;
  private final ColumnEncoder[] encoders;
  private final SortArrays sortArrays;
  private int rowCount;

  RunBuffer(ShuffleOutput shuffle, BlockArena arena, SortArrays sortArrays) {
    this.sortArrays = sortArrays;
    this.shuffle = shuffle;
    this.arena = arena;
    encoders = shuffle.createEncoders(arena);
  }

  void appendPage(Page page, int[] pagePartitions) {
    int required = rowCount + page.rowCount();
    int[] partitions = sortArrays.reservePositions(required);
    System.arraycopy(pagePartitions, 0, partitions, rowCount, page.rowCount());
    rowCount = required;
    for (int column = 0; column < encoders.length; column++) {
      encoders[column].appendColumn(page.getColumn(column));
    }
  }

  int getRowCount() {
    return rowCount;
  }

  /**
   * Returns a bound of the memory that {@link #writeRun} needs: it holds the run both plain and
   * encoded.
   */
  long estimatePeakBytes() {
    return 2 * getBufferedBytes() + (long) SORT_BYTES_PER_ROW * rowCount;
  }

  /** Appends the pages to {@code output}, and adds their sizes to {@code partitionBytes}. */
  RunIndex writeRun(RunGeometry geometry, FrameOutput output, long[] partitionBytes)
      throws IOException {
    RunLayout layout =
        new RunLayout(
            sortArrays,
            rowCount,
            shuffle.getPartitionCount(),
            geometry.getTargetPageRows(rowCount, getBufferedBytes()));
    List<ChunkList> columns = encodeColumns(layout, geometry.getMaxHeaderBytes(rowCount));
    ByteWriter header = new ByteWriter();
    PageFrames.writeFrame(getChunks(columns, 0), header);
    int pageCount = layout.getOrder().getPageCount();
    RunIndex index =
        new RunIndex(
            header.toByteArray(),
            new long[pageCount],
            new long[pageCount],
            new long[pageCount + 1],
            new long[pageCount + 1]);
    index.offsets()[0] = output.getOffset();
    for (int page = 0; page < pageCount; page++) {
      RunLayout.Directory directory = layout.getDirectory(page);
      output.writePage(getChunks(columns, page + 1));
      index.firstPartitions()[page] = directory.partitions()[0];
      index.lastPartitions()[page] = directory.partitions()[directory.partitions().length - 1];
      index.offsets()[page + 1] = output.getOffset();
      index.rowStarts()[page + 1] = index.rowStarts()[page] + directory.rowCount();
      addPartitionBytes(directory, output.getOffset() - index.offsets()[page], partitionBytes);
    }
    return index;
  }

  private long getBufferedBytes() {
    long byteCount = arena.getUsedBytes();
    for (ColumnEncoder encoder : encoders) {
      byteCount += encoder.getRetainedBytes();
    }
    return byteCount;
  }

  /** Returns the chunks of the partition directories, then of each column. */
  private List<ChunkList> encodeColumns(RunLayout layout, int maxHeaderBytes) {
    ByteWriter scratch = new ByteWriter();
    ChunkList directories = new ChunkList(arena, scratch);
    directories.endChunk();
    for (int page = 0; page < layout.getOrder().getPageCount(); page++) {
      layout.getDirectory(page).writeDirectory(scratch);
      directories.endChunk();
    }
    List<ChunkList> columns = new ArrayList<>(List.of(directories));
    for (ColumnEncoder encoder : encoders) {
      ChunkList chunks = new ChunkList(arena, scratch);
      encoder.encodeRun(layout.getOrder(), maxHeaderBytes, chunks);
      columns.add(chunks);
    }
    return columns;
  }

  private static List<ByteRange> getChunks(List<ChunkList> columns, int frame) {
    List<ByteRange> chunks = new ArrayList<>(columns.size());
    for (ChunkList column : columns) {
      chunks.add(column.getChunk(frame));
    }
    return chunks;
  }

  private static void addPartitionBytes(
      RunLayout.Directory directory, long pageBytes, long[] partitionBytes) {
    double bytesPerRow = (double) pageBytes / directory.rowCount();
    for (int i = 0; i < directory.partitions().length; i++) {
      partitionBytes[(int) directory.partitions()[i]] +=
          (long) Math.ceil(bytesPerRow * directory.rowCounts()[i]);
    }
  }
}
