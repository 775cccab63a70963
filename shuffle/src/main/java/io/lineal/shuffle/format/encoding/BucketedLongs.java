package io.lineal.shuffle.format.encoding;

import io.lineal.core.Heap;
import io.lineal.core.codec.Prefetcher;
import io.lineal.shuffle.format.memory.BlockArena;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One long per row of a run, in one sequence per bucket. Once their range is known, narrow values
 * go to a field of the {@link SharedWords}. Only pages that do not fit there use the sequences.
 */
public final class BucketedLongs {
  /** Fewer rows say too little about the range of the rest. */
  private static final int MIN_SAMPLE_ROW_COUNT = 1 << 14;

  private final LongSequence[] sequences;
  private final Prefetcher prefetcher = new Prefetcher();
  private long min = Long.MAX_VALUE;
  private long max = Long.MIN_VALUE;
  private long pageMin;
  private long pageMax;
  private long sampleRowCount;
  private SharedWords.@Nullable BitField field;

  public BucketedLongs(BlockArena arena, int bucketCount) {
    sequences = new LongSequence[bucketCount];
    Arrays.setAll(sequences, _ -> new LongSequence(arena));
  }

  /** Returns an instance with the row counts of {@code other}, and arbitrary values. */
  static BucketedLongs createSkipped(BlockArena arena, BucketedLongs other) {
    BucketedLongs result = new BucketedLongs(arena, other.sequences.length);
    for (int bucket = 0; bucket < other.sequences.length; bucket++) {
      result.sequences[bucket].skipValues(other.getCount(bucket));
    }
    return result;
  }

  /** Appends one value per row of the page that {@code buckets} has grouped. */
  void appendLongs(long[] values, PageBuckets buckets) {
    int count = buckets.getRowCount();
    measureRange(values, count);
    if (field == null && sampleRowCount >= MIN_SAMPLE_ROW_COUNT && min != max) {
      field = buckets.getSharedWords().allocateField(min, max, this);
    }
    sampleRowCount += count;
    if (field != null && field.containsRange(pageMin, pageMax)) {
      field.mergeValues(values, count);
      skipRows(buckets.getStarts());
    } else {
      appendBuckets(values, buckets.getRows(), buckets.getStarts());
    }
  }

  /** Like {@link #appendLongs}, for values that {@link #scatterLongs} reads. */
  public void appendUnshared(long[] values, PageBuckets buckets) {
    appendRows(values, buckets.getRowCount(), buckets.getRows(), buckets.getStarts());
  }

  /** Appends {@code starts[b + 1] - starts[b]} arbitrary values to each bucket b. */
  void skipRows(int[] starts) {
    for (int bucket = 0; bucket < sequences.length; bucket++) {
      sequences[bucket].skipValues(starts[bucket + 1] - starts[bucket]);
    }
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

  /**
   * Writes the bucket's value {@code i} to {@code target[positions[i]]} unless it is in a shared
   * word, and returns target.
   */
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
    long[] values = Heap.allocateLongs(ints.length);
    if (field != null) {
      field.extractUnsorted(bucket, ints, values);
    }
    scatterLongs(bucket, ints, values);
    Arrays.setAll(ints, i -> (int) values[i]);
    return ints;
  }

  /** Returns a scratch array of {@code order}, with each value at its sorted position. */
  long[] sortLongs(BucketOrder order, int scratchIndex) {
    long[] target = order.getScratchArray(scratchIndex);
    if (field != null) {
      field.extractSorted(order, target);
    }
    return scatterLongs(order.getBucket(), order.getPositions(), target);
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
    measureRange(values, count);
    appendBuckets(values, rows, starts);
  }

  private void measureRange(long[] values, int count) {
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      low = Math.min(low, values[i]);
      high = Math.max(high, values[i]);
    }
    pageMin = low;
    pageMax = high;
    min = Math.min(min, low);
    max = Math.max(max, high);
  }

  private void appendBuckets(long[] values, int[] rows, int[] starts) {
    int width = Long.BYTES - Long.numberOfLeadingZeros(pageMax - pageMin) / Byte.SIZE;
    for (int bucket = 0; bucket < sequences.length; bucket++) {
      sequences[bucket].appendLongs(
          values, rows, starts[bucket], starts[bucket + 1], pageMin, width);
    }
  }
}
