package io.lineal.shuffle.format.read;

import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.Frames;
import io.lineal.core.codec.PackedLongReader;
import io.lineal.core.codec.Prefetcher;
import io.lineal.shuffle.format.PageFrames;
import io.lineal.shuffle.format.encoding.ColumnDecoder;
import io.lineal.shuffle.format.memory.ByteRange;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A position in one slice: a page, an entry of its partition directory, and a row of that entry.
 */
final class RunCursor {
  static final int END = Integer.MAX_VALUE;

  /** Only rows far longer than the writer's page size make a page this large. */
  private static final int MIN_LARGE_PAGE_BYTES = 256 << 10;

  /** The headers of a small page's columns would otherwise be one cache miss after another. */
  private static final int MAX_PREFETCHED_BYTES = 8 << 10;

  private final int run;
  private final List<Extent> extents;
  private final ColumnDecoder[] decoders;
  private final PackedLongReader partitions = new PackedLongReader();
  private final PackedLongReader rowCounts = new PackedLongReader();
  private final Prefetcher prefetcher = new Prefetcher();
  private int extentIndex;
  private int extentPosition;
  private int remainingEntryCount;
  private boolean hasSeveralPartitions;
  private long bytesPerRow;
  private int partition;
  private int availableRowCount;
  private int pageExtentIndex;
  private int pagePosition;
  private int pageRowCount;

  /** The bytes of the open page that the fetch buffer does not hold. */
  private long retainedBytes;

  /** The rows of the current page before the cursor. */
  private int passedRowCount;

  private boolean isSuspended;

  RunCursor(int run, FetchedSlice slice, ColumnDecoder[] decoders) {
    this.run = run;
    this.extents = slice.extents();
    this.decoders = decoders;
  }

  /**
   * Returns the partition of the next row, or {@link #END}. Between two pages it is only a lower
   * bound, until {@link #skipToPartition} has opened the next one.
   */
  int getPartition() {
    return partition;
  }

  long getBytesPerRow() {
    return bytesPerRow;
  }

  /** Returns the memory that {@link #suspendPage} would free. */
  long getRetainedBytes() {
    return retainedBytes;
  }

  /** Frees the current page until {@link #resumePage}. */
  void suspendPage() {
    isSuspended = true;
    retainedBytes = 0;
    for (ColumnDecoder decoder : decoders) {
      decoder.closePage(run);
    }
  }

  /** Makes the decoders ready to read at the cursor. */
  void resumePage() {
    if (isSuspended) {
      ByteRange frame = extents.get(pageExtentIndex).loadFrame(pagePosition);
      openColumns(frame, PageFrames.readChunks(frame.bytes(), frame.offset()));
      skipDecodedRows(passedRowCount);
    }
  }

  /**
   * Advances within the current page past rows before {@code endPartition}, for an output page that
   * has {@code offset} of {@code maxRowCount} rows, and returns their count. Once the decoders have
   * read them, {@link #finishRows} must follow.
   *
   * @param rowPartitions receives the partition of each row, from {@code offset}
   */
  int takeRows(int endPartition, int offset, int maxRowCount, long @Nullable [] rowPartitions) {
    int row = offset;
    while (partition < endPartition && availableRowCount > 0 && row < maxRowCount) {
      int count = Math.min(availableRowCount, maxRowCount - row);
      for (int i = 0; rowPartitions != null && i < count; i++) {
        rowPartitions[row + i] = partition;
      }
      row += count;
      availableRowCount -= count;
      if (availableRowCount == 0 && remainingEntryCount > 0) {
        readEntry();
      }
    }
    passedRowCount += row - offset;
    return row - offset;
  }

  /**
   * Leaves a page that has no more rows. The next one is opened only when it is read, because the
   * pages of all other runs would meanwhile evict it from the CPU cache.
   */
  void finishRows() {
    if (availableRowCount > 0) {
      return;
    }
    releasePage();
    // Only a page of one partition can be continued by the next.
    partition = extentIndex == extents.size() ? END : partition + (hasSeveralPartitions ? 1 : 0);
  }

  /** Advances to the first row of {@code firstPartition} or a later one. */
  void skipToPartition(int firstPartition) {
    int skippedRowCount = 0;
    while (partition < firstPartition || (availableRowCount == 0 && partition != END)) {
      skippedRowCount = remainingEntryCount == 0 ? 0 : skippedRowCount + availableRowCount;
      passedRowCount += availableRowCount;
      advanceEntry();
    }
    skipDecodedRows(skippedRowCount);
  }

  private void skipDecodedRows(int skippedRowCount) {
    if (skippedRowCount > 0 && !isSuspended) {
      for (ColumnDecoder decoder : decoders) {
        decoder.skipRows(run, skippedRowCount);
      }
    }
  }

  private void advanceEntry() {
    if (remainingEntryCount == 0) {
      releasePage();
      if (extentIndex == extents.size()) {
        partition = END;
        return;
      }
      openPage(loadNextFrame());
    }
    readEntry();
  }

  /** The decoders keep their buffers for the run's later pages, and beyond its end. */
  private void releasePage() {
    if (retainedBytes > (extentIndex == extents.size() ? 0 : MIN_LARGE_PAGE_BYTES)) {
      suspendPage();
    }
  }

  private void readEntry() {
    remainingEntryCount--;
    partition = (int) partitions.readLong();
    availableRowCount = (int) rowCounts.readLong();
  }

  private ByteRange loadNextFrame() {
    pageExtentIndex = extentIndex;
    pagePosition = extentPosition;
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
    int prefetchedBytes = Math.min(frame.length(), MAX_PREFETCHED_BYTES);
    prefetcher.prefetchBytes(frame.bytes(), frame.offset(), frame.offset() + prefetchedBytes - 1);
    ByteRange[] chunks = PageFrames.readChunks(frame.bytes(), frame.offset());
    ByteReader directory = openDirectory(chunks[0]);
    pageRowCount = directory.readVarInt();
    passedRowCount = 0;
    remainingEntryCount = directory.readVarInt();
    hasSeveralPartitions = remainingEntryCount > 1;
    partitions.openValues(directory, remainingEntryCount);
    rowCounts.openValues(directory, remainingEntryCount);
    openColumns(frame, chunks);
  }

  /** The directory of a loaded frame is copied, with room for word loads, to free the frame. */
  private ByteReader openDirectory(ByteRange chunk) {
    if (!isPageOnDisk()) {
      return new ByteReader(chunk.bytes(), chunk.offset());
    }
    return new ByteReader(
        Arrays.copyOfRange(
            chunk.bytes(), chunk.offset(), chunk.offset() + chunk.length() + Frames.TRAILER_BYTES),
        0);
  }

  private boolean isPageOnDisk() {
    return extents.get(pageExtentIndex) instanceof Extent.OnDisk;
  }

  private void openColumns(ByteRange frame, ByteRange[] chunks) {
    isSuspended = false;
    long expandedBytes = 0;
    for (int column = 0; column < decoders.length; column++) {
      expandedBytes +=
          decoders[column].openPage(
              run, new ByteReader(frame.bytes(), chunks[column + 1].offset()), pageRowCount);
    }
    bytesPerRow = (frame.length() + expandedBytes) / pageRowCount + 1;
    retainedBytes = expandedBytes + (isPageOnDisk() ? frame.length() : 0);
  }
}
