package io.lineal.shuffle.format.encoding;

import java.util.Arrays;
import java.util.BitSet;

/** The null flags of one column of a run, as one bitmap per bucket in arrival order. */
final class BucketedNulls {
  private final long[][] bitmaps;
  private long retainedBytes;

  BucketedNulls(int bucketCount) {
    bitmaps = new long[bucketCount][0];
  }

  /**
   * @param values has the rows of all earlier pages, whether or not their flags were appended
   */
  void appendFlags(boolean[] nulls, PageBuckets buckets, BucketedLongs values) {
    int[] rows = buckets.getRows();
    int[] starts = buckets.getStarts();
    for (int bucket = 0; bucket < bitmaps.length; bucket++) {
      int bit = values.getCount(bucket);
      int end = starts[bucket + 1];
      long[] bitmap = reserveBits(bucket, bit + end - starts[bucket]);
      for (int start = starts[bucket]; start < end; ) {
        int count = Math.min(end - start, Long.SIZE - bit % Long.SIZE);
        bitmap[bit / Long.SIZE] |= gatherFlags(nulls, rows, start, count) << (bit % Long.SIZE);
        start += count;
        bit += count;
      }
    }
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  /** Returns the sorted positions of a bucket's null rows. It visits only the rarer kind of row. */
  BitSet sortFlags(BucketOrder order) {
    int rowCount = order.getPageStart(order.getPageCount());
    BitSet rows = BitSet.valueOf(bitmaps[order.getBucket()]);
    int flippedCount = rows.cardinality() > rowCount / 2 ? rowCount : 0;
    rows.flip(0, flippedCount);
    BitSet sorted = new BitSet();
    int[] positions = order.getPositions();
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      sorted.set(positions[row]);
    }
    sorted.flip(0, flippedCount);
    return sorted;
  }

  private long[] reserveBits(int bucket, int bitCount) {
    int length = bitmaps[bucket].length;
    int requiredLength = Math.ceilDiv(bitCount, Long.SIZE);
    if (length < requiredLength) {
      bitmaps[bucket] = Arrays.copyOf(bitmaps[bucket], Math.max(requiredLength, 2 * length));
      retainedBytes += (long) Long.BYTES * (bitmaps[bucket].length - length);
    }
    return bitmaps[bucket];
  }

  private static long gatherFlags(boolean[] nulls, int[] rows, int start, int count) {
    long bits = 0;
    for (int i = start + count - 1; i >= start; i--) {
      bits = bits << 1 | (nulls[rows[i]] ? 1 : 0);
    }
    return bits;
  }
}
