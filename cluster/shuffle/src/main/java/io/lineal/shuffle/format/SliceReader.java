package io.lineal.shuffle.format;

import io.lineal.core.message.BatchId;
import io.lineal.core.task.TaskRange;
import io.lineal.shuffle.format.memory.ByteRange;
import io.lineal.shuffle.format.memory.ScratchBuffer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Extracts the selected pages and columns from copies of segments. Reuses its buffers; not
 * thread-safe.
 */
public final class SliceReader implements AutoCloseable {
  /** Learns the file offsets of each slice before its pages are read. */
  public interface SliceListener {
    void beforeSlice(long startOffset, long endOffset) throws IOException;
  }

  /** Holds the root of a segment that is being verified, and the blocks of its current run. */
  private static final int VERIFIER_CACHE_BYTES = 1 << 20;

  private final Selection selection;
  private final IndexCache indexCache;
  private final ScratchBuffer stored = new ScratchBuffer();
  private final ScratchBuffer projected = new ScratchBuffer();

  public SliceReader(Selection selection, IndexCache indexCache) {
    this.selection = selection;
    this.indexCache = indexCache;
  }

  /** Reads every frame of a copy. Throws if one is missing or corrupt. */
  public static void verifySegment(SegmentBytes source, BatchId id) throws IOException {
    // The worker's cache would hide damage to this copy's index.
    IndexCache indexCache = new IndexCache(VERIFIER_CACHE_BYTES);
    int columnCount = indexCache.loadIndex(id, source).getColumnCount();
    List<Integer> columns = IntStream.range(0, columnCount).boxed().toList();
    SliceSink verifier =
        new SliceSink() {
          @Override
          public void beginSlice(ByteRange header, long rowCount) {}

          @Override
          public void addPages(ByteRange pages) {
            PageFrames.verifyFrames(pages);
          }
        };
    try (SliceReader reader =
        new SliceReader(new Selection(Selection.ALL_PARTITIONS, columns), indexCache)) {
      reader.readSlices(id, source, verifier);
    }
  }

  public void readSlices(BatchId id, SegmentBytes source, SliceSink sink) throws IOException {
    readSlices(id, source, sink, (_, _) -> {});
  }

  public void readSlices(BatchId id, SegmentBytes source, SliceSink sink, SliceListener listener)
      throws IOException {
    SegmentIndex index = indexCache.loadIndex(id, source);
    SegmentScan scan = new SegmentScan(id, source, index, sink);
    TaskRange partitions = selection.partitions();
    for (int runStart = 0; runStart < index.getBlockCount(); ) {
      int runEnd = index.findRunEnd(runStart);
      int startBlock = index.findStartBlock(runStart, runEnd, partitions.start());
      int endBlock = index.findEndBlock(runStart, runEnd, partitions.end());
      if (startBlock < endBlock) {
        scan.readSlice(startBlock, endBlock - 1, listener);
      }
      runStart = runEnd;
    }
  }

  /** One call of {@link #readSlices}. */
  private final class SegmentScan {
    private final BatchId id;
    private final SegmentBytes source;
    private final SegmentIndex index;
    private final SliceSink sink;
    private final boolean hasAllColumns;

    SegmentScan(BatchId id, SegmentBytes source, SegmentIndex index, SliceSink sink) {
      this.id = id;
      this.source = source;
      this.index = index;
      this.sink = sink;
      hasAllColumns = selection.columns().size() == index.getColumnCount();
    }

    /** Reads the selected pages of the blocks {@code firstBlock .. lastBlock}, of one run. */
    void readSlice(int firstBlock, int lastBlock, SliceListener listener) throws IOException {
      IndexBlock first = loadBlock(firstBlock);
      IndexBlock last = lastBlock == firstBlock ? first : loadBlock(lastBlock);
      int startPage = first.findStartPage(selection.partitions().start());
      int endPage = last.findEndPage(selection.partitions().end());
      long offset = first.offsets()[startPage];
      long endOffset = last.offsets()[endPage];
      if (offset >= endOffset) {
        return;
      }
      listener.beforeSlice(offset, endOffset);
      ByteRange header = new ByteRange(first.header(), 0, first.header().length);
      sink.beginSlice(
          hasAllColumns ? header : projectFrames(header),
          last.rowStarts()[endPage] - first.rowStarts()[startPage]);
      // An extent ends before the page that would exceed the preferred size, unless it is empty.
      int maxBytes = source.getPreferredReadBytes();
      for (int block = firstBlock; block <= lastBlock; block++) {
        long[] offsets =
            (block == firstBlock ? first : block == lastBlock ? last : loadBlock(block)).offsets();
        for (int page = 0; page + 1 < offsets.length && offsets[page] < endOffset; page++) {
          if (offsets[page] > offset && offsets[page + 1] - offset > maxBytes) {
            readExtent(offset, offsets[page]);
            offset = offsets[page];
          }
        }
      }
      readExtent(offset, endOffset);
    }

    private IndexBlock loadBlock(int block) throws IOException {
      return indexCache.loadBlock(id, source, index, block);
    }

    private void readExtent(long offset, long endOffset) throws IOException {
      int length = Math.toIntExact(endOffset - offset);
      boolean isLargePage = length > source.getPreferredReadBytes();
      if (!hasAllColumns && isLargePage && sink.acceptsTransfers()) {
        ProjectedPage page =
            new ProjectedPage(
                source,
                offset,
                length,
                index.getColumnCount(),
                selection.columns(),
                stored.getWriter());
        var _ = sink.transferPages(page, 0, page.getLength());
      } else if (!hasAllColumns) {
        sink.addPages(projectFrames(readPages(source, offset, length)));
      } else if (!sink.transferPages(source, offset, length)) {
        sink.addPages(readPages(source, offset, length));
      }
    }
  }

  @Override
  public void close() {
    stored.close();
    projected.close();
  }

  private ByteRange readPages(SegmentBytes source, long offset, int length) throws IOException {
    byte[] bytes = stored.getWriter().reserveBytes(length);
    source.readBytes(offset, ByteBuffer.wrap(bytes, 0, length));
    return new ByteRange(bytes, 0, length);
  }

  private ByteRange projectFrames(ByteRange frames) {
    return PageFrames.projectFrames(frames, selection.columns(), projected.getWriter());
  }
}
