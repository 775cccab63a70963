package io.lineal.functions.value;

/** Spark's variant of 32-bit MurmurHash3, which mixes each trailing byte as a whole block. */
public final class Murmur3 extends ValueHashes {
  public static final Murmur3 INSTANCE = new Murmur3();

  private Murmur3() {}

  @Override
  long hashInt(int value, long seed) {
    return finishHash(mixBlock((int) seed, value), Integer.BYTES);
  }

  @Override
  long hashLong(long value, long seed) {
    return finishHash(
        mixBlock(mixBlock((int) seed, (int) value), (int) (value >>> 32)), Long.BYTES);
  }

  @Override
  long hashBytes(byte[] bytes, int start, int end, long seed) {
    int hash = (int) seed;
    int index = start;
    for (; index + Integer.BYTES <= end; index += Integer.BYTES) {
      hash = mixBlock(hash, (int) INT_VIEW.get(bytes, index));
    }
    for (; index < end; index++) {
      hash = mixBlock(hash, bytes[index]);
    }
    return finishHash(hash, end - start);
  }

  /** Returns the standard hash, with seed 0, of the 8 little-endian bytes of {@code value}. */
  public static int computeStandardHash(long value) {
    return (int) INSTANCE.hashLong(value, 0);
  }

  /** Returns the standard hash, with seed 0, which mixes the trailing bytes together. */
  public static int computeStandardHash(byte[] bytes, int start, int end) {
    int hash = 0;
    int index = start;
    for (; index + Integer.BYTES <= end; index += Integer.BYTES) {
      hash = mixBlock(hash, (int) INT_VIEW.get(bytes, index));
    }
    int tail = 0;
    for (int i = end - 1; i >= index; i--) {
      tail = (tail << 8) | (bytes[i] & 0xFF);
    }
    return finishHash(hash ^ scrambleBlock(tail), end - start);
  }

  private static int mixBlock(int hash, int block) {
    return Integer.rotateLeft(hash ^ scrambleBlock(block), 13) * 5 + 0xe6546b64;
  }

  private static int scrambleBlock(int block) {
    return Integer.rotateLeft(block * 0xcc9e2d51, 15) * 0x1b873593;
  }

  private static int finishHash(int hash, int length) {
    int mixed = hash ^ length;
    mixed = (mixed ^ (mixed >>> 16)) * 0x85ebca6b;
    mixed = (mixed ^ (mixed >>> 13)) * 0xc2b2ae35;
    return mixed ^ (mixed >>> 16);
  }
}
