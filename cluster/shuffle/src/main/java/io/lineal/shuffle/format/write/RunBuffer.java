package io.lineal.shuffle.format.write;

import io.lineal.core.Heap;
import io.lineal.core.codec.ByteWriter;
import io.lineal.core.column.Page;
import io.lineal.shuffle.format.IndexBlock;
import io.lineal.shuffle.format.PageFrames;
import io.lineal.shuffle.format.encoding.BucketedLongs;
import io.lineal.shuffle.format.encoding.ChunkList;
import io.lineal.shuffle.format.encoding.ColumnEncoder;
import io.lineal.shuffle.format.encoding.PageBuckets;
import io.lineal.shuffle.format.memory.BlockArena;
import io.lineal.shuffle.format.memory.ByteRange;
import io.lineal.shuffle.format.memory.SortArrays;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows of one run, and their conversion to sorted pages. Rows are divided into buckets when
 * they arrive, and each bucket is then sorted, encoded and written while it is in the CPU cache.
 */
final class RunBuffer {
  /** Sorting needs two indexes and a partition per row, and its arrays have spare capacity. */
  private static final int SORT_BYTES_PER_ROW = 24;

  /** Where a page of the run is, and which partitions it has. */
  private record PageEntry(long endOffset, int rowCount, long firstPartition, long lastPartition) {}

  private final BlockArena arena;
  private final BlockArena chunkArena;
  private final SortArrays sortArrays;
  private final PageBuckets buckets;
  private final BucketedLongs partitions;
  private final ColumnEncoder[] encoders;
  private final ByteWriter scratch = new ByteWriter();
  private final List<PageEntry> pages = new ArrayList<>();
  private int rowCount;

  /**
   * @param arena holds the buffered rows
   * @param chunkArena holds the encoded rows of one bucket
   */
  RunBuffer(ShuffleOutput shuffle, BlockArena arena, BlockArena chunkArena, SortArrays sortArrays) {
    this.arena = arena;
    this.chunkArena = chunkArena;
    this.sortArrays = sortArrays;
    buckets = new PageBuckets(shuffle.getPartitionCount(), shuffle.getColumnCount(), sortArrays);
    partitions = new BucketedLongs(arena, buckets.getBucketCount());
    encoders = shuffle.createEncoders(arena, buckets.getBucketCount());
  }

  void appendPage(Page page, int[] pagePartitions) {
    buckets.groupRows(pagePartitions, page.rowCount());
    partitions.appendLongs(widenInts(pagePartitions, page.rowCount()), buckets);
    for (int column = 0; column < encoders.length; column++) {
      Heap.checkColumn(column);
      encoders[column].appendColumn(page.getColumn(column), buckets);
    }
    rowCount += page.rowCount();
  }

  int getRowCount() {
    return rowCount;
  }

  /**
   * Returns a bound of the memory that {@link #writeRun} needs. Beside the run it holds one bucket
   * sorted and encoded, whose long strings may be those of the whole run.
   */
  long estimatePeakBytes() {
    long bytesPerRow = SORT_BYTES_PER_ROW;
    for (ColumnEncoder encoder : encoders) {
      bytesPerRow += (long) Long.BYTES * encoder.getWordCount();
    }
    return 2 * getBufferedBytes() + bytesPerRow * partitions.getMaxCount();
  }

  /** Appends the pages to {@code output}, and adds their sizes to {@code partitionBytes}. */
  void writeRun(RunGeometry geometry, FrameOutput output, IndexWriter index, long[] partitionBytes)
      throws IOException {
    int targetPageRows = geometry.getTargetPageRows(rowCount, getBufferedBytes(), encoders.length);
    int maxPageRows = RunGeometry.getMaxPageRows(rowCount, getBufferedBytes(), targetPageRows);
    int gridPartitionCount = geometry.getGridPartitionCount(rowCount, targetPageRows);
    byte[] header = encodeHeader(geometry.getMaxHeaderBytes(rowCount));
    long firstOffset = output.getOffset();
    for (int bucket = 0; bucket < buckets.getBucketCount(); bucket++) {
      if (partitions.getCount(bucket) > 0) {
        BucketLayout layout =
            new BucketLayout(
                partitions,
                buckets,
                bucket,
                sortArrays,
                targetPageRows,
                maxPageRows,
                gridPartitionCount);
        writePages(layout, encodeColumns(layout), output, partitionBytes);
        chunkArena.releaseBlocks();
      }
    }
    writeIndex(header, firstOffset, index);
  }

