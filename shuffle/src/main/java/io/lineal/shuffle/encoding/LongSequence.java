package io.lineal.shuffle.encoding;

import io.lineal.core.codec.LittleEndian;
import io.lineal.shuffle.memory.BlockArena;
import io.lineal.shuffle.memory.ByteRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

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

  /** Passes all values, which must fit in ints, to {@code action} in consecutive parts. */
  void forEachRange(Consumer<int[]> action) {
    for (ByteRange range : ranges) {
      int[] values = new int[range.length() / Long.BYTES];
      for (int i = 0; i < values.length; i++) {
        values[i] = (int) LittleEndian.getLong(range.bytes(), range.offset() + i * Long.BYTES);
      }
      action.accept(values);
    }
  }

  /**
   * Returns a scratch array of {@code order}, with each value at its sorted position. The first is
   * that of {@code firstRow}.
   */
  long[] sortLongs(RunOrder order, int scratchIndex, int firstRow) {
    long[] sorted = order.getScratchArray(scratchIndex);
    int row = firstRow;
    for (ByteRange range : ranges) {
      scatterLongs(range, order.getPositions(), row, sorted);
      row += range.length() / Long.BYTES;
    }
    return sorted;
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
