package io.lineal.shuffle.encoding;

import io.lineal.core.codec.ColumnCodec;
import io.lineal.core.codec.PackedLongWriter;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.shuffle.memory.BlockArena;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Buffers dictionary ids while a run has few distinct strings, and the strings themselves
 * afterwards. The abandoned dictionary is the sample from which their symbol table is learned.
 */
final class StringEncoder implements ColumnEncoder {
  private static final int MAX_DICTIONARY_BYTES = 64 << 10;

  /** Smaller samples give poor symbol tables, and are too little data to matter. */
  private static final int MIN_SAMPLE_BYTES = 4 << 10;

  private final BlockArena arena;
  private final SymbolEncoderCache symbols;
  private final StringDictionary dictionary = new StringDictionary();
  private final LongSequence ids;
  private @Nullable StringSequence strings;
  private long[] pageIds = new long[0];
  private int[] allRows = new int[0];

  /**
   * The dictionary of the latest input pages, their row count, and its entries once they are
   * converted.
   */
  private @Nullable BytesColumn inputEntries;

  private long inputRowCount;
  private int @Nullable [] entryIds;
  private StringSequence.@Nullable Words entryWords;

  StringEncoder(BlockArena arena, SymbolEncoderCache symbols) {
    this.arena = arena;
    this.symbols = symbols;
    ids = new LongSequence(arena);
  }

  @Override
  public void appendColumn(Column column) {
    int rowCount = column.rowCount();
    switch (column) {
      case FlatColumn flat -> appendRows((BytesColumn) flat, listAllRows(rowCount), rowCount);
      case DictionaryColumn encoded ->
          appendEntries((BytesColumn) encoded.dictionary(), encoded.ids(), rowCount);
      case ConstantColumn constant ->
          appendEntries((BytesColumn) constant.value(), new int[rowCount], rowCount);
    }
    if (strings == null && dictionary.getByteCount() > MAX_DICTIONARY_BYTES) {
      abandonDictionary();
    }
  }

  @Override
  public long getRetainedBytes() {
    return ids.getRetainedBytes()
        + dictionary.getByteCount()
        + (strings == null ? 0 : strings.getRetainedBytes());
  }

  @Override
  public void encodeRun(RunOrder order, int maxHeaderBytes, ChunkList chunks) {
    if (strings == null && dictionary.getByteCount() > maxHeaderBytes) {
      abandonDictionary();
    }
    if (strings != null) {
      strings.encodeRun(order, chunks);
      return;
    }
    chunks.getOutput().writeByte(StringEncoding.DICTIONARY);
    ColumnCodec.writeColumn(dictionary.getEntries(), chunks.getOutput());
    chunks.endChunk();
    long[] sorted = ids.sortLongs(order, 0, 0);
    for (int page = 0; page < order.getPageCount(); page++) {
      PackedLongWriter.writeLongs(
          sorted, order.getPageStart(page), order.getPageStart(page + 1), chunks.getOutput());
      chunks.endChunk();
    }
  }

  private void appendRows(BytesColumn source, int[] rows, int count) {
    if (strings != null) {
      strings.appendRows(source, rows, count);
      return;
    }
    long[] target = reservePageIds(count);
    for (int i = 0; i < count; i++) {
      target[i] = dictionary.findOrAddId(source, rows[i]);
    }
    ids.appendLongs(target, count);
  }

  /**
   * An input dictionary may be a mere view of selected rows. Its entries are converted, once each,
   * only after more rows than entries have referred to it, which at worst doubles the work.
   */
  @SuppressWarnings("ReferenceEquality") // Comparing content would cost more than the cache saves.
  private void appendEntries(BytesColumn entries, int[] entryIndexes, int count) {
    if (entries != inputEntries) {
      inputEntries = entries;
      inputRowCount = 0;
      entryIds = null;
      entryWords = null;
    }
    inputRowCount += count;
    if (inputRowCount < 2L * entries.rowCount()) {
      appendRows(entries, entryIndexes, count);
    } else if (strings == null) {
      appendEntryIds(entries, entryIndexes, count);
    } else {
      if (entryWords == null) {
        entryWords = strings.storeEntries(entries);
      }
      strings.appendEntries(entryWords, entryIndexes, count);
    }
  }

  /**
   * Caches each id plus one, and only for entries that occur, to keep the run's dictionary small.
   */
  private void appendEntryIds(BytesColumn entries, int[] entryIndexes, int count) {
    if (entryIds == null) {
      entryIds = new int[entries.rowCount()];
    }
    int[] cache = entryIds;
    long[] target = reservePageIds(count);
    for (int i = 0; i < count; i++) {
      int entry = entryIndexes[i];
      if (cache[entry] == 0) {
        cache[entry] = dictionary.findOrAddId(entries, entry) + 1;
      }
      target[i] = cache[entry] - 1L;
    }
    ids.appendLongs(target, count);
  }

  private void abandonDictionary() {
    BytesColumn entries = dictionary.getEntries();
    boolean hasSample = dictionary.getByteCount() >= MIN_SAMPLE_BYTES;
    StringSequence sequence =
        new StringSequence(arena, hasSample ? symbols.findEncoder(entries) : null);
    StringSequence.Words words = sequence.storeEntries(entries);
    ids.forEachRange(rangeIds -> sequence.appendEntries(words, rangeIds, rangeIds.length));
    strings = sequence;
  }

  private long[] reservePageIds(int count) {
    if (pageIds.length < count) {
      pageIds = new long[Math.max(count, 2 * pageIds.length)];
    }
    return pageIds;
  }

  private int[] listAllRows(int count) {
    if (allRows.length < count) {
      allRows = IntStream.range(0, Math.max(count, 2 * allRows.length)).toArray();
    }
    return allRows;
  }
}
