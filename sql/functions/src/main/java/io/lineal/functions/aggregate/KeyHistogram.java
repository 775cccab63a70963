package io.lineal.functions.aggregate;

import io.lineal.core.Heap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The frequencies of sortable 64-bit keys, as sorted runs that are merged like a binary counter.
 *
 * <p>Beyond {@code entryLimit} distinct keys, those whose values agree in the leading bits of a
 * double form a bucket of two entries: the smallest key with its exact count, and the next key with
 * the count of all others. It uses the finest resolution that stays within the limit, which depends
 * only on the set of keys, so the result is independent of their order.
 */
final class KeyHistogram {
  /** Ascending keys with their frequencies. */
  record Run(long[] keys, long[] counts) {
    private static final Run EMPTY = new Run(new long[0], new long[0]);

    int getLength() {
      return keys.length;
    }

    /** Returns the key of the row with the zero-based {@code rank}. */
    long findKey(long rank) {
      int index = 0;
      for (long seen = counts[0]; seen <= rank; seen += counts[index]) {
        index++;
      }
      return keys[index];
    }
  }

  private static final int MAX_BUFFER_LENGTH = 8192;
  private static final int OBJECT_BYTES = 160;

  private final int entryLimit;
  private final boolean hasDoubleKeys;
  private final List<Run> runs = new ArrayList<>();
  private long[] buffer = new long[4];
  private int bufferLength;
  private long entryCount;

  /** The number of low bits that a bucket ignores; at 0 the histogram is exact. */
  private int shift;

  KeyHistogram(int entryLimit, boolean hasDoubleKeys) {
    this.entryLimit = entryLimit;
    this.hasDoubleKeys = hasDoubleKeys;
  }

  int getShift() {
    return shift;
  }

  /**
   * Returns the most rows between {@code rank} and a row with the key {@code run.findKey(rank)}.
   */
  long computeRankError(Run run, long rank) {
    int index = 0;
    long offset = Math.max(rank, 0);
    for (; offset >= run.counts[index]; index++) {
      offset -= run.counts[index];
    }
    return isSecondInBucket(run.keys, index) ? offset : 0;
  }

  long getRetainedBytes() {
    return OBJECT_BYTES + 8L * buffer.length + 16 * entryCount;
  }

  void addKey(long key) {
    if (bufferLength == MAX_BUFFER_LENGTH) {
      flushBuffer();
    } else if (bufferLength == buffer.length) {
      buffer = Heap.copyArray(buffer, 2 * bufferLength);
    }
    buffer[bufferLength++] = key;
  }

  void addRun(Run run, int runShift) {
    shift = Math.max(shift, runShift);
    Run merged = run;
    while (!runs.isEmpty() && runs.getLast().getLength() <= 2 * merged.getLength()) {
      merged = mergeRuns(removeLastRun(), merged);
    }
    appendRun(merged);
  }

  /** Merges everything into one run, which also settles the shift. */
  Run mergeAll() {
    flushBuffer();
    Run merged = Run.EMPTY;
    while (!runs.isEmpty()) {
      merged = mergeRuns(removeLastRun(), merged);
    }
    appendRun(merged);
    return merged;
  }

  private void appendRun(Run run) {
    runs.add(run);
    entryCount += run.getLength();
  }

  private Run removeLastRun() {
    entryCount -= runs.getLast().getLength();
    return runs.removeLast();
  }

  private void flushBuffer() {
    Arrays.sort(buffer, 0, bufferLength);
    long[] counts = Heap.allocateLongs(bufferLength);
    Arrays.fill(counts, 1);
    addRun(combineBuckets(buffer, counts), 0);
    bufferLength = 0;
  }

  private Run mergeRuns(Run left, Run right) {
    long[] keys = Heap.allocateLongs(left.getLength() + right.getLength());
    long[] counts = Heap.allocateLongs(keys.length);
    for (int i = 0, j = 0; i + j < keys.length; ) {
      boolean takesLeft =
          j == right.getLength() || (i < left.getLength() && left.keys[i] < right.keys[j]);
      keys[i + j] = takesLeft ? left.keys[i] : right.keys[j];
      counts[i + j] = takesLeft ? left.counts[i] : right.counts[j];
      i += takesLeft ? 1 : 0;
      j += takesLeft ? 0 : 1;
    }
    return combineBuckets(keys, counts);
  }

  /** Combines the first {@code counts.length} sorted keys in place, and returns a copy. */
  private Run combineBuckets(long[] keys, long[] counts) {
    int length = combineAdjacent(keys, counts, counts.length);
    while (length > entryLimit) {
      shift++;
      length = combineAdjacent(keys, counts, length);
    }
    return new Run(Heap.copyArray(keys, length), Heap.copyArray(counts, length));
  }

  private int combineAdjacent(long[] keys, long[] counts, int length) {
    int last = 0;
    for (int i = 1; i < length; i++) {
      if (keys[i] == keys[last]
          || (isSecondInBucket(keys, last) && getBucket(keys[i]) == getBucket(keys[last]))) {
        counts[last] += counts[i];
      } else {
        keys[++last] = keys[i];
        counts[last] = counts[i];
      }
    }
    return Math.min(last + 1, length);
  }

  private boolean isSecondInBucket(long[] keys, int index) {
    return index > 0 && getBucket(keys[index - 1]) == getBucket(keys[index]);
  }

  private long getBucket(long key) {
    return (shift == 0 || hasDoubleKeys ? key : Double.doubleToRawLongBits((double) key)) >> shift;
  }
}
