package io.lineal.shuffle.format.write;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.message.BatchId;
import io.lineal.shuffle.format.IndexBlock;
import io.lineal.shuffle.format.SegmentIndex;
import io.lineal.shuffle.format.SizeLimits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes the index of one segment. It holds the latest blocks back for the file's tail, so a reader
 * gets the whole index of a small segment with one read.
 */
final class IndexWriter {
  /** A store's request costs about as much as the transfer of this many bytes. */
  private static final int MAX_PENDING_BYTES = SizeLimits.ARE_MINIMAL ? 500 : 128 << 10;

  private final FrameOutput output;
  private final List<SegmentIndex.BlockEntry> entries = new ArrayList<>();
  private final ByteWriter pendingFrames = new ByteWriter();

  /** The offsets of these entries are relative to {@link #pendingFrames}. */
  private final List<SegmentIndex.BlockEntry> pendingEntries = new ArrayList<>();

  private int runCount;

  IndexWriter(FrameOutput output) {
    this.output = output;
  }

  /** Adds the next block of the current run. */
  void addBlock(IndexBlock block) {
    pendingEntries.add(block.writeFrame(runCount, pendingFrames));
  }

  /** Blocks are written only between runs, so that the pages of a run are adjacent. */
  void endRun() throws IOException {
    runCount++;
    if (pendingFrames.getSize() > MAX_PENDING_BYTES) {
      flushBlocks();
    }
  }

  /** Completes the file. */
  void writeTail(BatchId id, int columnCount) throws IOException {
    long tailOffset = output.getOffset();
    int blockBytes = pendingFrames.getSize();
    flushBlocks();
    SegmentIndex.writeRoot(id, columnCount, entries, pendingFrames);
    output.writeFrames(pendingFrames);
    output.finishFile(SegmentIndex.encodeLocator(tailOffset, blockBytes, pendingFrames.getSize()));
  }

  private void flushBlocks() throws IOException {
    pendingEntries.forEach(entry -> entries.add(entry.addOffset(output.getOffset())));
    pendingEntries.clear();
    output.writeFrames(pendingFrames);
    pendingFrames.setSize(0);
  }
}
