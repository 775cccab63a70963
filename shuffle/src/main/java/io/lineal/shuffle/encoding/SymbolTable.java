package io.lineal.shuffle.encoding;

import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.LittleEndian;
import java.util.Arrays;
import java.util.List;

/**
 * A static code for short strings, after FSST (Boncz, Neumann and Leis, VLDB 2020): each of up to
 * 255 one-byte codes stands for 1 to 8 bytes, and an escape code precedes any other byte. Strings
 * are coded independently, so they can be compressed before they are sorted by partition.
 */
final class SymbolTable {
  static final int MAX_SYMBOL_COUNT = 255;
  static final int MAX_SYMBOL_LENGTH = Long.BYTES;
  static final int ESCAPE_CODE = 255;

  /** The bytes of a symbol, first byte in the lowest bits. */
  record Symbol(long bits, int length) {}

  private final long[] symbolBits = new long[256];
  private final byte[] symbolLengths = new byte[256];
  private final int symbolCount;

  SymbolTable(List<Symbol> symbols) {
    symbolCount = symbols.size();
    for (int code = 0; code < symbolCount; code++) {
      symbolBits[code] = symbols.get(code).bits();
      symbolLengths[code] = (byte) symbols.get(code).length();
    }
  }

  static SymbolTable readTable(ByteReader input) {
    Symbol[] symbols = new Symbol[input.readByte()];
    for (int code = 0; code < symbols.length; code++) {
      int length = input.readByte();
      long word = LittleEndian.getLong(input.getBytes(), input.skipBytes(length));
      symbols[code] = new Symbol(word & getMask(length), length);
    }
    return new SymbolTable(Arrays.asList(symbols));
  }

  /** Returns the bits of the first {@code length} bytes of a word, for lengths 1 to 8. */
  static long getMask(int length) {
    return -1L >>> (Long.SIZE - Byte.SIZE * length);
  }

  int getSymbolCount() {
    return symbolCount;
  }

  Symbol getSymbol(int code) {
    return new Symbol(symbolBits[code], symbolLengths[code]);
  }

  void writeTable(ByteWriter output) {
    output.writeByte(symbolCount);
    for (int code = 0; code < symbolCount; code++) {
      output.writeByte(symbolLengths[code]);
      LittleEndian.putLong(output.reserveBytes(Long.BYTES), output.getSize(), symbolBits[code]);
      output.setSize(output.getSize() + symbolLengths[code]);
    }
  }

  /**
   * Decodes the codes of any number of adjacent strings in one loop, which avoids a mispredicted
   * branch per string.
   *
   * @param outputOffsets receives at index {@code i} the size of {@code output} before the code at
   *     {@code offset + i}, for i up to {@code length}
   */
  void decodeStrings(byte[] codes, int offset, int length, ByteWriter output, int[] outputOffsets) {
    byte[] target = output.reserveBytes((long) length * MAX_SYMBOL_LENGTH);
    int position = output.getSize();
    int index = 0;
    while (index < length) {
      outputOffsets[index] = position;
      int code = codes[offset + index++] & 0xFF;
      if (code == ESCAPE_CODE) {
        target[position++] = codes[offset + index++];
      } else {
        LittleEndian.putLong(target, position, symbolBits[code]);
        position += symbolLengths[code];
      }
    }
    outputOffsets[length] = position;
    output.setSize(position);
  }
}
