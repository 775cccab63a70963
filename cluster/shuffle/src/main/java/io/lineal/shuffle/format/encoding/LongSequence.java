package io.lineal.shuffle.format.encoding;

import io.lineal.core.codec.LittleEndian;
import io.lineal.core.codec.Prefetcher;
import io.lineal.shuffle.format.memory.BlockArena;
import io.lineal.shuffle.format.memory.ByteRange;
import java.util.ArrayList;
import java.util.List;

/**
 * An append-only sequence of longs in an arena. It is stored as spans: a count, a width, a base,
 * and each value's difference from the base in that many bytes. Narrow values thus take less memory
 * bandwidth, which limits the writer.
 */
final class LongSequence {
  /** The heap size of a sequence with the objects of a typical number of ranges. */
  static final int OBJECT_BYTES = 512;

  private static final int MAX_SPAN_COUNT = 2048;
  private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

  /** Ranges grow with the sequence up to this size, which bounds their unused ends. */
  private static final int MAX_RANGE_BYTES = 32 << 10;

  private final BlockArena arena;
  private final List<ByteRange> fullRanges = new ArrayList<>(0);
  private byte[] bytes = new byte[0];
  private int rangeStart;
  private int rangeEnd;
  private int position;
  private long byteCount;
  private int count;

  LongSequence(BlockArena arena) {
    this.arena = arena;
  }

  int getCount() {
    return count;
  }

  /**
   * Appends {@code values[rows[i]]} for each i in {@code start .. end)}. Each of them minus {@code
   * base} must fit in {@code width} bytes.
   */
  void appendLongs(long[] values, int[] rows, int start, int end, long base, int width) {
    for (int first = start; first < end; first += MAX_SPAN_COUNT) {
      int spanCount = Math.min(end - first, MAX_SPAN_COUNT);
      int offset = allocateBytes(HEADER_BYTES + spanCount * width);
      LittleEndian.putInt(bytes, offset, spanCount << Byte.SIZE | width);
      LittleEndian.putLong(bytes, offset + Integer.BYTES, base);
      if (width > 0) {
        storeValues(values, rows, first, first + spanCount, base, width, offset + HEADER_BYTES);
      }
    }
    count += end - start;
  }

  /** Writes value {@code i} to {@code target[positions[i]]}. */
  void scatterLongs(int[] positions, long[] target, Prefetcher prefetcher) {
    List<ByteRange> ranges = new ArrayList<>(fullRanges);
    if (position > rangeStart) {
      ranges.add(new ByteRange(bytes, rangeStart, position - rangeStart));
    }
    for (ByteRange range : ranges) {
      prefetcher.prefetchBytes(range.bytes(), range.offset(), range.offset() + range.length());
    }
    int index = 0;
    for (ByteRange range : ranges) {
      index = scatterSpans(range, positions, index, target);
    }
  }

  /** Values are accessed as whole words, so a range ends with one word of padding. */
  private int allocateBytes(int length) {
    if (length > rangeEnd - position) {
      if (position > rangeStart) {
        fullRanges.add(new ByteRange(bytes, rangeStart, position - rangeStart));
      }
      int capacity = Math.max(length, (int) Math.min(byteCount / 2, MAX_RANGE_BYTES));
      ByteRange range = arena.allocateRange(capacity + Long.BYTES);
      bytes = range.bytes();
      rangeStart = range.offset();
      rangeEnd = rangeStart + capacity;
      position = rangeStart;
    }
    byteCount += length;
    position += length;
    return position - length;
  }

  private void storeValues(
      long[] values, int[] rows, int start, int end, long base, int width, int offset) {
    byte[] target = bytes;
    int targetOffset = offset;
    for (int i = start; i < end; i++) {
      LittleEndian.putLong(target, targetOffset, values[rows[i]] - base);
      targetOffset += width;
    }
  }

  /** Returns the index after the range's last value. */
  private static int scatterSpans(ByteRange range, int[] positions, int firstIndex, long[] target) {
    byte[] source = range.bytes();
    int offset = range.offset();
    int index = firstIndex;
    while (offset < range.offset() + range.length()) {
      int header = LittleEndian.getInt(source, offset);
      int width = header & 0xFF;
      long mask = width == Long.BYTES ? -1L : (1L << (Byte.SIZE * width)) - 1;
      long base = LittleEndian.getLong(source, offset + Integer.BYTES);
      offset += HEADER_BYTES;
      for (int end = index + (header >>> Byte.SIZE); index < end; index++) {
        target[positions[index]] = base + (LittleEndian.getLong(source, offset) & mask);
        offset += width;
      }
    }
    return index;
  }
}
