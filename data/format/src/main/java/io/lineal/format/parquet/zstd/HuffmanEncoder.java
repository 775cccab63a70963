package io.lineal.format.parquet.zstd;

import static io.lineal.format.parquet.zstd.HuffmanCode.SYMBOL_COUNT;

import io.lineal.core.codec.LittleEndian;
import java.util.Arrays;

/** Writes Huffman streams, with one table lookup for two symbols and one store for eight. */
final class HuffmanEncoder {
  /** The result of a stream with a symbol that has no code. */
  static final int MISSING_SYMBOL = -1;

  /** An entry has a length in its low bits, this flag, and then the two codes. */
  private static final int PRESENT = 1 << 7;

  private static final int CODE_SHIFT = 10;

  /** Selects the total length and the number of flags from the sum of four entries. */
  private static final int SUM_MASK = (1 << CODE_SHIFT) - 1;

  /** A store leaves up to 7 bits of the word in use. */
  private static final int MAX_GROUP_BITS = 56;

  /** By two adjacent bytes in little-endian order; 0 if either has no code. */
  private final int[] pairs = new int[SYMBOL_COUNT * SYMBOL_COUNT];

  private final int[] codes = new int[SYMBOL_COUNT];
  private final int[] lengths = new int[SYMBOL_COUNT];

  /** Of each symbol: all bits if it has a code, or none. */
  private final int[] masks = new int[SYMBOL_COUNT];

  void setCode(HuffmanCode code) {
    for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
      if (lengths[symbol] > 0 && code.getLength(symbol) == 0) {
        Arrays.fill(pairs, symbol * SYMBOL_COUNT, (symbol + 1) * SYMBOL_COUNT, 0);
      }
      codes[symbol] = code.getCode(symbol);
      lengths[symbol] = code.getLength(symbol);
      masks[symbol] = lengths[symbol] > 0 ? -1 : 0;
    }
    int[] row = new int[SYMBOL_COUNT];
    for (int second = 0; second < SYMBOL_COUNT; second++) {
      if (lengths[second] > 0) {
        computeRow(codes[second], lengths[second], row);
        System.arraycopy(row, 0, pairs, second * SYMBOL_COUNT, SYMBOL_COUNT);
      }
    }
  }

  /** The compiler vectorizes this loop, because all its arrays have the same index. */
  private void computeRow(int secondCode, int secondLength, int[] row) {
    int base = secondCode << CODE_SHIFT | PRESENT | secondLength;
    int shift = CODE_SHIFT + secondLength;
    for (int first = 0; first < row.length; first++) {
      row[first] = ((codes[first] << shift) + lengths[first] + base) & masks[first];
    }
  }

  /**
   * Encodes {@code symbols[start .. end)}; returns the end position, or {@link #MISSING_SYMBOL}.
   */
  int writeStream(byte[] symbols, int start, int end, byte[] target, int position) {
    int[] table = pairs;
    // The compiler omits the range check of an index that is masked with the length.
    int mask = table.length - 1;
    long bits = 0;
    int bitCount = 0;
    int output = position;
    int index = end;
    while (index >= start + Long.BYTES && mask > 0) {
      long word = LittleEndian.getLong(symbols, index - Long.BYTES);
      int first = table[(int) word & mask];
      int second = table[(int) (word >>> 16) & mask];
      int third = table[(int) (word >>> 32) & mask];
      int fourth = table[(int) (word >>> 48) & mask];
      int length = ((first + second + third + fourth) & SUM_MASK) - 4 * PRESENT;
      // A shift uses the low 6 bits of an entry, which are its length.
      long group = (long) (third >>> CODE_SHIFT) << fourth | fourth >>> CODE_SHIFT;
      if (length >= 0 && length <= MAX_GROUP_BITS) {
        long head = (long) (first >>> CODE_SHIFT) << second | second >>> CODE_SHIFT;
        group |= head << (third + fourth);
        index -= Long.BYTES;
      } else if (length < 0) {
        return MISSING_SYMBOL;
      } else {
        length = (third + fourth) & (PRESENT - 1);
        index -= Integer.BYTES;
      }
      bits |= group << bitCount;
      bitCount += length;
      LittleEndian.putLong(target, output, bits);
      output += bitCount >>> 3;
      bits >>>= bitCount & ~7;
      bitCount &= 7;
    }
    return writeRest(symbols, start, index, bits, bitCount, target, output);
  }

  /** Writes the pending bits, the last few symbols and the set bit at which the decoder starts. */
  private int writeRest(
      byte[] symbols,
      int start,
      int end,
      long pendingBits,
      int pendingCount,
      byte[] target,
      int position) {
    long bits = pendingBits;
    int bitCount = pendingCount;
    int output = position;
    for (int index = end - 1; index >= start; index--) {
      int symbol = symbols[index] & 0xFF;
      if (lengths[symbol] == 0) {
        return MISSING_SYMBOL;
      }
      bits |= (long) codes[symbol] << bitCount;
      for (bitCount += lengths[symbol]; bitCount >= Byte.SIZE; bitCount -= Byte.SIZE) {
        target[output++] = (byte) bits;
        bits >>>= Byte.SIZE;
      }
    }
    target[output] = (byte) (bits | 1L << bitCount);
    return output + 1;
  }
}
