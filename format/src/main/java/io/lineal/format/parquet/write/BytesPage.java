package io.lineal.format.parquet.write;

import io.lineal.core.Heap;
import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.LittleEndian;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.format.parquet.encoding.DeltaEncoder;
import java.util.function.BooleanSupplier;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/** The strings of a data page without a dictionary. */
final class BytesPage {
  /** One input of identifiers fills such a page, so they are copied once and stay in the cache. */
  private static final int SMALL_PAGE_BYTES = 64 << 10;

  /** The size of the length before each value: 4 in PLAIN, and 0 in DELTA_LENGTH_BYTE_ARRAY. */
  private final int prefixBytes;

  private final int maxPageBytes;
  private final BooleanSupplier isSizeFree;
  private final BytesBounds bounds;

  /** A copy of the earlier inputs, which may be views of much larger arrays. */
  private final ByteWriter buffer = ByteWriter.createPooled();

  /** The input that filled the page, and is copied straight into the page's content. */
  private @Nullable Column lastInput;

  /** Of the values in {@code buffer}, followed by those of {@code lastInput}. */
  private int[] offsets = new int[1];

  private int count;

  /**
   * @param isSizeFree whether a small page would compress as well as a large one
   * @param bounds gets the values of each written page
   */
  BytesPage(
      int maxPageBytes, BooleanSupplier isSizeFree, BytesBounds bounds, boolean usesDeltaEncoding) {
    this.isSizeFree = isSizeFree;
    prefixBytes = usesDeltaEncoding ? 0 : Integer.BYTES;
    this.maxPageBytes = maxPageBytes;
    this.bounds = bounds;
  }

  /** A full page must be written before more values are added. */
  boolean isFull() {
    int maxBytes =
        isSizeFree.getAsBoolean() ? Math.min(maxPageBytes, SMALL_PAGE_BYTES) : maxPageBytes;
    return offsets[count] + (long) (Integer.BYTES - prefixBytes) * count >= maxBytes;
  }

  long getRetainedBytes() {
    return buffer.getBytes().length + 4L * offsets.length;
  }

  void releaseBuffer() {
    buffer.releaseBytes();
  }

  void addValues(Column column) {
    int rowCount = column.rowCount();
    offsets = Buffers.ensureCapacity(offsets, count + rowCount + 1);
    Column input = column instanceof DictionaryColumn ? column : column.flatten();
    int[] ids = input instanceof DictionaryColumn view ? view.ids() : null;
    BytesColumn source =
        (BytesColumn) (input instanceof DictionaryColumn view ? view.dictionary() : input);
    for (int i = 0, end = offsets[count]; i < rowCount; i++) {
      end = Math.addExact(end, prefixBytes + source.getLength(ids == null ? i : ids[i]));
      offsets[count + i + 1] = end;
    }
    count += rowCount;
    if (isFull()) {
      lastInput = input;
    } else {
      copyValues(input, buffer);
    }
  }

  /** Writes the value section, and clears the page. */
  Encoding writePage(ByteWriter output) {
    Encoding encoding = Encoding.PLAIN;
    if (prefixBytes == 0 && count > 0) {
      encoding = Encoding.DELTA_LENGTH_BYTE_ARRAY;
      writeLengths(output);
    }
    writeValues(output);
    buffer.setSize(0);
    lastInput = null;
    offsets[0] = 0;
    count = 0;
    return encoding;
  }

  static void writePlain(BytesColumn values, ByteWriter output) {
    writePlain(values, 0, values.rowCount(), output);
  }

  private static void writePlain(BytesColumn values, int startRow, int endRow, ByteWriter output) {
    int[] offsets = values.offsets();
    byte[] source = values.bytes();
    byte[] target =
        output.reserveBytes(
            (long) Integer.BYTES * (endRow - startRow) + offsets[endRow] - offsets[startRow]);
    int position = output.getSize();
    for (int row = startRow; row < endRow; row++) {
      int length = offsets[row + 1] - offsets[row];
      LittleEndian.putInt(target, position, length);
      System.arraycopy(source, offsets[row], target, position + Integer.BYTES, length);
      position += Integer.BYTES + length;
    }
    output.setSize(position);
  }

