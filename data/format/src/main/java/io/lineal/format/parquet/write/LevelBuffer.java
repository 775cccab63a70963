package io.lineal.format.parquet.write;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.LittleEndian;
import io.lineal.format.parquet.encoding.BitPacking;
import io.lineal.format.parquet.encoding.HybridEncoder;

/** The repetition or definition levels of one page of a nested column. */
final class LevelBuffer {
  private final int maximumLevel;
  private int[] levels = new int[0];
  private int count;

  LevelBuffer(int maximumLevel) {
    this.maximumLevel = maximumLevel;
  }

  long getRetainedBytes() {
    return 4L * levels.length;
  }

  void addLevels(int[] source) {
    if (maximumLevel > 0) {
      levels = Buffers.ensureCapacity(levels, count + source.length + HybridEncoder.PADDING);
      System.arraycopy(source, 0, levels, count, source.length);
      count += source.length;
    }
  }

  /** Writes the level section of a version 1 page, and clears the buffer. */
  void writePage(ByteWriter output) {
    if (maximumLevel > 0) {
      int lengthOffset = output.allocateBytes(Integer.BYTES);
      HybridEncoder.writeValues(levels, count, BitPacking.getBitWidth(maximumLevel), output);
      LittleEndian.putInt(
          output.getBytes(), lengthOffset, output.getSize() - lengthOffset - Integer.BYTES);
    }
    count = 0;
  }
}
