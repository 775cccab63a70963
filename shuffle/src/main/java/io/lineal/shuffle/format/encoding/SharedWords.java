package io.lineal.shuffle.format.encoding;

import io.lineal.core.Heap;
import io.lineal.shuffle.format.memory.BlockArena;
import io.lineal.shuffle.format.memory.SortArrays;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets the narrow columns of a run share 64-bit words in the buffer. Grouping and sorting cost per
 * word, while merging and extracting are vectorized. The stored format is not affected.
 */
final class SharedWords {
  private static final int MAX_BIT_COUNT = 48;

  /** The bits of a word that hold the values from {@code base} to {@code base + mask}. */
  record BitField(Word word, int shift, long mask, long base) {
    boolean containsRange(long min, long max) {
      return 0 <= min - base && min - base <= max - base && max - base <= mask;
    }

    /** Adds one value per row of the current page. */
    void mergeValues(long[] values, int count) {
      long[] bits = word.reserveArray(count);
      mergeBits(values, count, bits, word.hasPageBits ? -1L : 0, base, shift);
      word.hasPageBits = true;
    }

    /** Writes a bucket's sorted values. Those of pages that were not merged are arbitrary. */
    void extractSorted(BucketOrder order, long[] target) {
      extractBits(word.sortBits(order), order.getRowCount(), target, base, shift, mask);
    }

    /** Like {@link #extractSorted}, in arrival order. */
    void extractUnsorted(int bucket, int[] indexes, long[] target) {
      int count = word.values.getCount(bucket);
      long[] bits = word.values.scatterLongs(bucket, indexes, Heap.allocateLongs(count));
      extractBits(bits, count, target, base, shift, mask);
    }
  }

  /** One word per row. Its array holds the current page, and later the current sorted bucket. */
  final class Word {
    private final int index = words.size();
    private final BucketedLongs values;
    private int usedBitCount;
    private boolean hasPageBits;
    private int sortedBucket = -1;

    private Word(BucketedLongs values) {
      this.values = values;
    }

    private long[] reserveArray(int count) {
      return arrays.reserveSharedWords(index, count);
    }

    private long[] sortBits(BucketOrder order) {
      long[] bits = reserveArray(order.getRowCount());
      if (sortedBucket != order.getBucket()) {
        sortedBucket = order.getBucket();
        values.scatterLongs(sortedBucket, order.getPositions(), bits);
      }
      return bits;
    }
  }

  private final BlockArena arena;
  private final SortArrays arrays;
  private final List<Word> words = new ArrayList<>();

  SharedWords(BlockArena arena, SortArrays arrays) {
    this.arena = arena;
    this.arrays = arrays;
  }

  /**
   * Returns a field for twice the range from {@code min} to {@code max}, or null if it is too wide.
   *
   * @param column has the rows of all earlier pages
   */
  @Nullable BitField allocateField(long min, long max, BucketedLongs column) {
    int bitCount = Long.SIZE + 1 - Long.numberOfLeadingZeros(max - min);
    if (bitCount > MAX_BIT_COUNT) {
      return null;
    }
    Word word = findWord(bitCount, column);
    word.usedBitCount += bitCount;
    long mask = (1L << bitCount) - 1;
    long base = min - (mask - (max - min)) / 2;
    return new BitField(
        word, word.usedBitCount - bitCount, mask, min < 0 ? base : Math.max(base, 0));
  }

  /** Buffers the words of the page, after all columns have merged their values. */
  void endPage(PageBuckets buckets) {
    int count = buckets.getRowCount();
    for (Word word : words) {
      if (word.hasPageBits) {
        word.values.appendRows(
            word.reserveArray(count), count, buckets.getRows(), buckets.getStarts());
      } else {
        word.values.skipRows(buckets.getStarts());
      }
      word.hasPageBits = false;
    }
  }

  private Word findWord(int bitCount, BucketedLongs column) {
    for (Word word : words) {
      if (word.usedBitCount + bitCount <= Long.SIZE) {
        return word;
      }
    }
    Word word = new Word(BucketedLongs.createSkipped(arena, column));
    words.add(word);
    return word;
  }

  private static void mergeBits(
      long[] values, int count, long[] bits, long keptBits, long base, int shift) {
    for (int i = 0; i < count; i++) {
      bits[i] = (bits[i] & keptBits) | (values[i] - base) << shift;
    }
  }

  private static void extractBits(
      long[] bits, int count, long[] target, long base, int shift, long mask) {
    for (int i = 0; i < count; i++) {
      target[i] = base + (bits[i] >>> shift & mask);
    }
  }
}
