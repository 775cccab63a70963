package io.lineal.functions.scalar;

import io.lineal.core.Digests;
import io.lineal.core.codec.LittleEndian;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Adds a 128-bit hash of values to a pair of sums. For random keys, the hashes of two different
 * values have any given difference with a probability below 2^-110, whatever their content and
 * length. So the sum of independently keyed hashes of a row's values has that collision bound too.
 * The proof is in journal/keyed-digest.md; any change to the arithmetic must keep it valid.
 */
final class UniversalHash {
  private static final int BLOCK_BYTES = 16;

  /** The bound grows with the square of a chunk's block count. */
  private static final int CHUNK_BYTES = 64 * BLOCK_BYTES;

  // Indexes of keys. A word has two keys for each sum, and a block has two.
  private static final int LOW_WORD_KEYS = 0;
  private static final int HIGH_WORD_KEYS = 4;
  private static final int LENGTH_KEYS = 8;
  private static final int LONG_LENGTH_KEYS = 12;
  private static final int NULL_KEYS = 16;
  private static final int PARITY_KEYS = 18;
  private static final int LAST_BLOCK_KEYS = 20;
  private static final int BLOCK_KEYS = 22;
  private static final int KEY_COUNT = BLOCK_KEYS + CHUNK_BYTES / Long.BYTES;

  private final String seed;
  private final long[] keys = new long[KEY_COUNT];
  private int derivedKeyCount;

  /** Hashes the chunk hashes of a longer value. */
  private @Nullable UniversalHash nextLevel;

  /** Derives the keys with SHA-256, so different seeds give independent ones. */
  UniversalHash(String seed) {
    this.seed = seed;
    deriveKeys(BLOCK_KEYS);
  }

  /** Each batch derives its keys again, and only values of several blocks need most of them. */
  private void deriveKeys(int count) {
    for (int start = derivedKeyCount; start < count; start += 4) {
      byte[] digest =
          Digests.computeDigestBytes((seed + ":" + start).getBytes(StandardCharsets.UTF_8));
      ByteBuffer.wrap(digest).asLongBuffer().get(keys, start, Math.min(4, KEY_COUNT - start));
      derivedKeyCount = start + 4;
    }
  }

  void addNull(long[] first, long[] second, int row) {
    first[row] += keys[NULL_KEYS];
    second[row] += keys[NULL_KEYS + 1];
  }

  void addLong(long value, long[] first, long[] second, int row) {
    addWord(value, LOW_WORD_KEYS, first, second, row);
  }

  /** Adds {@code values[ids[row]]}, or without ids {@code values[row]}, to each row's sums. */
  void addLongs(long[] values, int @Nullable [] ids, long[] first, long[] second) {
    // The sums could alias the keys, so a loop of addLong would load those for each row.
    long firstHigh = keys[LOW_WORD_KEYS];
    long firstLow = keys[LOW_WORD_KEYS + 1];
    long secondHigh = keys[LOW_WORD_KEYS + 2];
    long secondLow = keys[LOW_WORD_KEYS + 3];
    for (int row = 0; row < first.length; row++) {
      long word = values[ids == null ? row : ids[row]];
      first[row] += multiplyShift(word, firstHigh, firstLow);
      second[row] += multiplyShift(word, secondHigh, secondLow);
    }
  }

  void addInt128(long high, long low, long[] first, long[] second, int row) {
    addWord(low, LOW_WORD_KEYS, first, second, row);
    addWord(high, HIGH_WORD_KEYS, first, second, row);
  }

  void addBytes(byte[] bytes, int start, int length, long[] first, long[] second, int row) {
    if (length > CHUNK_BYTES) {
      addChunks(bytes, start, length, first, second, row);
      return;
    }
    addWord(length, LENGTH_KEYS, first, second, row);
    if (length > BLOCK_BYTES) {
      if (derivedKeyCount < KEY_COUNT) {
        deriveKeys(KEY_COUNT);
      }
      addBlocks(bytes, start, start + length - BLOCK_BYTES, first, second, row);
    } else if (length >= Long.BYTES) {
      long high = LittleEndian.getLong(bytes, start + length - Long.BYTES);
      addInt128(high, LittleEndian.getLong(bytes, start), first, second, row);
    } else {
      addLong(readShortValue(bytes, start, length), first, second, row);
    }
  }

