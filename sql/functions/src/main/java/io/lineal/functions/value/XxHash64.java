package io.lineal.functions.value;

/** The XXH64 hash function. */
public final class XxHash64 extends ValueHashes {
  public static final XxHash64 INSTANCE = new XxHash64();

  private static final long PRIME_1 = 0x9e3779b185ebca87L;
  private static final long PRIME_2 = 0xc2b2ae3d27d4eb4fL;
  private static final long PRIME_3 = 0x165667b19e3779f9L;
  private static final long PRIME_4 = 0x85ebca77c2b2ae63L;
  private static final long PRIME_5 = 0x27d4eb2f165667c5L;
  private static final int STRIPE_BYTES = 32;

  private XxHash64() {}

  @Override
  long hashInt(int value, long seed) {
    return finishHash(mixInt(seed + PRIME_5 + Integer.BYTES, value));
  }

  @Override
  long hashLong(long value, long seed) {
    return finishHash(mixLong(seed + PRIME_5 + Long.BYTES, value));
  }

  @Override
  long hashBytes(byte[] bytes, int start, int end, long seed) {
    int length = end - start;
    int index = end - length % STRIPE_BYTES;
    long hash =
        (length < STRIPE_BYTES ? seed + PRIME_5 : hashStripes(bytes, start, index, seed)) + length;
    for (; index + Long.BYTES <= end; index += Long.BYTES) {
      hash = mixLong(hash, (long) LONG_VIEW.get(bytes, index));
    }
    if (index + Integer.BYTES <= end) {
      hash = mixInt(hash, (int) INT_VIEW.get(bytes, index));
      index += Integer.BYTES;
    }
    for (; index < end; index++) {
      hash = Long.rotateLeft(hash ^ ((bytes[index] & 0xff) * PRIME_5), 11) * PRIME_1;
    }
    return finishHash(hash);
  }

  private static long hashStripes(byte[] bytes, int start, int end, long seed) {
    long lane1 = seed + PRIME_1 + PRIME_2;
    long lane2 = seed + PRIME_2;
    long lane3 = seed;
    long lane4 = seed - PRIME_1;
    for (int i = start; i < end; i += STRIPE_BYTES) {
      lane1 = mixLane(lane1, (long) LONG_VIEW.get(bytes, i));
      lane2 = mixLane(lane2, (long) LONG_VIEW.get(bytes, i + 8));
      lane3 = mixLane(lane3, (long) LONG_VIEW.get(bytes, i + 16));
      lane4 = mixLane(lane4, (long) LONG_VIEW.get(bytes, i + 24));
    }
    long hash =
        Long.rotateLeft(lane1, 1)
            + Long.rotateLeft(lane2, 7)
            + Long.rotateLeft(lane3, 12)
            + Long.rotateLeft(lane4, 18);
    return mergeLane(mergeLane(mergeLane(mergeLane(hash, lane1), lane2), lane3), lane4);
  }

  private static long mixLane(long lane, long value) {
    return Long.rotateLeft(lane + value * PRIME_2, 31) * PRIME_1;
  }

  private static long mergeLane(long hash, long lane) {
    return (hash ^ mixLane(0, lane)) * PRIME_1 + PRIME_4;
  }

  private static long mixLong(long hash, long value) {
    return Long.rotateLeft(hash ^ mixLane(0, value), 27) * PRIME_1 + PRIME_4;
  }

  private static long mixInt(long hash, int value) {
    return Long.rotateLeft(hash ^ (Integer.toUnsignedLong(value) * PRIME_1), 23) * PRIME_2
        + PRIME_3;
  }

  private static long finishHash(long hash) {
    long mixed = (hash ^ (hash >>> 33)) * PRIME_2;
    mixed = (mixed ^ (mixed >>> 29)) * PRIME_3;
    return mixed ^ (mixed >>> 32);
  }
}
