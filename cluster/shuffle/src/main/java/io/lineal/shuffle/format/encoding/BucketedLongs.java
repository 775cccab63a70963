package io.lineal.shuffle.format.encoding;

import io.lineal.core.Heap;
import io.lineal.core.codec.Prefetcher;
import io.lineal.shuffle.format.memory.BlockArena;
import java.util.Arrays;
import java.util.stream.IntStream;

/** One long per row of a run, in one sequence per bucket. */
public final class BucketedLongs {
  private final LongSequence[] sequences;
  private final Prefetcher prefetcher = new Prefetcher();
  private boolean isEmpty = true;
  private long firstValue;

  /** Is 0 while all values are equal. */
  private long varyingBits;

  public BucketedLongs(BlockArena arena, int bucketCount) {
    sequences = new LongSequence[bucketCount];
    Arrays.setAll(sequences, _ -> new LongSequence(arena));
  }

  /** Appends one value per row of the page that {@code buckets} has grouped. */
  public void appendLongs(long[] values, PageBuckets buckets) {
    appendRows(values, buckets.getRowCount(), buckets.getRows(), buckets.getStarts());
  }

  /** Appends {@code values[0 .. count)} to one bucket. */
  void appendToBucket(int bucket, long[] values, int count) {
    int[] starts = Heap.allocateInts(sequences.length + 1);
    Arrays.fill(starts, bucket + 1, starts.length, count);
    appendRows(values, count, IntStream.range(0, count).toArray(), starts);
  }

  public int getCount(int bucket) {
    return sequences[bucket].getCount();
  }

  /** Returns the count of the largest bucket. */
  public int getMaxCount() {
    int count = 0;
    for (LongSequence sequence : sequences) {
      count = Math.max(count, sequence.getCount());
    }
    return count;
  }

  /** Writes the bucket's value {@code i} to {@code target[positions[i]]}, and returns target. */
  public long[] scatterLongs(int bucket, int[] positions, long[] target) {
    if (isConstant()) {
      Arrays.fill(target, 0, getCount(bucket), firstValue);
    } else {
      sequences[bucket].scatterLongs(positions, target, prefetcher);
    }
    return target;
  }

  /** Returns the values of a bucket, which must fit in ints. */
  int[] readInts(int bucket) {
    int[] ints = IntStream.range(0, getCount(bucket)).toArray();
    long[] values = scatterLongs(bucket, ints, Heap.allocateLongs(ints.length));
    Arrays.setAll(ints, i -> (int) values[i]);
    return ints;
  }

  /** Returns a scratch array of {@code order}, with each value at its sorted position. */
  long[] sortLongs(BucketOrder order, int scratchIndex) {
    return scatterLongs(
        order.getBucket(), order.getPositions(), order.getScratchArray(scratchIndex));
  }

  public long getRetainedBytes() {
    return (long) sequences.length * LongSequence.OBJECT_BYTES;
  }

  /**
   * Appends {@code values[rows[i]]} to bucket b for each i in {@code starts[b] .. starts[b + 1])}.
   *
   * @param count the number of values
   */
  void appendRows(long[] values, int count, int[] rows, int[] starts) {
    if (count == 0) {
      return;
    }
    long first = values[0];
    long distanceBits = combineDistances(values, count, first);
    firstValue = isEmpty ? first : firstValue;
    isEmpty = false;
    varyingBits |= distanceBits | (first ^ firstValue);
    int width = Long.BYTES - Long.numberOfLeadingZeros(distanceBits) / Byte.SIZE;
    long base = width == 0 ? first : first - (1L << (Byte.SIZE * width - 1));
    appendBuckets(values, rows, starts, base, width);
  }

  /** Returns whether all values are equal. */
  boolean isConstant() {
    return varyingBits == 0;
  }

  long getFirstValue() {
    return firstValue;
  }

  /**
   * Returns a number with as many bits as the widest signed difference from {@code first}. Unlike a
   * search for the minimum and the maximum, this loop is vectorized with AVX2.
   */
  private static long combineDistances(long[] values, int count, long first) {
    long bits = 0;
    for (int i = 0; i < count; i++) {
      long difference = values[i] - first;
      bits |= difference ^ (difference << 1);
    }
    return bits;
  }

  private void appendBuckets(long[] values, int[] rows, int[] starts, long base, int width) {
    for (int bucket = 0; bucket < sequences.length; bucket++) {
      sequences[bucket].appendLongs(values, rows, starts[bucket], starts[bucket + 1], base, width);
    }
  }
}
