package io.lineal.core.column;

import io.lineal.core.Heap;
import org.jspecify.annotations.Nullable;

/** Values of every type that fits in 64 bits; {@code TypeKind} gives the encodings. */
public record LongColumn(int rowCount, long[] values, boolean @Nullable [] nulls)
    implements FlatColumn {
  @Override
  public LongColumn gatherRows(int[] rows, int offset, int count) {
    return new LongColumn(
        count,
        gatherValues(values, rows, offset, count),
        NullFlags.gatherFlags(nulls, rows, offset, count));
  }

  static long[] gatherValues(long[] source, int[] rows, int offset, int count) {
    long[] result = Heap.allocateLongs(count);
    gatherValues(source, rows, offset, count, result, 0);
    return result;
  }

  /** Sets {@code target[start + i]} to {@code source[rows[offset + i]]}. */
  public static void gatherValues(
      long[] source, int[] rows, int offset, int count, long[] target, int start) {
    for (int i = 0; i < count; i++) {
      target[start + i] = source[rows[offset + i]];
    }
  }

  @Override
  public long getRetainedBytes() {
    return 8L * values.length + NullFlags.getRetainedBytes(nulls);
  }
}
