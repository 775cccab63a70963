package io.lineal.shuffle.encoding;

import io.lineal.core.codec.LittleEndian;
import io.lineal.shuffle.encoding.SymbolTable.Symbol;
import java.util.Arrays;

/** Compresses strings with a {@link SymbolTable} by greedy matching. Immutable. */
final class SymbolEncoder {
  static final int HASH_SLOT_COUNT = 1024;

  /** Symbols of at least this length are found by the hash of this many leading bytes. */
  static final int HASHED_LENGTH = 3;

  /** A match holds the number of input bytes that it covers above its 8-bit code. */
  private static final char NO_MATCH = (1 << Byte.SIZE) | SymbolTable.ESCAPE_CODE;

  private final SymbolTable table;
  private final long[] hashedBits = new long[HASH_SLOT_COUNT];
  private final long[] hashedMasks = new long[HASH_SLOT_COUNT];
  private final char[] hashedMatches = new char[HASH_SLOT_COUNT];
  private final char[] twoByteMatches = new char[1 << 16];
  private final char[] oneByteMatches = new char[1 << 8];

  /** No two hashed symbols of {@code table} may have the same {@link #getHashSlot slot}. */
  SymbolEncoder(SymbolTable table) {
    this.table = table;
    Arrays.fill(hashedBits, -1L);
    Arrays.fill(oneByteMatches, NO_MATCH);
    addSymbols(1, 1);
    for (int start = 0; start < twoByteMatches.length; start += oneByteMatches.length) {
      System.arraycopy(oneByteMatches, 0, twoByteMatches, start, oneByteMatches.length);
    }
    addSymbols(2, SymbolTable.MAX_SYMBOL_LENGTH);
  }

  static int getHashSlot(long word) {
    return (((int) word << Byte.SIZE) * 0x9E3779B1 >>> 22) & (HASH_SLOT_COUNT - 1);
  }

  SymbolTable getTable() {
    return table;
  }

  /** Writes at most {@code 2 * (end - start)} bytes, and returns the offset after the last. */
  int encodeString(byte[] source, int start, int end, byte[] target, int targetOffset) {
    int position = start;
    int output = targetOffset;
    while (position < end) {
      long word = loadWord(source, position);
      int match = findMatch(word, end - position);
      target[output++] = (byte) match;
      if (match == NO_MATCH) {
        target[output++] = (byte) word;
      }
      position += match >>> Byte.SIZE;
    }
    return output;
  }

  private int findMatch(long word, int remainingLength) {
    int slot = getHashSlot(word);
    int match = hashedMatches[slot];
    if ((word & hashedMasks[slot]) == hashedBits[slot] && match >>> Byte.SIZE <= remainingLength) {
      return match;
    }
    return remainingLength > 1
        ? twoByteMatches[(int) word & 0xFFFF]
        : oneByteMatches[(int) word & 0xFF];
  }

  private static long loadWord(byte[] source, int position) {
    return position <= source.length - Long.BYTES
        ? LittleEndian.getLong(source, position)
        : LittleEndian.getLong(Arrays.copyOfRange(source, position, position + Long.BYTES), 0);
  }

  private void addSymbols(int minLength, int maxLength) {
    for (int code = 0; code < table.getSymbolCount(); code++) {
      Symbol symbol = table.getSymbol(code);
      if (symbol.length() >= minLength && symbol.length() <= maxLength) {
        addSymbol(symbol, (char) (symbol.length() << Byte.SIZE | code));
      }
    }
  }

  private void addSymbol(Symbol symbol, char match) {
    switch (symbol.length()) {
      case 1 -> oneByteMatches[(int) symbol.bits()] = match;
      case 2 -> twoByteMatches[(int) symbol.bits()] = match;
      default -> {
        int slot = getHashSlot(symbol.bits());
        hashedBits[slot] = symbol.bits();
        hashedMasks[slot] = SymbolTable.getMask(symbol.length());
        hashedMatches[slot] = match;
      }
    }
  }
}
