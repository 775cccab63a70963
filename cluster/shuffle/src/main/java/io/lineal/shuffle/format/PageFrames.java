package io.lineal.shuffle.format;

import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.Frames;
import io.lineal.core.codec.LittleEndian;
import io.lineal.core.codec.PackedLongReader;
import io.lineal.shuffle.format.memory.ByteRange;
import java.util.ArrayList;
import java.util.List;

/**
 * The frames of a run: one header, then pages. Each is a list of chunks: the partition directory
 * (empty in the header), then one chunk per column. All lengths come first, so that finding the
 * chunks takes one cache miss.
 */
public final class PageFrames {
  /** What the partition directory of a page says about the whole page. */
  public record Directory(int frameLength, int rowCount, long firstPartition, long lastPartition) {}

  /** A reader keeps the header of every run, in which only string columns have content. */
  private static final ByteRange EMPTY_CHUNK = new ByteRange(new byte[0], 0, 0);

  private PageFrames() {}

  public static void writeFrame(List<ByteRange> chunks, ByteWriter output) {
    int frameOffset = Frames.beginFrame(output);
    output.writeVarLong(chunks.size());
    for (ByteRange chunk : chunks) {
      output.writeVarLong(chunk.length());
    }
    for (ByteRange chunk : chunks) {
      output.writeBytes(chunk.bytes(), chunk.offset(), chunk.length());
    }
    Frames.endFrame(output, frameOffset);
  }

  /** Returns the chunks of the verified frame at {@code offset}. */
  public static ByteRange[] readChunks(byte[] bytes, int offset) {
    ByteReader input = new ByteReader(bytes, offset + Frames.HEADER_BYTES);
    int[] lengths = readLengths(input);
    ByteRange[] chunks = new ByteRange[lengths.length];
    for (int i = 0; i < chunks.length; i++) {
      chunks[i] =
          lengths[i] == 0
              ? EMPTY_CHUNK
              : new ByteRange(bytes, input.skipBytes(lengths[i]), lengths[i]);
    }
    return chunks;
  }

  /** Verifies the page that starts {@code position} bytes into {@code frames}. */
  public static Directory readDirectory(ByteRange frames, int position) {
    int offset = frames.offset() + position;
    ByteReader input = Frames.verifyFrame(frames.bytes(), offset, frames.length() - position);
    var _ = readLengths(input);
    int rowCount = input.readVarInt();
    long[] partitions = PackedLongReader.readAll(input, input.readVarInt());
    return new Directory(
        LittleEndian.getInt(frames.bytes(), offset),
        rowCount,
        partitions[0],
        partitions[partitions.length - 1]);
  }

  /** Returns the row count of a verified page. */
  public static int readRowCount(ByteRange page) {
    ByteReader input = new ByteReader(page.bytes(), page.offset() + Frames.HEADER_BYTES);
    var _ = readLengths(input);
    return input.readVarInt();
  }

  /** Verifies adjacent frames and returns the sum of their row counts. */
  public static long verifyFrames(ByteRange frames) {
    long rowCount = 0;
    int end = frames.offset() + frames.length();
    for (int offset = frames.offset();
        offset < end;
        offset += LittleEndian.getInt(frames.bytes(), offset)) {
      ByteReader input = Frames.verifyFrame(frames.bytes(), offset, end - offset);
      boolean hasDirectory = readLengths(input)[0] > 0;
      rowCount += hasDirectory ? input.readVarInt() : 0;
    }
    return rowCount;
  }

  /**
   * Verifies adjacent frames, and returns them with only {@code columns}, stored in {@code output}.
   */
  public static ByteRange projectFrames(
      ByteRange frames, List<Integer> columns, ByteWriter output) {
    output.setSize(0);
    List<ByteRange> selected = new ArrayList<>();
    int end = frames.offset() + frames.length();
    for (int offset = frames.offset();
        offset < end;
        offset += LittleEndian.getInt(frames.bytes(), offset)) {
      Frames.verifyFrame(frames.bytes(), offset, end - offset);
      ByteRange[] chunks = readChunks(frames.bytes(), offset);
      selected.clear();
      selected.add(chunks[0]);
      for (int column : columns) {
        selected.add(chunks[column + 1]);
      }
      writeFrame(selected, output);
    }
    return new ByteRange(output.getBytes(), 0, output.getSize());
  }

  private static int[] readLengths(ByteReader input) {
    int[] lengths = new int[input.readVarInt()];
    for (int i = 0; i < lengths.length; i++) {
      lengths[i] = input.readVarInt();
    }
    return lengths;
  }
}
