package io.lineal.shuffle.format.encoding;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.LittleEndian;
import java.util.Arrays;

/**
 * Replaces the fields of a string that occurs earlier in its page by a reference. The rows of one
 * key share a partition, so a key of 16 bytes with two rows in a run takes 17 bytes instead of 32.
 *
 * <p>The references are the number of distinct strings, their own length in bytes, and a bit
 * stream: 0 for the next distinct string, or 1 and the index of an earlier one.
 */
final class RepeatEncoder {
  /** The search takes about as long as sending two bits per row. */
  private static final int MIN_SAVED_BITS_PER_ROW = 4;

  /** A small page often lacks repeats by chance, so pages are skipped only after more failures. */
  private static final int TOLERATED_FAILURE_COUNT = 2;

  private static final int MAX_SKIPPED_PAGE_COUNT = 32;
  private static final int SLOTS_PER_ROW = 4;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Each consecutive failure skips one more page, so that unique strings are rarely searched. */
  private int failureCount;

  private int remainingSkipCount;

  static int getIndexWidth(int distinctCount) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(distinctCount - 1);
  }

  /**
   * Writes the references of the rows {@code start .. start + count)}, and moves the fields of the
   * distinct ones to {@code start}. Returns their number. If that is {@code count}, the references
   * are omitted and only that number is written.
   *
   * @param scratch has at least {@code count} elements
   */
  int writeReferences(
      long[][] fields, int start, int count, BucketOrder order, long[] scratch, ByteWriter output) {
    if (count > 1 && --remainingSkipCount < 0) {
      int[] earlierRows = order.getScratchInts(0, count);
      findCandidates(fields, start, count, order, scratch, earlierRows);
      int repeatCount = confirmCandidates(fields, start, count, scratch, earlierRows);
      if (repaysReferences(fields, start, count, repeatCount)) {
        int distinctCount = count - repeatCount;
        output.writeVarLong(distinctCount);
        int[] distinctRows = order.getScratchInts(1, count);
        writeBits(earlierRows, count, distinctCount, distinctRows, output);
        for (long[] field : fields) {
          keepRows(field, start, distinctRows, distinctCount);
        }
        failureCount = 0;
        return distinctCount;
      }
      remainingSkipCount =
          Math.min(++failureCount - TOLERATED_FAILURE_COUNT, MAX_SKIPPED_PAGE_COUNT);
    }
    output.writeVarLong(count);
    return count;
  }

  /**
   * Finds the latest earlier row with each row's hash slot, or row 0. A collision loses a repeat.
   */
  private static void findCandidates(
      long[][] fields, int start, int count, BucketOrder order, long[] hashes, int[] candidates) {
    Arrays.fill(hashes, 0, count, 0);
    for (long[] field : fields) {
      for (int i = 0; i < count; i++) {
        hashes[i] = (hashes[i] + field[start + i]) * HASH_MULTIPLIER;
      }
    }
    int slotBits = getIndexWidth(SLOTS_PER_ROW * count);
    int[] slots = order.getScratchInts(1, 1 << slotBits);
    Arrays.fill(slots, 0, 1 << slotBits, 0);
    for (int i = 0; i < count; i++) {
      int slot = (int) (hashes[i] >>> -slotBits);
      candidates[i] = slots[slot];
      slots[slot] = i;
    }
  }

  /** Replaces each candidate that differs from its row by that row. Returns the others' count. */
  private static int confirmCandidates(
      long[][] fields, int start, int count, long[] differences, int[] candidates) {
    Arrays.fill(differences, 0, count, 0);
    for (long[] field : fields) {
      for (int i = 1; i < count; i++) {
        differences[i] |= field[start + i] ^ field[start + candidates[i]];
      }
    }
    int repeatCount = 0;
    for (int i = 1; i < count; i++) {
      int distinctMask = (int) ((differences[i] | -differences[i]) >> 63);
      candidates[i] ^= (candidates[i] ^ i) & distinctMask;
      repeatCount += 1 + distinctMask;
    }
    return repeatCount;
  }

  private static boolean repaysReferences(long[][] fields, int start, int count, int repeatCount) {
    int valueBits = 0;
    for (long[] field : fields) {
      long first = field[start];
      long varyingBits = 0;
      for (int i = start; i < start + count; i++) {
        varyingBits |= field[i] ^ first;
      }
      valueBits += Long.SIZE - Long.numberOfLeadingZeros(varyingBits);
    }
    return (long) repeatCount * (valueBits - getIndexWidth(count - repeatCount))
        >= (1L + MIN_SAVED_BITS_PER_ROW) * count;
  }

  /** Also replaces {@code earlierRows} by the index of each row's distinct string. */
  private static void writeBits(
      int[] earlierRows, int count, int distinctCount, int[] distinctRows, ByteWriter output) {
    int width = getIndexWidth(distinctCount);
    int length = Math.ceilDiv(count + (count - distinctCount) * width, Byte.SIZE);
    output.writeVarLong(length);
    int position = output.allocateBytes(length);
    byte[] target = output.getBytes();
    long pending = 0;
    int pendingBits = 0;
    int nextIndex = 0;
    for (int i = 0; i < count; i++) {
      int earlierRow = earlierRows[i];
      int repeatMask = (earlierRow - i) >> 31;
      earlierRows[i] = nextIndex;
      int index = earlierRows[earlierRow];
      earlierRows[i] = index;
      distinctRows[nextIndex] = i;
      nextIndex += 1 + repeatMask;
      pending |= (long) ((index << 1 | 1) & repeatMask) << pendingBits;
      pendingBits += 1 + (width & repeatMask);
      LittleEndian.putLong(target, position, pending);
      position += pendingBits >>> 3;
      pending >>>= pendingBits & ~7;
      pendingBits &= 7;
    }
    LittleEndian.putLong(target, position, pending);
  }

  private static void keepRows(long[] field, int start, int[] rows, int count) {
    for (int i = 0; i < count; i++) {
      field[start + i] = field[start + rows[i]];
    }
  }
}
