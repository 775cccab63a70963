package io.lineal.shuffle.format.encoding;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.ColumnCodec;
import io.lineal.core.codec.PackedLongWriter;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.PackedStrings;
import io.lineal.core.pattern.StringPattern;
import io.lineal.shuffle.format.memory.BlockArena;
import org.jspecify.annotations.Nullable;

/**
 * Buffers dictionary ids while a run has few distinct strings, and the strings themselves
 * afterwards. The abandoned dictionary is the sample from which their pattern is learned.
 */
final class StringEncoder implements ColumnEncoder {
  private static final int MAX_DICTIONARY_BYTES = 64 << 10;

  /** Smaller samples give poor patterns, and are too little data to matter. */
  private static final int MIN_SAMPLE_BYTES = 4 << 10;

  /** Bounds the scratch arrays for fields of rows that the writer has budgeted as one id each. */
  private static final int MAX_CONVERTED_FIELDS_PER_BUCKET = 1 << 19;

  private final BlockArena arena;
  private final StringDictionary dictionary = new StringDictionary();
  private final int bucketCount;
  private final boolean mayCompress;
  private final LastPattern lastPattern;
  private final BucketedLongs ids;
  private @Nullable StringSequence strings;

  /**
   * The dictionary of the latest input pages, their row count, and its entries once they are
   * converted.
   */
  private @Nullable BytesColumn inputEntries;

  private long inputRowCount;
  private int @Nullable [] entryIds;
  private long @Nullable [][] entryWords;

  StringEncoder(BlockArena arena, int bucketCount, boolean mayCompress, LastPattern lastPattern) {
    this.lastPattern = lastPattern;
    this.mayCompress = mayCompress;
    this.arena = arena;
    this.bucketCount = bucketCount;
    ids = new BucketedLongs(arena, bucketCount);
  }

  @Override
  public void appendColumn(Column column, PageBuckets buckets) {
    switch (column) {
      case FlatColumn flat -> appendRows((BytesColumn) flat, buckets.listAllRows(), buckets);
      case DictionaryColumn encoded ->
          appendEntries((BytesColumn) encoded.dictionary(), encoded.ids(), buckets);
      case ConstantColumn constant ->
          appendEntries((BytesColumn) constant.value(), new int[column.rowCount()], buckets);
    }
    if (strings == null && dictionary.getByteCount() > MAX_DICTIONARY_BYTES) {
      lastPattern.setPattern(abandonDictionary());
    }
  }

  @Override
  public long getRetainedBytes() {
    return ids.getRetainedBytes()
        + dictionary.getByteCount()
        + (strings == null ? 0 : strings.getRetainedBytes());
  }

  @Override
  public int getWordCount() {
    return strings == null ? 1 : strings.getWordCount();
  }

  @Override
  public void encodeHeader(int maxHeaderBytes, ByteWriter output) {
    if (strings == null && dictionary.getByteCount() > maxHeaderBytes) {
      abandonDictionary();
    }
    if (strings != null) {
      strings.encodeHeader(output);
    } else {
      output.writeByte(StringEncoding.DICTIONARY);
      ColumnCodec.writeColumn(dictionary.getEntries(), output);
    }
  }

  @Override
  public void encodeBucket(BucketOrder order, ChunkList chunks) {
    if (strings != null) {
      strings.encodeBucket(order, chunks);
      return;
    }
    long[] sorted = ids.sortLongs(order, 0);
    for (int page = 0; page < order.getPageCount(); page++) {
      PackedLongWriter.writeLongs(
          sorted, order.getPageStart(page), order.getPageStart(page + 1), chunks.getOutput());
      chunks.endChunk();
    }
  }

