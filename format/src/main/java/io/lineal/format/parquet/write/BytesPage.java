package io.lineal.format.parquet.write;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.Prefetcher;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.format.parquet.encoding.DeltaEncoder;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/** The strings of a data page without a dictionary. */
final class BytesPage {
  /** Delta encoding pads the lengths to a multiple of this count, so fewer are written plainly. */
  private static final int MIN_DELTA_VALUE_COUNT = 128;

  private final int maxPageBytes;
  private final BytesBounds bounds;
  private final Prefetcher prefetcher = new Prefetcher();

  /** A copy of the earlier inputs, which may be views of much larger arrays. */
  private final ByteWriter buffer = ByteWriter.createPooled();

  /** The input that filled the page, and is copied straight into the page's content. */
  private @Nullable Column lastInput;

  /** Of the values in {@code buffer}, followed by those of {@code lastInput}. */
  private int[] offsets = new int[1];

  private int count;

  /** Adds the values of each written page to {@code bounds}. */
  BytesPage(int maxPageBytes, BytesBounds bounds) {
    this.maxPageBytes = maxPageBytes;
    this.bounds = bounds;
  }

  /** A full page must be written before more values are added. */
  boolean isFull() {
    return offsets[count] + (long) Integer.BYTES * count >= maxPageBytes;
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
      end = Math.addExact(end, source.getLength(ids == null ? i : ids[i]));
      offsets[count + i + 1] = end;
    }
    count += rowCount;
    if (isFull()) {
      lastInput = input;
    } else {
      copyValues(input, buffer);
    }
  }

  /**
   * Writes the value section, and clears the page. Lengths between the values would interrupt the
   * compressor's matches and dilute its entropy code (journal/parquet-string-writer.md).
   */
  Encoding writePage(ByteWriter output) {
    Encoding encoding =
        count < MIN_DELTA_VALUE_COUNT ? writePlainPage(output) : writeDeltaPage(output);
    buffer.setSize(0);
    lastInput = null;
    offsets[0] = 0;
    count = 0;
    return encoding;
  }

  static void writePlain(BytesColumn values, ByteWriter output) {
    int[] offsets = values.offsets();
    output.reserveBytes(offsets[values.rowCount()] - offsets[0] + 4L * values.rowCount());
    for (int i = 0; i < values.rowCount(); i++) {
      output.writeInt(values.getLength(i));
      output.writeBytes(values.bytes(), offsets[i], values.getLength(i));
    }
  }

  private Encoding writePlainPage(ByteWriter output) {
    int bufferedCount = count - (lastInput == null ? 0 : lastInput.rowCount());
    writePlainPart(new BytesColumn(bufferedCount, buffer.getBytes(), offsets, null), output);
    if (lastInput != null) {
      writePlainPart((BytesColumn) lastInput.flatten(), output);
    }
    return Encoding.PLAIN;
  }

  private void writePlainPart(BytesColumn values, ByteWriter output) {
    bounds.addValues(values);
    writePlain(values, output);
  }

  private Encoding writeDeltaPage(ByteWriter output) {
    long[] lengths = new long[count];
    for (int i = 0; i < count; i++) {
      lengths[i] = (long) offsets[i + 1] - offsets[i];
    }
    DeltaEncoder.writeValues(lengths, count, Integer.SIZE, output);
    output.reserveBytes(offsets[count]);
    for (int i = 0, start = output.getSize(); i <= count; i++) {
      offsets[i] += start;
    }
    output.writeBytes(buffer.getBytes(), 0, buffer.getSize());
    if (lastInput != null) {
      copyValues(lastInput, output);
    }
    bounds.addValues(new BytesColumn(count, output.getBytes(), offsets, null));
    return Encoding.DELTA_LENGTH_BYTE_ARRAY;
  }

  private void copyValues(Column input, ByteWriter output) {
    if (!(input instanceof DictionaryColumn view)) {
      copyRows((BytesColumn) input, 0, input.rowCount(), output);
      return;
    }
    prefetchReorderedRows(view);
    // A filter leaves long runs of consecutive rows, and each run is one copy.
    int[] ids = view.ids();
    for (int start = 0, end = 1; start < view.rowCount(); start = end++) {
      while (end < view.rowCount() && ids[end] == ids[end - 1] + 1) {
        end++;
      }
      copyRows((BytesColumn) view.dictionary(), ids[start], ids[end - 1] + 1, output);
    }
  }

  /** Loading a source in order is twice as fast as missing the cache at each of its rows. */
  private void prefetchReorderedRows(DictionaryColumn view) {
    BytesColumn source = (BytesColumn) view.dictionary();
    int start = source.offsets()[0];
    int end = source.offsets()[source.rowCount()];
    if (start < end && source.rowCount() <= 2L * view.rowCount() && !hasAscendingIds(view)) {
      prefetcher.prefetchBytes(source.bytes(), start, end - 1);
    }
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

  private static void copyRows(BytesColumn source, int startRow, int endRow, ByteWriter output) {
    int start = source.offsets()[startRow];
    output.writeBytes(source.bytes(), start, source.offsets()[endRow] - start);
  }
}
