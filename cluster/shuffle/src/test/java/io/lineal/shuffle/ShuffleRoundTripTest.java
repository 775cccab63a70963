package io.lineal.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.shuffle.transport.fetch.ShuffleInput;
import io.lineal.shuffle.transport.store.LocalSegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShuffleRoundTripTest {
  private static final long MEMORY_BYTES = 64 << 20;

  @TempDir Path directory;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("lineal.shuffle.seeds", 24));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void deliversEveryRowToItsPartitionExactlyOnce(int seed) {
    Random random = new Random(seed * 7919L);
    int partitionCount = List.of(1, 2, 37, 2000, 60_000).get(seed % 5);
    int segmentCount = 1 + random.nextInt(4);
    try (ShuffleFixture fixture =
        new ShuffleFixture(directory, RandomPages.TYPES, segmentCount, partitionCount)) {
      List<ShuffleNode> nodes =
          List.of(fixture.startNode(random.nextBoolean() ? 50_000 : 1L << 30), fixture.startNode());
      for (int task = 0; task < segmentCount; task++) {
        List<Page> pages =
            new RandomPages(random)
                .createPages(random.nextInt(5) == 0 ? random.nextInt(3) : random.nextInt(20_000));
        long memoryBytes = random.nextBoolean() ? MEMORY_BYTES : 1 << 20;
        fixture.writeSegment(
            nodes.get(task % 2),
            new TaskRange(task, task + 1),
            memoryBytes,
            pages,
            values -> getSkewedPartition((Long) values.getFirst(), partitionCount));
      }
      List<Integer> columns =
          seed % 2 == 0
              ? List.of(0, 1, 2, 3, 4, 5, 6)
              : random.ints(random.nextInt(6), 0, 7).boxed().toList();
      checkPartitions(fixture, nodes.getFirst(), partitionCount, columns, random);
      try (ShuffleInput broadcast =
          fixture.openInput(nodes.getFirst(), fixture.segmentList.getAllTasks(), null, columns)) {
        assertThat(
                fixture
                    .readRows(broadcast, 0, columns)
                    .equals(fixture.getExpectedRows(_ -> true, columns)))
            .isTrue();
      }
      assertThat(nodes.getFirst().failures).isEmpty();
      assertThat(nodes.getFirst().budget.getReservedBytes()).isZero();
    }
  }

  /** The long values exceed the reader's limit on open pages, so it decodes pages again. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void readsPagesWithLongValuesFromManyRuns(int seed) {
    Random random = new Random(seed);
    List<DataType> types =
        List.of(DataType.BIGINT, DataType.STRING, DataType.createArray(DataType.BIGINT));
    int segmentCount = 60;
    int partitionCount = 37;
    try (ShuffleFixture fixture =
        new ShuffleFixture(directory, types, segmentCount, partitionCount)) {
      ShuffleNode node = fixture.startNode(seed % 2 == 0 ? 0 : 1L << 30);
      for (int task = 0; task < segmentCount; task++) {
        List<Long> keys = random.longs(seed < 2 ? 3 : 3000, 0, 1_000_000).boxed().toList();
        List<String> strings =
            new ArrayList<>(keys.stream().map(key -> key % 5 == 0 ? null : "v" + key).toList());
        strings.set(0, Long.toString(random.nextLong()).repeat(50_000));
        Column[] columns = {
          JavaValues.createColumn(types.get(0), keys),
          JavaValues.createColumn(types.get(1), strings),
          JavaValues.createColumn(types.get(2), keys.stream().map(List::of).toList())
        };
        fixture.writeSegment(
            node,
            new TaskRange(task, task + 1),
            MEMORY_BYTES,
            List.of(new Page(keys.size(), columns)),
            row ->
                row.getFirst().equals(keys.getFirst())
                    ? 5
                    : (int) ((Long) row.getFirst() % partitionCount));
      }
      List<Integer> columns = List.of(0, 1, 2);
      var expected = fixture.getExpectedRowsByPartition(columns);
      for (int step = 1; step <= 3; step++) {
        try (ShuffleInput input =
            fixture.openInput(
                node, new TaskRange(0, segmentCount), new TaskRange(0, partitionCount), columns)) {
          for (int partition = 0; partition < partitionCount; partition += step) {
            assertThat(
                    fixture
                        .readRows(input, partition, columns)
                        .equals(expected.getOrDefault(partition, Map.of())))
                .as("partition %d, step %d", partition, step)
                .isTrue();
          }
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 30_000})
  void boundsTheOpenPagesOfManySpilledRuns(long memoryLimitBytes) {
    Random random = new Random(memoryLimitBytes);
    TaskRange producerTasks = new TaskRange(0, 160);
    TaskRange partitions = new TaskRange(0, 11);
    List<Integer> columns = List.of(0, 1, 2, 3, 4, 5, 6);
    try (ShuffleFixture fixture =
        new ShuffleFixture(directory, RandomPages.TYPES, producerTasks.end(), partitions.end())) {
      ShuffleNode node = fixture.startNode(0);
      for (int task = 0; task < producerTasks.end(); task++) {
        fixture.writeSegment(
            node,
            new TaskRange(task, task + 1),
            MEMORY_BYTES,
            new RandomPages(random).createPages(400),
            row -> Math.floorMod((Long) row.getFirst(), partitions.end()));
      }
      var expected = fixture.getExpectedRowsByPartition(columns);
      try (ShuffleInput unbounded = fixture.openInput(node, producerTasks, partitions, columns);
          ShuffleInput input = fixture.openInput(node, producerTasks, partitions, columns)) {
        fixture.readRows(unbounded, 0, columns);
        assertThat(unbounded.getRetainedBytes()).isGreaterThan(2 * memoryLimitBytes);
        input.setMemoryLimit(memoryLimitBytes);
        for (int partition = 0; partition < partitions.end(); partition += 2) {
          assertThat(fixture.readRows(input, partition, columns))
              .isEqualTo(expected.get(partition));
          assertThat(input.getRetainedBytes()).isLessThanOrEqualTo(memoryLimitBytes);
        }
        assertThat(input.getRetainedBytes()).isZero();
      }
    }
  }

  @Test
  void keepsConstantPagesBeforeOtherValues() {
    try (ShuffleFixture fixture =
        new ShuffleFixture(directory, List.of(DataType.BIGINT, DataType.BIGINT), 1, 3)) {
      List<Page> pages = new ArrayList<>();
      for (Long constant : Arrays.asList(7L, 7L, 8L, null, 7L)) {
        Column keys = new LongColumn(3, new long[] {2, 0, 1}, null);
        pages.add(
            new Page(
                3,
                new Column[] {
                  keys,
                  new ConstantColumn(
                      3, JavaValues.createColumn(DataType.BIGINT, Arrays.asList(constant)))
                }));
      }
      ShuffleNode node = fixture.startNode();
      fixture.writeSegment(
          node,
          new TaskRange(0, 1),
          MEMORY_BYTES,
          pages,
          row -> ((Long) row.getFirst()).intValue());
      try (ShuffleInput input = fixture.openInput(node, new TaskRange(0, 1), null, List.of(0, 1))) {
        assertThat(fixture.readRows(input, 0, List.of(0, 1)))
            .isEqualTo(fixture.getExpectedRows(_ -> true, List.of(0, 1)));
      }
    }
  }

  @Test
  void emitsAConstantOnlyIfAllRunsHaveItAndNoNull() {
    List<DataType> types = List.of(DataType.BIGINT, DataType.BIGINT, DataType.BIGINT);
    List<Integer> columns = List.of(0, 1, 2);
    try (ShuffleFixture fixture = new ShuffleFixture(directory, types, 2, 1)) {
      ShuffleNode node = fixture.startNode();
      for (int task = 0; task < 2; task++) {
        Column[] page = {
          new LongColumn(2, new long[] {7, 7}, null),
          new LongColumn(2, new long[] {task, task}, null),
          JavaValues.createColumn(
              DataType.BIGINT, Arrays.asList(7L, task == 0 ? Long.valueOf(7) : null))
        };
        fixture.writeSegment(
            node, new TaskRange(task, task + 1), MEMORY_BYTES, List.of(new Page(2, page)), _ -> 0);
      }
      try (ShuffleInput input = fixture.openInput(node, new TaskRange(0, 2), null, columns)) {
        assertThat(fixture.readRows(input, 0, columns))
            .isEqualTo(fixture.getExpectedRows(_ -> true, columns));
      }
      try (ShuffleInput input = fixture.openInput(node, new TaskRange(0, 2), null, columns)) {
        assertThat(Objects.requireNonNull(input.readPage(0)).getColumn(0))
            .isInstanceOf(ConstantColumn.class);
      }
    }
  }

  // F24
  @Test
  void findsTenRowsAmongManyPartitions() {
    try (ShuffleFixture fixture =
        new ShuffleFixture(directory, List.of(DataType.BIGINT), 10, 2001)) {
      ShuffleNode writer = fixture.startNode();
      for (int task = 0; task < 10; task++) {
        fixture.writeSegment(
            writer,
            new TaskRange(task, task + 1),
            MEMORY_BYTES,
            List.of(createPage(task * 222L)),
            values -> ((Long) values.getFirst()).intValue());
      }
      try (ShuffleInput input =
          fixture.openInput(
              fixture.startNode(), new TaskRange(0, 10), new TaskRange(0, 2001), List.of(0))) {
        assertThat(
                IntStream.range(0, 2001)
                    .map(task -> fixture.readRows(input, task, List.of(0)).size())
                    .sum())
            .isEqualTo(10);
      }
    }
  }

  // F22
  @Test
  void splitsAPartitionByProducerTaskAlikeOnEveryCopy() {
    try (ShuffleFixture fixture = new ShuffleFixture(directory, List.of(DataType.BIGINT), 4, 1)) {
      ShuffleNode writer = fixture.startNode();
      for (int task = 0; task < 4; task++) {
        fixture.checkpointSegment(
            fixture.writeSegment(
                writer,
                new TaskRange(task, task + 1),
                MEMORY_BYTES,
                List.of(createPage(task)),
                _ -> 0),
            writer.address);
      }
      for (int checkpointReadCount : new int[] {0, 2}) {
        try (ShuffleInput input =
            fixture.openInput(
                fixture.startNode(), new TaskRange(1, 3), new TaskRange(0, 1), List.of(0))) {
          assertThat(fixture.readRows(input, 0, List.of(0)))
              .isEqualTo(Map.of(List.of(1L), 1, List.of(2L), 1));
          assertThat(input.getCheckpointReadCount()).isEqualTo(checkpointReadCount);
        }
        writer.close();
      }
    }
  }

  @Test
  void fetchesLittleMoreThanTheSelectedPartitionsAndColumns() {
    try (ShuffleFixture fixture =
        new ShuffleFixture(directory, List.of(DataType.BIGINT, DataType.BIGINT), 1, 60_000)) {
      Column values = new LongColumn(300_000, new Random(1).longs(300_000).toArray(), null);
      List<Page> pages = List.of(new Page(300_000, new Column[] {values, values}));
      LocalSegment segment =
          fixture.writeSegment(
              fixture.startNode(),
              new TaskRange(0, 1),
              MEMORY_BYTES,
              pages,
              row -> Math.floorMod((Long) row.getFirst(), 60_000));
      try (ShuffleInput input =
          fixture.openInput(
              fixture.startNode(), new TaskRange(0, 1), new TaskRange(600, 1200), List.of(1))) {
        input.readPage(600);
        assertThat(input.getFetchedBytes())
            .isBetween(segment.getByteCount() / 240, segment.getByteCount() / 150);
      }
    }
  }

  @Test
  void compressesDistinctUrls() {
    assertThat(
            measureBytesPerRow(
                random ->
                    "https://example.org/articles/"
                        + Integer.toHexString(random.nextInt(1_000_000))
                        + "?source=newsletter"))
        .isLessThanOrEqualTo(12);
  }

  @Test
  void compressesTextThatShiftsBehindANumber() {
    assertThat(
            measureBytesPerRow(
                random ->
                    "https://example.org/p/%d?campaign=%d"
                        .formatted(random.nextInt(1 << random.nextInt(20)), random.nextInt(2000))))
        .isLessThan(9);
  }

  @Test
  void storesUuidsInTheirBinarySize() {
    assertThat(
            measureBytesPerRow(random -> new UUID(random.nextLong(), random.nextLong()).toString()))
        .isEqualTo(16);
  }

  @Test
  void storesNoFieldsForNullStrings() {
    assertThat(
            measureBytesPerRow(
                random ->
                    random.nextInt(4) > 0
                        ? null
                        : new UUID(random.nextLong(), random.nextLong()).toString()))
        .isEqualTo(4);
  }

  @Test
  void keepsStringsThatStopMatchingThePattern() {
    List<String> others =
        List.of("", "order-", "order-123456789", "order-1 was cancelled by its customer");
    int[] rowCount = {0};
    assertThat(
            measureBytesPerRow(
                random ->
                    ++rowCount[0] < 20_000 || random.nextBoolean()
                        ? "order-" + random.nextInt(1_000_000)
                        : others.get(random.nextInt(others.size()))))
        .isLessThanOrEqualTo(7);
  }

  @Test
  void compressesLongStrings() {
    assertThat(
            measureBytesPerRow(
                random ->
                    "{\"session\": \""
                        + new UUID(random.nextLong(), random.nextLong())
                        + "\", \"logged_in\": false}"))
        .isLessThan(28);
  }

  @Test
  void leavesStringsUncompressedWhereTransfersAreFasterThanTheCodec() {
    Function<Random, String> generator =
        random -> "ab".repeat(40 + random.nextInt(20)) + Long.toString(random.nextLong(), 36);
    assertThat(measureBytesPerRow(generator, 1)).isGreaterThan(110);
    assertThat(measureBytesPerRow(generator, 100)).isLessThan(25);
  }

  private long measureBytesPerRow(Function<Random, String> generator) {
    return measureBytesPerRow(generator, 100);
  }

  private long measureBytesPerRow(Function<Random, String> generator, long fetchNanosPerByte) {
    Random random = new Random(1);
    Path runDirectory = directory.resolve("cost-" + fetchNanosPerByte);
    try (ShuffleFixture fixture =
        new ShuffleFixture(runDirectory, List.of(DataType.STRING), 1, 100)) {
      fixture.transferCost.recordFetch(1L << 30, fetchNanosPerByte << 30);
      List<String> strings = Stream.generate(() -> generator.apply(random)).limit(50_000).toList();
      List<Page> pages = new ArrayList<>();
      for (int start = 0; start < strings.size(); start += 2500) {
        Column column =
            JavaValues.createColumn(DataType.STRING, strings.subList(start, start + 2500));
        pages.add(new Page(column.rowCount(), new Column[] {column}));
      }
      ShuffleNode node = fixture.startNode();
      LocalSegment segment =
          fixture.writeSegment(
              node,
              new TaskRange(0, 1),
              MEMORY_BYTES,
              pages,
              row -> Math.floorMod(row.hashCode(), 100));
      checkPartitions(fixture, node, 100, List.of(0), random);
      return segment.getByteCount() / strings.size();
    }
  }

  private static int getSkewedPartition(long key, int partitionCount) {
    return key % 3 == 0 ? partitionCount / 2 : Math.floorMod(key, partitionCount);
  }

  /** Reads in batches of random size, and abandons or skips some tasks as LIMIT does. */
  private static void checkPartitions(
      ShuffleFixture fixture,
      ShuffleNode reader,
      int partitionCount,
      List<Integer> columns,
      Random random) {
    Map<Integer, Map<List<Object>, Integer>> expected = fixture.getExpectedRowsByPartition(columns);
    int start = 0;
    while (start < partitionCount) {
      int end = Math.min(partitionCount, start + 1 + random.nextInt(1 + partitionCount / 4));
      try (ShuffleInput input =
          fixture.openInput(
              reader, fixture.segmentList.getAllTasks(), new TaskRange(start, end), columns)) {
        int groupedEnd = random.nextInt(start, end + 1);
        var grouped =
            fixture.readGroups(
                input, new TaskRange(start, groupedEnd), 1 + random.nextInt(40), columns);
        for (int task = start; task < groupedEnd; task++) {
          assertThat(Objects.equals(grouped.get(task), expected.get(task)))
              .as("rows of grouped partition %d", task)
              .isTrue();
        }
        for (int task = groupedEnd; task < end; task++) {
          switch (random.nextInt(10)) {
            case 0 -> {}
            case 1 -> input.readPage(task);
            default ->
                assertThat(
                        fixture
                            .readRows(input, task, columns)
                            .equals(expected.getOrDefault(task, Map.of())))
                    .as("rows of partition %d", task)
                    .isTrue();
          }
        }
      }
      start = end;
    }
  }

  private static Page createPage(long value) {
    return new Page(1, new Column[] {new LongColumn(1, new long[] {value}, null)});
  }
}
