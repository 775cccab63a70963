package io.lineal.format.parquet.zstd;

import static io.lineal.format.parquet.zstd.SymbolTable.STATE_BITS;

/** Writes the sequences of a block of fixed-width records (RFC 8878, section 3.1.1.3.2). */
final class SequencesSection {
  /** The offset value that repeats the last offset, in a sequence with literals. */
  static final int REPEATED_OFFSET = 1;

  /** Any other offset value is the offset plus this. */
  static final int OFFSET_BIAS = 3;

  /** The modes of the literal lengths, the offsets and the match lengths. */
  private static final byte ONE_SYMBOL_MODES = 0b01010100;

  private static final byte ONE_LITERAL_LENGTH_MODES = 0b01101000;

  /** The first length of each code with extra bits; each shorter length has a code of its own. */
  private static final int[] LITERAL_BASELINES = {16, 18, 20, 22, 24, 28, 32, 40, 48, 64, 128};

  private static final int[] MATCH_BASELINES = {
    35, 37, 39, 41, 43, 47, 51, 59, 67, 83, 99, 131, 259
  };

  static final int MIN_MATCH_BYTES = 3;

  private static final int MAX_SYMBOL_COUNT = 64;

  private record Code(int symbol, int extraBits, int extraBitCount) {
    static Code encodeLength(int length, int minLength, int[] baselines) {
      Code code = new Code(length - minLength, 0, 0);
      for (int i = 0; length >= baselines[i]; i++) {
        code =
            new Code(
                baselines[0] - minLength + i,
                length - baselines[i],
                BitWriter.getHighestBit(baselines[i + 1] - baselines[i]));
      }
      return code;
    }
  }

  private SequencesSection() {}

  /**
   * Writes {@code count} equal sequences, whose {@code matchLength} has no extra bits. Returns the
   * end position.
   */
  static int writeEqual(
      int count, int literalLength, int matchLength, int offsetValue, byte[] target, int position) {
    int end = writeCount(count, target, position);
    if (count == 0) {
      return end;
    }
    Code literals = Code.encodeLength(literalLength, 0, LITERAL_BASELINES);
    int offsetSymbol = BitWriter.getHighestBit(offsetValue);
    target[end++] = ONE_SYMBOL_MODES;
    target[end++] = (byte) literals.symbol();
    target[end++] = (byte) offsetSymbol;
    target[end++] = (byte) (matchLength - MIN_MATCH_BYTES);
    long extraBits =
        literals.extraBits()
            | (long) (offsetValue - (1 << offsetSymbol)) << literals.extraBitCount();
    int extraBitCount = literals.extraBitCount() + offsetSymbol;
    BitWriter output = new BitWriter(target, end);
    for (int i = 0; i < count && extraBitCount > 0; i++) {
      output.addBits(extraBits, extraBitCount);
      output.storeBytes();
    }
    return finishStream(output);
  }

  /**
   * Writes sequences with one literal length, and returns the end position. The match of the first
   * and of those with {@link #REPEATED_OFFSET} has {@code shortLength}, and that of the others
   * {@code longLength}. At least one must be long, and one must repeat its offset.
   */
  static int writeMixed(
      int[] offsetValues,
      int count,
      int literalLength,
      int shortLength,
      int longLength,
      byte[] target,
      int position) {
    Code literals = Code.encodeLength(literalLength, 0, LITERAL_BASELINES);
    Code[] matches = {
      Code.encodeLength(shortLength, MIN_MATCH_BYTES, MATCH_BASELINES),
      Code.encodeLength(longLength, MIN_MATCH_BYTES, MATCH_BASELINES)
    };
    int[] offsetCounts = new int[MAX_SYMBOL_COUNT];
    for (int i = 0; i < count; i++) {
      offsetCounts[BitWriter.getHighestBit(offsetValues[i])]++;
    }
    int[] matchCounts = new int[MAX_SYMBOL_COUNT];
    matchCounts[matches[0].symbol()] = offsetCounts[0] + 1;
    matchCounts[matches[1].symbol()] = count - offsetCounts[0] - 1;
    SymbolTable offsetTable = new SymbolTable(offsetCounts);
    SymbolTable matchTable = new SymbolTable(matchCounts);

    int end = writeCount(count, target, position);
    target[end++] = ONE_LITERAL_LENGTH_MODES;
    target[end++] = (byte) literals.symbol();
    end = matchTable.writeDescription(target, offsetTable.writeDescription(target, end));
    BitWriter output = new BitWriter(target, end);
    int offsetState = 0;
    int matchState = 0;
    for (int i = count - 1; i >= 0; i--) {
      int offsetSymbol = BitWriter.getHighestBit(offsetValues[i]);
      Code match = matches[Math.min(Math.min(offsetSymbol, i), 1)];
      if (i == count - 1) {
        offsetState = offsetTable.getLastState(offsetSymbol);
        matchState = matchTable.getLastState(match.symbol());
      } else {
        offsetState = offsetTable.encodeSymbol(offsetSymbol, offsetState, output);
        matchState = matchTable.encodeSymbol(match.symbol(), matchState, output);
      }
      output.addBits(literals.extraBits(), literals.extraBitCount());
      output.addBits(match.extraBits(), match.extraBitCount());
      output.addBits(offsetValues[i] - (1L << offsetSymbol), offsetSymbol);
      output.storeBytes();
    }
    output.addBits(matchState, STATE_BITS);
    output.addBits(offsetState, STATE_BITS);
    return finishStream(output);
  }

  private static int writeCount(int count, byte[] target, int position) {
    int end = position;
    if (count >= 0x80) {
      target[end++] = (byte) (0x80 + (count >>> Byte.SIZE));
    }
    target[end++] = (byte) count;
    return end;
  }

  /** The decoder reads backward from the last set bit. */
  private static int finishStream(BitWriter output) {
    output.addBits(1, 1);
    return output.finishBytes();
  }
}
