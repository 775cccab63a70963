package io.lineal.shuffle.encoding;

import io.lineal.core.codec.LittleEndian;
import io.lineal.shuffle.memory.BlockArena;
import io.lineal.shuffle.memory.ByteRange;
import java.util.ArrayList;
import java.util.List;

/** An append-only sequence of longs in an arena. */
final class LongSequence {
  private static final int MAX_RANGE_COUNT = 4096;

  private final BlockArena arena;
  private final List<ByteRange> ranges = new ArrayList<>();

  LongSequence(BlockArena arena) {
    this.arena = arena;
  }

  void appendLongs(long[] values, int count) {
    for (int start = 0; start < count; start += MAX_RANGE_COUNT) {
      ByteRange range = arena.allocateRange(Math.min(count - start, MAX_RANGE_COUNT) * Long.BYTES);
      copyLongs(values, start, range);
      ranges.add(range);
    }
  }

  /** Replaces each value by the element of {@code mapping} at that index. */
  void mapLongs(long[] mapping) {
    for (ByteRange range : ranges) {
      for (int offset = range.offset();
          offset < range.offset() + range.length();
          offset += Long.BYTES) {
        LittleEndian.putLong(
            range.bytes(), offset, mapping[(int) LittleEndian.getLong(range.bytes(), offset)]);
      }
    }
  }

  /** Returns the scratch array of {@code order}, filled with the values in sorted order. */
  long[] sortLongs(RunOrder order) {
    int row = 0;
    for (ByteRange range : ranges) {
      scatterLongs(range, order.positions(), row, order.scratch());
      row += range.length() / Long.BYTES;
    }
    return order.scratch();
  }

  /** Counts one range object and one list element per range. */
  long getRetainedBytes() {
    return 32L * ranges.size();
  }

  private static void copyLongs(long[] values, int start, ByteRange range) {
    byte[] bytes = range.bytes();
    int offset = range.offset();
    int count = range.length() / Long.BYTES;
    for (int i = 0; i < count; i++) {
      LittleEndian.putLong(bytes, offset + i * Long.BYTES, values[start + i]);
    }
  }

  private static void scatterLongs(ByteRange range, int[] positions, int firstRow, long[] target) {
    byte[] bytes = range.bytes();
    int offset = range.offset();
    int count = range.length() / Long.BYTES;
    for (int i = 0; i < count; i++) {
      target[positions[firstRow + i]] = LittleEndian.getLong(bytes, offset + i * Long.BYTES);
    }
  }
}
