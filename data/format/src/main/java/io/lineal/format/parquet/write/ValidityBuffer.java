package io.lineal.format.parquet.write;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.LittleEndian;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.format.parquet.encoding.HybridEncoder;
import org.jspecify.annotations.Nullable;

/** The definition levels of one page of a top-level primitive column, as one bit per row. */
final class ValidityBuffer {
  private long[] words = new long[1];
  private int count;

  long getRetainedBytes() {
    return 8L * words.length;
  }

  /**
   * Adds the levels of {@code rowCount} rows from {@code startRow}, and returns a view of those
   * that are not null. A flat column is always added whole.
   *
   * @param valueRows receives the ids of the view
   */
  Column addRows(Column column, int startRow, int rowCount, int[] valueRows) {
    words = Buffers.ensureCapacity(words, (count + rowCount) / Long.SIZE + 2);
    FlatColumn base = Column.getBase(column);
    boolean[] nulls = base.nulls();
    if (column instanceof ConstantColumn) {
      appendRun(!base.isNull(0), rowCount);
      return new ConstantColumn(base.isNull(0) ? 0 : rowCount, base);
    }
    int[] ids = column instanceof DictionaryColumn view ? view.ids() : null;
    int valueCount = 0;
    if (nulls == null) {
      appendRun(true, rowCount);
      valueCount = rowCount;
      if (ids != null) {
        System.arraycopy(ids, startRow, valueRows, 0, rowCount);
      }
    } else {
      for (int offset = 0; offset < rowCount; offset += Long.SIZE) {
        int length = Math.min(Long.SIZE, rowCount - offset);
        long bits = selectValues(nulls, ids, startRow + offset, length, valueRows, valueCount);
        valueCount += Long.bitCount(bits);
        appendBits(bits, length);
      }
    }
    return valueCount == rowCount && ids == null
        ? column
        : new DictionaryColumn(valueCount, valueRows, base);
  }

  private void appendRun(boolean isValid, int rowCount) {
    for (int start = 0; start < rowCount; start += Long.SIZE) {
      int length = Math.min(Long.SIZE, rowCount - start);
      appendBits(isValid ? -1L >>> (Long.SIZE - length) : 0, length);
    }
  }

  /** Writes the level section of a version 1 page, and clears the buffer. */
  void writePage(ByteWriter output) {
    int lengthOffset = output.allocateBytes(Integer.BYTES);
    HybridEncoder.writeBits(words, count, output);
    LittleEndian.putInt(
        output.getBytes(), lengthOffset, output.getSize() - lengthOffset - Integer.BYTES);
    words[0] = 0;
    count = 0;
  }

  private void appendBits(long bits, int length) {
    int index = count / Long.SIZE;
    int shift = count % Long.SIZE;
    words[index] |= bits << shift;
    // Two shifts, because one by 64 would shift by 0.
    words[index + 1] = bits >>> 1 >>> (Long.SIZE - 1 - shift);
    count += length;
  }

  /**
   * Appends the base rows of the non-null rows from {@code start} to {@code valueRows}, without a
   * branch, and returns their validity bits.
   */
  private static long selectValues(
      boolean[] nulls, int @Nullable [] ids, int start, int length, int[] valueRows, int size) {
    long bits = 0;
    for (int i = start, end = size; i < start + length; i++) {
      int row = ids == null ? i : ids[i];
      int isValid = nulls[row] ? 0 : 1;
      valueRows[end] = row;
      end += isValid;
      bits += bits + isValid;
    }
    return Long.reverse(bits) >>> (Long.SIZE - length);
  }
}
