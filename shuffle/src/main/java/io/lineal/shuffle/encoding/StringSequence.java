package io.lineal.shuffle.encoding;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.LittleEndian;
import io.lineal.core.codec.PackedLongWriter;
import io.lineal.core.column.BytesColumn;
import io.lineal.shuffle.memory.BlockArena;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An append-only sequence of strings in an arena, compressed if it has an encoder. Each row is two
 * words, which are sorted like numbers. Up to 15 stored bytes are inline, so most rows need no
 * random access; the highest byte is then their count plus one, or 0 for NULL. Otherwise the words
 * hold an arena address and a length, with the sign bit set.
 */
final class StringSequence {
  /** The two words of each of some strings. */
  record Words(long[] lows, long[] highs) {
    Words(int count) {
      this(new long[count], new long[count]);
    }
  }

  private static final int MAX_INLINE_LENGTH = 15;
  private static final int TAG_SHIFT = 56;

  /** A run with fewer bytes outside the words does not repay loading zstd. */
  private static final int MIN_ZSTD_RUN_BYTES = 64 << 10;

  private final BlockArena arena;
  private final @Nullable SymbolEncoder encoder;
  private final LongSequence lows;
  private final LongSequence highs;
  private final StringBlock block = new StringBlock();
  private Words pageWords = new Words(0);

  /** The bytes that rows add to the encoded run by referring to a string that is already stored. */
  private long sharedByteCount;

  private long storedByteCount;

  StringSequence(BlockArena arena, @Nullable SymbolEncoder encoder) {
    this.arena = arena;
    this.encoder = encoder;
    lows = new LongSequence(arena);
    highs = new LongSequence(arena);
  }

  /** Appends the rows {@code rows[0 .. count)} of {@code source}. */
  void appendRows(BytesColumn source, int[] rows, int count) {
    storeRows(source, rows, count, reservePageWords(count));
    appendPageWords(count);
  }

  /** Stores each row of {@code source} once, for {@link #appendEntries}. */
  Words storeEntries(BytesColumn source) {
    Words entries = new Words(source.rowCount());
    storeRows(source, IntStream.range(0, source.rowCount()).toArray(), source.rowCount(), entries);
    return entries;
  }

  void appendEntries(Words entries, int[] ids, int count) {
    Words words = reservePageWords(count);
    for (int i = 0; i < count; i++) {
      long high = entries.highs()[ids[i]];
      words.lows()[i] = entries.lows()[ids[i]];
      words.highs()[i] = high;
      sharedByteCount += (int) (high & (high >> 63));
    }
    appendPageWords(count);
  }

  long getRetainedBytes() {
    return lows.getRetainedBytes() + highs.getRetainedBytes() + sharedByteCount;
  }

  void encodeRun(RunOrder order, ChunkList chunks) {
    ByteWriter output = chunks.getOutput();
    boolean usesZstd = encoder == null && storedByteCount + sharedByteCount >= MIN_ZSTD_RUN_BYTES;
    if (encoder != null) {
      output.writeByte(StringEncoding.SYMBOLS);
      encoder.getTable().writeTable(output);
    } else {
      output.writeByte(usesZstd ? StringEncoding.ZSTD : StringEncoding.PLAIN);
    }
    chunks.endChunk();
    Words sorted = new Words(lows.sortLongs(order, 0, 0), highs.sortLongs(order, 1, 0));
    try (ChunkCompressor compressor = usesZstd ? new ChunkCompressor() : null) {
      for (int page = 0; page < order.getPageCount(); page++) {
        writeChunk(sorted, order.getPageStart(page), order.getPageStart(page + 1), output);
        if (compressor != null) {
          compressor.compressChunk(output);
        }
        chunks.endChunk();
      }
    }
  }

  private Words reservePageWords(int count) {
    if (pageWords.lows().length < count) {
      pageWords = new Words(Math.max(count, 2 * pageWords.lows().length));
    }
    return pageWords;
  }

  private void appendPageWords(int count) {
    lows.appendLongs(pageWords.lows(), count);
    highs.appendLongs(pageWords.highs(), count);
  }

  private void storeRows(BytesColumn source, int[] rows, int count, Words target) {
    for (int offset = 0; offset < count; offset += StringBlock.CAPACITY) {
      block.loadRows(source, rows, offset, Math.min(count - offset, StringBlock.CAPACITY));
      if (encoder != null) {
        block.encodeStrings(encoder);
      }
      storeBlock(target.lows(), target.highs(), offset);
    }
    boolean[] nulls = source.nulls();
    for (int i = 0; nulls != null && i < count; i++) {
      if (nulls[rows[i]]) {
        target.highs()[i] = 0;
      }
    }
  }

  private void storeBlock(long[] targetLows, long[] targetHighs, int offset) {
    byte[] bytes = block.bytes;
    for (int i = 0; i < block.count; i++) {
      int start = block.starts[i];
      int length = block.ends[i] - start;
      if (length <= MAX_INLINE_LENGTH) {
        targetLows[offset + i] = LittleEndian.getLong(bytes, start);
        targetHighs[offset + i] =
            (LittleEndian.getLong(bytes, start + Long.BYTES) & ((1L << TAG_SHIFT) - 1))
                | (length + 1L) << TAG_SHIFT;
      } else {
        targetLows[offset + i] = arena.storeBytes(bytes, start, length);
        targetHighs[offset + i] = Long.MIN_VALUE | length;
        storedByteCount += length;
      }
    }
  }

  private void writeChunk(Words sorted, int start, int end, ByteWriter output) {
    long[] lengths = reservePageWords(end - start).lows();
    long byteCount = 0;
    for (int i = start; i < end; i++) {
      long high = sorted.highs()[i];
      lengths[i - start] = high < 0 ? (int) high + 1L : high >>> TAG_SHIFT;
      byteCount += lengths[i - start];
    }
    PackedLongWriter.writeLongs(lengths, 0, end - start, output);
    output.setSize(
        copyStrings(sorted, start, end, output.reserveBytes(byteCount), output.getSize()));
  }

  private int copyStrings(Words sorted, int start, int end, byte[] target, int targetOffset) {
    int position = targetOffset;
    for (int i = start; i < end; i++) {
      long low = sorted.lows()[i];
      long high = sorted.highs()[i];
      if (high < 0) {
        arena.loadBytes(low, target, position, (int) high);
        position += (int) high;
      } else {
        LittleEndian.putLong(target, position, low);
        LittleEndian.putLong(target, position + Long.BYTES, high);
        position += Math.max(0, (int) (high >>> TAG_SHIFT) - 1);
      }
    }
    return position;
  }
}
