package io.lineal.execution.output;

import io.lineal.core.column.Page;
import io.lineal.core.plan.Partitioning;
import io.lineal.execution.key.Hashes;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.PageSource;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * A bitmap of the hashes of frequent keys. It also matches at most 1% of the other keys, which
 * costs only their locality. It does not depend on the order of the keys, so every worker derives
 * the same one.
 */
public final class FrequentKeys {
  private static final int BITS_PER_KEY = 128;
  private static final int MAX_BIT_COUNT = 1 << 26;

  private final long[] words;
  private final int shift;
  private final long hash;

  FrequentKeys(long[] keyHashes) {
    int bitCount =
        Integer.highestOneBit(
            Math.clamp(2L * BITS_PER_KEY * keyHashes.length, Long.SIZE, MAX_BIT_COUNT));
    words = new long[bitCount / Long.SIZE];
    shift = Long.SIZE - Integer.numberOfTrailingZeros(bitCount);
    for (long keyHash : keyHashes) {
      int bit = (int) (keyHash >>> shift);
      words[bit >>> 6] |= 1L << bit;
    }
    hash = Arrays.stream(words).reduce(bitCount, Hashes::combine);
  }

  public static FrequentKeys readKeys(
      BatchResources resources, Partitioning.LaterHash partitioning) {
    DownstreamKeyHasher hasher = new DownstreamKeyHasher(partitioning.laterKeys());
    LongStream.Builder keyHashes = LongStream.builder();
    PageSource keys = resources.readBroadcast(partitioning.frequentKeys());
    for (Page page = keys.nextPage(); page != null; page = keys.nextPage()) {
      Arrays.stream(hasher.hashRows(page), 0, page.rowCount()).forEach(keyHashes);
    }
    return new FrequentKeys(keyHashes.build().toArray());
  }

  /** Returns -1 if the key is frequent, and otherwise 0. */
  long getMask(long keyHash) {
    int bit = (int) (keyHash >>> shift);
    return -((words[bit >>> 6] >>> bit) & 1);
  }

  long getHash() {
    return hash;
  }
}
