package io.lineal.format.parquet.write;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.LittleEndian;
import io.lineal.format.parquet.encoding.BitPacking;
import io.lineal.format.parquet.encoding.HybridEncoder;
import java.util.Arrays;

/** The levels of one page. A page without nulls only counts its entries. */
final class LevelBuffer {
  private final int maximumLevel;
  private int[] levels = new int[0];
  private int count;

  /** The entries from this index have the maximum level and are not in the array. */
  private int storedCount;

  LevelBuffer(int maximumLevel) {
    this.maximumLevel = maximumLevel;
  }

  int getCount() {
    return count;
  }

  long getRetainedBytes() {
    return 4L * levels.length;
  }

  void addMaximumLevels(int entryCount) {
    count += entryCount;
  }

  void addLevels(int[] source, int entryCount) {
    storeEntries(entryCount);
    System.arraycopy(source, 0, levels, count, entryCount);
    count += entryCount;
    storedCount = count;
  }

  /** Writes the level section of a version 1 page, and clears the buffer. */
  void writePage(ByteWriter output) {
    if (maximumLevel > 0) {
      int lengthOffset = output.allocateBytes(Integer.BYTES);
      int bitWidth = BitPacking.getBitWidth(maximumLevel);
      if (storedCount == 0) {
        HybridEncoder.writeRepeatedRun(maximumLevel, count, bitWidth, output);
      } else {
        storeEntries(0);
        HybridEncoder.writeValues(levels, count, bitWidth, output);
      }
      LittleEndian.putInt(
          output.getBytes(), lengthOffset, output.getSize() - lengthOffset - Integer.BYTES);
    }
    count = 0;
    storedCount = 0;
  }

  private void storeEntries(int additionalCount) {
    levels = Buffers.ensureCapacity(levels, count + additionalCount + HybridEncoder.PADDING);
    Arrays.fill(levels, storedCount, count, maximumLevel);
  }
}
