package io.lineal.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnViews;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.shuffle.transport.fetch.ShuffleInput;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Shuffles identifiers twice, so that the second writer gets the first reader's packed pages. */
class PackedShuffleTest {
  private static final List<DataType> TYPES = List.of(DataType.STRING);
  private static final List<Integer> COLUMNS = List.of(0);
  private static final int TASK_COUNT = 7;
  private static final int PARTITION_COUNT = 5;
  private static final List<Function<Random, String>> FORMATS =
      List.of(
          random -> new UUID(random.nextLong(), random.nextLong()).toString(),
          random -> "clk_%016X".formatted(random.nextLong()),
          random -> "GA1.2.%d.%d".formatted(random.nextInt(1 << 30), 1 << 30 | random.nextInt(999)),
          random -> Long.toString(random.nextLong() >>> 1, 36));

  @TempDir Path directory;

  static IntStream listSeeds() {
    return IntStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsIdentifiersPackedBesideOutliersAndOtherRuns(int seed) {
    Random random = new Random(seed * 7919L);
    List<List<Page>> inputs =
        IntStream.range(0, TASK_COUNT).mapToObj(task -> createPages(random, seed, task)).toList();
    List<Page> pages = shufflePages(directory.resolve("first"), inputs);
    assertThat(pages).anyMatch(page -> ((BytesColumn) page.getColumn(0)).getPacked() != null);

    List<Page> selected =
        pages.stream()
            .flatMap(page -> Stream.of(150, 150, 4000).map(n -> selectRandomRows(page, n, random)))
            .toList();
    List<Page> text = createPages(random, seed + 1, 0);
    shufflePages(
        directory.resolve("second"),
        List.of(
            pages,
            selected,
            Stream.concat(text.stream(), pages.stream()).toList(),
            Stream.concat(selected.stream(), text.stream()).toList()));
  }

  /** The first tasks have the seed's format. The others have a second one, a dictionary or text. */
  private static List<Page> createPages(Random random, int seed, int task) {
    Function<Random, String> format = FORMATS.get((seed + (task == 4 ? 1 : 0)) % FORMATS.size());
    int outlierPercent = seed / FORMATS.size() == 0 ? 0 : 2;
    List<String> values =
        Stream.generate(
                () ->
                    switch (random.nextInt(100) < outlierPercent ? random.nextInt(4) : -1) {
                      case 0, 1 -> null;
                      case 2 -> "";
                      case 3 -> "unknown ".repeat(random.nextInt(9));
                      default -> task == 5 ? format.apply(new Random(0)) : format.apply(random);
                    })
            .limit(task == 6 ? 30 : 1500)
            .toList();
    return List.of(
        new Page(values.size(), new Column[] {JavaValues.createColumn(DataType.STRING, values)}));
  }

  private static Page selectRandomRows(Page page, int maxCount, Random random) {
    int[] rows = random.ints(1 + random.nextInt(maxCount), 0, page.rowCount()).toArray();
    return ColumnViews.selectRows(page, rows, rows.length);
  }

  /** Checks the rows of each partition, without formatting the returned pages. */
  private static List<Page> shufflePages(Path directory, List<List<Page>> pagesByTask) {
    int taskCount = pagesByTask.size();
    try (ShuffleFixture fixture =
        new ShuffleFixture(directory, TYPES, taskCount, PARTITION_COUNT)) {
      ShuffleNode node = fixture.startNode();
      for (int task = 0; task < taskCount; task++) {
        fixture.writeSegment(
            node,
            new TaskRange(task, task + 1),
            1 << 26,
            pagesByTask.get(task),
            row -> Math.floorMod(Objects.hashCode(row.getFirst()), PARTITION_COUNT));
      }
      List<Page> pages = new ArrayList<>();
      try (ShuffleInput input =
          fixture.openInput(
              node, new TaskRange(0, taskCount), new TaskRange(1, PARTITION_COUNT), COLUMNS)) {
        for (int task = 1; task < PARTITION_COUNT; task++) {
          Map<List<Object>, Integer> counts = new HashMap<>();
          for (Page page = input.readPage(task); page != null; page = input.readPage(task)) {
            pages.add(page);
            Column copy = page.copyRange(0, page.rowCount()).getColumn(0);
            for (int row = 0; row < page.rowCount(); row++) {
              Object value = JavaValues.getValue(DataType.STRING, copy, row);
              counts.merge(Stream.of(value).toList(), 1, Integer::sum);
            }
          }
          assertThat(counts).isEqualTo(fixture.getExpectedRowsByPartition(COLUMNS).get(task));
        }
      }
      return pages;
    }
  }
}
