package io.lineal.benchmarks.reference;

import io.airlift.compress.v3.xxhash.XxHash64Hasher;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The rows of {@code lineal generate} as functions of their index, written without the engine. */
record GeneratedRows(long clickCount, byte[] seedBytes) {
  static final long HASH_SEED = 42;

  private static final long MONTH_START_MILLIS = 1_796_083_200_000L;
  private static final long MONTH_MILLIS = 2_592_000_000L;
  private static final List<String> CHANNELS =
      List.of("search", "social", "display", "video", "email", "affiliate");
  private static final List<String> COUNTRIES =
      List.of("US", "GB", "DE", "FR", "BR", "IN", "JP", "CA", "AU", "MX");

  GeneratedRows(long clickCount, int seed) {
    this(
        clickCount,
        ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN).putInt(seed).array());
  }

  int getOrderCount() {
    return Math.toIntExact(clickCount / 10);
  }

  int getVisitorCount() {
    return Math.toIntExact(Math.max(clickCount / 20, 2000));
  }

  /** Returns the click that a row of the log delivers. */
  long getDeliveredClick(long row) {
    return drawBelow(row, 13, 50) == 0 ? drawBelow(row, 14, clickCount) : row;
  }

  boolean isValidClick(long click) {
    return drawBelow(click, 12, 100) >= 3;
  }

  long getClickId(long click) {
    return drawBits(click, 1) >>> 1;
  }

  /** Returns -1 for an unknown visitor. */
  int getClickVisitor(long click) {
    if (drawBelow(click, 2, 200) == 0) {
      return -1;
    }
    return (int)
        (drawBelow(click, 3, 5) == 0
            ? drawZipf(click, 4, 1000)
            : drawBelow(click, 4, getVisitorCount()));
  }

  long getClickMillis(long click) {
    return MONTH_START_MILLIS + drawBelow(click, 11, MONTH_MILLIS);
  }

  /** Returns -1 for an order that has no visitor or is not completed. */
  int getOrderVisitor(int order) {
    return drawBelow(order, 21, 100) == 0 || drawBelow(order, 25, 20) < 2
        ? -1
        : (int) drawBelow(order, 22, getVisitorCount());
  }

  long getOrderMillis(int order) {
    return MONTH_START_MILLIS + drawBelow(order, 23, MONTH_MILLIS);
  }

  long getOrderCents(int order) {
    return 199 + drawZipf(order, 24, 100_000);
  }

  /** Returns XXHASH64 of the click's output columns, which skips NULL values. */
  long hashClick(long click) {
    long hash = hashLong(getClickId(click), HASH_SEED);
    int visitor = getClickVisitor(click);
    if (visitor >= 0) {
      hash = hashLong(drawBits(visitor, 0) >>> 1, hash);
    }
    long campaign = drawZipf(click, 5, 20_000);
    hash = hashString(CHANNELS.get((int) drawZipf(click, 6, 6)), hashLong(campaign, hash));
    int country = (int) drawZipf(click, 7, 11);
    if (country < COUNTRIES.size()) {
      hash = hashString(COUNTRIES.get(country), hash);
    }
    hash =
        hashString(
            "https://shop.example/p/" + drawZipf(click, 8, 500_000) + "?utm_campaign=" + campaign,
            hash);
    return hashLong(
        1000 * getClickMillis(click), hashLong(10_000 + drawBelow(click, 10, 2_000_000), hash));
  }

  static long hashLong(long value, long hashSeed) {
    return XxHash64Hasher.hash(value, hashSeed);
  }

  private static long hashString(String text, long hashSeed) {
    return XxHash64Hasher.hash(text.getBytes(StandardCharsets.UTF_8), hashSeed);
  }

  private long drawBits(long index, long stream) {
    return XxHash64Hasher.hash(seedBytes, hashLong(stream, hashLong(index, HASH_SEED)));
  }

  private long drawBelow(long index, int stream, long bound) {
    return Math.floorMod(drawBits(index, stream), bound);
  }

  private long drawZipf(long index, int stream, int valueCount) {
    return (long) Math.pow(valueCount + 1, (drawBits(index, stream) >>> 11) / 0x1p53) - 1;
  }
}
