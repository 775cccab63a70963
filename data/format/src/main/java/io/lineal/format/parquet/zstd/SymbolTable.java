package io.lineal.format.parquet.zstd;

/**
 * The finite state entropy code (RFC 8878, section 4.1) of one field of a block's sequences. The
 * decoder goes from state to state, so the encoder starts at the last symbol and looks up the state
 * before each.
 */
final class SymbolTable {
  /** A state has this many bits, and each symbol a probability of a whole number of states. */
  static final int STATE_BITS = 7;

  private static final int STATE_COUNT = 1 << STATE_BITS;
  private static final int MIN_STATE_BITS = 5;
  private static final int SPREAD_STEP = STATE_COUNT / 2 + STATE_COUNT / 8 + 3;
  private static final int MAX_ZERO_RUN = 3;

  /** Of each symbol, up to the last that occurs. */
  private final int[] stateCounts;

  /** By symbol and following state: the symbol's state, the bit count from bit 8, and the bits. */
  private final int[] transitions;

  /** At least two symbols must have a positive count. */
  SymbolTable(int[] counts) {
    stateCounts = distributeStates(counts);
    transitions = new int[stateCounts.length << STATE_BITS];
    int[] symbols = new int[STATE_COUNT];
    for (int symbol = 0, state = 0; symbol < stateCounts.length; symbol++) {
      for (int i = 0; i < stateCounts[symbol]; i++, state = (state + SPREAD_STEP) % STATE_COUNT) {
        symbols[state] = symbol;
      }
    }
    int[] ranks = stateCounts.clone();
    for (int state = 0; state < STATE_COUNT; state++) {
      int rank = ranks[symbols[state]]++;
      int bitCount = STATE_BITS - BitWriter.getHighestBit(rank);
      int firstIndex = (symbols[state] << STATE_BITS) + (rank << bitCount) - STATE_COUNT;
      for (int bits = 0; bits < 1 << bitCount; bits++) {
        transitions[firstIndex + bits] = state | bitCount << Byte.SIZE | bits << Short.SIZE;
      }
    }
  }

  /** Returns a state of the block's last {@code symbol}, which no bits follow. */
  int getLastState(int symbol) {
    return transitions[symbol << STATE_BITS] & 0xFF;
  }

  /**
   * Returns a state of {@code symbol}, and adds the bits that lead from it to {@code nextState}.
   */
  int encodeSymbol(int symbol, int nextState, BitWriter output) {
    int transition = transitions[symbol << STATE_BITS | nextState];
    output.addBits(transition >>> Short.SIZE, (transition >>> Byte.SIZE) & 0xFF);
    return transition & 0xFF;
  }

  /** Returns the end position. */
  int writeDescription(byte[] target, int position) {
    BitWriter output = new BitWriter(target, position);
    output.addBits(STATE_BITS - MIN_STATE_BITS, 4);
    int maxValue = STATE_COUNT + 1;
    for (int symbol = 0; symbol < stateCounts.length; symbol++) {
      // The values up to maxValue do not fill their bits, so the smallest take one bit less.
      int shortBitCount = BitWriter.getHighestBit(maxValue);
      int shortValueCount = (2 << shortBitCount) - 1 - maxValue;
      int value = stateCounts[symbol] + 1;
      output.addBits(
          value < 1 << shortBitCount ? value : value + shortValueCount,
          value < shortValueCount ? shortBitCount : shortBitCount + 1);
      maxValue -= stateCounts[symbol];
      for (int run = MAX_ZERO_RUN; value == 1 && run == MAX_ZERO_RUN; ) {
        for (run = 0; run < MAX_ZERO_RUN && stateCounts[symbol + 1] == 0; run++) {
          symbol++;
        }
        output.addBits(run, 2);
        output.storeBytes();
      }
      output.storeBytes();
    }
    return output.finishBytes();
  }

  /** Gives each symbol that occurs a state, and the others in proportion to the counts. */
  private static int[] distributeStates(int[] counts) {
    long total = 0;
    int freeCount = STATE_COUNT;
    int lastSymbol = 0;
    int commonest = 0;
    for (int symbol = 0; symbol < counts.length; symbol++) {
      if (counts[symbol] > 0) {
        total += counts[symbol];
        freeCount--;
        lastSymbol = symbol;
        commonest = counts[symbol] > counts[commonest] ? symbol : commonest;
      }
    }
    int[] stateCounts = new int[lastSymbol + 1];
    int unusedCount = STATE_COUNT;
    for (int symbol = 0; symbol <= lastSymbol; symbol++) {
      stateCounts[symbol] =
          counts[symbol] == 0 ? 0 : 1 + (int) ((long) counts[symbol] * freeCount / total);
      unusedCount -= stateCounts[symbol];
    }
    stateCounts[commonest] += unusedCount;
    return stateCounts;
  }
}
