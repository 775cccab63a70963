package io.lineal.format.parquet.zstd;

import static io.lineal.format.parquet.zstd.SequencesSection.OFFSET_BIAS;
import static io.lineal.format.parquet.zstd.SequencesSection.REPEATED_OFFSET;

import io.lineal.core.codec.LittleEndian;
import java.util.Arrays;

/**
 * Finds the records of a page that equal an earlier one, such as the ids of frequent visitors. Such
 * a record extends the match of the record before it. The following records repeat that offset,
 * which is valid because all records end with the same bytes. Not thread-safe.
 */
final class RepeatedRecords {
  /** The two words that are hashed. A shorter value would barely repay its offset. */
  static final int MIN_LITERAL_BYTES = 2 * Long.BYTES;

  private static final int SLOT_BITS = 15;

  /** A slot has a record's position in these low bits, and more bits of its hash above them. */
  private static final int POSITION_MASK = FixedWidthCompressor.MAX_PAGE_BYTES - 1;

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final int[] slots = new int[1 << SLOT_BITS];
  private final int[] offsetValues = new int[FixedWidthCompressor.MAX_BLOCK_RECORD_COUNT];

  /** Forgets all records. No record is at position 0, which marks an empty slot. */
  void clear() {
    Arrays.fill(slots, 0);
  }

  /** Returns the result of {@link #findSequences} for {@link SequencesSection#writeMixed}. */
  int[] getOffsetValues() {
    return offsetValues;
  }

  /**
   * Copies the first {@code literalLength} bytes of each unmatched record to {@code literals}, and
   * returns their number. The rest of each record since {@link #clear} must equal that of the
   * record before it.
   */
  int findSequences(
      byte[] page, int start, int width, int count, int literalLength, byte[] literals) {
    int sequenceCount = 0;
    boolean canExtendMatch = false;
    for (int position = start, end = start + count * width; position < end; position += width) {
      long hash =
          (LittleEndian.getLong(page, position) * MULTIPLIER
                  + LittleEndian.getLong(page, position + literalLength - Long.BYTES))
              * MULTIPLIER;
      int slot = (int) (hash >>> -SLOT_BITS);
      int tag = (int) (hash >>> Short.SIZE) & ~POSITION_MASK;
      int earlier = slots[slot] ^ tag;
      slots[slot] = tag | position;
      if (Integer.compareUnsigned(earlier - 1, POSITION_MASK) < 0
          && canExtendMatch
          && Arrays.equals(
              page, earlier, earlier + literalLength, page, position, position + literalLength)) {
        offsetValues[sequenceCount - 1] = position - earlier + OFFSET_BIAS;
        canExtendMatch = false;
      } else {
        System.arraycopy(page, position, literals, sequenceCount * literalLength, literalLength);
        // The first sequence states the offset of the shared bytes, so it is not extended.
        canExtendMatch = sequenceCount > 0;
        offsetValues[sequenceCount++] = REPEATED_OFFSET;
      }
    }
    offsetValues[0] = width + OFFSET_BIAS;
    return sequenceCount;
  }
}
