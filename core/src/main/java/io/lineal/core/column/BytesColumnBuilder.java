package io.lineal.core.column;

import io.lineal.core.Heap;
import java.nio.charset.StandardCharsets;

/** Builds a {@link BytesColumn} of up to 2 GiB. */
public final class BytesColumnBuilder extends ColumnBuilder {
  private byte[] bytes = new byte[0];
  private int[] offsets = new int[1];

  public void appendBytes(byte[] source, int offset, int length) {
    reserveRows(1);
    reserveBytes(length);
    System.arraycopy(source, offset, bytes, offsets[rowCount], length);
    offsets[rowCount + 1] = offsets[rowCount] + length;
    rowCount++;
  }

  public void appendString(String value) {
    byte[] encoded = value.getBytes(StandardCharsets.UTF_8);
    appendBytes(encoded, 0, encoded.length);
  }

  /** Makes room for {@code byteCount} more bytes of values. */
  public void reserveBytes(int byteCount) {
    int required = Math.addExact(offsets[rowCount], byteCount);
    if (required > bytes.length) {
      bytes = Heap.copyArray(bytes, growCapacity(bytes.length, required));
    }
  }

  @Override
  public BytesColumn build() {
    return new BytesColumn(rowCount, bytes, offsets, nulls);
  }

  @Override
  void resizeValues(int newCapacity) {
    offsets = Heap.copyArray(offsets, newCapacity + 1);
  }

  @Override
  void writeEmptyValue() {
    offsets[rowCount + 1] = offsets[rowCount];
  }

  @Override
  void writeRange(FlatColumn source, int start, int count) {
    BytesColumn column = (BytesColumn) source;
    int[] sourceOffsets = column.offsets();
    int byteCount = sourceOffsets[start + count] - sourceOffsets[start];
    reserveBytes(byteCount);
    System.arraycopy(column.bytes(), sourceOffsets[start], bytes, offsets[rowCount], byteCount);
    int shift = offsets[rowCount] - sourceOffsets[start];
    for (int i = 1; i <= count; i++) {
      offsets[rowCount + i] = sourceOffsets[start + i] + shift;
    }
  }

  @Override
  void writeRows(FlatColumn source, int[] rows, int offset, int count) {
    BytesColumn column = (BytesColumn) source;
    if (!column.hasText() && count < column.rowCount() / 2) {
      writeRange(column.gatherRows(rows, offset, count), 0, count);
      return;
    }
    BytesGather.computeOffsets(column, rows, offset, count, offsets, rowCount);
    reserveBytes(offsets[rowCount + count] - offsets[rowCount]);
    BytesGather.copyValues(column, rows, offset, count, bytes, offsets, rowCount);
  }
}
