package io.lineal.format.parquet.write;

import io.lineal.core.Heap;
import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.LittleEndian;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.LongColumn;
import io.lineal.format.parquet.encoding.DeltaEncoder;
import io.lineal.format.parquet.encoding.HybridEncoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the types that a {@link LongColumn} holds. If delta encoding is enabled, the first page
 * decides between plain and delta encoding; a dictionary replaces either for as long as it is
 * smaller.
 */
final class LongEncoder implements ValueEncoder {
  /** Delta encoding must save this share of the plain size, which would compress better. */
  private static final double MIN_DELTA_SAVING = 0.2;

  /** A new dictionary pays for entries that later pages reuse, so its first pages may be larger. */
  private static final double EARLY_DICTIONARY_ALLOWANCE = 1.15;

  private static final int EARLY_PAGE_COUNT = 8;

  /** A chunk's dictionary must save this share, or the next chunks omit its lookups. */
  private static final double MIN_DICTIONARY_SAVING = 0.1;

  private final DictionaryReservation reservation;
  private final ColumnHistory history;
  private final Type physicalType;
  private final int valueBytes;
  private final int maxDictionaryBytes;
  private final boolean usesDeltaEncoding;
  private long[] values = new long[0];
  private int[] ids = new int[HybridEncoder.PADDING];
  private int count;
  private final NumberBounds bounds;

  private @Nullable Encoding directEncoding;
  private double directBytesPerValue;

  /** The lookup table; null once the dictionary is abandoned. */
  private @Nullable LongDictionary dictionary;

  private long[] dictionaryKeys = new long[0];
  private int dictionarySize;
  private int dictionaryPageCount;

  /** Of the accepted dictionary pages: their values, and estimates of both encodings' sizes. */
  private int dictionaryValueCount;

  private double dictionaryBytes;
  private double replacedBytes;

  LongEncoder(
      LeafColumn column, ChunkLimits limits, ColumnHistory history, boolean usesDeltaEncoding) {
    this.history = history;
    maxDictionaryBytes = limits.dictionaryBytes();
    this.usesDeltaEncoding = usesDeltaEncoding;
    reservation = new DictionaryReservation(limits.dictionaryBudget());
    bounds = new NumberBounds(column.type());
    physicalType = column.element().getType();
    valueBytes =
        physicalType == Type.INT64 || physicalType == Type.DOUBLE ? Long.BYTES : Integer.BYTES;
    dictionary =
        physicalType == Type.BOOLEAN || !history.shouldTryDictionary()
            ? null
            : new LongDictionary();
  }

  @Override
  public void addValues(Column column) {
    int rowCount = column.rowCount();
    values = Buffers.ensureCapacity(values, count + rowCount);
    if (column instanceof ConstantColumn constant) {
      Arrays.fill(values, count, count + rowCount, ((LongColumn) constant.value()).values()[0]);
    } else if (column instanceof DictionaryColumn view) {
      gatherValues(((LongColumn) view.dictionary()).values(), view.ids(), rowCount, values, count);
    } else {
      System.arraycopy(((LongColumn) column).values(), 0, values, count, rowCount);
    }
    count += rowCount;
  }

  private static void gatherValues(
      long[] source, int[] rows, int rowCount, long[] target, int start) {
    for (int i = 0; i < rowCount; i++) {
      target[start + i] = source[rows[i]];
    }
  }

  @Override
  public boolean isPageFull() {
    return false;
  }

  @Override
  public Encoding writePage(ByteWriter output) {
    bounds.addLongs(values, count);
    if (directEncoding == null && count > 0) {
      directEncoding = chooseDirectEncoding(output);
    }
    if (dictionary != null && count > 0 && !tryDictionary(dictionary)) {
      if (dictionarySize == 0) {
        history.recordRejectedDictionary(count);
      }
      dictionary = null;
      dictionaryKeys = Heap.copyArray(dictionaryKeys, dictionarySize);
      ids = new int[0];
    }
    Encoding encoding =
        dictionary != null
            ? ValueEncoder.writeIds(ids, count, dictionarySize, output)
            : writeDirect(output);
    count = 0;
    return encoding;
  }

