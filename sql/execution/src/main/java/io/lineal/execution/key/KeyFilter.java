package io.lineal.execution.key;

import io.lineal.core.Heap;
import io.lineal.core.column.Column;
import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;

/**
 * One bit for the hash of each value of a key column. It rejects most absent values in one loop,
 * before the other key columns are hashed and a table several times its size is read. Immutable.
 */
public final class KeyFilter {
  /** The size is the next power of two, so 3 to 6% of the absent values pass. */
  private static final int MIN_BITS_PER_VALUE = 16;

  private static final int MAX_INDEX_BITS = 30;

  private final int[] words;
  private final int shift;

  /** One thread's buffers. */
  public static final class Selector {
    private final ColumnHasher hasher;
    private int[] positions = new int[0];

    public Selector(DataType type) {
      hasher = new ColumnHasher(type, true);
    }

    /** Lists the rows that {@code filter} may contain, and returns their count. */
    public int selectRows(KeyFilter filter, Column column, int[] rows) {
      int rowCount = column.rowCount();
      if (positions.length < rowCount) {
        positions = new int[rowCount];
      }
      Hashes.computeBitPositions(hasher.hashValues(column), rowCount, filter.shift, positions);
      return selectSetBits(filter.words, positions, rowCount, rows);
    }

    private static int selectSetBits(int[] words, int[] positions, int rowCount, int[] rows) {
      for (int row = 0; row < rowCount; row++) {
        int position = positions[row];
        positions[row] = ~words[position >>> 5] << ~position;
      }
      return RowSelections.selectNonNegative(positions, rowCount, rows);
    }
  }

  /**
   * @param type has no floating-point values, whose equal keys can differ in their hashes
   */
  public KeyFilter(DataType type, Column values) {
    int valueCount = values.rowCount();
    int indexBits = Hashes.getIndexBits((long) MIN_BITS_PER_VALUE * valueCount, MAX_INDEX_BITS);
    shift = Long.SIZE - indexBits;
    words = Heap.allocateInts(1 << (indexBits - 5));
    ColumnHasher hasher = new ColumnHasher(type);
    int[] positions = new int[Math.min(valueCount, Page.TARGET_ROW_COUNT)];
    for (int start = 0; start < valueCount; start += positions.length) {
      int count = Math.min(valueCount - start, positions.length);
      Column part =
          count == valueCount
              ? values
              : new Page(valueCount, new Column[] {values}).copyRange(start, count).getColumn(0);
      Hashes.computeBitPositions(hasher.hashValues(part), count, shift, positions);
      for (int i = 0; i < count; i++) {
        words[positions[i] >>> 5] |= 1 << positions[i];
      }
    }
  }
}