  private void appendRows(BytesColumn source, int[] rows, PageBuckets buckets) {
    // Packed strings have already overflowed the dictionary of an earlier shuffle.
    PackedStrings packed = source.getPacked();
    if (strings == null && packed != null && fitsScratchArrays(packed.pattern())) {
      convertDictionary(packed.pattern());
    }
    if (strings == null && ids.getMaxCount() == 0) {
      StringPattern pattern = lastPattern.findMatching(source, rows, buckets.getRowCount());
      if (pattern != null) {
        convertDictionary(pattern);
      }
    }
    if (strings != null) {
      strings.appendRows(source, rows, buckets);
      return;
    }
    long[] target = buckets.getScratchArray(0);
    for (int i = 0; i < buckets.getRowCount(); i++) {
      target[i] = dictionary.findOrAddId(source, rows[i]);
    }
    ids.appendLongs(target, buckets);
  }

  /**
   * An input dictionary may be a mere view of selected rows. Its entries are converted, once each,
   * only after more rows than entries have referred to it, which at worst doubles the work.
   */
  @SuppressWarnings("ReferenceEquality") // Comparing content would cost more than the cache saves.
  private void appendEntries(BytesColumn entries, int[] entryIndexes, PageBuckets buckets) {
    if (entries != inputEntries) {
      inputEntries = entries;
      inputRowCount = 0;
      entryIds = null;
      entryWords = null;
    }
    inputRowCount += buckets.getRowCount();
    if (inputRowCount < 2L * entries.rowCount()) {
      appendRows(entries, entryIndexes, buckets);
    } else if (strings == null) {
      appendEntryIds(entries, entryIndexes, buckets);
    } else {
      if (entryWords == null) {
        entryWords = strings.storeEntries(entries);
      }
      strings.appendEntries(entryWords, entryIndexes, buckets);
    }
  }

  /**
   * Caches each id plus one, and only for entries that occur, to keep the run's dictionary small.
   */
  private void appendEntryIds(BytesColumn entries, int[] entryIndexes, PageBuckets buckets) {
    if (entryIds == null) {
      entryIds = new int[entries.rowCount()];
    }
    int[] cache = entryIds;
    int count = buckets.getRowCount();
    long[] target = buckets.getScratchArray(0);
    for (int i = 0; i < count; i++) {
      int entry = entryIndexes[i];
      if (cache[entry] == 0) {
        cache[entry] = dictionary.findOrAddId(entries, entry) + 1;
      }
      target[i] = cache[entry] - 1L;
    }
    ids.appendLongs(target, buckets);
  }

  /** Returns the pattern of the run's strings, if they have one. */
  private @Nullable StringPattern abandonDictionary() {
    BytesColumn entries = dictionary.getEntries();
    boolean hasSample = dictionary.getByteCount() >= MIN_SAMPLE_BYTES;
    StringPattern pattern = hasSample ? findPattern(entries) : null;
    convertDictionary(pattern);
    return pattern;
  }

  private void convertDictionary(@Nullable StringPattern pattern) {
    StringSequence sequence = new StringSequence(arena, bucketCount, pattern, mayCompress);
    long[][] words = sequence.storeEntries(dictionary.getEntries());
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      if (ids.getCount(bucket) > 0) {
        sequence.appendEntries(words, ids.readInts(bucket), bucket);
      }
    }
    strings = sequence;
  }

  private @Nullable StringPattern findPattern(BytesColumn entries) {
    PatternFinder.Result result = PatternFinder.findPattern(entries);
    return result != null
            && !(mayCompress && compressesFarBetter(entries, result.bitCount()))
            && fitsScratchArrays(result.pattern())
        ? result.pattern()
        : null;
  }

  private boolean fitsScratchArrays(StringPattern pattern) {
    return (long) pattern.getFieldCount() * ids.getMaxCount() <= MAX_CONVERTED_FIELDS_PER_BUCKET;
  }

  /** Text that shifts behind a word of varying length has many variable bits, yet compresses. */
  private static boolean compressesFarBetter(BytesColumn sample, int patternBitCount) {
    ByteWriter chunk = new ByteWriter();
    chunk.writeBytes(sample.bytes(), 0, sample.offsets()[sample.rowCount()]);
    try (ChunkCompressor compressor = new ChunkCompressor()) {
      compressor.compressChunk(chunk);
    }
    return 2L * Byte.SIZE * chunk.getSize() < (long) patternBitCount * sample.rowCount();
  }
}
