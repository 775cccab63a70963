package io.lineal.format.parquet.write;

import io.lineal.core.Heap;
import io.lineal.core.codec.ByteWriter;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.format.parquet.encoding.HybridEncoder;
import java.util.Arrays;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/**
 * Encodes strings and binaries with a dictionary while most values repeat, and directly after that.
 */
final class BytesEncoder implements ValueEncoder {
  /** Bounds a page of ids by the size that it has if the dictionary is abandoned. */
  private static final int MAX_EXPANDED_PAGE_BYTES = 16 << 20;

  /** With more new entries per value than this, compression alone gives the smaller page. */
  private static final double MAX_NEW_ENTRY_SHARE = 0.7;

  /** An input dictionary with more entries per row than this is not worth a translation table. */
  private static final int MAX_TRANSLATED_ENTRIES_PER_ROW = 16;

  private final DictionaryReservation reservation;
  private final int maxDictionaryBytes;
  private final ColumnHistory history;
  private final BytesBounds bounds;

  private final BytesPage directPage;
  private BytesDictionary dictionary = new BytesDictionary();
  private boolean usesDictionary;

  /** The number of entries that written pages use. */
  private int acceptedCount;

  /** Those entries, once the dictionary is abandoned. */
  private BytesColumn acceptedEntries = dictionary.getEntries(0);

  private int[] ids = new int[HybridEncoder.PADDING];
  private int idCount;

  private @Nullable BytesColumn translatedEntries;

  /** The id plus one of each entry of {@code translatedEntries}, or zero until a row uses it. */
  private int[] translatedIds = new int[0];

  BytesEncoder(
      BytesBounds bounds, ChunkLimits limits, ColumnHistory history, boolean usesDeltaEncoding) {
    this.history = history;
    usesDictionary = history.shouldTryDictionary();
    maxDictionaryBytes = limits.dictionaryBytes();
    reservation = new DictionaryReservation(limits.dictionaryBudget());
    this.bounds = bounds;
    directPage =
        new BytesPage(
            limits.pageBytes(),
            history.getPolicy(Encoding.PLAIN)::usesFixedWidth,
            bounds,
            usesDeltaEncoding);
  }

  @Override
  public void addValues(Column column) {
    int count = column.rowCount();
    // A page holds whole rows, so the dictionary would copy a very long array twice before its
    // limit applies.
    if (usesDictionary
        && idCount == 0
        && column instanceof BytesColumn flat
        && flat.offsets()[count] - flat.offsets()[0] > MAX_EXPANDED_PAGE_BYTES) {
      abandonDictionary();
    }
    if (!usesDictionary) {
      history.recordDirectValues(count);
      directPage.addValues(column);
      return;
    }
    ids = Buffers.ensureCapacity(ids, idCount + count + HybridEncoder.PADDING);
    if (column instanceof ConstantColumn constant) {
      Arrays.fill(ids, idCount, idCount + count, addEntry((BytesColumn) constant.value(), 0));
    } else if (column instanceof DictionaryColumn encoded && prepareTranslation(encoded)) {
      translateIds(encoded);
    } else {
      BytesColumn values = (BytesColumn) Column.getBase(column);
      for (int i = 0; i < count; i++) {
        ids[idCount + i] = addEntry(values, Column.getBaseRow(column, i));
      }
    }
    idCount += count;
  }

  @Override
  public boolean isPageFull() {
    return usesDictionary
        ? dictionary.getByteCount() > maxDictionaryBytes
            || !reservation.tryGrow(dictionary.getRetainedBytes())
            || (long) idCount * dictionary.getMaximumLength() > MAX_EXPANDED_PAGE_BYTES
        : directPage.isFull();
  }

  @Override
  public Encoding writePage(ByteWriter output) {
    if (!usesDictionary) {
      return directPage.writePage(output);
    }
    int count = idCount;
    idCount = 0;
    int size = dictionary.getSize();
    if (size - acceptedCount <= MAX_NEW_ENTRY_SHARE * count
        && dictionary.getByteCount() <= maxDictionaryBytes
        && reservation.tryGrow(dictionary.getRetainedBytes())) {
      acceptedCount = size;
      return ValueEncoder.writeIds(ids, count, size, output);
    }
    if (acceptedCount == 0 && size > MAX_NEW_ENTRY_SHARE * count) {
      history.recordRejectedDictionary(count);
    }
    directPage.addValues(new DictionaryColumn(count, ids, dictionary.getEntries(size)));
    Encoding encoding = directPage.writePage(output);
    abandonDictionary();
    return encoding;
  }

  private void abandonDictionary() {
    usesDictionary = false;
    acceptedEntries = dictionary.extractEntries(acceptedCount);
    reservation.shrinkTo(acceptedEntries.getRetainedBytes());
    dictionary = new BytesDictionary();
    ids = new int[0];
    translatedEntries = null;
    translatedIds = new int[0];
  }

  @Override
  public int writeDictionary(ByteWriter output) {
    BytesColumn entries = usesDictionary ? dictionary.getEntries(acceptedCount) : acceptedEntries;
    bounds.addValues(entries);
    BytesPage.writePlain(entries, output);
    return acceptedCount;
  }

  @Override
  public void releaseBuffers() {
    directPage.releaseBuffer();
  }

  /** Includes the dictionary's entries only after {@link #writeDictionary}. */
  @Override
  public ValueBounds getBounds() {
    return bounds.getBounds();
  }

  @Override
  public long getRetainedBytes() {
    return directPage.getRetainedBytes()
        + dictionary.getRetainedBytes()
        + acceptedEntries.getRetainedBytes()
        + 4L * (ids.length + translatedIds.length);
  }

  private boolean prepareTranslation(DictionaryColumn column) {
    BytesColumn entries = (BytesColumn) column.dictionary();
    if (!isTranslated(entries)
        && entries.rowCount() <= (long) MAX_TRANSLATED_ENTRIES_PER_ROW * column.rowCount()) {
      translatedEntries = entries;
      translatedIds = Heap.allocateInts(entries.rowCount());
    }
    return isTranslated(entries);
  }

  @SuppressWarnings("ReferenceEquality") // Pages share a dictionary by identity.
  private boolean isTranslated(BytesColumn entries) {
    return entries == translatedEntries;
  }

  private void translateIds(DictionaryColumn column) {
    int[] sourceIds = column.ids();
    int[] translation = translatedIds;
    int[] target = ids;
    int start = idCount;
    for (int i = 0; i < column.rowCount(); i++) {
      int sourceId = sourceIds[i];
      if (translation[sourceId] == 0) {
        translation[sourceId] = addEntry((BytesColumn) column.dictionary(), sourceId) + 1;
      }
      target[start + i] = translation[sourceId] - 1;
    }
  }

  private int addEntry(BytesColumn values, int row) {
    return dictionary.addValue(values.bytes(), values.offsets()[row], values.offsets()[row + 1]);
  }
}
