package io.lineal.benchmarks.kernels;

import io.lineal.core.column.BytesColumnBuilder;
import io.lineal.core.column.Column;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Generates pages with the columns of the main job's clicks. */
final class ClickPages {
  static final int CLICK_ID = 0;
  static final int VISITOR_ID = 1;
  static final int CAMPAIGN_ID = 2;
  static final int CHANNEL = 3;
  static final int COUNTRY = 4;
  static final int URL = 5;
  static final int COST = 6;
  static final int TIME = 7;
  static final List<DataType> TYPES =
      List.of(
          DataType.BIGINT,
          DataType.BIGINT,
          DataType.INT,
          DataType.STRING,
          DataType.STRING,
          DataType.STRING,
          DataType.BIGINT,
          DataType.BIGINT);
  static final long MONTH_MICROS = 30L * 86_400_000_000L;

  private static final FlatColumn CHANNELS =
      JavaValues.createColumn(
          DataType.STRING, List.of("search", "social", "display", "video", "email", "affiliate"));
  private static final FlatColumn COUNTRIES =
      JavaValues.createColumn(
          DataType.STRING, Arrays.asList("US", "GB", "DE", "FR", "BR", "IN", "JP", "CA", null));

  private ClickPages() {}

  /**
   * Returns the pages of each task. Tasks have disjoint visitors, and 2% of the rows repeat one.
   */
  static List<List<Page>> createTasks(
      long seed, int taskCount, int rowsPerTask, int visitorsPerTask) {
    SplittableRandom random = new SplittableRandom(seed);
    List<List<Page>> tasks = new ArrayList<>();
    for (int task = 0; task < taskCount; task++) {
      long[] rowSeeds = random.longs(rowsPerTask).toArray();
      for (int i = 0; i < rowsPerTask / 50; i++) {
        rowSeeds[random.nextInt(rowsPerTask)] = rowSeeds[random.nextInt(rowsPerTask)];
      }
      List<Page> pages = new ArrayList<>();
      for (int start = 0; start < rowsPerTask; start += Page.TARGET_ROW_COUNT) {
        long[] pageSeeds =
            Arrays.copyOfRange(
                rowSeeds, start, Math.min(rowsPerTask, start + Page.TARGET_ROW_COUNT));
        pages.add(createPage(pageSeeds, (long) task * visitorsPerTask, visitorsPerTask));
      }
      tasks.add(pages);
    }
    return tasks;
  }

  private static Page createPage(long[] rowSeeds, long firstVisitor, int visitorCount) {
    int rowCount = rowSeeds.length;
    long[][] numbers = new long[4][rowCount];
    int[] channels = new int[rowCount];
    int[] countries = new int[rowCount];
    BytesColumnBuilder urls = new BytesColumnBuilder();
    for (int i = 0; i < rowCount; i++) {
      SplittableRandom random = new SplittableRandom(rowSeeds[i]);
      numbers[0][i] =
          new SplittableRandom(firstVisitor + random.nextInt(visitorCount)).nextLong() >>> 1;
      numbers[1][i] = drawZipf(random, 20_000);
      numbers[2][i] = random.nextLong(2_000_000);
      numbers[3][i] = 1000 * random.nextLong(MONTH_MICROS / 1000);
      channels[i] = drawZipf(random, CHANNELS.rowCount());
      countries[i] = drawZipf(random, COUNTRIES.rowCount());
      urls.appendString(
          "https://shop.example/p/" + drawZipf(random, 500_000) + "?utm_campaign=" + numbers[1][i]);
    }
    return new Page(
        rowCount,
        new Column[] {
          new LongColumn(rowCount, rowSeeds, null),
          new LongColumn(rowCount, numbers[0], null),
          new LongColumn(rowCount, numbers[1], null),
          new DictionaryColumn(rowCount, channels, CHANNELS),
          new DictionaryColumn(rowCount, countries, COUNTRIES),
          urls.build(),
          new LongColumn(rowCount, numbers[2], null),
          new LongColumn(rowCount, numbers[3], null)
        });
  }

  private static int drawZipf(SplittableRandom random, int count) {
    return (int) Math.pow(count + 1, random.nextDouble()) - 1;
  }
}