  private long[] widenInts(int[] values, int count) {
    long[] result = buckets.getScratchArray(0);
    for (int i = 0; i < count; i++) {
      result[i] = values[i];
    }
    return result;
  }

  long getBufferedBytes() {
    long byteCount = arena.getUsedBytes();
    for (ColumnEncoder encoder : encoders) {
      byteCount += encoder.getRetainedBytes();
    }
    return byteCount;
  }

  /** The first chunk is an empty partition directory. */
  private byte[] encodeHeader(int maxHeaderBytes) {
    ChunkList chunks = new ChunkList(chunkArena, scratch);
    chunks.endChunk();
    for (ColumnEncoder encoder : encoders) {
      encoder.encodeHeader(maxHeaderBytes, scratch);
      chunks.endChunk();
    }
    ByteWriter header = new ByteWriter();
    PageFrames.writeFrame(chunks.getChunks(), header);
    return header.toByteArray();
  }

  /** Returns the chunks of the partition directories, then of each column. */
  private List<ChunkList> encodeColumns(BucketLayout layout) {
    ChunkList directories = new ChunkList(chunkArena, scratch);
    for (int page = 0; page < layout.getOrder().getPageCount(); page++) {
      layout.getDirectory(page).writeDirectory(scratch);
      directories.endChunk();
    }
    List<ChunkList> columns = new ArrayList<>(List.of(directories));
    for (ColumnEncoder encoder : encoders) {
      Heap.checkColumn(columns.size());
      ChunkList chunks = new ChunkList(chunkArena, scratch);
      encoder.encodeBucket(layout.getOrder(), chunks);
      columns.add(chunks);
    }
    return columns;
  }

  private void writePages(
      BucketLayout layout, List<ChunkList> columns, FrameOutput output, long[] partitionBytes)
      throws IOException {
    List<ByteRange> chunks = new ArrayList<>();
    for (int page = 0; page < layout.getOrder().getPageCount(); page++) {
      chunks.clear();
      for (ChunkList column : columns) {
        chunks.add(column.getChunks().get(page));
      }
      long offset = output.getOffset();
      output.writePage(chunks);
      BucketLayout.Directory directory = layout.getDirectory(page);
      long[] listed = directory.partitions();
      pages.add(
          new PageEntry(
              output.getOffset(), directory.rowCount(), listed[0], listed[listed.length - 1]));
      addPartitionBytes(directory, output.getOffset() - offset, partitionBytes);
    }
  }

  private void writeIndex(byte[] header, long firstOffset, IndexWriter index) throws IOException {
    long offset = firstOffset;
    long rowStart = 0;
    for (int start = 0; start < pages.size(); start += IndexBlock.MAX_PAGE_COUNT) {
      int pageCount = Math.min(pages.size() - start, IndexBlock.MAX_PAGE_COUNT);
      IndexBlock block =
          new IndexBlock(
              header,
              new long[pageCount],
              new long[pageCount],
              new long[pageCount + 1],
              new long[pageCount + 1]);
      block.offsets()[0] = offset;
      block.rowStarts()[0] = rowStart;
      for (int page = 0; page < pageCount; page++) {
        PageEntry entry = pages.get(start + page);
        offset = entry.endOffset();
        rowStart += entry.rowCount();
        block.firstPartitions()[page] = entry.firstPartition();
        block.lastPartitions()[page] = entry.lastPartition();
        block.offsets()[page + 1] = offset;
        block.rowStarts()[page + 1] = rowStart;
      }
      index.addBlock(block);
    }
    index.endRun();
  }

  private static void addPartitionBytes(
      BucketLayout.Directory directory, long pageBytes, long[] partitionBytes) {
    double bytesPerRow = (double) pageBytes / directory.rowCount();
    for (int i = 0; i < directory.partitions().length; i++) {
      partitionBytes[(int) directory.partitions()[i]] +=
          (long) Math.ceil(bytesPerRow * directory.rowCounts()[i]);
    }
  }
}
