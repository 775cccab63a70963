package io.lineal.shuffle.encoding;

import io.lineal.core.codec.LittleEndian;
import java.util.Arrays;
import java.util.List;

/** Compresses strings with a {@link SymbolTable} by greedy matching. Immutable. */
final class SymbolEncoder {
  static final int HASH_SLOT_COUNT = 1024;

  /** Symbols of at least this length are found by the hash of this many leading bytes. */
  static final int HASHED_LENGTH = 3;

  /** A match holds the number of input bytes that it covers above its 8-bit code. */
  private static final char NO_MATCH = 1 << Byte.SIZE | SymbolTable.ESCAPE_CODE;

  private static final int ONE_BYTE_START = 1 << 16;

  private final SymbolTable table;
  private final int prefixSymbolCount;

  /** Five words per prefix symbol: its two words, their masks and its length. */
  private final long[] prefixWords;

  /** Four words per slot: the symbol's two words and their masks. */
  private final long[] hashedWords = new long[4 * HASH_SLOT_COUNT];

  private final char[] hashedMatches = new char[HASH_SLOT_COUNT];

  /** Indexed by the next two bytes or, from ONE_BYTE_START, by the last byte of a string. */
  private final char[] shortMatches = new char[ONE_BYTE_START + 256];

  /**
   * No two hashed symbols of {@code table} may have the same {@link #getHashSlot slot}.
   *
   * @param prefixSymbolCount the number of leading codes that spell the usual prefix of a string,
   *     and are tried only there
   */
  SymbolEncoder(SymbolTable table, int prefixSymbolCount) {
    this.table = table;
    this.prefixSymbolCount = prefixSymbolCount;
    prefixWords = new long[5 * prefixSymbolCount];
    for (int code = 0; code < prefixSymbolCount; code++) {
      storeWords(table.getSymbols().get(code), prefixWords, 5 * code);
      prefixWords[5 * code + 4] = table.getSymbols().get(code).length();
    }
    for (int slot = 0; slot < HASH_SLOT_COUNT; slot++) {
      hashedWords[4 * slot] = -1;
    }
    Arrays.fill(shortMatches, ONE_BYTE_START, shortMatches.length, NO_MATCH);
    addSymbols(1, 1);
    for (int start = 0; start < ONE_BYTE_START; start += 256) {
      System.arraycopy(shortMatches, ONE_BYTE_START, shortMatches, start, 256);
    }
    addSymbols(2, Symbol.MAX_LENGTH);
  }

  static int getHashSlot(long word) {
    return ((int) word * 0x3779B100) >>> 22;
  }

  List<Symbol> getPrefix() {
    return table.getSymbols().subList(0, prefixSymbolCount);
  }

  SymbolTable getTable() {
    return table;
  }

  /**
   * Writes at most {@code 2 * (end - start)} bytes, and returns the offset after the last. The
   * source must have {@link Symbol#MAX_LENGTH} readable bytes after {@code end}.
   */
  int encodeString(byte[] source, int start, int end, byte[] target, int targetOffset) {
    int position = start;
    int code = 0;
    // Unlike a lookup, this comparison does not wait for the previous symbol's.
    for (int i = 0; i < prefixWords.length; i += 5) {
      if (prefixWords[i + 4] > end - position
          || (LittleEndian.getLong(source, position) & prefixWords[i + 1]) != prefixWords[i]
          || (LittleEndian.getLong(source, position + Long.BYTES) & prefixWords[i + 3])
              != prefixWords[i + 2]) {
        break;
      }
      target[targetOffset + code] = (byte) code;
      position += (int) prefixWords[i + 4];
      code++;
    }
    return encodeSymbols(source, position, end, target, targetOffset + code);
  }

  private int encodeSymbols(byte[] source, int start, int end, byte[] target, int targetOffset) {
    long[] words = hashedWords;
    int position = start;
    int output = targetOffset;
    while (position < end) {
      long low = LittleEndian.getLong(source, position);
      int slot = getHashSlot(low);
      int match = hashedMatches[slot];
      if ((low & words[4 * slot + 1]) != words[4 * slot]
          || (LittleEndian.getLong(source, position + Long.BYTES) & words[4 * slot + 3])
              != words[4 * slot + 2]
          || match >>> Byte.SIZE > end - position) {
        match =
            shortMatches[
                end - position > 1 ? (int) low & 0xFFFF : ONE_BYTE_START + ((int) low & 0xFF)];
      }
      target[output++] = (byte) match;
      if (match == NO_MATCH) {
        target[output++] = (byte) low;
      }
      position += match >>> Byte.SIZE;
    }
    return output;
  }

  private static void storeWords(Symbol symbol, long[] target, int offset) {
    target[offset] = symbol.low();
    target[offset + 1] = symbol.getMask(0);
    target[offset + 2] = symbol.high();
    target[offset + 3] = symbol.getMask(Long.BYTES);
  }

  private void addSymbols(int minLength, int maxLength) {
    for (int code = prefixSymbolCount; code < table.getSymbols().size(); code++) {
      Symbol symbol = table.getSymbols().get(code);
      if (symbol.length() >= minLength && symbol.length() <= maxLength) {
        addSymbol(symbol, (char) (symbol.length() << Byte.SIZE | code));
      }
    }
  }

  private void addSymbol(Symbol symbol, char match) {
    switch (symbol.length()) {
      case 1 -> shortMatches[ONE_BYTE_START + (int) symbol.low()] = match;
      case 2 -> shortMatches[(int) symbol.low()] = match;
      default -> {
        int slot = getHashSlot(symbol.low());
        storeWords(symbol, hashedWords, 4 * slot);
        hashedMatches[slot] = match;
      }
    }
  }
}
