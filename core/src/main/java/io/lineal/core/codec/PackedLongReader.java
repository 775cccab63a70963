package io.lineal.core.codec;

import io.lineal.core.Heap;
import java.util.Arrays;

/** A reusable cursor over the output of {@link PackedLongWriter}. */
public final class PackedLongReader {
  private byte[] bytes = new byte[0];
  private long bitPosition;
  private int endOffset;
  private int width;
  private long base;
  private long multiplier;

  /**
   * The next value's bit in the bitmap of runs, or -1. With runs, {@link #bitPosition} is that of
   * the next run's value.
   */
  private long runBitPosition;

  private long highMask;
  private int gapWidth;

  /** Returns all {@code count} values at the position of {@code input}. */
  public static long[] readAll(ByteReader input, int count) {
    PackedLongReader reader = new PackedLongReader();
    reader.openValues(input, count);
    long[] values = Heap.allocateLongs(count);
    reader.readLongs(values, 0, count);
    return values;
  }

  /**
   * Positions this cursor at the first of {@code count} values, and {@code input} after the last.
   */
  public void openValues(ByteReader input, int count) {
    int header = input.readByte();
    int storedCount = count;
    runBitPosition = -1;
    if (header == PackedLongWriter.RUNS_HEADER) {
      runBitPosition = 8L * input.skipBytes(PackedLongWriter.getPackedLength(count, 1));
      storedCount = input.readVarInt();
      header = input.readByte();
    }
    highMask = 0;
    if (header == PackedLongWriter.GAP_HEADER) {
      highMask = -1L << input.readByte();
      gapWidth = input.readByte();
      header = input.readByte();
    }
    width = header & ~PackedLongWriter.MULTIPLIER_FLAG;
    long zigZagBase = width == Long.SIZE ? 0 : input.readVarLong();
    base = (zigZagBase >>> 1) ^ -(zigZagBase & 1);
    multiplier = header == width ? 1 : input.readVarLong();
    bytes = input.getBytes();
    bitPosition = 8L * input.skipBytes(PackedLongWriter.getPackedLength(storedCount, width));
    endOffset = input.getPosition();
  }

  /** Returns whether all values are equal. */
  public boolean isConstant() {
    return width == 0;
  }

  /** Returns the value of all rows if they are {@link #isConstant constant}. */
  public long getBase() {
    return base;
  }

  public void skipValues(int count) {
    if (runBitPosition < 0) {
      bitPosition += (long) count * width;
      return;
    }
    for (int i = 0; i < count; i++) {
      advanceRun();
    }
  }

  /** Loads the next {@code count} values into the CPU cache, or all that remain. */
  public void prefetchValues(int count, Prefetcher prefetcher) {
    long end = Math.min((bitPosition + (long) count * width) >>> 3, endOffset);
    prefetcher.prefetchBytes(bytes, (int) (bitPosition >>> 3), (int) end);
  }

  public long readLong() {
    if (runBitPosition < 0) {
      bitPosition += width;
    } else {
      advanceRun();
    }
    long position = bitPosition - width;
    long word = LittleEndian.getLong(bytes, (int) (position >>> 3)) >>> (position & 7);
    return insertGap(base + (word & getMask()) * multiplier);
  }

  public void readLongs(long[] target, int offset, int count) {
    if (width == 0) {
      Arrays.fill(target, offset, offset + count, base);
    } else if (runBitPosition >= 0) {
      for (int i = offset; i < offset + count; i++) {
        target[i] = readLong();
      }
    } else if (width == Long.SIZE) {
      readPlain(target, offset, count);
    } else if (width <= PackedLongWriter.MAX_PAIRED_WIDTH && highMask == 0) {
      readPairs(target, offset, count);
    } else {
      readCodes(target, offset, count);
    }
  }

  /**
   * Sets {@code target[i]} to the value that is {@code indexes[i]} after the cursor, for each i in
   * {@code offset .. offset + count)}. An index may be negative. The values must have been written
   * by {@link PackedLongWriter#writeIndexable}.
   */
  public void gatherLongs(long[] indexes, long[] target, int offset, int count) {
    byte[] source = bytes;
    if (width == Long.SIZE) {
      int start = (int) (bitPosition >>> 3);
      for (int i = offset; i < offset + count; i++) {
        target[i] = LittleEndian.getLong(source, start + (int) indexes[i] * Long.BYTES);
      }
      return;
    }
    long mask = getMask();
    for (int i = offset; i < offset + count; i++) {
      long position = bitPosition + indexes[i] * width;
      long word = LittleEndian.getLong(source, (int) (position >>> 3)) >>> (position & 7);
      target[i] = insertGap(base + (word & mask) * multiplier);
    }
  }

  private void advanceRun() {
    bitPosition +=
        (long) ((bytes[(int) (runBitPosition >>> 3)] >>> (runBitPosition & 7)) & 1) * width;
    runBitPosition++;
  }

  private void readPlain(long[] target, int offset, int count) {
    byte[] source = bytes;
    int start = (int) (bitPosition >>> 3);
    for (int i = 0; i < count; i++) {
      target[offset + i] = LittleEndian.getLong(source, start + i * Long.BYTES);
    }
    skipValues(count);
  }

  private void readPairs(long[] target, int offset, int count) {
    byte[] source = bytes;
    long position = bitPosition;
    long mask = getMask();
    for (int i = offset; i < offset + count - 1; i += 2) {
      long word = LittleEndian.getLong(source, (int) (position >>> 3)) >>> (position & 7);
      target[i] = base + (word & mask) * multiplier;
      target[i + 1] = base + (word >>> width & mask) * multiplier;
      position += 2L * width;
    }
    bitPosition = position;
    if (count % 2 != 0) {
      target[offset + count - 1] = readLong();
    }
  }

  private void readCodes(long[] target, int offset, int count) {
    byte[] source = bytes;
    long position = bitPosition;
    long mask = getMask();
    for (int i = offset; i < offset + count; i++) {
      long word = LittleEndian.getLong(source, (int) (position >>> 3)) >>> (position & 7);
      target[i] = insertGap(base + (word & mask) * multiplier);
      position += width;
    }
    bitPosition = position;
  }

  private long insertGap(long value) {
    return ((value & highMask) << gapWidth) | (value & ~highMask);
  }

  private long getMask() {
    return width == Long.SIZE ? -1L : (1L << width) - 1;
  }
}
