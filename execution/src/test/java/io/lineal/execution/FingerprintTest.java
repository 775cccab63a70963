package io.lineal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.SortKey;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskRange;
import io.lineal.core.task.TaskResults;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.support.RandomRows;
import io.lineal.execution.support.Reference;
import io.lineal.execution.support.TestStage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
  void ignoresRowOrderEncodingAndTheSignOfZero() {
    long expected = computeFingerprint(rows, HASH);
    List<List<Object>> shuffled =
        new ArrayList<>(rows.stream().map(row -> Reference.getKey(row, ALL_COLUMNS)).toList());
    for (int i = 0; i < 10; i++) {
      Collections.shuffle(shuffled, random.getRandom());
      assertThat(computeFingerprint(shuffled, HASH)).isEqualTo(expected);
    }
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

  private long computeFingerprint(List<List<Object>> taskRows, Partitioning partitioning) {
    TestStage stage = new TestStage(directory).setPartitioning(partitioning);
    return stage
        .run(stage.addShuffle(random, TYPES, List.of(taskRows)))
        .results()
        .fingerprints()[0];
  }
}
