package io.lineal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.SortKey;
import io.lineal.core.type.DataType;
import io.lineal.execution.support.RandomRows;
import io.lineal.execution.support.Reference;
import io.lineal.execution.support.Seeds;
import io.lineal.execution.support.TestStage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class PartitioningTest {
  private static final List<DataType> ONE_BIGINT = List.of(DataType.BIGINT);

  @TempDir Path directory;

  static IntStream getSeeds() {
    return Seeds.getSeeds(20);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void hashSendsEqualKeysToOnePartitionInEveryEncoding(int seed) {
    RandomRows random = new RandomRows(seed);
    List<DataType> types = random.pickKeyTypes(2);
    List<List<Object>> rows = random.createRows(types, List.of(50, 12), 2000);
    TestStage stage =
        new TestStage(directory).setPartitioning(new Partitioning.Hash(List.of(0, 1), 60_000));

    TestStage.Output output =
        stage.run(stage.addShuffle(random, types, Collections.nCopies(3, rows)));

    Map<List<Object>, Integer> partitions = new HashMap<>();
    for (int i = 0; i < output.rows().size(); i++) {
      int partition = output.partitions().get(i);
      assertThat(
              partitions.computeIfAbsent(
                  Reference.getKey(output.rows().get(i), List.of(0, 1)), _ -> partition))
          .isEqualTo(partition);
    }
    assertThat(new HashSet<>(partitions.values()).size()).isGreaterThan(partitions.size() * 9 / 10);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 1024, 1L << 32, 1L << 46})
  void hashSpreadsArithmeticSequencesEvenly(long step) {
    TestStage stage =
        new TestStage(directory).setPartitioning(new Partitioning.Hash(List.of(0), 64));

    assertThat(countRows(stage.run(new PlanNode.Range(0, step, 64_000, ONE_BIGINT))).values())
        .hasSize(64)
        .allSatisfy(count -> assertThat(count).isBetween(850L, 1150L));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void keyRangeOrdersThePartitions(int seed) {
    RandomRows random = new RandomRows(seed);
    List<DataType> types = random.pickKeyTypes(2);
    List<List<Object>> rows = random.createRows(types, List.of(1000, 30), 2000);
    List<SortKey> keys = List.of(random.pickSortKey(1), random.pickSortKey(0));
    List<List<Object>> sample =
        rows.stream().limit(random.pick(List.of(0, 3, 500))).map(List::reversed).toList();
    List<List<Integer>> assignments = new ArrayList<>();

    for (List<List<Object>> sampleOrder : List.of(sample, sample.reversed())) {
      TestStage stage = new TestStage(directory).setBudget(random.pick(TestStage.BUDGETS));
      stage.setPartitioning(
          new Partitioning.KeyRange(
              keys, stage.addBroadcast(random, types.reversed(), sampleOrder), 10));
      List<List<Object>> sorted = rows.stream().sorted(Reference.createComparator(keys)).toList();
      assignments.add(stage.run(stage.addShuffle(random, types, List.of(sorted))).partitions());
    }

    assertThat(assignments.get(0))
        .isSorted()
        .isEqualTo(assignments.get(1))
        .allMatch(partition -> partition < 10);
    assertThat(new HashSet<>(assignments.get(0)).size()).isGreaterThan(sample.size() / 100);
  }

  @Test
  void roundRobinBalancesRows() {
    TestStage stage =
        new TestStage(directory).setTaskCount(2).setPartitioning(new Partitioning.RoundRobin(5));

    assertThat(countRows(stage.run(new PlanNode.Range(0, 1, 10_000, ONE_BIGINT))).values())
        .containsOnly(2000L);
  }

  @Test
  void byTaskKeepsTheTasksOfAPartialRootApart() {
    TestStage stage =
        new TestStage(directory).setTaskCount(3).setPartitioning(new Partitioning.ByTask(2));
    PlanNode partial =
        new PlanNode.Aggregate(
            new PlanNode.Range(1, 0, 30, ONE_BIGINT),
            PlanNode.Mode.PARTIAL,
            List.of(0),
            List.of(),
            ONE_BIGINT);

    assertThat(stage.run(partial).partitions()).containsExactly(0, 1, 0);
  }

  private static Map<Integer, Long> countRows(TestStage.Output output) {
    return output.partitions().stream()
        .collect(Collectors.groupingBy(partition -> partition, Collectors.counting()));
  }
}
