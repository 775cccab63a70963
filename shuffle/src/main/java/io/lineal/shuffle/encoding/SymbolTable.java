package io.lineal.shuffle.encoding;

import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.LittleEndian;
import java.util.Arrays;
import java.util.List;

/**
 * A static code for short strings, after FSST (Boncz, Neumann and Leis, VLDB 2020): each of up to
 * 255 one-byte codes stands for a symbol, and an escape code precedes any other byte. Strings are
 * coded independently, so they can be compressed before they are sorted by partition.
 */
final class SymbolTable {
  static final int MAX_SYMBOL_COUNT = 255;
  static final int ESCAPE_CODE = 255;

  private final List<Symbol> symbols;
  private final long[] symbolWords = new long[2 * 256];
  private final byte[] symbolLengths = new byte[256];

  SymbolTable(List<Symbol> symbols) {
    this.symbols = symbols;
    for (int code = 0; code < symbols.size(); code++) {
      symbolWords[2 * code] = symbols.get(code).low();
      symbolWords[2 * code + 1] = symbols.get(code).high();
      symbolLengths[code] = (byte) symbols.get(code).length();
    }
  }

  static SymbolTable readTable(ByteReader input) {
    Symbol[] symbols = new Symbol[input.readByte()];
    for (int code = 0; code < symbols.length; code++) {
      symbols[code] = Symbol.readStored(input);
    }
    return new SymbolTable(Arrays.asList(symbols));
  }

  /** Returns the symbols in the order of their codes. */
  List<Symbol> getSymbols() {
    return symbols;
  }

  void writeTable(ByteWriter output) {
    output.writeByte(symbols.size());
    for (Symbol symbol : symbols) {
      symbol.writeStored(output);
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
    byte[] target = output.reserveBytes((long) length * Symbol.MAX_LENGTH);
    int position = output.getSize();
    boolean isEscaped = false;
    for (int i = 0; i < length; i++) {
      outputOffsets[i] = position;
      int code = codes[offset + i] & 0xFF;
      if (isEscaped) {
        target[position++] = (byte) code;
        isEscaped = false;
      } else if (code == ESCAPE_CODE) {
        isEscaped = true;
      } else {
        LittleEndian.putLong(target, position + Long.BYTES, symbolWords[2 * code + 1]);
        LittleEndian.putLong(target, position, symbolWords[2 * code]);
        position += symbolLengths[code];
      }
    }
    outputOffsets[length] = position;
    output.setSize(position);
  }
}
