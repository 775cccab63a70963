package io.lineal.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.shuffle.transport.fetch.ShuffleInput;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Inputs with more runs than the reader's memory has cursors for. */
class ReaderMemoryTest {
  private static final int PARTITION_COUNT = 24;
  private static final TaskRange PRODUCER_TASKS = new TaskRange(0, 1);
  private static final TaskRange PARTITIONS = new TaskRange(3, 20);
  private static final List<DataType> TYPES =
      List.of(
          DataType.BIGINT, DataType.STRING, DataType.STRING, DataType.createArray(DataType.BIGINT));

  /** Has room for less than half of the 1,000 runs. */
  private static final long MEMORY_LIMIT_BYTES = 20 << 10;

  @TempDir Path directory;
  private ShuffleFixture fixture;

  @AfterEach
  void stopNodes() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1 << 30})
  void readsPartitionsInPasses(long fetchBytes) {
    writeSmallRuns();
    ShuffleNode reader = fixture.startNode(fetchBytes);
    for (List<Integer> columns : List.of(List.of(0, 1, 2, 3), List.of(2, 0))) {
      var expected = fixture.getExpectedRowsByPartition(columns);
      try (ShuffleInput input = openInput(reader, PARTITIONS, columns)) {
        // The first partition is skipped, and a third of the others are skipped or partly read.
        for (int partition = PARTITIONS.start() + 1; partition < PARTITIONS.end(); partition++) {
          if (partition % 6 == 0) {
            assertThat(input.readPage(partition)).isNotNull();
          } else if (partition % 6 != 3) {
            assertThat(fixture.readRows(input, partition, columns))
                .isEqualTo(expected.getOrDefault(partition, Map.of()));
          }
        }
        assertThat(input.getSpilledBytes()).isPositive();
      }
      expected.keySet().removeIf(key -> key < PARTITIONS.start() || key >= PARTITIONS.end());
      try (ShuffleInput input = openInput(reader, PARTITIONS, columns)) {
        assertThat(fixture.readGroups(input, PARTITIONS, 5, columns)).isEqualTo(expected);
      }
    }
    assertThat(reader.budget.getReservedBytes()).isZero();
  }

  @Test
  void readsAFewPartitionsOrABroadcastWithoutAFile() {
    ShuffleNode node = writeSmallRuns();
    List<Integer> columns = List.of(0, 1, 2, 3);
    TaskRange partitions = new TaskRange(5, 9);
    var expected = fixture.getExpectedRowsByPartition(columns);
    expected.keySet().retainAll(List.of(5, 6, 7, 8));
    try (ShuffleInput byTask = openInput(node, partitions, columns);
        ShuffleInput byGroup = openInput(node, partitions, columns);
        ShuffleInput broadcast = openInput(node, null, columns)) {
      assertThat(fixture.readRows(byTask, 5, columns)).isEqualTo(expected.get(5));
      assertThat(byTask.readPage(5)).isNull();
      assertThat(byTask.readPage(6)).isNotNull();
      assertThat(fixture.readRows(byTask, 8, columns)).isEqualTo(expected.get(8));
      assertThat(byTask.readPage(6)).as("a discarded partition").isNull();
      assertThat(fixture.readGroups(byGroup, partitions, 3, columns)).isEqualTo(expected);
      assertThat(fixture.readRows(broadcast, 0, columns))
          .isEqualTo(fixture.getExpectedRows(_ -> true, columns));
      assertThat(List.of(byTask, byGroup, broadcast)).allMatch(in -> in.getSpilledBytes() == 0);
    }
  }

  /** Cursors for all 1,500 runs of 200 columns would take 50 MB. */
  @Test
  void liveHeapDoesNotGrowWithRunsTimesColumns() {
    List<DataType> types = Collections.nCopies(200, DataType.STRING);
    List<Integer> columns = IntStream.range(0, types.size()).boxed().toList();
    fixture = new ShuffleFixture(directory, types, 1, PARTITION_COUNT);
    ShuffleNode node = fixture.startNode(0);
    Column[] values = new Column[types.size()];
    Arrays.fill(values, JavaValues.createColumn(DataType.STRING, List.of("a")));
    fixture.writeSegment(
        node, PRODUCER_TASKS, 1, Collections.nCopies(1500, new Page(1, values)), _ -> 3);
    long initialBytes = measureLiveBytes();
    try (ShuffleInput input = fixture.openInput(node, PRODUCER_TASKS, PARTITIONS, columns)) {
      input.setMemoryLimit(4 << 20);
      assertThat(input.readPage(3)).isNotNull();
      assertThat(measureLiveBytes() - initialBytes).isLessThan(15 << 20);
    }
  }

  private static long measureLiveBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private ShuffleInput openInput(ShuffleNode node, TaskRange partitions, List<Integer> columns) {
    ShuffleInput input = fixture.openInput(node, PRODUCER_TASKS, partitions, columns);
    input.setMemoryLimit(MEMORY_LIMIT_BYTES);
    return input;
  }

  /** Each page becomes a run. Partition 10 is empty. */
  private ShuffleNode writeSmallRuns() {
    fixture = new ShuffleFixture(directory, TYPES, 1, PARTITION_COUNT);
    ShuffleNode node = fixture.startNode();
    Random random = new Random(1);
    List<Page> pages = new ArrayList<>();
    for (int run = 0; run < 1000; run++) {
      List<Long> keys = random.longs(30, 0, 1L << 40).boxed().toList();
      List<List<?>> values =
          List.of(
              keys,
              keys.stream().map(key -> key % 5 == 0 ? null : "country-" + key % 7).toList(),
              keys.stream().map("visitor-%012x"::formatted).toList(),
              keys.stream().map(key -> List.of(key, key % 3)).toList());
      Column[] columns = new Column[TYPES.size()];
      Arrays.setAll(columns, i -> JavaValues.createColumn(TYPES.get(i), values.get(i)));
      pages.add(new Page(keys.size(), columns));
    }
    fixture.writeSegment(
        node,
        PRODUCER_TASKS,
        1,
        pages,
        row -> {
          int partition = (int) ((Long) row.getFirst() % PARTITION_COUNT);
          return partition == 10 ? 11 : partition;
        });
    return node;
  }
}
