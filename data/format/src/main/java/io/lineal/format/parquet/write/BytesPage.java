package io.lineal.format.parquet.write;

import io.lineal.core.Heap;
import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.LittleEndian;
import io.lineal.core.codec.Prefetcher;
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

  /** Reading a source of up to this many times the rows' size in order beats a miss per row. */
  private static final int MAX_PREFETCH_RATIO = 4;

  /** The size of the length before each value: 4 in PLAIN, and 0 in DELTA_LENGTH_BYTE_ARRAY. */
  private final int prefixBytes;

  private final int maxPageBytes;
  private final BooleanSupplier isSizeFree;
  private final BytesBounds bounds;
  private final Prefetcher prefetcher = new Prefetcher();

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
    return lastInput != null;
  }

  /** With {@code isPermuted}, half a page suffices for a first input, which saves its copy. */
  private boolean hasEnoughBytes(boolean isPermuted) {
    int maxBytes =
        isSizeFree.getAsBoolean() ? Math.min(maxPageBytes, SMALL_PAGE_BYTES) : maxPageBytes;
    return offsets[count] + (long) (Integer.BYTES - prefixBytes) * count
        >= (isPermuted && buffer.getSize() == 0 ? maxBytes / 2 : maxBytes);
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
    addLengths(source.offsets(), ids, rowCount);
    count += rowCount;
    if (hasEnoughBytes(input instanceof DictionaryColumn view && !hasAscendingIds(view))) {
      lastInput = input;
    } else {
      copyValues(input, buffer);
    }
  }

  private void addLengths(int[] sourceOffsets, int @Nullable [] ids, int rowCount) {
    int[] ends = offsets;
    int first = count + 1;
    int end = ends[count];
    for (int i = 0; i < rowCount; i++) {
      int row = ids == null ? i : ids[i];
      end = Math.addExact(end, prefixBytes + sourceOffsets[row + 1] - sourceOffsets[row]);
      ends[first + i] = end;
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
    long[] lengths = Heap.allocateLongs(count);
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
    if (!hasAscendingIds(view)) {
      gatherRows(view, output);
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

  private void gatherRows(DictionaryColumn view, ByteWriter output) {
    BytesColumn source = (BytesColumn) view.dictionary();
    int[] sourceOffsets = source.offsets();
    byte[] bytes = source.bytes();
    int[] ids = view.ids();
    int rowCount = view.rowCount();
    int byteCount = offsets[count] - offsets[count - rowCount];
    int sourceEnd = sourceOffsets[source.rowCount()];
    if (sourceEnd > 0 && sourceEnd - sourceOffsets[0] <= MAX_PREFETCH_RATIO * (long) byteCount) {
      prefetcher.prefetchBytes(bytes, sourceOffsets[0], sourceEnd - 1);
    }
    int position = output.allocateBytes(byteCount);
    byte[] target = output.getBytes();
    for (int row = 0; row < rowCount; row++) {
      int start = sourceOffsets[ids[row]];
      int length = sourceOffsets[ids[row] + 1] - start;
      // Without a prefix, the length is overwritten by values or lands in the padding.
      LittleEndian.putInt(target, position, length);
      System.arraycopy(bytes, start, target, position + prefixBytes, length);
      position += prefixBytes + length;
    }
  }

  static boolean hasAscendingIds(DictionaryColumn view) {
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
