package io.lineal.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.shuffle.transport.fetch.ShuffleInput;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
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

/** Shuffles identifiers that occur several times in their partition, but not in adjacent rows. */
class RepeatedKeysTest {
  private static final List<DataType> TYPES = List.of(DataType.STRING);
  private static final List<Integer> COLUMNS = List.of(0);
  private static final int ROW_COUNT = 30_000;
  private static final List<Function<Random, String>> FORMATS =
      List.of(
          random -> new UUID(random.nextLong(), random.nextLong()).toString(),
          random -> "v%012x".formatted(random.nextLong() >>> 16),
          random -> "%016x.%d".formatted(random.nextLong(), random.nextInt(1 << 30)),
          // The first word repeats where the whole string does not.
          random -> "%016x%016x".formatted(-1L * random.nextInt(2), random.nextLong()));

  @TempDir Path directory;

  @Test
  void storesEachKeyOfAPageOnce() {
    try (ShuffleFixture fixture = new ShuffleFixture(directory, TYPES, 1, 100)) {
      List<String> keys = createKeys(new Random(1), FORMATS.getFirst(), 2);
      long byteCount = writeSegment(fixture, fixture.startNode(), 0, keys, 100);
      // Half of the rows take 16 bytes, and the others a reference of about one.
      assertThat(byteCount).isBetween(8L * ROW_COUNT, 10L * ROW_COUNT);
    }
  }

  /** The second run starts with the first one's pattern, and the third must find its own. */
  @Test
  void aRunKeepsTheLastPatternOnlyIfItMatches() {
    try (ShuffleFixture fixture = new ShuffleFixture(directory, TYPES, 3, 100)) {
      ShuffleNode node = fixture.startNode();
      Random random = new Random(1);
      writeSegment(fixture, node, 0, createKeys(random, FORMATS.getFirst(), 1), 100);
      // These are too few to learn a pattern from.
      List<String> fewKeys = createKeys(random, FORMATS.getFirst(), 1).subList(0, 100);
      assertThat(writeSegment(fixture, node, 1, fewKeys, 1)).isLessThan(20L * fewKeys.size());
      assertThat(writeSegment(fixture, node, 2, createKeys(random, FORMATS.get(1), 1), 100))
          .isLessThan(7L * ROW_COUNT);
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 16);
  }

  /** The reader starts inside a page, skips partitions, and may load a page again for each read. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void restoresRepeatedKeysBesideNullsAndOutliers(int seed) {
    Random random = new Random(seed * 7919L);
    int partitionCount = List.of(3, 50, 700, 9000).get(seed / FORMATS.size());
    TaskRange producerTasks = new TaskRange(0, 3);
    try (ShuffleFixture fixture = new ShuffleFixture(directory, TYPES, 3, partitionCount)) {
      ShuffleNode node = fixture.startNode(random.nextBoolean() ? 0 : 1 << 30);
      for (int task = 0; task < producerTasks.end(); task++) {
        Function<Random, String> format =
            FORMATS.get((seed + (task == 2 ? random.nextInt(2) : 0)) % FORMATS.size());
        List<String> keys = createKeys(random, format, 2 + task);
        for (int i = 0; i < task * ROW_COUNT / 200; i++) {
          keys.set(random.nextInt(ROW_COUNT), i % 2 == 0 ? null : "other " + i % 7);
        }
        writeSegment(fixture, node, task, keys, partitionCount);
      }
      var expected = fixture.getExpectedRowsByPartition(COLUMNS);
      TaskRange partitions = new TaskRange(1 + random.nextInt(partitionCount / 2), partitionCount);
      try (ShuffleInput input = fixture.openInput(node, producerTasks, partitions, COLUMNS)) {
        input.setMemoryLimit(random.nextBoolean() ? 16 << 10 : 16 << 20);
        for (int task = partitions.start(); task < partitionCount; task += 1 + random.nextInt(3)) {
          assertThat(fixture.readRows(input, task, COLUMNS))
              .isEqualTo(expected.getOrDefault(task, Map.of()));
        }
      }
    }
  }

  private static List<String> createKeys(
      Random random, Function<Random, String> format, int rowsPerKey) {
    List<String> keys = new ArrayList<>();
    Stream.generate(() -> format.apply(random))
        .limit(ROW_COUNT / rowsPerKey)
        .forEach(key -> keys.addAll(Collections.nCopies(rowsPerKey, key)));
    Collections.shuffle(keys, random);
    return keys;
  }

  /** Returns the segment's size. */
  private static long writeSegment(
      ShuffleFixture fixture, ShuffleNode node, int task, List<String> keys, int partitionCount) {
    Page page =
        new Page(keys.size(), new Column[] {JavaValues.createColumn(DataType.STRING, keys)});
    return fixture
        .writeSegment(
            node,
            new TaskRange(task, task + 1),
            1 << 26,
            List.of(page),
            row -> Math.floorMod(Objects.hashCode(row.getFirst()), partitionCount))
        .getByteCount();
  }
}
