package io.lineal.shuffle.format;

import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.Frames;
import io.lineal.core.message.BatchId;
import java.util.ArrayList;
import java.util.List;

/**
 * The index of a checkpoint of release 0.4.0, whose job has resumed after an upgrade. It is one
 * frame: the batch's name, the column count, and one {@link IndexBlock} for each whole run.
 */
final class Version5Index {
  /** The locator has only the offset and the length of the index. */
  static final int LOCATOR_BYTES =
      Frames.HEADER_BYTES + Long.BYTES + Integer.BYTES + Frames.TRAILER_BYTES;

  private Version5Index() {}

  /**
   * Writes the equivalent tail of the current version, and returns the offset of its root.
   *
   * @param index is positioned after the batch's name
   */
  static int convertToTail(ByteReader index, BatchId id, long tailOffset, ByteWriter tail) {
    int columnCount = index.readVarInt();
    int runCount = index.readVarInt();
    List<SegmentIndex.BlockEntry> entries = new ArrayList<>();
    for (int run = 0; run < runCount; run++) {
      entries.add(IndexBlock.readBlock(index).writeFrame(run, tail).addOffset(tailOffset));
    }
    int rootOffset = tail.getSize();
    SegmentIndex.writeRoot(id, columnCount, entries, tail);
    return rootOffset;
  }
}
