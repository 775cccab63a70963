package io.lineal.shuffle.read;

import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.PackedLongReader;
import io.lineal.core.codec.Prefetcher;
import io.lineal.shuffle.encoding.ColumnDecoder;
import io.lineal.shuffle.memory.ByteRange;
import io.lineal.shuffle.segment.PageFrames;
import java.util.List;

/**
 * A position in one slice: a page, an entry of its partition directory, and a row of that entry.
 */
final class RunCursor {
  static final int END = Integer.MAX_VALUE;

  private final int run;
  private final List<Extent> extents;
  private final ColumnDecoder[] decoders;
  private final PackedLongReader partitions = new PackedLongReader();
  private final PackedLongReader rowCounts = new PackedLongReader();
  private final Prefetcher prefetcher = new Prefetcher();
  private int extentIndex;
  private int extentPosition;
  private int remainingEntryCount;
  private long bytesPerRow;
  private int partition;
  private int availableRowCount;

  RunCursor(int run, Slice slice, ColumnDecoder[] decoders) {
    this.run = run;
    this.extents = slice.extents();
    this.decoders = decoders;
    advanceEntry();
  }

  /** Returns the partition of the next row, or {@link #END}. */
  int getPartition() {
    return partition;
  }

  /** Returns the number of rows of the current partition that remain in the current page. */
  int getAvailableRowCount() {
    return availableRowCount;
  }

  long getBytesPerRow() {
    return bytesPerRow;
  }

  /** Advances past rows that the decoders have read. */
  void consumeRows(int rowCount) {
    availableRowCount -= rowCount;
    if (availableRowCount == 0) {
      advanceEntry();
    }
  }

  /** Advances to the first row of {@code firstPartition} or a later one. */
  void skipToPartition(int firstPartition) {
    int skippedRowCount = 0;
    while (partition < firstPartition) {
      skippedRowCount = remainingEntryCount == 0 ? 0 : skippedRowCount + availableRowCount;
      advanceEntry();
    }
    if (skippedRowCount > 0) {
      for (ColumnDecoder decoder : decoders) {
        decoder.skipRows(run, skippedRowCount);
      }
    }
  }

  private void advanceEntry() {
    if (remainingEntryCount == 0) {
      if (extentIndex == extents.size()) {
        partition = END;
        return;
      }
      openPage(loadNextFrame());
    }
    remainingEntryCount--;
    partition = (int) partitions.readLong();
    availableRowCount = (int) rowCounts.readLong();
  }

  private ByteRange loadNextFrame() {
    Extent extent = extents.get(extentIndex);
    ByteRange frame = extent.loadFrame(extentPosition);
    extentPosition += frame.length();
    if (extentPosition == extent.length()) {
      extentIndex++;
      extentPosition = 0;
    }
    return frame;
  }

  private void openPage(ByteRange frame) {
    ByteRange[] chunks = PageFrames.readChunks(frame.bytes(), frame.offset());
    for (ByteRange chunk : chunks) {
      prefetcher.prefetchBytes(frame.bytes(), chunk.offset(), chunk.offset());
    }
    ByteReader directory = new ByteReader(frame.bytes(), chunks[0].offset());
    int rowCount = directory.readVarInt();
    remainingEntryCount = directory.readVarInt();
    partitions.openValues(directory, remainingEntryCount);
    rowCounts.openValues(directory, remainingEntryCount);
    long byteCount = frame.length();
    for (int column = 0; column < decoders.length; column++) {
      byteCount +=
          decoders[column].openPage(
              run, new ByteReader(frame.bytes(), chunks[column + 1].offset()), rowCount);
    }
    bytesPerRow = byteCount / rowCount + 1;
  }
}