  @Override
  public int writeDictionary(ByteWriter output) {
    if (dictionaryBytes > (1 - MIN_DICTIONARY_SAVING) * replacedBytes) {
      history.recordRejectedDictionary(dictionaryValueCount);
    }
    writePlain(dictionaryKeys, dictionarySize, output);
    return dictionarySize;
  }

  @Override
  public ValueBounds getBounds() {
    return bounds.getBounds();
  }

  @Override
  public long getRetainedBytes() {
    return 8L * values.length
        + 4L * ids.length
        + (dictionary == null ? 8L * dictionaryKeys.length : dictionary.getRetainedBytes());
  }

  private Encoding chooseDirectEncoding(ByteWriter scratch) {
    directBytesPerValue = valueBytes;
    if (!usesDeltaEncoding || (physicalType != Type.INT32 && physicalType != Type.INT64)) {
      return Encoding.PLAIN;
    }
    int start = scratch.getSize();
    DeltaEncoder.writeValues(values, count, 8 * valueBytes, scratch);
    double deltaBytesPerValue = (double) (scratch.getSize() - start) / count;
    scratch.setSize(start);
    if (deltaBytesPerValue > valueBytes * (1 - MIN_DELTA_SAVING)) {
      return Encoding.PLAIN;
    }
    directBytesPerValue = deltaBytesPerValue;
    return Encoding.DELTA_BINARY_PACKED;
  }

  /** Looks up the page's ids, and accepts its new entries if the page is then small enough. */
  private boolean tryDictionary(LongDictionary table) {
    ids = Buffers.ensureCapacity(ids, count + HybridEncoder.PADDING);
    table.addKeys(values, count, ids);
    int size = table.getSize();
    // Compression removes the high bytes that all values share, from entries and from plain pages.
    double entryBytes =
        valueBytes == Long.BYTES && directEncoding == Encoding.PLAIN
            ? Math.min(bounds.countVaryingBytes() + 0.5, valueBytes)
            : valueBytes;
    double pageBytes =
        (size - dictionarySize) * entryBytes + count * (ValueEncoder.getIdWidth(size) / 8.0);
    double allowance = dictionaryPageCount++ < EARLY_PAGE_COUNT ? EARLY_DICTIONARY_ALLOWANCE : 1;
    double directBytes = Math.min(directBytesPerValue, entryBytes) * count;
    if (pageBytes > allowance * directBytes
        || size > maxDictionaryBytes / valueBytes
        || !reservation.tryGrow(table.getRetainedBytes())) {
      reservation.shrinkTo((long) Long.BYTES * dictionarySize);
      return false;
    }
    dictionarySize = size;
    dictionaryValueCount += count;
    dictionaryBytes += pageBytes;
    replacedBytes += directBytes;
    dictionaryKeys = table.getKeys();
    return true;
  }

  private Encoding writeDirect(ByteWriter output) {
    history.recordDirectValues(count);
    if (directEncoding == Encoding.DELTA_BINARY_PACKED && count > 0) {
      DeltaEncoder.writeValues(values, count, 8 * valueBytes, output);
      return Encoding.DELTA_BINARY_PACKED;
    }
    writePlain(values, count, output);
    return Encoding.PLAIN;
  }

  private void writePlain(long[] source, int length, ByteWriter output) {
    int byteCount = physicalType == Type.BOOLEAN ? Math.ceilDiv(length, 8) : length * valueBytes;
    int offset = output.allocateBytes(byteCount);
    byte[] bytes = output.getBytes();
    switch (physicalType) {
      case BOOLEAN -> {
        Arrays.fill(bytes, offset, offset + byteCount, (byte) 0);
        for (int i = 0; i < length; i++) {
          bytes[offset + (i >>> 3)] |= (byte) (source[i] << (i & 7));
        }
      }
      case FLOAT -> {
        for (int i = 0; i < length; i++) {
          LittleEndian.putInt(
              bytes,
              offset + i * Integer.BYTES,
              Float.floatToRawIntBits((float) Double.longBitsToDouble(source[i])));
        }
      }
      case INT32 -> {
        for (int i = 0; i < length; i++) {
          LittleEndian.putInt(bytes, offset + i * Integer.BYTES, (int) source[i]);
        }
      }
      default ->
          ByteBuffer.wrap(bytes, offset, byteCount)
              .order(ByteOrder.LITTLE_ENDIAN)
              .asLongBuffer()
              .put(source, 0, length);
    }
  }
}
