package io.lineal.shuffle.format.encoding;

import java.util.Arrays;

/**
 * A piece of a {@link StringPattern}, with the conversions of a block's words. A word is big-endian
 * text, so the constant leading digits of a counter become high bits, which bit packing removes.
 *
 * <p>Arithmetic is kept in loops of its own, because the compiler vectorizes only those. That is
 * over four times as fast as one loop per part (journal/shuffle-vector-loops.md).
 */
sealed interface PatternPart {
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
    Text appendText(Text next) {
      int shift = Byte.SIZE * length;
      return new Text(
          length + next.length,
          isOptional,
          constantBits | next.constantBits >>> shift,
          variableBits | next.variableBits >>> shift,
          letterOffsets | next.letterOffsets >>> shift);
    }

    int getBitCount() {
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
      if (variableBits == 0) {
        Arrays.fill(block.words, 0, block.count, constantBits);
      } else {
        expandWords(field, offset, shift, block.words, block.count);
        restoreLetters(block.words, block.count);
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
   * four bits per digit. They are inverted, so that none is zero and the field also gives the
   * length.
   */
  record Digits(int wordCount) implements PatternPart {
    private static final long DIGIT_BITS = 0x0F * LOWEST_BITS;
    private static final int BITS_PER_DIGIT = 4;

    /**
     * Appends the leading digits of each word to its field, and moves its position past them.
     *
     * @param textOffset the distance of each word from its position
     */
    static void packWords(StringBlock block, int textOffset, long[] field, int offset) {
      long[] words = block.words;
      int[] positions = block.positions;
      int[] ends = block.ends;
      for (int i = 0; i < block.count; i++) {
        int length =
            Math.min(countDigits(words[i]), Math.max(0, ends[i] - positions[i] - textOffset));
        int bitCount = BITS_PER_DIGIT * length;
        field[offset + i] =
            field[offset + i] << bitCount
                | Long.compress(~words[i], DIGIT_BITS) >>> (Integer.SIZE - bitCount);
        positions[i] += length;
      }
    }

    /** Sets each word to the digits from {@code 8 * wordIndex}, followed by zero bytes. */
    static void unpackWords(long[] field, int offset, int wordIndex, StringBlock block) {
      expandWords(field, offset, Integer.SIZE * (1 - wordIndex), block.words, block.count);
      convertToText(block.words, block.count);
    }

    /** Adds the digit count of {@code field[offset + i]} to {@code sums[sumOffset + i]}. */
    static void addLengths(long[] field, int offset, int[] sums, int sumOffset, int count) {
      for (int i = 0; i < count; i++) {
        sums[sumOffset + i] += (Long.SIZE + 3 - Long.numberOfLeadingZeros(field[offset + i])) >>> 2;
      }
    }

    private static int countDigits(long text) {
      long values = text ^ '0' * LOWEST_BITS;
      long nonDigits = ((values & 0x7F * LOWEST_BITS) + 0x76 * LOWEST_BITS) | values;
      return Long.numberOfLeadingZeros(nonDigits & 0x80 * LOWEST_BITS) >>> 3;
    }

    private static void expandWords(long[] field, int offset, int shift, long[] words, int count) {
      for (int i = 0; i < count; i++) {
        long digits = field[offset + i];
        long leftAligned = digits << (Long.numberOfLeadingZeros(digits) & -BITS_PER_DIGIT);
        words[i] = Long.expand(leftAligned >>> shift, DIGIT_BITS);
      }
    }

    private static void convertToText(long[] words, int count) {
      for (int i = 0; i < count; i++) {
        long isDigit = (words[i] + 0x3F * LOWEST_BITS) & 0x40 * LOWEST_BITS;
        words[i] ^= isDigit - (isDigit >>> 6);
      }
    }
  }
}
