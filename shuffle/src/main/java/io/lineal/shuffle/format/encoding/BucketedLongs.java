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
  private long min = Long.MAX_VALUE;
  private long max = Long.MIN_VALUE;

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
    if (min == max) {
      Arrays.fill(target, 0, getCount(bucket), min);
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
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      low = Math.min(low, values[i]);
      high = Math.max(high, values[i]);
    }
    min = Math.min(min, low);
    max = Math.max(max, high);
    appendBuckets(
        values, rows, starts, low, Long.BYTES - Long.numberOfLeadingZeros(high - low) / Byte.SIZE);
  }

  private void appendBuckets(long[] values, int[] rows, int[] starts, long base, int width) {
    for (int bucket = 0; bucket < sequences.length; bucket++) {
      sequences[bucket].appendLongs(values, rows, starts[bucket], starts[bucket + 1], base, width);
    }
  }
}
