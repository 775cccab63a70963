package io.lineal.format.parquet.zstd;

import io.lineal.core.codec.LittleEndian;

/** Writes bits from the lowest of each byte. The array needs 8 bytes of padding. */
final class BitWriter {
  private final byte[] target;
  private int position;
  private long pendingBits;
  private int pendingCount;

  BitWriter(byte[] target, int position) {
    this.target = target;
    this.position = position;
  }

  static int getHighestBit(int value) {
    return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(value);
  }

  /** At most 56 bits may be added between two calls of {@link #storeBytes}. */
  void addBits(long bits, int count) {
    pendingBits |= bits << pendingCount;
    pendingCount += count;
  }

  void storeBytes() {
    LittleEndian.putLong(target, position, pendingBits);
    position += pendingCount >>> 3;
    pendingBits >>>= pendingCount & ~7;
    pendingCount &= 7;
  }

  /** Fills the last byte with zeros, and returns the end position. */
  int finishBytes() {
    storeBytes();
    return position + Math.ceilDiv(pendingCount, Byte.SIZE);
  }
}
