package io.lineal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Page;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.SortKey;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.sort.SortKeys;
import io.lineal.execution.support.RandomRows;
import io.lineal.execution.support.Reference;
import io.lineal.execution.support.Seeds;
import io.lineal.execution.support.TestStage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SortTest {
  @TempDir Path directory;

  static IntStream getSeeds() {
    return Seeds.getSeeds(40);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void sortMatchesReference(int seed) {
    RandomRows random = new RandomRows(seed);
    List<DataType> types = random.pickKeyTypes(4);
    List<SortKey> keys = IntStream.range(0, 1 + seed % 3).mapToObj(random::pickSortKey).toList();
    List<List<List<Object>>> rowsByTask = createTasks(random, types, List.of(0, 5, 700, 8000));
    List<List<Object>> expected =
        rowsByTask.stream()
            .flatMap(rows -> rows.stream().sorted(Reference.createComparator(keys)))
            .toList();

    for (long budget : TestStage.BUDGETS) {
      TestStage stage = new TestStage(directory).setBudget(budget);
      List<List<Object>> actual =
          stage
              .run(new PlanNode.Sort(stage.addShuffle(random, types, rowsByTask), keys, types))
              .rows();

      Reference.assertSameRows(actual, expected);
      assertThat(getKeys(actual, SortKeys.getColumns(keys)))
          .isEqualTo(getKeys(expected, SortKeys.getColumns(keys)));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, -2000, Long.MAX_VALUE - 4000})
  void sortsDenseKeysAndTheirTies(long minimum) {
    List<DataType> types = List.of(DataType.BIGINT, DataType.BIGINT);
    List<List<Object>> rows =
        LongStream.range(0, 5000)
            .mapToObj(i -> List.<Object>of(minimum + i * i % 3989, i * 37 % 5000))
            .toList();
    for (boolean descending : List.of(false, true)) {
      List<SortKey> keys = List.of(new SortKey(0, descending, true), new SortKey(1, false, true));
      TestStage stage = new TestStage(directory);
      PlanNode input = stage.addShuffle(new RandomRows(1), types, List.of(rows));
      assertThat(stage.run(new PlanNode.Sort(input, keys, types)).rows())
          .isEqualTo(rows.stream().sorted(Reference.createComparator(keys)).toList());
    }
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void topNMatchesReferenceInOneAndTwoPhases(int seed) {
    RandomRows random = new RandomRows(seed);
    List<DataType> types = random.pickKeyTypes(3);
    List<Integer> partitionColumns = Columns.createIndexes(0, seed % 2);
    List<SortKey> keys = IntStream.range(seed % 2, 3).mapToObj(random::pickSortKey).toList();
    int limit = random.pick(List.of(0, 1, 1, 1, 3, 50, 6000));
    List<List<List<Object>>> rowsByTask = createTasks(random, types, List.of(0, 5, 700, 22_000));
    List<DataType> numberedTypes = Stream.concat(types.stream(), Stream.of(DataType.INT)).toList();
    Function<PlanNode, PlanNode> createComplete =
        input ->
            new PlanNode.TopN(
                input, PlanNode.Mode.COMPLETE, partitionColumns, keys, limit, numberedTypes);
    TestStage stage = new TestStage(directory).setBudget(random.pick(TestStage.BUDGETS));
    PlanNode input = stage.addShuffle(random, types, rowsByTask);
    List<Integer> allColumns = Columns.createIndexes(0, 4);

    List<List<Object>> actual = getKeys(stage.run(createComplete.apply(input)).rows(), allColumns);
    List<List<Object>> expected =
        rowsByTask.stream()
            .flatMap(rows -> selectTopRows(rows, partitionColumns, keys, limit))
            .toList();
    Reference.assertSameRows(actual, expected);
    if (partitionColumns.isEmpty()) {
      assertThat(actual).isEqualTo(expected);
    }

    stage.setPartitioning(new Partitioning.Hash(List.of(), 1));
    List<Page> reduced =
        stage
            .run(
                new PlanNode.TopN(
                    input, PlanNode.Mode.PARTIAL, partitionColumns, keys, limit, types))
            .pages();
    Reference.assertSameRows(
        getKeys(
            stage.run(createComplete.apply(stage.addShuffle(types, List.of(reduced)))).rows(),
            allColumns),
        selectTopRows(
                rowsByTask.stream().flatMap(List::stream).toList(), partitionColumns, keys, limit)
            .toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 400})
  void topNKeepsTheSameZerosInAnyOrderEncodingAndBudget(int limit) {
    RandomRows random = new RandomRows(limit);
    List<DataType> types = List.of(DataType.DOUBLE, RandomRows.NESTED, DataType.DOUBLE);
    List<DataType> numberedTypes = Stream.concat(types.stream(), Stream.of(DataType.INT)).toList();
    List<List<Object>> rows = new ArrayList<>(random.createRows(types, List.of(3, 3, 3), 3000));
    List<SortKey> keys = List.of(random.pickSortKey(2), random.pickSortKey(1));
    List<List<List<Object>>> results = new ArrayList<>();

    for (long budget : TestStage.BUDGETS) {
      Collections.shuffle(rows, random.getRandom());
      TestStage stage = new TestStage(directory).setBudget(budget);
      PlanNode input = stage.addShuffle(random, types, List.of(rows));
      results.add(
          stage
              .run(
                  new PlanNode.TopN(
                      input, PlanNode.Mode.COMPLETE, List.of(0), keys, limit, numberedTypes))
              .rows());
    }

    results.forEach(result -> Reference.assertSameRows(result, results.getFirst()));
  }

  @Test
  void sortsStringsWithVeryLongCommonPrefixes() {
    RandomRows random = new RandomRows(1);
    List<DataType> types = List.of(DataType.STRING);
    List<List<Object>> expected =
        IntStream.range(0, 300).mapToObj(i -> List.<Object>of("a".repeat(100 * i))).toList();
    TestStage stage = new TestStage(directory);
    PlanNode input = stage.addShuffle(random, types, List.of(expected.reversed()));

    assertThat(
            stage.run(new PlanNode.Sort(input, List.of(new SortKey(0, false, true)), types)).rows())
        .isEqualTo(expected);
  }

  private static List<List<List<Object>>> createTasks(
      RandomRows random, List<DataType> types, List<Integer> rowCounts) {
    List<Integer> cardinalities =
        types.stream().map(_ -> random.pick(List.of(3, 60, 5000, 1_000_000))).toList();
    return Stream.generate(() -> random.createRows(types, cardinalities, random.pick(rowCounts)))
        .limit(2)
        .toList();
  }

  private static List<List<Object>> getKeys(List<List<Object>> rows, List<Integer> columns) {
    return rows.stream().map(row -> Reference.getKey(row, columns)).toList();
  }

  private static Stream<List<Object>> selectTopRows(
      List<List<Object>> rows, List<Integer> partitionColumns, List<SortKey> keys, int limit) {
    List<List<Object>> result = new ArrayList<>();
    for (List<List<Object>> partition : Reference.groupRows(rows, partitionColumns).values()) {
      partition.sort(Reference.createComparator(keys));
      for (int i = 0; i < Math.min(limit, partition.size()); i++) {
        result.add(
            Reference.concatenate(
                Reference.getKey(partition.get(i), List.of(0, 1, 2)), List.of(i + 1L)));
      }
    }
    return result.stream();
  }
}
