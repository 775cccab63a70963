package io.lineal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.type.DataType;
import io.lineal.execution.output.ClusteringWindow;
import io.lineal.execution.runtime.MemoryReservation;
import io.lineal.execution.support.TestStage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusteringWindowTest {
  private static final int PAGE_ROW_COUNT = 4000;
  private static final int ROW_COUNT = 40 * PAGE_ROW_COUNT;
  private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.STRING);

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

  /**
   * Also checks that each row is emitted once with its string, and that no memory stays reserved.
   */
  private static int countRuns(MemoryBudget budget) {
    List<Long> ids = new ArrayList<>();
    ClusteringWindow window =
        new ClusteringWindow(
            TYPES,
            new MemoryReservation(budget, () -> 0),
            1 << 30,
            page -> {
              for (int row = 0; row < page.rowCount(); row++) {
                ids.add((Long) JavaValues.getValue(DataType.BIGINT, page.getColumn(0), row));
                assertThat(JavaValues.getValue(DataType.STRING, page.getColumn(1), row))
                    .isEqualTo(createUrl(ids.getLast()));
              }
            });
    createPages().forEach(window::addPage);
    window.finishBatch();

    assertThat(budget.getReservedBytes()).isZero();
    return countRuns(ids);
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
