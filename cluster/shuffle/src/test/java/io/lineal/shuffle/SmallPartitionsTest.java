package io.lineal.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.shuffle.transport.fetch.ShuffleInput;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.LongToIntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reads single partitions of which each segment has about one row, so they are decoded in groups.
 */
class SmallPartitionsTest {
  private static final List<DataType> TYPES =
      List.of(DataType.BIGINT, DataType.STRING, DataType.STRING);
  private static final List<Integer> COLUMNS = List.of(0, 1, 2);
  private static final TaskRange PRODUCER_TASKS = new TaskRange(0, 40);
  private static final int PARTITION_COUNT = 2000;
  private static final int SEGMENT_ROW_COUNT = 2000;

  @TempDir Path directory;

  /** The reader skips tasks and abandons others after one page, as LIMIT does. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1 << 30})
  void returnsEachRowOnceInItsPartition(long fetchBytes) {
    try (ShuffleFixture fixture = createFixture()) {
      ShuffleNode node = fixture.startNode(fetchBytes);
      writeSegments(fixture, node, key -> Math.floorMod(Long.hashCode(key * key), PARTITION_COUNT));
      var expected = fixture.getExpectedRowsByPartition(COLUMNS);
      TaskRange partitions = new TaskRange(333, 1777);
      Random random = new Random(fetchBytes);
      try (ShuffleInput input = fixture.openInput(node, PRODUCER_TASKS, partitions, COLUMNS)) {
        for (int partition = partitions.start(); partition < partitions.end(); partition++) {
          switch (random.nextInt(10)) {
            case 0 -> {}
            case 1 -> input.readPage(partition);
            default ->
                assertThat(fixture.readRows(input, partition, COLUMNS))
                    .isEqualTo(expected.getOrDefault(partition, Map.of()));
          }
        }
      }
    }
  }

  @Test
  void boundsAGroupThatHasALargePartition() {
    long memoryLimitBytes = 16 << 20;
    try (ShuffleFixture fixture = createFixture()) {
      ShuffleNode node = fixture.startNode();
      writeSegments(fixture, node, key -> key % 10 > 0 ? 3 : (int) (key / 10 % PARTITION_COUNT));
      var expected = fixture.getExpectedRowsByPartition(COLUMNS);
      TaskRange partitions = new TaskRange(0, PARTITION_COUNT);
      try (ShuffleInput input = fixture.openInput(node, PRODUCER_TASKS, partitions, COLUMNS)) {
        input.setMemoryLimit(memoryLimitBytes);
        assertThat(fixture.readRows(input, 0, COLUMNS)).isEqualTo(expected.get(0));
        assertThat(input.getRetainedBytes()).isBetween(memoryLimitBytes / 4, memoryLimitBytes / 2);
        for (int partition = 1; partition < PARTITION_COUNT; partition++) {
          assertThat(fixture.readRows(input, partition, COLUMNS).equals(expected.get(partition)))
              .as("rows of partition %d", partition)
              .isTrue();
        }
        assertThat(input.getRetainedBytes()).isZero();
      }
    }
  }

  @Test
  void refusesToReadDecodedPartitionsAgain() {
    try (ShuffleFixture fixture = createFixture()) {
      ShuffleNode node = fixture.startNode();
      writeSegments(fixture, node, key -> (int) (key % PARTITION_COUNT));
      try (ShuffleInput input =
          fixture.openInput(node, PRODUCER_TASKS, new TaskRange(0, PARTITION_COUNT), COLUMNS)) {
        assertThat(input.readPage(0)).isNotNull();
        assertThatThrownBy(() -> input.readTasks(new TaskRange(1, 3)))
            .hasMessageContaining("Partition 1 was already decoded");
      }
    }
  }

  private ShuffleFixture createFixture() {
    return new ShuffleFixture(directory, TYPES, PRODUCER_TASKS.end(), PARTITION_COUNT);
  }

  /** The columns are a unique key, identifiers with NULLs and outliers, and a dictionary. */
  private static void writeSegments(
      ShuffleFixture fixture, ShuffleNode node, LongToIntFunction partitioner) {
    Random random = new Random(1);
    for (int task = 0; task < PRODUCER_TASKS.end(); task++) {
      long firstKey = (long) task * SEGMENT_ROW_COUNT;
      List<Long> keys = LongStream.range(firstKey, firstKey + SEGMENT_ROW_COUNT).boxed().toList();
      List<String> identifiers =
          keys.stream()
              .map(
                  _ ->
                      switch (random.nextInt(100)) {
                        case 0 -> null;
                        case 1 -> "unknown";
                        default -> new UUID(random.nextLong(), random.nextLong()).toString();
                      })
              .toList();
      Column[] columns = {
        JavaValues.createColumn(DataType.BIGINT, keys),
        JavaValues.createColumn(DataType.STRING, identifiers),
        JavaValues.createColumn(DataType.STRING, keys.stream().map(key -> "c" + key % 7).toList())
      };
      fixture.writeSegment(
          node,
          new TaskRange(task, task + 1),
          64 << 20,
          List.of(new Page(SEGMENT_ROW_COUNT, columns)),
          row -> partitioner.applyAsInt((Long) row.getFirst()));
    }
  }
}
