package io.lineal.execution.key;

import io.lineal.core.codec.LittleEndian;
import java.util.Arrays;

/**
 * The hash functions. Partitions and fingerprints depend on them, so all workers of a job must
 * agree on every constant.
 *
 * <p>A row has one 64-bit hash. Each use derives its own bits from it with a different finalizer,
 * because the keys of one shuffle partition would otherwise cluster in a few slots of a hash table
 * or in one spill partition.
 */
public final class Hashes {
  static final int BLOCK_BYTES = 16;
  static final long ROW_SEED = 0x243F6A8885A308D3L;
  static final long NULL_HASH = 0x13198A2E03707344L;

  private static final long COMBINE_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long TABLE_MULTIPLIER = 0xD6E8FEB86659FD93L;
  private static final long FILTER_MULTIPLIER = 0xFF51AFD7ED558CCDL;
  private static final long PARTITION_SEED = 0xA4093822299F31D0L;
  private static final long SPILL_SEED = 0x082EFA98EC4E6C89L;
  private static final long BYTES_SEED = 0xC52821E638D01377L;
  private static final long BYTES_MASK = 0xBE5466CF34E90C6CL;

  private Hashes() {}

  /** Is a bijection in each argument, so changing one value of a row always changes its hash. */
  public static long combine(long hash, long value) {
    long product = (hash ^ value) * COMBINE_MULTIPLIER;
    return product ^ (product >>> 32);
  }

  /** Is a bijection in which every input bit affects every output bit (SplitMix64's finalizer). */
  public static long mix(long hash) {
    long mixed = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }

  public static int getPartition(long rowHash, int partitionCount) {
    return reduceToRange(mix(rowHash + PARTITION_SEED), partitionCount);
  }

  /** Each recursion {@code level} divides the rows independently of all other levels. */
  public static int getSpillPartition(long rowHash, int level, int partitionCount) {
    return reduceToRange(mix(rowHash + SPILL_SEED * (level + 1)), partitionCount);
  }

  static int getTableHash(long rowHash) {
    return (int) ((rowHash * TABLE_MULTIPLIER) >>> 32);
  }

  /** Returns the bits of an index into at least {@code minCount} positions, within bounds. */
  static int getIndexBits(long minCount, int maxBits) {
    return Math.clamp(
        Long.SIZE - Long.numberOfLeadingZeros(Math.max(minCount, 1) - 1), 12, maxBits);
  }

  /** Sets each position to {@code 64 - shift} bits of a hash, for a filter. */
  static void computeBitPositions(long[] hashes, int count, int shift, int[] positions) {
    for (int i = 0; i < count; i++) {
      positions[i] = (int) ((hashes[i] * FILTER_MULTIPLIER) >>> shift);
    }
  }

  /**
   * Hashes the strings {@code bytes[starts[i] .. ends[endOffset + i])} like {@link #hashBytes}. The
   * lengths of identifiers need neither a call nor an inner loop.
   */
  static void hashRanges(
      byte[] bytes, int[] starts, int[] ends, int endOffset, int count, long[] target, int offset) {
    for (int i = 0; i < count; i++) {
      int start = starts[i];
      int end = ends[endOffset + i];
      int length = end - start;
      if (length <= 16 || length > 48) {
        target[offset + i] = hashBytes(bytes, start, end);
        continue;
      }
      long state = absorbBlock(BYTES_SEED + length * COMBINE_MULTIPLIER, bytes, start, start + 8);
      if (length > 32) {
        state = absorbBlock(state, bytes, start + 16, start + 24);
      }
      target[offset + i] = absorbBlock(state, bytes, end - 16, end - 8);
    }
  }

  /** Consumes 16 bytes per multiplication; the last block overlaps the one before it. */
  static long hashBytes(byte[] bytes, int start, int end) {
    int length = end - start;
    long state = BYTES_SEED + length * COMBINE_MULTIPLIER;
    if (length < Long.BYTES) {
      return combine(state, readShortValue(bytes, start, length));
    }
    for (int offset = start; offset < end - 16; offset += 16) {
      state = absorbBlock(state, bytes, offset, offset + 8);
    }
    return absorbBlock(state, bytes, Math.max(start, end - 16), end - 8);
  }

  /**
   * Hashes {@code count} strings of one {@code length}, at least {@link #BLOCK_BYTES}, like {@link
   * #hashBytes}.
   *
   * @param words element {@code [w][i]} has the bytes of string i from {@code 8 * w}, big-endian
   */
  static void hashWords(long[][] words, int length, int count, long[] target, int offset) {
    Arrays.fill(target, offset, offset + count, BYTES_SEED + length * COMBINE_MULTIPLIER);
    for (int start = 0; start < length - 16; start += 16) {
      absorbWords(words[start / Long.BYTES], words[start / Long.BYTES + 1], count, target, offset);
    }
    long[] first = alignWords(words, length - 16, count);
    absorbWords(first, alignWords(words, length - 8, count), count, target, offset);
  }

  /** Returns the words that start at byte {@code start}, which replace those that contain it. */
  private static long[] alignWords(long[][] words, int start, int count) {
    long[] result = words[start / Long.BYTES];
    int shift = Byte.SIZE * (start % Long.BYTES);
    if (shift > 0) {
      long[] next = words[start / Long.BYTES + 1];
      for (int i = 0; i < count; i++) {
        result[i] = result[i] << shift | next[i] >>> (Long.SIZE - shift);
      }
    }
    return result;
  }

  private static void absorbWords(
      long[] firstWords, long[] secondWords, int count, long[] states, int offset) {
    for (int i = 0; i < count; i++) {
      states[offset + i] =
          absorbPair(
              states[offset + i],
              Long.reverseBytes(firstWords[i]),
              Long.reverseBytes(secondWords[i]));
    }
  }

  /** Returns fewer than 8 bytes as a little-endian integer. */
  public static long readShortValue(byte[] bytes, int start, int length) {
    if (start <= bytes.length - Long.BYTES) {
      return LittleEndian.getLong(bytes, start) & ((1L << (length << 3)) - 1);
    }
    long value = 0;
    for (int i = length - 1; i >= 0; i--) {
      value = value << 8 | (bytes[start + i] & 0xFF);
    }
    return value;
  }

  private static long absorbBlock(long state, byte[] bytes, int firstOffset, int secondOffset) {
    return absorbPair(
        state, LittleEndian.getLong(bytes, firstOffset), LittleEndian.getLong(bytes, secondOffset));
  }

  private static long absorbPair(long state, long firstWord, long secondWord) {
    long first = firstWord ^ BYTES_MASK;
    long second = secondWord ^ state;
    return (first * second) ^ Math.multiplyHigh(first, second);
  }

  private static int reduceToRange(long hash, int bound) {
    return (int) (((hash >>> 32) * bound) >>> 32);
  }
}
