package io.lineal.core.pattern;

import java.util.Arrays;

/**
 * A piece of a {@link StringPattern}, with the conversions of a block's words. A word is big-endian
 * text, so the constant leading digits of a counter become high bits, which bit packing removes.
 *
 * <p>Arithmetic is kept in loops of its own, because the compiler vectorizes only those. That is
 * over four times as fast as one loop per part (journal/shuffle-vector-loops.md).
 */
public sealed interface PatternPart {
  long LOWEST_BITS = 0x0101010101010101L;

  /**
   * Up to eight bytes, of which only {@code variableBits} differ between strings.
   *
   * @param isOptional whether a string may end before the part does
   * @param letterOffsets for each hexadecimal position, what is subtracted from a letter so that it
   *     follows '9'. The digit then has four variable bits
   */
  record Text(
      int length, boolean isOptional, long constantBits, long variableBits, long letterOffsets)
      implements PatternPart {
    /** Returns this part followed by {@code next}. Together they have at most eight bytes. */
    public Text appendText(Text next) {
      int shift = Byte.SIZE * length;
      return new Text(
          length + next.length,
          isOptional,
          constantBits | next.constantBits >>> shift,
          variableBits | next.variableBits >>> shift,
          letterOffsets | next.letterOffsets >>> shift);
    }

    public int getBitCount() {
      return Long.bitCount(variableBits);
    }

    /**
     * Adds the variable bits of each word to its field, and to its difference the bits that {@link
     * #unpackWords} would not restore.
     */
    void packWords(StringBlock block, long[] field, int offset, int shift) {
      foldLetters(block.words, block.differences, block.count);
      if (variableBits != 0) {
        compressWords(block.words, block.count, field, offset, shift);
      }
    }

    void unpackWords(long[] field, int offset, int shift, StringBlock block) {
      unpackWords(field, offset, shift, block.words, block.count);
    }

    void unpackWords(long[] field, int offset, int shift, long[] words, int count) {
      if (variableBits == 0) {
        Arrays.fill(words, 0, count, constantBits);
      } else {
        expandWords(field, offset, shift, words, count);
        restoreLetters(words, count);
      }
    }

    private void foldLetters(long[] words, long[] differences, int count) {
      long mask = StringBlock.getLeadingMask(length);
      long constant = constantBits;
      long variable = variableBits;
      long offsets = letterOffsets;
      for (int i = 0; i < count; i++) {
        long text = words[i] & mask;
        long folded = text - selectOffsets(text, offsets);
        words[i] = folded;
        differences[i] |= restoreText((folded & variable) | constant, offsets) ^ text;
      }
    }

    private void restoreLetters(long[] words, int count) {
      long constant = constantBits;
      long offsets = letterOffsets;
      for (int i = 0; i < count; i++) {
        words[i] = restoreText(words[i] | constant, offsets);
      }
    }

    private void compressWords(long[] words, int count, long[] field, int offset, int shift) {
      long variable = variableBits;
      for (int i = 0; i < count; i++) {
        field[offset + i] |= Long.compress(words[i], variable) << shift;
      }
    }

    private void expandWords(long[] field, int offset, int shift, long[] words, int count) {
      long variable = variableBits;
      for (int i = 0; i < count; i++) {
        words[i] = Long.expand(field[offset + i] >>> shift, variable);
      }
    }

    private static long restoreText(long folded, long offsets) {
      return folded + selectOffsets((folded & (0x3F * LOWEST_BITS)) + 6 * LOWEST_BITS, offsets);
    }

    /** Keeps the offsets of the bytes in which bit 6 of {@code flags} is set. */
    private static long selectOffsets(long flags, long offsets) {
      long bits = flags & (0x40 * LOWEST_BITS);
      return (bits - (bits >>> 6)) & offsets;
    }
  }

