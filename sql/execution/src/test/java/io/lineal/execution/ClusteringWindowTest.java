package io.lineal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.PageSink;
import io.lineal.core.type.DataType;
import io.lineal.execution.output.ClusteringWindow;
import io.lineal.execution.runtime.MemoryReservation;
import io.lineal.execution.support.TestStage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusteringWindowTest {
  private static final int PAGE_ROW_COUNT = 4000;
  private static final int ROW_COUNT = 40 * PAGE_ROW_COUNT;
  private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.STRING);
  private static final PageSink REMOTE_SINK = new RemoteSink(false);

  private record RemoteSink(boolean hasIdleStore) implements PageSink {
    @Override
    public void addPage(Page page, int @Nullable [] partitions) {}

    @Override
    public boolean favorsCompression() {
      return true;
    }
  }

  /**
   * An input page has 1,000 hosts, so clustering by page gives 40,000 runs of equal hosts, and 5
   * windows 5,000.
   */
  @Test
  void clustersAcrossPages() {
    // The rows of the few hosts whose hashes collide stay apart.
    assertThat(countRuns(new MemoryBudget(1 << 30))).isBetween(5000, 8000);
  }

  @Test
  void clustersByPageWithoutMemory() {
    assertThat(countRuns(new MemoryBudget(2 << 20))).isBetween(30_000, 50_000);
  }

  @Test
  void aStageThatWritesFilesClustersAcrossPages(@TempDir Path directory) {
    TestStage stage = new TestStage(directory).setFileSink();

    List<List<Object>> rows = stage.run(stage.addShuffle(TYPES, List.of(createPages()))).rows();

    assertThat(countRuns(rows.stream().map(row -> (Long) row.getFirst()).toList()))
        .isBetween(5000, 12_000);
  }

  /** The rows take 22 MB, which is 3 windows of buckets with a memory limit of 48 MiB. */
  @ParameterizedTest
  @CsvSource({"1024, 999, 1500", "48, 2000, 4500"})
  void bucketsClusterAsManyRowsAsFit(long limitMebibytes, int minRunCount, int maxRunCount) {
    assertThat(countRuns(new MemoryBudget(1 << 30), limitMebibytes << 20, REMOTE_SINK))
        .isBetween(minRunCount, maxRunCount);
  }

  @Test
  void bucketsAreSmallerWhileTheStoreIsIdle() {
    MemoryBudget budget = new MemoryBudget(1 << 30);

    assertThat(countRuns(budget, 48 << 20, new RemoteSink(true)))
        .isGreaterThan(2 * countRuns(budget, 48 << 20, REMOTE_SINK));
  }

  /** Each host has two campaigns, and one account, which would not divide its rows. */
  @Test
  void bucketsGroupTheRowsOfAPrefixByACorrelatedNumber() {
    Random random = new Random(1);
    List<Page> pages = new ArrayList<>();
    for (Page page : createPages()) {
      long[] accounts =
          Arrays.stream(((LongColumn) page.getColumn(0)).values()).map(id -> id % 1000).toArray();
      long[] campaigns = Arrays.stream(accounts).map(id -> 2 * id + random.nextInt(2)).toArray();
      pages.add(
          page.appendColumns(
              new LongColumn(PAGE_ROW_COUNT, accounts, null),
              new LongColumn(PAGE_ROW_COUNT, campaigns, null)));
    }

    List<List<Object>> rows =
        clusterPages(
            List.of(DataType.BIGINT, DataType.STRING, DataType.BIGINT, DataType.BIGINT),
            pages,
            new MemoryBudget(1 << 30),
            1 << 30,
            REMOTE_SINK);

    assertThat(
            IntStream.range(1, ROW_COUNT)
                .filter(i -> !rows.get(i).getLast().equals(rows.get(i - 1).getLast()))
                .count())
        .isBetween(1999L, 4000L);
  }

  /** Every 100th row has one of five rare hosts, whose buckets never fill. */
  @Test
  void bucketsOfRarePrefixesDelayNoRowByMoreThanAWindow() {
    List<String> urls =
        IntStream.range(0, PAGE_ROW_COUNT)
            .mapToObj(row -> createUrl(row % 100 == 0 ? 100 + row % 500 : row % 2))
            .toList();
    Column strings = JavaValues.createColumn(DataType.STRING, urls);
    LongSummaryStatistics emittedIds = new LongSummaryStatistics();
    LongSummaryStatistics delays = new LongSummaryStatistics();
    MemoryBudget budget = new MemoryBudget(1 << 30);
    ClusteringWindow window =
        new ClusteringWindow(
            TYPES,
            () -> new MemoryReservation(budget, () -> 0),
            1 << 30,
            REMOTE_SINK,
            page -> {
              long[] values = ((LongColumn) page.getColumn(0).flatten()).values();
              for (long id : Arrays.copyOf(values, page.rowCount())) {
                emittedIds.accept(id);
                delays.accept(emittedIds.getMax() - id);
              }
            });

    for (long start = 0; start < 1_200_000; start += PAGE_ROW_COUNT) {
      long[] ids = LongStream.range(start, start + PAGE_ROW_COUNT).toArray();
      window.addPage(
          new Page(ids.length, new Column[] {new LongColumn(ids.length, ids, null), strings}));
    }
    window.finishBatch();

    assertThat(emittedIds.getCount()).isEqualTo(1_200_000);
    assertThat(delays.getMax()).isBetween(100_000L, 500_000L);
  }

  /** A fifth of the limit is 9.6 MiB. A refusal would give the runs of single pages. */
  @Test
  void bucketsStayNearTheirShareOfTheMemory() {
    assertThat(countRuns(new MemoryBudget(11 << 20), 48 << 20, REMOTE_SINK)).isLessThan(4500);
  }

  @Test
  void bucketsEndWhenTheirMemoryIsRefused() {
    assertThat(countRuns(new MemoryBudget(2 << 20), 1 << 30, REMOTE_SINK))
        .isBetween(30_000, 50_000);
  }

  /** Copies of the constant would take 4 GB. */
  @Test
  void aPageWithALongConstantBypassesTheBuckets() {
    Column text = JavaValues.createColumn(DataType.STRING, List.of("x".repeat(100_000)));
    Page rows = createPages().getFirst();
    int[] ids = IntStream.range(0, 40_000).map(row -> row % PAGE_ROW_COUNT).toArray();
    Page page =
        rows.gatherRows(ids, 0, ids.length)
            .appendColumns(new ConstantColumn(ids.length, text.flatten()));
    List<Page> output = new ArrayList<>();
    MemoryBudget budget = new MemoryBudget(1 << 30);

    new ClusteringWindow(
            List.of(DataType.BIGINT, DataType.STRING, DataType.STRING),
            () -> new MemoryReservation(budget, () -> 0),
            1 << 30,
            REMOTE_SINK,
            output::add)
        .addPage(page);

    assertThat(output).singleElement().extracting(Page::rowCount).isEqualTo(ids.length);
    assertThat(output.getFirst().getColumn(2)).isInstanceOf(ConstantColumn.class);
  }

  @Test
  void bucketsKeepTheOrderOfDistinctPrefixes() {
    List<Long> ids = LongStream.range(0, 1000).boxed().toList();
    Page page =
        new Page(
            ids.size(),
            new Column[] {
              JavaValues.createColumn(DataType.BIGINT, ids),
              JavaValues.createColumn(
                  DataType.STRING, ids.stream().map(ClusteringWindowTest::createUrl).toList())
            });

    assertThat(clusterPages(TYPES, List.of(page), new MemoryBudget(1 << 30), 1 << 30, REMOTE_SINK))
        .extracting(List::getFirst)
        .isEqualTo(ids);
  }

  /**
   * The last two columns start with small dictionaries and the same ids. Later pages have other
   * dictionaries, a constant, or flat values, which fill the shared dictionary.
   */
  @Test
  void bucketsKeepTheValuesOfAColumnThatChangesItsEncoding() {
    List<DataType> types =
        List.of(DataType.BIGINT, DataType.STRING, DataType.STRING, DataType.BIGINT);
    List<Page> pages = new ArrayList<>();
    List<List<Object>> expectedRows = new ArrayList<>();
    for (Page page : createPages()) {
      FlatColumn entries =
          JavaValues.createColumn(DataType.STRING, Arrays.asList("a" + pages.size(), null, "b"))
              .flatten();
      int[] ids = IntStream.range(0, PAGE_ROW_COUNT).map(row -> row % 3).toArray();
      Column labels = new DictionaryColumn(PAGE_ROW_COUNT, ids, entries);
      Column numbers =
          new DictionaryColumn(
              PAGE_ROW_COUNT, ids, new LongColumn(3, new long[] {7, pages.size(), -1}, null));
      pages.add(
          page.appendColumns(
              switch (pages.size() % 4) {
                case 2 -> ConstantColumn.createNulls(DataType.STRING, PAGE_ROW_COUNT);
                case 3 -> labels.flatten();
                default -> labels;
              },
              numbers));
      expectedRows.addAll(listRows(types, pages.getLast()));
    }

    List<List<Object>> rows =
        clusterPages(types, pages, new MemoryBudget(1 << 30), 24 << 20, REMOTE_SINK);

    assertThat(rows).isNotEqualTo(expectedRows);
    rows.sort(Comparator.comparing(row -> (Long) row.getFirst()));
    assertThat(rows).isEqualTo(expectedRows);
  }

  private static int countRuns(MemoryBudget budget) {
    return countRuns(budget, 1 << 30, (_, _) -> {});
  }

  /** Also checks that each row is emitted once with its string. */
  private static int countRuns(MemoryBudget budget, long limitBytes, PageSink sink) {
    List<Long> ids = new ArrayList<>();
    for (List<Object> row : clusterPages(TYPES, createPages(), budget, limitBytes, sink)) {
      ids.add((Long) row.getFirst());
      assertThat(row.getLast()).isEqualTo(createUrl(ids.getLast()));
    }
    return countRuns(ids);
  }

  /** Also checks that no memory stays reserved. */
  private static List<List<Object>> clusterPages(
      List<DataType> types, List<Page> pages, MemoryBudget budget, long limitBytes, PageSink sink) {
    List<List<Object>> rows = new ArrayList<>();
    ClusteringWindow window =
        new ClusteringWindow(
            types,
            () -> new MemoryReservation(budget, () -> 0),
            limitBytes,
            sink,
            page -> rows.addAll(listRows(types, page)));
    pages.forEach(window::addPage);
    window.finishBatch();

    assertThat(budget.getReservedBytes()).isZero();
    return rows;
  }

  private static List<List<Object>> listRows(List<DataType> types, Page page) {
    return IntStream.range(0, page.rowCount())
        .mapToObj(
            row ->
                IntStream.range(0, types.size())
                    .mapToObj(i -> JavaValues.getValue(types.get(i), page.getColumn(i), row))
                    .toList())
        .toList();
  }

  private static int countRuns(List<Long> ids) {
    assertThat(ids.stream().sorted().toList())
        .isEqualTo(LongStream.range(0, ROW_COUNT).boxed().toList());
    return (int)
        IntStream.range(1, ROW_COUNT)
            .filter(i -> ids.get(i) % 1000 != ids.get(i - 1) % 1000)
            .count();
  }

  private static List<Page> createPages() {
    List<Page> pages = new ArrayList<>();
    for (long start = 0; start < ROW_COUNT; start += PAGE_ROW_COUNT) {
      List<Long> pageIds = LongStream.range(start, start + PAGE_ROW_COUNT).boxed().toList();
      pages.add(
          new Page(
              PAGE_ROW_COUNT,
              new Column[] {
                JavaValues.createColumn(DataType.BIGINT, pageIds),
                JavaValues.createColumn(
                    DataType.STRING, pageIds.stream().map(ClusteringWindowTest::createUrl).toList())
              }));
    }
    return pages;
  }

  private static String createUrl(long id) {
    return id % 1000 == 7
        ? null
        : "https://host%05d.example/%s/%d".formatted(id % 1000, "x".repeat(100), id);
  }
}
