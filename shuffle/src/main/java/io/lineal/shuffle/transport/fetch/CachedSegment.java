package io.lineal.shuffle.transport.fetch;

import io.lineal.core.codec.Frames;
import io.lineal.shuffle.format.PageFrames;
import io.lineal.shuffle.format.RunIndex;
import io.lineal.shuffle.format.SegmentBytes;
import io.lineal.shuffle.format.SegmentFile;
import io.lineal.shuffle.format.SegmentIndex;
import io.lineal.shuffle.format.Selection;
import io.lineal.shuffle.format.SliceReader;
import io.lineal.shuffle.format.SliceSink;
import io.lineal.shuffle.format.memory.ByteRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * The prefetched slices of one segment. They are verified and indexed on arrival, and then read
 * like a segment that has only the owner's partitions and columns. One thread writes it, before any
 * reads it.
 */
final class CachedSegment implements SliceSink, SegmentBytes {
  private record IndexedPage(long offset, long rowStart, PageFrames.Directory directory) {}

  private final SliceCache cache;
  private final List<Integer> columns;
  private final List<RunIndex> runs = new ArrayList<>();

  /** By their offset in the concatenation of all slices. */
  private final NavigableMap<Long, ByteRange> extents = new TreeMap<>();

  private final List<IndexedPage> runPages = new ArrayList<>();
  private byte[] runHeader = new byte[0];
  private long expectedRowCount;
  private long rowCount;
  private long byteCount;

  /** {@code columns} are the producer's columns that the arriving pages have. */
  CachedSegment(SliceCache cache, List<Integer> columns) {
    this.cache = cache;
    this.columns = columns;
  }

  @Override
  public void beginSlice(ByteRange header, long sliceRowCount) {
    finishSlice();
    runHeader =
        Arrays.copyOfRange(header.bytes(), header.offset(), header.offset() + header.length());
    Frames.verifyFrame(runHeader, 0, runHeader.length);
    expectedRowCount = sliceRowCount;
  }

  @Override
  public void addPages(ByteRange pages) throws IOException {
    for (int position = 0; position < pages.length(); ) {
      PageFrames.Directory directory = PageFrames.readDirectory(pages, position);
      runPages.add(new IndexedPage(byteCount + position, rowCount, directory));
      rowCount += directory.rowCount();
      position += directory.frameLength();
    }
    extents.put(byteCount, cache.storePages(pages));
    byteCount += pages.length();
  }

  /** Must follow the last slice. */
  void finishSlice() {
    SliceCollector.checkRowCount(expectedRowCount - rowCount);
    if (!runPages.isEmpty()) {
      runs.add(
          new RunIndex(
              runHeader,
              listValues(page -> page.directory().firstPartition()).toArray(),
              listValues(page -> page.directory().lastPartition()).toArray(),
              LongStream.concat(listValues(IndexedPage::offset), LongStream.of(byteCount))
                  .toArray(),
              LongStream.concat(listValues(IndexedPage::rowStart), LongStream.of(rowCount))
                  .toArray()));
    }
    runPages.clear();
    expectedRowCount = 0;
    rowCount = 0;
  }

  long getByteCount() {
    return byteCount;
  }

  /** {@code selection} must be a part of what was prefetched. */
  void readSlices(Selection selection, SliceSink sink) throws IOException {
    List<Integer> indexes = selection.columns().stream().map(columns::indexOf).toList();
    try (SliceReader reader = new SliceReader(new Selection(selection.partitions(), indexes))) {
      reader.readSlices(new SegmentIndex(columns.size(), runs), this, sink);
    }
  }

  @Override
  public void readBytes(long offset, ByteBuffer target) throws IOException {
    for (long position = offset; target.hasRemaining(); ) {
      Map.Entry<Long, ByteRange> entry = Objects.requireNonNull(extents.floorEntry(position));
      ByteRange extent = entry.getValue();
      int skippedBytes = (int) (position - entry.getKey());
      int length = Math.min(target.remaining(), extent.length() - skippedBytes);
      cache.loadPages(
          new ByteRange(extent.bytes(), extent.offset() + skippedBytes, length), target);
      position += length;
    }
  }

  @Override
  public int getPreferredReadBytes() {
    return SegmentFile.EXTENT_BYTES;
  }

  private LongStream listValues(ToLongFunction<IndexedPage> value) {
    return runPages.stream().mapToLong(value);
  }
}