  /**
   * Any number of decimal digits that fit in {@code wordCount} words, one or two. Its field has
   * four bits per digit, the first digit lowest, because C2 does not vectorize a shift by a length.
   * The digits are inverted, so that none is zero and the field also gives the length.
   */
  record Digits(int wordCount) implements PatternPart {
    private static final int BITS_PER_DIGIT = 4;
    private static final long BYTE_PAIRS = 0x00FF00FF00FF00FFL;
    private static final long BYTE_QUADS = 0x0000FFFF0000FFFFL;
    private static final long LOW_HALF = 0xFFFFFFFFL;

    /**
     * Adds the leading digits of each word to its field, and moves its position past them.
     *
     * @param textOffset the distance of each word from its position
     */
    static void packWords(
        StringBlock block, int textOffset, int wordIndex, long[] field, int offset) {
      long[] words = block.words;
      keepLeadingDigits(words, block.count);
      joinDigits(words, block.count);
      int[] positions = block.positions;
      int[] ends = block.ends;
      for (int i = 0; i < block.count; i++) {
        long digits = words[i];
        int length = countDigits(digits);
        int maxLength = ends[i] - positions[i] - textOffset;
        if (length > maxLength) {
          length = Math.max(maxLength, 0);
          digits &= ~(-1L << (BITS_PER_DIGIT * length));
        }
        field[offset + i] |= digits << (Integer.SIZE * wordIndex);
        positions[i] += length;
      }
    }

    /** Sets each word to the digits from {@code 8 * wordIndex}, followed by zero bytes. */
    static void unpackWords(long[] field, int offset, int wordIndex, StringBlock block) {
      System.arraycopy(field, offset, block.words, 0, block.count);
      spreadDigits(block.words, block.count, Integer.SIZE * wordIndex);
      convertToText(block.words, block.count);
    }

    /** Adds the digit count of {@code field[offset + i]} to {@code sums[sumOffset + i]}. */
    static void addLengths(long[] field, int offset, int[] sums, int sumOffset, int count) {
      for (int i = 0; i < count; i++) {
        sums[sumOffset + i] += countDigits(field[offset + i]);
      }
    }

    private static int countDigits(long digits) {
      return (Long.SIZE + 3 - Long.numberOfLeadingZeros(digits)) >>> 2;
    }

    /** Leaves one inverted digit per byte, in little-endian order. */
    private static void keepLeadingDigits(long[] words, int count) {
      for (int i = 0; i < count; i++) {
        long values = Long.reverseBytes(words[i]) ^ ('0' * LOWEST_BITS);
        // A carry changes only bytes after the first that is no digit.
        long otherFlags = ((values + 0x76 * LOWEST_BITS) | values) & (LOWEST_BITS << 7);
        long digitFlags = (otherFlags - 1) & ~otherFlags & (LOWEST_BITS << 7);
        words[i] = ~values & ((digitFlags >>> 3) - (digitFlags >>> 7));
      }
    }

    private static void joinDigits(long[] words, int count) {
      for (int i = 0; i < count; i++) {
        long pairs = (words[i] | words[i] >>> 4) & BYTE_PAIRS;
        long quads = (pairs | pairs >>> 8) & BYTE_QUADS;
        words[i] = (quads | quads >>> 16) & LOW_HALF;
      }
    }

    private static void spreadDigits(long[] words, int count, int shift) {
      for (int i = 0; i < count; i++) {
        long digits = (words[i] >>> shift) & LOW_HALF;
        long quads = (digits | digits << 16) & BYTE_QUADS;
        long pairs = (quads | quads << 8) & BYTE_PAIRS;
        words[i] = (pairs | pairs << 4) & (0x0F * LOWEST_BITS);
      }
    }

    private static void convertToText(long[] words, int count) {
      for (int i = 0; i < count; i++) {
        long digitFlags = (words[i] + 0x3F * LOWEST_BITS) & (0x40 * LOWEST_BITS);
        words[i] = Long.reverseBytes(words[i] ^ (digitFlags - (digitFlags >>> 6)));
      }
    }
  }
}