  /**
   * Applies UMAC's NH to each block and to their XOR. Two values then differ in at least two of
   * these, so a plain and a weighted sum of the same products are nearly independent hashes. The
   * block at {@code last} may overlap the one before.
   */
  private void addBlocks(byte[] bytes, int start, int last, long[] first, long[] second, int row) {
    long[] blockKeys = keys;
    long leftParity = LittleEndian.getLong(bytes, last);
    long rightParity = LittleEndian.getLong(bytes, last + Long.BYTES);
    long left = leftParity + blockKeys[LAST_BLOCK_KEYS];
    long right = rightParity + blockKeys[LAST_BLOCK_KEYS + 1];
    long low = left * right;
    long high = Math.unsignedMultiplyHigh(left, right);
    long weightedLow = low;
    long weightedHigh = high;
    for (int position = start, key = BLOCK_KEYS; position < last; position += BLOCK_BYTES) {
      left = LittleEndian.getLong(bytes, position);
      right = LittleEndian.getLong(bytes, position + Long.BYTES);
      leftParity ^= left;
      rightParity ^= right;
      left += blockKeys[key++];
      right += blockKeys[key++];
      low += left * right;
      high += Math.unsignedMultiplyHigh(left, right);
      weightedLow += low;
      weightedHigh += high;
    }
    left = leftParity + blockKeys[PARITY_KEYS];
    right = rightParity + blockKeys[PARITY_KEYS + 1];
    low += left * right;
    high += Math.unsignedMultiplyHigh(left, right);
    first[row] += hashWord(low, LOW_WORD_KEYS) + hashWord(high, HIGH_WORD_KEYS);
    second[row] +=
        hashWord(weightedLow + low, LOW_WORD_KEYS + 2)
            + hashWord(weightedHigh + high, HIGH_WORD_KEYS + 2);
  }

  private void addChunks(
      byte[] bytes, int start, int length, long[] first, long[] second, int row) {
    int chunkCount = Math.ceilDiv(length, CHUNK_BYTES);
    long[] chunkFirst = new long[chunkCount];
    long[] chunkSecond = new long[chunkCount];
    byte[] hashes = new byte[chunkCount * BLOCK_BYTES];
    for (int chunk = 0; chunk < chunkCount; chunk++) {
      int offset = chunk * CHUNK_BYTES;
      int chunkLength = Math.min(CHUNK_BYTES, length - offset);
      addBytes(bytes, start + offset, chunkLength, chunkFirst, chunkSecond, chunk);
      LittleEndian.putLong(hashes, chunk * BLOCK_BYTES, chunkFirst[chunk]);
      LittleEndian.putLong(hashes, chunk * BLOCK_BYTES + Long.BYTES, chunkSecond[chunk]);
    }
    if (nextLevel == null) {
      nextLevel = new UniversalHash(seed + "+");
    }
    nextLevel.addBytes(hashes, 0, hashes.length, first, second, row);
    addWord(length, LONG_LENGTH_KEYS, first, second, row);
  }

  private void addWord(long word, int key, long[] first, long[] second, int row) {
    first[row] += hashWord(word, key);
    second[row] += hashWord(word, key + 2);
  }

  private long hashWord(long word, int key) {
    return multiplyShift(word, keys[key], keys[key + 1]);
  }

  /** Returns the high half of the product with a 128-bit key, modulo 2^128. */
  private static long multiplyShift(long word, long highKey, long lowKey) {
    return word * highKey + Math.unsignedMultiplyHigh(word, lowKey);
  }

  /** Returns a word that differs between all values of one {@code length} below 8. */
  private static long readShortValue(byte[] bytes, int start, int length) {
    if (start <= bytes.length - Long.BYTES) {
      return LittleEndian.getLong(bytes, start) & ((1L << (Byte.SIZE * length)) - 1);
    }
    long word = 0;
    for (int i = 0; i < length; i++) {
      word |= (bytes[start + i] & 0xFFL) << (Byte.SIZE * i);
    }
    return word;
  }
}
