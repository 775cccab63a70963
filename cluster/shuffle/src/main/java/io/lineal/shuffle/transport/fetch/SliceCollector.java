package io.lineal.shuffle.transport.fetch;

import io.lineal.core.codec.CorruptFrameException;
import io.lineal.core.codec.Frames;
import io.lineal.shuffle.format.PageFrames;
import io.lineal.shuffle.format.SliceSink;
import io.lineal.shuffle.format.memory.ByteRange;
import io.lineal.shuffle.format.read.FetchedSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Verifies and stores the slices of one copy of one segment. They count only once all have arrived.
 */
final class SliceCollector implements SliceSink {
  private final FetchBuffer buffer;
  private final IntConsumer progressListener;
  private final List<FetchedSlice> slices = new ArrayList<>();
  private long missingRowCount;

  /** {@code progressListener} gets the size of each range of pages, and may throw to cancel. */
  SliceCollector(FetchBuffer buffer, IntConsumer progressListener) {
    this.buffer = buffer;
    this.progressListener = progressListener;
  }

  @Override
  public void beginSlice(ByteRange header, long rowCount) {
    checkRowCount(missingRowCount);
    Frames.verifyFrame(header.bytes(), header.offset(), header.length());
    slices.add(new FetchedSlice(buffer.storeHeader(header), new ArrayList<>(1)));
    missingRowCount = rowCount;
  }

  @Override
  public void addPages(ByteRange pages) {
    progressListener.accept(pages.length());
    missingRowCount -= PageFrames.verifyFrames(pages);
    slices.getLast().extents().add(buffer.storePages(pages));
  }

  List<FetchedSlice> finishSlices() {
    checkRowCount(missingRowCount);
    return slices;
  }

  /** Returns a verified copy. */
  static byte[] copyFrame(ByteRange range) {
    byte[] frame =
        Arrays.copyOfRange(range.bytes(), range.offset(), range.offset() + range.length());
    Frames.verifyFrame(frame, 0, frame.length);
    return frame;
  }

  static void checkRowCount(long missingRowCount) {
    if (missingRowCount != 0) {
      throw new CorruptFrameException(
          "The pages of a slice differ from its stated row count by " + missingRowCount);
    }
  }
}
