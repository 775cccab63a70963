package io.lineal.shuffle.encoding;

import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.LittleEndian;
import org.jspecify.annotations.Nullable;

/** Up to 16 bytes as two little-endian words, padded with zeros. */
record Symbol(long low, long high, int length) {
  static final int MAX_LENGTH = 2 * Long.BYTES;

  static Symbol readSymbol(byte[] bytes, int offset, int length) {
    byte[] padded = new byte[MAX_LENGTH];
    System.arraycopy(bytes, offset, padded, 0, length);
    return new Symbol(
        LittleEndian.getLong(padded, 0), LittleEndian.getLong(padded, Long.BYTES), length);
  }

  /** Reads what {@link #writeStored} writes. */
  static Symbol readStored(ByteReader input) {
    int length = input.readByte();
    return readSymbol(input.getBytes(), input.skipBytes(length), length);
  }

  void writeStored(ByteWriter output) {
    output.writeByte(length);
    writeBytes(output.reserveBytes(MAX_LENGTH), output.getSize());
    output.setSize(output.getSize() + length);
  }

  /** Writes {@link #MAX_LENGTH} bytes. */
  void writeBytes(byte[] target, int offset) {
    LittleEndian.putLong(target, offset, low);
    LittleEndian.putLong(target, offset + Long.BYTES, high);
  }

  /** Returns the concatenation, truncated to the maximum length. */
  Symbol appendSymbol(Symbol next) {
    byte[] bytes = new byte[2 * MAX_LENGTH];
    writeBytes(bytes, 0);
    next.writeBytes(bytes, length);
    return readSymbol(bytes, 0, Math.min(length + next.length, MAX_LENGTH));
  }

  /** Returns the mask of the symbol's bytes in the word at {@code byteOffset}. */
  long getMask(int byteOffset) {
    int byteCount = Math.clamp(length - (long) byteOffset, 0, Long.BYTES);
    return byteCount == Long.BYTES ? -1L : (1L << (Byte.SIZE * byteCount)) - 1;
  }

  // The generated methods link method handles on first use, which is slow in a fresh JVM.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Symbol symbol
        && low == symbol.low
        && high == symbol.high
        && length == symbol.length;
  }

  @Override
  public int hashCode() {
    return Long.hashCode((low * 31 + high) * 0x9E3779B97F4A7C15L) + length;
  }
}
