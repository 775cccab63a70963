package io.lineal.shuffle.format;

import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.Frames;
import io.lineal.core.codec.PackedLongReader;
import io.lineal.core.codec.PackedLongWriter;
import java.util.List;

/**
 * Locates up to {@link #MAX_PAGE_COUNT} adjacent pages of one run, whose rows are sorted by
 * partition. Each block repeats the run's header, so a slice usually needs one block and nothing
 * else.
 *
 * @param header the frame with the columns' dictionaries and symbol tables
 * @param offsets the file offset of each page, followed by the end of the last
 * @param rowStarts the number of the run's rows before each page, and after the last
 */
public record IndexBlock(
    byte[] header,
    long[] firstPartitions,
    long[] lastPartitions,
    long[] offsets,
    long[] rowStarts) {
  /** A slice has at most about 16 pages, so seven in eight slices lie within one block. */
  public static final int MAX_PAGE_COUNT = SizeLimits.ARE_MINIMAL ? 3 : 128;

  static IndexBlock readBlock(ByteReader input) {
    byte[] header = input.readBytes(input.readVarInt());
    int pageCount = input.readVarInt();
    return new IndexBlock(
        header,
        PackedLongReader.readAll(input, pageCount),
        PackedLongReader.readAll(input, pageCount),
        PackedLongReader.readAll(input, pageCount + 1),
        PackedLongReader.readAll(input, pageCount + 1));
  }

  /** Returns the block's entry in the root, with its offset in {@code output}. */
  public SegmentIndex.BlockEntry writeFrame(int run, ByteWriter output) {
    int frameOffset = Frames.beginFrame(output);
    output.writeVarLong(header.length);
    output.writeBytes(header, 0, header.length);
    output.writeVarLong(firstPartitions.length);
    for (long[] values : List.of(firstPartitions, lastPartitions, offsets, rowStarts)) {
      PackedLongWriter.writeLongs(values, 0, values.length, output);
    }
    Frames.endFrame(output, frameOffset);
    return new SegmentIndex.BlockEntry(
        run,
        firstPartitions[0],
        lastPartitions[lastPartitions.length - 1],
        frameOffset,
        output.getSize() - frameOffset);
  }

  long getRetainedBytes() {
    return header.length + 4L * Long.BYTES * offsets.length;
  }

  /** Returns the first page that can hold {@code partition} or a later one. */
  int findStartPage(int partition) {
    return findLowerBound(lastPartitions, 0, lastPartitions.length, partition);
  }

  /** Returns the number of pages that hold a partition below {@code partition}. */
  int findEndPage(int partition) {
    return findLowerBound(firstPartitions, 0, firstPartitions.length, partition);
  }

  /** Returns the first index in {@code start .. end)} with at least {@code bound}, or the end. */
  static int findLowerBound(long[] sorted, int start, int end, long bound) {
    int low = start;
    int high = end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (sorted[middle] < bound) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
