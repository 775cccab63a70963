package io.lineal.shuffle.encoding;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.LittleEndian;
import io.lineal.core.codec.PackedLongWriter;
import io.lineal.core.column.BytesColumn;
import io.lineal.shuffle.memory.BlockArena;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The strings of one run in an arena, compressed if it has an encoder. Each row is two words, which
 * are sorted like numbers. Up to 15 stored bytes are inline, so most rows need no random access;
 * the second word's lowest byte is then their length code. Otherwise that byte is {@link
 * #EXTERNAL}, and the words hold an arena address and a length.
 */
final class StringSequence {
  private static final int MAX_INLINE_LENGTH = 15;
  private static final int EXTERNAL = 0xFF;

  /** A run with fewer bytes outside the words does not repay loading zstd. */
  private static final int MIN_ZSTD_RUN_BYTES = 64 << 10;

  /** Two words per inline length that clear the other bytes, so that short strings stay narrow. */
  private static final long[] INLINE_MASKS = new long[2 * (MAX_INLINE_LENGTH + 1)];

  static {
    Arrays.setAll(INLINE_MASKS, i -> new Symbol(0, 0, i / 2).getMask(i % 2 * Long.BYTES));
  }

  private final BlockArena arena;
  private final @Nullable SymbolEncoder encoder;
  private final BucketedLongs[] words;
  private final StringBlock block = new StringBlock();

  /** The bytes that rows add to the encoded run by referring to a string that is already stored. */
  private long sharedByteCount;

  private long storedByteCount;

  StringSequence(BlockArena arena, int bucketCount, @Nullable SymbolEncoder encoder) {
    this.arena = arena;
    this.encoder = encoder;
    words = new BucketedLongs[2];
    Arrays.setAll(words, _ -> new BucketedLongs(arena, bucketCount));
  }

  /** Appends one of {@code rows} of {@code source} for each row of {@code buckets}. */
  void appendRows(BytesColumn source, int[] rows, PageBuckets buckets) {
    long[][] pageWords = createWords(buckets::getScratchArray);
    storeRows(source, rows, buckets.getRowCount(), pageWords);
    appendWords(pageWords, buckets);
  }

  /** Stores each row of {@code source} once, and returns its words for {@code appendEntries}. */
  long[][] storeEntries(BytesColumn source) {
    long[][] entries = new long[words.length][source.rowCount()];
    storeRows(source, IntStream.range(0, source.rowCount()).toArray(), source.rowCount(), entries);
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
  }

  long getRetainedBytes() {
    return words.length * words[0].getRetainedBytes() + sharedByteCount;
  }

  int getWordCount() {
    return words.length;
  }

  void encodeHeader(ByteWriter output) {
    if (encoder != null) {
      output.writeByte(StringEncoding.SYMBOLS);
      encoder.getTable().writeTable(output);
    } else {
      output.writeByte(usesZstd() ? StringEncoding.ZSTD : StringEncoding.PLAIN);
    }
  }

  void encodeBucket(BucketOrder order, ChunkList chunks) {
    ByteWriter output = chunks.getOutput();
    long[][] sorted = createWords(word -> words[word].sortLongs(order, word));
    long[] lengthCodes = order.getScratchArray(words.length);
    try (ChunkCompressor compressor = usesZstd() ? new ChunkCompressor() : null) {
      for (int page = 0; page < order.getPageCount(); page++) {
        writeChunk(
            sorted, order.getPageStart(page), order.getPageStart(page + 1), lengthCodes, output);
        if (compressor != null) {
          compressor.compressChunk(output);
        }
        chunks.endChunk();
      }
    }
  }

  private boolean usesZstd() {
    return encoder == null && storedByteCount + sharedByteCount >= MIN_ZSTD_RUN_BYTES;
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
  }

  private void gatherEntries(long[][] entries, int[] ids, int count, long[][] target) {
    for (int word = 0; word < words.length; word++) {
      for (int i = 0; i < count; i++) {
        target[word][i] = entries[word][ids[i]];
      }
    }
    for (int i = 0; i < count; i++) {
      long high = target[1][i];
      sharedByteCount += (high & 0xFF) == EXTERNAL ? high >>> Byte.SIZE : 0;
    }
  }

  private void storeRows(BytesColumn source, int[] rows, int count, long[][] target) {
    for (int offset = 0; offset < count; offset += StringBlock.CAPACITY) {
      block.loadRows(source, rows, offset, Math.min(count - offset, StringBlock.CAPACITY));
      if (encoder != null) {
        block.encodeStrings(encoder);
      }
      storeBlock(target[0], target[1], offset);
    }
    boolean[] nulls = source.nulls();
    for (int i = 0; nulls != null && i < count; i++) {
      if (nulls[rows[i]]) {
        target[1][i] = StringEncoding.NULL_CODE;
      }
    }
  }

  private void storeBlock(long[] lows, long[] highs, int offset) {
    byte[] bytes = block.bytes;
    for (int i = 0; i < block.count; i++) {
      int start = block.starts[i];
      int length = block.ends[i] - start;
      if (length <= MAX_INLINE_LENGTH) {
        lows[offset + i] = LittleEndian.getLong(bytes, start) & INLINE_MASKS[2 * length];
        highs[offset + i] =
            (LittleEndian.getLong(bytes, start + Long.BYTES) & INLINE_MASKS[2 * length + 1])
                    << Byte.SIZE
                | (length + StringEncoding.EMPTY_CODE);
      } else {
        lows[offset + i] = arena.storeBytes(bytes, start, length);
        highs[offset + i] = (long) length << Byte.SIZE | EXTERNAL;
        storedByteCount += length;
      }
    }
  }

  private void writeChunk(
      long[][] sorted, int start, int end, long[] lengthCodes, ByteWriter output) {
    long[] highs = sorted[1];
    long byteCount = 0;
    for (int i = start; i < end; i++) {
      long tag = highs[i] & 0xFF;
      long code = tag == EXTERNAL ? (highs[i] >>> Byte.SIZE) + StringEncoding.EMPTY_CODE : tag;
      lengthCodes[i - start] = code;
      byteCount += StringEncoding.getLength(code);
    }
    PackedLongWriter.writeLongs(lengthCodes, 0, end - start, output);
    if (byteCount > 0) {
      byte[] target = output.reserveBytes(byteCount);
      output.setSize(copyStrings(sorted[0], highs, start, end, target, output.getSize()));
    }
  }

  private int copyStrings(
      long[] lows, long[] highs, int start, int end, byte[] target, int targetOffset) {
    int position = targetOffset;
    for (int i = start; i < end; i++) {
      long tag = highs[i] & 0xFF;
      long high = highs[i] >>> Byte.SIZE;
      if (tag == EXTERNAL) {
        arena.loadBytes(lows[i], target, position, (int) high);
        position += (int) high;
      } else {
        LittleEndian.putLong(target, position, lows[i]);
        LittleEndian.putLong(target, position + Long.BYTES, high);
        position += StringEncoding.getLength(tag);
      }
    }
    return position;
  }
}
