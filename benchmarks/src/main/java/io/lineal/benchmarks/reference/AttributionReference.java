package io.lineal.benchmarks.reference;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Computes the summary of {@code cluster/summary.sql} for generated input on one machine. It
 * derives each row from its index, so billions of clicks need no disk and 2 bytes of memory each.
 */
public final class AttributionReference {
  private static final long WINDOW_MILLIS = Duration.ofDays(7).toMillis();

  private final GeneratedRows rows;
  private final AtomicLongArray deliveredClicks;

  /** Each visitor's orders as a linked list. Entries are an index plus 1, so that 0 means none. */
  private final AtomicIntegerArray firstOrders;

  private final int[] nextOrders;
  private final AtomicLongArray lastTouches;

  private final LongAdder rowCount = new LongAdder();
  private final LongAdder creditedClickCount = new LongAdder();
  private final LongAdder totalCents = new LongAdder();
  private final LongAdder checksum = new LongAdder();

  private AttributionReference(GeneratedRows rows) {
    this.rows = rows;
    deliveredClicks = new AtomicLongArray(Math.toIntExact(rows.clickCount() / 64 + 1));
    firstOrders = new AtomicIntegerArray(rows.getVisitorCount());
    nextOrders = new int[rows.getOrderCount()];
    lastTouches = new AtomicLongArray(rows.getOrderCount());
  }

  /** Arguments: the click count and the seed. */
  public static void main(String[] arguments) {
    System.out.println(
        new AttributionReference(
                new GeneratedRows(Long.parseLong(arguments[0]), Integer.parseInt(arguments[1])))
            .computeSummary());
  }

  private String computeSummary() {
    LongStream.range(0, rows.clickCount())
        .parallel()
        .map(rows::getDeliveredClick)
        .forEach(
            click ->
                deliveredClicks.accumulateAndGet(
                    (int) (click / 64), 1L << (click % 64), (bits, bit) -> bits | bit));
    IntStream.range(0, rows.getOrderCount())
        .parallel()
        .filter(order -> rows.getOrderVisitor(order) >= 0)
        .forEach(
            order ->
                nextOrders[order] = firstOrders.getAndSet(rows.getOrderVisitor(order), order + 1));
    streamUniqueClicks().forEach(this::updateLastTouches);
    streamUniqueClicks().forEach(this::addOutputRow);
    return rowCount + "," + creditedClickCount + "," + totalCents + "," + checksum + ",1";
  }

  private LongStream streamUniqueClicks() {
    return LongStream.range(0, rows.clickCount())
        .parallel()
        .filter(
            click ->
                (deliveredClicks.get((int) (click / 64)) >>> (click % 64) & 1) != 0
                    && rows.isValidClick(click));
  }

  private void updateLastTouches(long click) {
    long clickMillis = rows.getClickMillis(click);
    for (int order = getFirstOrder(click); order >= 0; order = nextOrders[order] - 1) {
      long ageMillis = rows.getOrderMillis(order) - clickMillis;
      if (ageMillis >= 0 && ageMillis < WINDOW_MILLIS) {
        lastTouches.updateAndGet(
            order, touch -> touch == 0 || isLater(click, touch - 1) ? click + 1 : touch);
      }
    }
  }

  private boolean isLater(long click, long other) {
    long difference = rows.getClickMillis(click) - rows.getClickMillis(other);
    return difference != 0 ? difference > 0 : rows.getClickId(click) > rows.getClickId(other);
  }

  private void addOutputRow(long click) {
    long orderCount = 0;
    long cents = 0;
    for (int order = getFirstOrder(click); order >= 0; order = nextOrders[order] - 1) {
      if (lastTouches.get(order) == click + 1) {
        orderCount++;
        cents += rows.getOrderCents(order);
      }
    }
    long hash = rows.hashClick(click);
    if (orderCount > 0) {
      hash = GeneratedRows.hashLong(cents, GeneratedRows.hashLong(orderCount, hash));
      creditedClickCount.increment();
      totalCents.add(cents);
    }
    rowCount.increment();
    checksum.add(hash >>> 36);
  }

  private int getFirstOrder(long click) {
    int visitor = rows.getClickVisitor(click);
    return visitor < 0 ? -1 : firstOrders.get(visitor) - 1;
  }
}