  private void writeLengths(ByteWriter output) {
    long[] lengths = new long[count];
    for (int i = 0; i < count; i++) {
      lengths[i] = (long) offsets[i + 1] - offsets[i];
    }
    DeltaEncoder.writeValues(lengths, count, Integer.SIZE, output);
  }

  private void writeValues(ByteWriter output) {
    output.reserveBytes(offsets[count]);
    for (int i = 0, start = output.getSize(); i <= count; i++) {
      offsets[i] += start;
    }
    output.writeBytes(buffer.getBytes(), 0, buffer.getSize());
    if (lastInput != null) {
      copyValues(lastInput, output);
    }
    bounds.addValues(output.getBytes(), offsets, count, prefixBytes);
  }

  private void copyValues(Column input, ByteWriter output) {
    if (!(input instanceof DictionaryColumn view)) {
      copyRows((BytesColumn) input, 0, input.rowCount(), output);
      return;
    }
    if (prefixBytes > 0
        && view.dictionary().rowCount() <= 2L * view.rowCount()
        && !hasAscendingIds(view)) {
      scatterRows(view, output);
      return;
    }
    // A filter leaves long runs of consecutive rows, and each run is one copy.
    int[] ids = view.ids();
    for (int start = 0, end = 1; start < view.rowCount(); start = end++) {
      while (end < view.rowCount() && ids[end] == ids[end - 1] + 1) {
        end++;
      }
      copyRows((BytesColumn) view.dictionary(), ids[start], ids[end - 1] + 1, output);
    }
  }

  /** Reading the source in order is faster than missing the cache at each of its rows. */
  private static void scatterRows(DictionaryColumn view, ByteWriter output) {
    BytesColumn source = (BytesColumn) view.dictionary();
    int[] offsets = source.offsets();
    byte[] bytes = source.bytes();
    int[] ids = view.ids();
    long byteCount = (long) Integer.BYTES * view.rowCount();
    for (int row = 0; row < view.rowCount(); row++) {
      byteCount += offsets[ids[row] + 1] - offsets[ids[row]];
    }
    int position = output.allocateBytes(Math.toIntExact(byteCount));
    byte[] target = output.getBytes();
    // By source row: the position after its length in the target, or 0.
    int[] positions = Heap.allocateInts(source.rowCount());
    for (int row = 0; row < view.rowCount(); row++) {
      int id = ids[row];
      position += Integer.BYTES;
      if (positions[id] == 0) {
        positions[id] = position;
      } else {
        copyValue(bytes, offsets[id], offsets[id + 1], target, position);
      }
      position += offsets[id + 1] - offsets[id];
    }
    for (int id = 0; id < positions.length; id++) {
      if (positions[id] > 0) {
        copyValue(bytes, offsets[id], offsets[id + 1], target, positions[id]);
      }
    }
  }

  private static void copyValue(byte[] source, int start, int end, byte[] target, int position) {
    LittleEndian.putInt(target, position - Integer.BYTES, end - start);
    System.arraycopy(source, start, target, position, end - start);
  }

  private static boolean hasAscendingIds(DictionaryColumn view) {
    int[] ids = view.ids();
    for (int row = 1; row < view.rowCount(); row++) {
      if (ids[row] < ids[row - 1]) {
        return false;
      }
    }
    return true;
  }

  private void copyRows(BytesColumn source, int startRow, int endRow, ByteWriter output) {
    if (prefixBytes > 0) {
      writePlain(source, startRow, endRow, output);
      return;
    }
    int start = source.offsets()[startRow];
    output.writeBytes(source.bytes(), start, source.offsets()[endRow] - start);
  }
}
