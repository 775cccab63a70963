package io.lineal.benchmarks.reference;

import static io.lineal.benchmarks.reference.Draws.hashLong;
import static io.lineal.benchmarks.reference.Draws.hashString;

/** The rows of generate_simple.sql. */
final class SimpleRows implements GeneratedRows {
  private final long clickCount;
  private final Draws draws;

  SimpleRows(long clickCount, int seed) {
    this.clickCount = clickCount;
    this.draws = new Draws(seed);
  }

  @Override
  public long getClickCount() {
    return clickCount;
  }

  @Override
  public int getOrderCount() {
    return Math.toIntExact(clickCount / 10);
  }

  @Override
  public long getVisitorCount() {
    return Math.max(clickCount / 20, 2000);
  }

  @Override
  public long getDeliveredClick(long row) {
    return draws.drawBelow(row, 13, 50) == 0 ? draws.drawBelow(row, 14, clickCount) : row;
  }

  @Override
  public boolean isValidClick(long click) {
    return draws.drawBelow(click, 12, 100) >= 3;
  }

  @Override
  public int compareClickIds(long click, long other) {
    return Long.compare(getClickId(click), getClickId(other));
  }

  @Override
  public long getClickVisitor(long click) {
    if (draws.drawBelow(click, 2, 200) == 0) {
      return -1;
    }
    return draws.drawBelow(click, 3, 5) == 0
        ? draws.drawZipf(click, 4, 1000)
        : draws.drawBelow(click, 4, getVisitorCount());
  }

  @Override
  public long getClickMillis(long click) {
    return MONTH_START_MILLIS + draws.drawBelow(click, 11, MONTH_MILLIS);
  }

  @Override
  public long getOrderVisitor(int order) {
    return draws.drawBelow(order, 21, 100) == 0 || draws.drawBelow(order, 25, 20) < 2
        ? -1
        : draws.drawBelow(order, 22, getVisitorCount());
  }

  @Override
  public long getOrderMillis(int order) {
    return MONTH_START_MILLIS + draws.drawBelow(order, 23, MONTH_MILLIS);
  }

  @Override
  public long getOrderCents(int order) {
    return 199L + draws.drawZipf(order, 24, 100_000);
  }

  @Override
  public long hashClick(long click) {
    long hash = hashLong(getClickId(click), Draws.HASH_SEED);
    long visitor = getClickVisitor(click);
    if (visitor >= 0) {
      hash = hashLong(draws.drawBits(visitor, 0) >>> 1, hash);
    }
    int campaign = draws.drawZipf(click, 5, 20_000);
    hash = hashString(Draws.CHANNELS.get(draws.drawZipf(click, 6, 6)), hashLong(campaign, hash));
    hash = hashString(draws.drawCountry(click), hash);
    int product = draws.drawZipf(click, 8, 500_000);
    hash = hashString("https://shop.example/p/" + product + "?utm_campaign=" + campaign, hash);
    hash = hashLong(10_000 + draws.drawBelow(click, 10, 2_000_000), hash);
    return hashLong(1000 * getClickMillis(click), hash);
  }

  private long getClickId(long click) {
    return draws.drawBits(click, 1) >>> 1;
  }
}
