package io.lineal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.SortKey;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskRange;
import io.lineal.core.task.TaskResults;
import io.lineal.core.type.DataType;
import io.lineal.execution.key.Hashes;
import io.lineal.execution.key.RowHasher;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.support.RandomRows;
import io.lineal.execution.support.TestStage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FingerprintTest {
  private static final List<DataType> TYPES = RandomRows.KEY_TYPES;
  private static final List<Integer> ALL_COLUMNS = Columns.createIndexes(0, TYPES.size());
  private static final Partitioning HASH = new Partitioning.Hash(List.of(0, 2), 64);

  @TempDir Path directory;

  private final RandomRows random = new RandomRows(1);
  private final List<List<Object>> rows =
      random.createRows(TYPES, Collections.nCopies(TYPES.size(), 200), 500);

  @Test
  void ignoresRowOrderAndEncoding() {
    long expected = computeFingerprint(rows, HASH);
    List<List<Object>> shuffled = new ArrayList<>(rows);
    for (int i = 0; i < 10; i++) {
      Collections.shuffle(shuffled, random.getRandom());
      assertThat(computeFingerprint(shuffled, HASH)).isEqualTo(expected);
    }
  }

  @Test
  void distinguishesValuesThatAreEqualAsKeysOrHaveTheSameLeaves() {
    DataType doubles = DataType.createArray(DataType.DOUBLE);
    assertDistinctFingerprints(DataType.DOUBLE, null, 0.0, -0.0, Double.NaN);
    assertDistinctFingerprints(DataType.FLOAT, null, 0.0, -0.0, Double.NaN);
    assertDistinctFingerprints(DataType.STRING, null, "", "\0", "\0\0");
    assertDistinctFingerprints(
        doubles,
        null,
        List.of(),
        Arrays.asList((Object) null),
        List.of(0.0),
        List.of(-0.0),
        List.of(0.0, 0.0),
        List.of(0.0, -0.0),
        List.of(-0.0, 0.0),
        List.of(-0.0, -0.0));
    assertDistinctFingerprints(
        DataType.createArray(doubles),
        List.of(List.of(1.0), List.of()),
        List.of(List.of(), List.of(1.0)),
        List.of(List.of(1.0)));
    assertDistinctFingerprints(
        RandomRows.NESTED,
        null,
        Arrays.asList(null, null),
        Arrays.asList(0.0, null),
        Arrays.asList(-0.0, null),
        List.of(0.0, List.of()),
        List.of(0.0, List.of("ab", "")),
        List.of(0.0, List.of("a", "b")));
    assertDistinctFingerprints(
        DataType.createMap(DataType.STRING, DataType.DOUBLE),
        List.of(List.of("a", 0.0), List.of("b", 0.0)),
        List.of(List.of("b", 0.0), List.of("a", 0.0)),
        List.of(List.of("a", -0.0), List.of("b", 0.0)));
  }

  @Test
  void coversEveryByteOfALongString() {
    assertDistinctFingerprints(
        DataType.STRING,
        IntStream.range(0, 200).mapToObj(i -> "a".repeat(i) + "b" + "a".repeat(199 - i)).toArray());
  }

  @Test
  void partialRootCoversTheSignOfZeroInItsInput() {
    TestStage stage =
        new TestStage(directory).setPartitioning(new Partitioning.Hash(List.of(0), 8));
    List<DataType> types = List.of(DataType.DOUBLE);
    PlanNode input =
        stage.addShuffle(random, types, List.of(List.of(List.of(0.0)), List.of(List.of(-0.0))));
    PlanNode partial =
        new PlanNode.TopN(input, PlanNode.Mode.PARTIAL, List.of(0), List.of(), 1, types);

    assertThat(stage.run(partial).results().fingerprints()).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void emitsAndFingerprintsOnlyTheCanonicalNan() {
    long canonicalBits = Double.doubleToLongBits(Double.NaN);
    List<List<Page>> tasks =
        LongStream.of(canonicalBits, 0xfff8000000000123L)
            .mapToObj(bits -> new LongColumn(1, new long[] {bits}, null))
            .map(column -> List.of(new Page(1, new Column[] {column})))
            .toList();
    TestStage stage = new TestStage(directory);

    TestStage.Output output = stage.run(stage.addShuffle(List.of(DataType.DOUBLE), tasks));

    assertThat(output.results().fingerprints()[1]).isEqualTo(output.results().fingerprints()[0]);
    assertThat(output.pages())
        .extracting(page -> ((LongColumn) page.getColumn(0)).values()[0])
        .containsExactly(canonicalBits, canonicalBits);
    Object argument =
        JavaValues.getValue(DataType.DOUBLE, tasks.getLast().getFirst().getColumn(0), 0);
    assertThat(Double.doubleToRawLongBits((Double) argument)).isEqualTo(canonicalBits);
  }

  /** Release 0.2.0 summed key hashes, so its fingerprint of -0.0 must not match a rerun's 0.0. */
  @Test
  void differsFromTheFingerprintOfRelease020() {
    List<DataType> types = List.of(DataType.DOUBLE);
    Page page = new Page(1, new Column[] {JavaValues.createColumn(DataType.DOUBLE, List.of(0.0))});
    TestStage stage = new TestStage(directory);
    PlanNode input = stage.addShuffle(random, types, List.of(List.of(List.of(0.0))));

    assertThat(stage.run(input).results().fingerprints()[0])
        .isNotEqualTo(Hashes.mix(new RowHasher(types).hashRows(page)[0]));
  }

  /** F11. */
  @Test
  void changesWithAnyOneValue() {
    Set<Long> fingerprints = new HashSet<>(Set.of(computeFingerprint(rows, HASH)));
    List<Object> row =
        rows.stream().filter(candidate -> !candidate.contains(null)).findFirst().orElseThrow();
    for (int column : ALL_COLUMNS) {
      for (Object value : Arrays.asList(null, RandomRows.createValue(TYPES.get(column), 1001))) {
        Object original = row.set(column, value);
        assertThat(fingerprints.add(computeFingerprint(rows, HASH)))
            .as("column %d = %s", column, value)
            .isTrue();
        row.set(column, original);
      }
    }
  }

  @Test
  void changesWhenValuesSwapRowsOrColumnsOrARowRepeats() {
    List<DataType> types = List.of(DataType.BIGINT, DataType.BIGINT);
    List<List<List<Object>>> variants =
        List.of(
            List.of(),
            List.of(List.of(1L, 2L), List.of(3L, 4L)),
            List.of(List.of(1L, 4L), List.of(3L, 2L)),
            List.of(List.of(2L, 1L), List.of(3L, 4L)),
            List.of(List.of(1L, 2L), List.of(1L, 2L)),
            List.of(List.of(3L, 4L), List.of(3L, 4L)));
    TestStage stage = new TestStage(directory);

    assertThat(stage.run(stage.addShuffle(random, types, variants)).results().fingerprints())
        .doesNotHaveDuplicates();
  }

  /** F11: its values are not hashed, so it must not compare as equal. */
  @Test
  void neverRepeatsInANondeterministicStage() {
    TestStage stage = new TestStage(directory).setPartitioning(HASH);
    PlanNode input = stage.addShuffle(random, TYPES, List.of(rows));
    List<Integer> expectedPartitions = stage.run(input).partitions();
    stage.setDeterminism(Determinism.RANDOM);
    TestStage.Output first = stage.run(input);

    assertThat(first.partitions()).isEqualTo(expectedPartitions);
    assertThat(first.results().rowCounts()).containsExactly(rows.size());
    assertThat(stage.run(input).results().fingerprints())
        .isNotEqualTo(first.results().fingerprints());
  }

  /** F11: the rows are the same, but two of them swap their round-robin partitions. */
  @Test
  void changesWithThePartitionOfARow() {
    Partitioning roundRobin = new Partitioning.RoundRobin(4);
    List<List<Object>> reordered = new ArrayList<>(rows);
    Collections.swap(reordered, 0, 4);
    assertThat(computeFingerprint(reordered, roundRobin))
        .isEqualTo(computeFingerprint(rows, roundRobin));

    Collections.swap(reordered, 0, 1);
    assertThat(computeFingerprint(reordered, roundRobin))
        .isNotEqualTo(computeFingerprint(rows, roundRobin));
  }

  @Test
  void partialRootReportsItsInputWhateverTheBudgetAndBatch() {
    TestStage stage =
        new TestStage(directory).setPartitioning(new Partitioning.Hash(List.of(0), 8));
    PlanNode input =
        stage.addShuffle(random, TYPES, List.of(rows.subList(0, 100), rows.subList(100, 500)));
    PlanNode partial =
        new PlanNode.Aggregate(
            input, PlanNode.Mode.PARTIAL, List.of(1), List.of(), List.of(DataType.INT));
    TestStage.Output reduced = stage.run(partial);

    try (StageExecutor executor = stage.setBudget(0).createExecutor(partial, new MemoryBudget(0))) {
      TaskResults recomputed = stage.runBatch(executor, partial, new TaskRange(1, 2)).results();

      assertThat(reduced.rows()).doesNotHaveDuplicates();
      assertThat(reduced.results().rowCounts()).containsExactly(100, 400);
      assertThat(recomputed.fingerprints()).containsExactly(reduced.results().fingerprints()[1]);
    }
  }

  @Test
  void partialRootCoversTheRangeBounds() {
    Set<Long> fingerprints = new HashSet<>();
    for (long bound : List.of(10L, 20L)) {
      TestStage stage = new TestStage(directory);
      PlanNode.BroadcastRead sample =
          stage.addBroadcast(random, List.of(DataType.INT), List.of(List.of(bound)));
      stage.setPartitioning(
          new Partitioning.KeyRange(List.of(new SortKey(0, false, true)), sample, 2));
      PlanNode input = stage.addShuffle(random, TYPES, List.of(rows));
      PlanNode partial =
          new PlanNode.Aggregate(
              input, PlanNode.Mode.PARTIAL, List.of(1), List.of(), List.of(DataType.INT));
      fingerprints.add(stage.run(partial).results().fingerprints()[0]);
    }

    assertThat(fingerprints).hasSize(2);
  }

  /** Runs one task with one row per value. */
  private void assertDistinctFingerprints(DataType type, Object... values) {
    TestStage stage = new TestStage(directory);
    List<List<List<Object>>> tasks =
        Arrays.stream(values).map(value -> List.of(Collections.singletonList(value))).toList();

    assertThat(stage.run(stage.addShuffle(random, List.of(type), tasks)).results().fingerprints())
        .as("%s", type)
        .hasSameSizeAs(values)
        .doesNotHaveDuplicates();
  }

  private long computeFingerprint(List<List<Object>> taskRows, Partitioning partitioning) {
    TestStage stage = new TestStage(directory).setPartitioning(partitioning);
    return stage
        .run(stage.addShuffle(random, TYPES, List.of(taskRows)))
        .results()
        .fingerprints()[0];
  }
}
