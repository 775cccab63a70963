package io.lineal.shuffle.format.encoding;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.PackedLongWriter;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.LongColumn;
import io.lineal.shuffle.format.memory.BlockArena;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Encodes values of one or two words. A chunk is a null bitmap, then each word's packed values of
 * the other rows.
 */
final class NumberEncoder implements ColumnEncoder {
  private final BucketedLongs[] words;

  private final BucketedNulls nullFlags;

  NumberEncoder(int wordCount, BlockArena arena, int bucketCount) {
    words = new BucketedLongs[wordCount];
    Arrays.setAll(words, _ -> new BucketedLongs(arena, bucketCount));
    nullFlags = new BucketedNulls(bucketCount);
  }

  @Override
  public void appendColumn(Column column, PageBuckets buckets) {
    if (column instanceof ConstantColumn(int count, LongColumn value) && !value.isNull(0)) {
      long[] values = buckets.getScratchArray(0);
      Arrays.fill(values, 0, count, value.values()[0]);
      words[0].appendLongs(values, buckets);
      return;
    }
    FlatColumn flat = column.flatten();
    boolean[] nulls = flat.nulls();
    if (nulls != null) {
      nullFlags.appendFlags(nulls, buckets, words[0]);
    }
    if (flat instanceof Int128Column decimals) {
      words[0].appendLongs(decimals.high(), buckets);
      words[1].appendLongs(decimals.low(), buckets);
    } else {
      words[0].appendLongs(((LongColumn) flat).values(), buckets);
    }
  }

  @Override
  public long getRetainedBytes() {
    return words.length * words[0].getRetainedBytes() + nullFlags.getRetainedBytes();
  }

  @Override
  public int getWordCount() {
    return words.length;
  }

  @Override
  public void encodeBucket(BucketOrder order, ChunkList chunks) {
    BitSet nullPositions = nullFlags.sortFlags(order);
    if (words.length == 1 && words[0].isConstant() && nullPositions.isEmpty()) {
      for (int page = 0; page < order.getPageCount(); page++) {
        chunks.getOutput().writeVarLong(0);
        PackedLongWriter.writeConstant(words[0].getFirstValue(), chunks.getOutput());
        chunks.endChunk();
      }
      return;
    }
    long[][] sortedWords = new long[words.length][];
    Arrays.setAll(sortedWords, word -> words[word].sortLongs(order, word));
    for (int page = 0; page < order.getPageCount(); page++) {
      int start = order.getPageStart(page);
      int end = order.getPageStart(page + 1);
      BitSet nulls = nullPositions.isEmpty() ? nullPositions : nullPositions.get(start, end);
      writeChunk(sortedWords, start, end, nulls, chunks.getOutput());
      chunks.endChunk();
    }
  }

  private static void writeChunk(
      long[][] sortedWords, int start, int end, BitSet nulls, ByteWriter output) {
    int bitmapLength = Math.ceilDiv(nulls.length(), Byte.SIZE);
    output.writeVarLong(bitmapLength);
    if (bitmapLength > 0) {
      output.writeBytes(nulls.toByteArray(), 0, bitmapLength);
    }
    for (long[] values : sortedWords) {
      PackedLongWriter.writeLongs(values, start, removeNulls(values, start, end, nulls), output);
    }
  }

  /** Moves the values of the other rows to {@code start}, and returns their end. */
  private static int removeNulls(long[] values, int start, int end, BitSet nulls) {
    if (nulls.isEmpty()) {
      return end;
    }
    long[] nullWords = Arrays.copyOf(nulls.toLongArray(), Math.ceilDiv(end - start, Long.SIZE));
    int targetEnd = start;
    for (int word = 0, first = start; first < end; word++, first += Long.SIZE) {
      long valueBits = ~nullWords[word] & (-1L >>> Math.max(0, first + Long.SIZE - end));
      for (; valueBits != 0; valueBits &= valueBits - 1) {
        values[targetEnd++] = values[first + Long.numberOfTrailingZeros(valueBits)];
      }
    }
    return targetEnd;
  }
}
