package io.lineal.benchmarks.reference;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Computes the summary of {@code cluster/summary.sql} for generated input on one machine. It
 * derives each row from its index, so billions of clicks need no disk and under 1 byte of memory
 * each.
 */
public final class AttributionReference {
  @Command(name = "AttributionReference", description = "Takes the options of lineal generate.")
  private static final class Options implements Runnable {
    enum DataKind {
      SIMPLE,
      REALISTIC
    }

    enum IdType {
      STRING,
      BIGINT
    }

    @Option(names = "--clicks", required = true)
    long clickCount;

    @Option(names = "--seed")
    int seed = 1;

    @Option(names = "--data")
    DataKind dataKind = DataKind.SIMPLE;

    @Option(names = "--id-type")
    IdType idType = IdType.STRING;

    @Option(
        names = "--sample-interval",
        description = "The checksum covers the clicks whose milliseconds are a multiple of this.")
    int sampleInterval = 1;

    @Override
    public void run() {
      GeneratedRows rows =
          dataKind == DataKind.SIMPLE
              ? new SimpleRows(clickCount, seed)
              : new RealisticRows(clickCount, seed, idType == IdType.STRING);
      System.out.println(new AttributionReference(rows, sampleInterval).computeSummary());
    }
  }

  private static final long WINDOW_MILLIS = Duration.ofDays(7).toMillis();

  private final GeneratedRows rows;
  private final int sampleInterval;
  private final AtomicLongArray deliveredClicks;

  /**
   * The orders as one linked list per bucket of visitors, who can exceed an array's length. Entries
   * are an index plus 1, so that 0 means none.
   */
  private final AtomicIntegerArray firstOrders;

  private final int[] nextOrders;
  private final AtomicLongArray lastTouches;

  private final LongAdder rowCount = new LongAdder();
  private final LongAdder creditedClickCount = new LongAdder();
  private final LongAdder totalCents = new LongAdder();
  private final LongAdder checksum = new LongAdder();

  AttributionReference(GeneratedRows rows, int sampleInterval) {
    this.sampleInterval = sampleInterval;
    this.rows = rows;
    deliveredClicks = new AtomicLongArray(Math.toIntExact(rows.getClickCount() / 64 + 1));
    firstOrders =
        new AtomicIntegerArray((int) Math.min(rows.getVisitorCount(), rows.getOrderCount() + 1));
    nextOrders = new int[rows.getOrderCount()];
    lastTouches = new AtomicLongArray(rows.getOrderCount());
  }

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Options())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  String computeSummary() {
    LongStream.range(0, rows.getClickCount())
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
                nextOrders[order] =
                    firstOrders.getAndSet(getBucket(rows.getOrderVisitor(order)), order + 1));
    streamUniqueClicks().forEach(this::updateLastTouches);
    streamUniqueClicks().forEach(this::addOutputRow);
    return rowCount + "," + creditedClickCount + "," + totalCents + "," + checksum + ",1";
  }

  private LongStream streamUniqueClicks() {
    return LongStream.range(0, rows.getClickCount())
        .parallel()
        .filter(
            click ->
                (deliveredClicks.get((int) (click / 64)) >>> (click % 64) & 1) != 0
                    && rows.isValidClick(click));
  }

  private void updateLastTouches(long click) {
    long clickMillis = rows.getClickMillis(click);
    long visitor = rows.getClickVisitor(click);
    for (int order = getFirstOrder(visitor); order >= 0; order = nextOrders[order] - 1) {
      long ageMillis = rows.getOrderMillis(order) - clickMillis;
      if (ageMillis >= 0 && ageMillis < WINDOW_MILLIS && rows.getOrderVisitor(order) == visitor) {
        lastTouches.updateAndGet(
            order, touch -> touch == 0 || isLater(click, touch - 1) ? click + 1 : touch);
      }
    }
  }

  private boolean isLater(long click, long other) {
    long difference = rows.getClickMillis(click) - rows.getClickMillis(other);
    return difference != 0 ? difference > 0 : rows.compareClickIds(click, other) > 0;
  }

  private void addOutputRow(long click) {
    long orderCount = 0;
    long cents = 0;
    long visitor = rows.getClickVisitor(click);
    for (int order = getFirstOrder(visitor); order >= 0; order = nextOrders[order] - 1) {
      if (lastTouches.get(order) == click + 1) {
        orderCount++;
        cents += rows.getOrderCents(order);
      }
    }
    rowCount.increment();
    if (orderCount > 0) {
      creditedClickCount.increment();
      totalCents.add(cents);
    }
    if (rows.getClickMillis(click) % sampleInterval == 0) {
      long hash = rows.hashClick(click);
      checksum.add(
          (orderCount > 0 ? Draws.hashLong(cents, Draws.hashLong(orderCount, hash)) : hash) >>> 36);
    }
  }

  private int getFirstOrder(long visitor) {
    return visitor < 0 ? -1 : firstOrders.get(getBucket(visitor)) - 1;
  }

  private int getBucket(long visitor) {
    return (int) (visitor % firstOrders.length());
  }
}
