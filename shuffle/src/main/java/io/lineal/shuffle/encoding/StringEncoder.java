package io.lineal.shuffle.encoding;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.ColumnCodec;
import io.lineal.core.codec.PackedLongWriter;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.shuffle.memory.BlockArena;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Buffers each string as one long: a dictionary id while the run has few distinct values, and a
 * {@link StringHeap} reference afterwards. The abandoned dictionary is the sample from which the
 * heap's symbol table is learned.
 */
final class StringEncoder implements ColumnEncoder {
  private static final int MAX_DICTIONARY_BYTES = 64 << 10;

  /** Smaller samples give poor symbol tables, and are too little data to matter. */
  private static final int MIN_SAMPLE_BYTES = 4 << 10;

  private static final long UNKNOWN = -1;

  private final BlockArena arena;
  private final SymbolEncoderCache symbols;
  private final LongSequence values;
  private final StringDictionary dictionary = new StringDictionary();
  private @Nullable StringHeap heap;
  private long[] pageValues = new long[0];

  /**
   * The dictionary of the previous input page, and the values of its entries, if they are cached.
   */
  private @Nullable FlatColumn inputDictionary;

  private long @Nullable [] entryValues;

  /** The bytes that rows add to the encoded run by referring to a string that is already stored. */
  private long sharedByteCount;

  StringEncoder(BlockArena arena, SymbolEncoderCache symbols) {
    this.arena = arena;
    this.symbols = symbols;
    values = new LongSequence(arena);
  }

  @Override
  public void appendColumn(Column column) {
    int rowCount = column.rowCount();
    if (pageValues.length < rowCount) {
      pageValues = new long[rowCount];
    }
    switch (column) {
      case FlatColumn flat -> convertFlatRows((BytesColumn) flat);
      case DictionaryColumn encoded -> convertDictionaryRows(encoded);
      case ConstantColumn constant ->
          convertDictionaryRows(
              new DictionaryColumn(rowCount, new int[rowCount], constant.value()));
    }
    values.appendLongs(pageValues, rowCount);
    if (heap == null && dictionary.getByteCount() > MAX_DICTIONARY_BYTES) {
      abandonDictionary();
    }
  }

  @Override
  public long getRetainedBytes() {
    return values.getRetainedBytes() + dictionary.getByteCount() + sharedByteCount;
  }

  @Override
  public void encodeRun(RunOrder order, int maxHeaderBytes, ChunkList chunks) {
    if (heap == null && dictionary.getByteCount() > maxHeaderBytes) {
      abandonDictionary();
    }
    ByteWriter output = chunks.getOutput();
    if (heap == null) {
      output.writeByte(StringEncoding.DICTIONARY);
      ColumnCodec.writeColumn(dictionary.getEntries(), output);
    } else {
      heap.writeHeader(output);
    }
    chunks.endChunk();
    long[] sorted = values.sortLongs(order);
    for (int page = 0; page < order.getPageCount(); page++) {
      writeChunk(sorted, order.pageStarts()[page], order.pageStarts()[page + 1], output);
      chunks.endChunk();
    }
  }

  private void writeChunk(long[] sorted, int start, int end, ByteWriter output) {
    if (heap == null) {
      PackedLongWriter.writeLongs(sorted, start, end, output);
      return;
    }
    if (pageValues.length < end - start) {
      pageValues = new long[2 * (end - start)];
    }
    heap.writeChunk(sorted, start, end, pageValues, output);
  }

  private long convertRow(BytesColumn source, int row) {
    return heap == null ? dictionary.findOrAddId(source, row) : heap.addString(source, row);
  }

  private void convertFlatRows(BytesColumn source) {
    for (int row = 0; row < source.rowCount(); row++) {
      pageValues[row] = convertRow(source, row);
    }
  }

  private void convertDictionaryRows(DictionaryColumn column) {
    BytesColumn entries = (BytesColumn) column.dictionary();
    int[] ids = column.ids();
    long[] cache = findEntryValues(column);
    if (cache == null) {
      for (int row = 0; row < column.rowCount(); row++) {
        pageValues[row] = convertRow(entries, ids[row]);
      }
      return;
    }
    for (int row = 0; row < column.rowCount(); row++) {
      long value = cache[ids[row]];
      if (value == UNKNOWN) {
        value = convertRow(entries, ids[row]);
        cache[ids[row]] = value;
      }
      pageValues[row] = value;
    }
    for (int row = 0; heap != null && row < column.rowCount(); row++) {
      sharedByteCount += StringHeap.getStoredLength(pageValues[row]);
    }
  }

  /** Returns null for a view of selected rows, in which entries are unlikely to repeat. */
  @SuppressWarnings("ReferenceEquality") // Comparing content would cost more than the cache saves.
  private long @Nullable [] findEntryValues(DictionaryColumn column) {
    boolean isRepeated = column.dictionary() == inputDictionary;
    if (!isRepeated) {
      inputDictionary = column.dictionary();
      entryValues = null;
    }
    int entryCount = column.dictionary().rowCount();
    if (entryValues == null
        && entryCount <= (isRepeated ? 32L * column.rowCount() : column.rowCount() / 2)) {
      entryValues = new long[entryCount];
      Arrays.fill(entryValues, UNKNOWN);
    }
    return entryValues;
  }

  private void abandonDictionary() {
    BytesColumn entries = dictionary.getEntries();
    boolean hasSample = dictionary.getByteCount() >= MIN_SAMPLE_BYTES;
    heap = new StringHeap(arena, hasSample ? symbols.findEncoder(entries) : null);
    long[] references = new long[entries.rowCount()];
    for (int id = 0; id < references.length; id++) {
      references[id] = heap.addString(entries, id);
    }
    values.mapLongs(references);
    entryValues = null;
  }
}
