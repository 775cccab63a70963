package io.lineal.shuffle.format.encoding;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.PatternCodec;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.pattern.StringPattern;
import io.lineal.shuffle.format.memory.BlockArena;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The strings of one run, as {@link StringWords words} by bucket. */
final class StringSequence {
  /** A run with fewer bytes outside the words does not repay loading zstd. */
  private static final int MIN_ZSTD_RUN_BYTES = 64 << 10;

  /** With a pattern, zstd pays only if many strings do not match it. */
  private static final int MIN_ZSTD_MISMATCH_BYTES_PER_ROW = 4;

  private final @Nullable StringPattern pattern;
  private final boolean mayCompress;
  private final StringWords converter;
  private final BucketedLongs[] words;
  private long rowCount;

  /** The bytes that rows add to the encoded run by referring to a string that is already stored. */
  private long sharedByteCount;

  StringSequence(
      BlockArena arena, int bucketCount, @Nullable StringPattern pattern, boolean mayCompress) {
    this.pattern = pattern;
    this.mayCompress = mayCompress;
    converter = new StringWords(arena, pattern);
    words = new BucketedLongs[converter.getWordCount()];
    Arrays.setAll(words, _ -> new BucketedLongs(arena, bucketCount));
  }

  /** Appends one of {@code rows} of {@code source} for each row of {@code buckets}. */
  void appendRows(BytesColumn source, int[] rows, PageBuckets buckets) {
    long[][] pageWords = createWords(buckets::getScratchArray);
    boolean[] nulls = source.nulls();
    if (nulls == null) {
      converter.storeRows(source, rows, buckets.getRowCount(), pageWords);
      appendWords(pageWords, buckets);
      return;
    }
    // Only the other rows are converted, and all null rows share the words after them.
    int count = buckets.getRowCount();
    int[] valueRows = buckets.getScratchInts(0);
    int[] valueIndexes = buckets.getScratchInts(1);
    int valueCount = selectValues(nulls, rows, count, valueRows, valueIndexes);
    converter.storeRows(source, valueRows, valueCount, pageWords);
    if (valueCount < count) {
      StringWords.storeNull(pageWords, valueCount);
    }
    int[] groupedIndexes = valueRows;
    gatherIndexes(valueIndexes, buckets.getRows(), count, valueCount, groupedIndexes);
    for (int word = 0; word < words.length; word++) {
      words[word].appendRows(
          pageWords[word], Math.min(valueCount + 1, count), groupedIndexes, buckets.getStarts());
    }
    rowCount += count;
  }

  /** Stores each row of {@code source} once, and returns its words for {@code appendEntries}. */
  long[][] storeEntries(BytesColumn source) {
    long[][] entries = new long[words.length][source.rowCount()];
    converter.storeRows(
        source, IntStream.range(0, source.rowCount()).toArray(), source.rowCount(), entries);
    for (int row = 0; source.mayHaveNulls() && row < source.rowCount(); row++) {
      if (source.isNull(row)) {
        StringWords.storeNull(entries, row);
      }
    }
    return entries;
  }

  void appendEntries(long[][] entries, int[] ids, PageBuckets buckets) {
    long[][] pageWords = createWords(buckets::getScratchArray);
    gatherEntries(entries, ids, buckets.getRowCount(), pageWords);
    appendWords(pageWords, buckets);
  }

  void appendEntries(long[][] entries, int[] ids, int bucket) {
    long[][] bucketWords = new long[words.length][ids.length];
    gatherEntries(entries, ids, ids.length, bucketWords);
    for (int word = 0; word < words.length; word++) {
      words[word].appendToBucket(bucket, bucketWords[word], ids.length);
    }
    rowCount += ids.length;
  }

  long getRetainedBytes() {
    return words.length * words[0].getRetainedBytes() + sharedByteCount;
  }

  int getWordCount() {
    return words.length;
  }

  void encodeHeader(ByteWriter output) {
    int zstdFlag = usesZstd() ? StringEncoding.ZSTD_FLAG : 0;
    if (pattern != null) {
      output.writeByte(StringEncoding.PATTERN | zstdFlag);
      PatternCodec.writePattern(pattern, output);
    } else {
      output.writeByte(StringEncoding.PLAIN | zstdFlag);
    }
  }

  void encodeBucket(BucketOrder order, ChunkList chunks) {
    ByteWriter output = chunks.getOutput();
    long[][] sorted = createWords(word -> words[word].sortLongs(order, word));
    long[] lengthCodes = order.getScratchArray(words.length);
    try (ChunkCompressor compressor = usesZstd() ? new ChunkCompressor() : null) {
      for (int page = 0; page < order.getPageCount(); page++) {
        converter.writeChunk(sorted, order, page, lengthCodes, output);
        if (compressor != null) {
          compressor.compressChunk(output);
        }
        chunks.endChunk();
      }
    }
  }

  /** Lists the rows that are not null. A null row gets the largest index. Returns their count. */
  private static int selectValues(
      boolean[] nulls, int[] rows, int count, int[] valueRows, int[] valueIndexes) {
    int valueCount = 0;
    for (int i = 0; i < count; i++) {
      int isNull = nulls[rows[i]] ? 1 : 0;
      valueRows[valueCount] = rows[i];
      valueIndexes[i] = valueCount | (-isNull >>> 1);
      valueCount += 1 - isNull;
    }
    return valueCount;
  }

  private static void gatherIndexes(int[] indexes, int[] rows, int count, int max, int[] target) {
    for (int i = 0; i < count; i++) {
      target[i] = Math.min(indexes[rows[i]], max);
    }
  }

  private boolean usesZstd() {
    long byteCount = converter.getExternalByteCount() + sharedByteCount;
    return mayCompress
        && byteCount >= MIN_ZSTD_RUN_BYTES
        && (pattern == null || byteCount >= MIN_ZSTD_MISMATCH_BYTES_PER_ROW * rowCount);
  }

  private long[][] createWords(IntFunction<long[]> getWord) {
    long[][] result = new long[words.length][];
    Arrays.setAll(result, getWord);
    return result;
  }

  private void appendWords(long[][] pageWords, PageBuckets buckets) {
    for (int word = 0; word < words.length; word++) {
      words[word].appendLongs(pageWords[word], buckets);
    }
    rowCount += buckets.getRowCount();
  }

  private void gatherEntries(long[][] entries, int[] ids, int count, long[][] target) {
    for (int word = 0; word < words.length; word++) {
      for (int i = 0; i < count; i++) {
        target[word][i] = entries[word][ids[i]];
      }
    }
    sharedByteCount += StringWords.sumExternalBytes(target, count);
  }
}
