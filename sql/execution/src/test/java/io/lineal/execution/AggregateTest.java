package io.lineal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Column;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.expression.Expression;
import io.lineal.core.plan.AggregateCall;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.support.RandomRows;
import io.lineal.execution.support.Reference;
import io.lineal.execution.support.Seeds;
import io.lineal.execution.support.TestStage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class AggregateTest {
  @TempDir Path directory;

  static IntStream getSeeds() {
    return Seeds.getSeeds(40);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void matchesReferenceInOneAndTwoPhases(int seed) {
    RandomRows random = new RandomRows(seed);
    int keyCount = random.pick(List.of(0, 1, 1, 2, 4));
    List<DataType> types = new ArrayList<>(random.pickKeyTypes(keyCount));
    List<Integer> cardinalities =
        new ArrayList<>(Collections.nCopies(keyCount, random.pick(List.of(1, 7, 300, 50_000))));
    types.addAll(List.of(DataType.INT, DataType.STRING, DataType.BOOLEAN));
    cardinalities.addAll(List.of(1000, 1000, 2));
    List<List<List<Object>>> rowsByTask =
        Stream.generate(
                () ->
                    random.createRows(
                        types, cardinalities, random.pick(List.of(0, 30, 2000, 9000))))
            .limit(2)
            .toList();
    List<AggregateCall> calls = keyCount > 0 && seed % 3 == 0 ? List.of() : createCalls(keyCount);
    List<Integer> keys = Columns.createIndexes(0, keyCount);

    for (long budget : TestStage.BUDGETS) {
      TestStage stage = new TestStage(directory).setBudget(budget);
      PlanNode input = stage.addShuffle(random, types, rowsByTask);
      PlanNode.Aggregate complete = createAggregate(input, PlanNode.Mode.COMPLETE, keys, calls);
      Reference.assertSameRows(
          stage.run(complete).rows(),
          rowsByTask.stream().flatMap(rows -> aggregateRows(rows, keys, calls)).toList());

      PlanNode.Aggregate partial = createAggregate(input, PlanNode.Mode.PARTIAL, keys, calls);
      List<Page> states =
          stage.setPartitioning(new Partitioning.Hash(keys, 1)).run(partial).pages();
      PlanNode stateInput = stage.addShuffle(partial.outputTypes(), List.of(states));
      Reference.assertSameRows(
          stage
              .run(
                  createAggregate(
                      stateInput, PlanNode.Mode.FINAL, keys, convertToFinalCalls(calls, keyCount)))
              .rows(),
          aggregateRows(rowsByTask.stream().flatMap(List::stream).toList(), keys, calls).toList());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void spillsWhenOneKeyHolds30PercentOfTheRows(boolean hasCall) {
    TestStage stage = new TestStage(directory);
    PlanNode input = addLongs(stage, 200_000, i -> i % 10 < 3 ? 0 : i % 120_000);
    List<AggregateCall> calls = hasCall ? createCalls(0).subList(0, 1) : List.of();
    PlanNode aggregate = createAggregate(input, PlanNode.Mode.COMPLETE, List.of(0), calls);

    TestStage.Output inMemory = stage.run(aggregate);
    TestStage.Output spilled = stage.setBudget(500_000).run(aggregate);

    assertThat(inMemory.spillFileCount()).isZero();
    assertThat(inMemory.rows()).hasSize(84_001);
    assertThat(spilled.spillFileCount()).isPositive();
    Reference.assertSameRows(spilled.rows(), inMemory.rows());
  }

  @Test
  void partialAggregationReducesRepeatedKeys() {
    TestStage stage = new TestStage(directory);
    PlanNode input = addLongs(stage, 200_000, i -> i % 500);

    assertThat(
            stage.run(createAggregate(input, PlanNode.Mode.PARTIAL, List.of(0), List.of())).rows())
        .hasSize(500);
  }

  @Test
  void partialAggregationBypassesUniqueKeysThenTriesAgain() {
    TestStage stage = new TestStage(directory);
    PlanNode input = addLongs(stage, 1_500_000, i -> i < 20_000 ? i : 0);

    TestStage.Output output =
        stage.run(createAggregate(input, PlanNode.Mode.PARTIAL, List.of(0), List.of()));

    assertThat(output.rows().size()).isBetween(1_000_000, 1_400_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullPartialReducerKeepsAbsorbingFrequentKeys(boolean isTopN) {
    TestStage stage = new TestStage(directory);
    PlanNode input = addLongs(stage, 1_200_000, i -> i % 2 == 0 ? i % 1000 : i);
    List<AggregateCall> calls =
        List.of(new AggregateCall("count", List.of(), List.of(), null, DataType.BIGINT));
    PlanNode partial =
        isTopN
            ? new PlanNode.TopN(
                input, PlanNode.Mode.PARTIAL, List.of(0), List.of(), 1, input.outputTypes())
            : createAggregate(input, PlanNode.Mode.PARTIAL, List.of(0), calls);

    List<List<Object>> rows = stage.run(partial).rows();

    assertThat(rows.size()).isEqualTo(600_500);
    if (!isTopN) {
      assertThat(rows.stream().mapToLong(row -> (Long) row.get(1)).sum()).isEqualTo(1_200_000);
    }
  }

  @Test
  void groupsByStringsThatOutgrowTheirFirstDictionary() {
    RandomRows random = new RandomRows(1);
    List<DataType> types = List.of(DataType.STRING, DataType.INT);
    Page first =
        new Page(
            4,
            new Column[] {
              new DictionaryColumn(
                  4,
                  new int[] {0, 1, 1, 0},
                  JavaValues.createColumn(DataType.STRING, Arrays.asList("", null))),
              JavaValues.createColumn(DataType.INT, List.of(1, 1, 1, 1))
            });
    List<List<Object>> firstRows =
        Stream.of("", null, null, "").map(text -> Arrays.<Object>asList(text, 1L)).toList();
    List<List<Object>> laterRows = random.createRows(types, List.of(20_000, 5), 20_000);
    List<Page> pages =
        Stream.concat(Stream.of(first), random.createPages(types, laterRows).stream()).toList();
    List<AggregateCall> calls = createCalls(0).subList(0, 1);
    List<List<Object>> expected =
        aggregateRows(
                Stream.concat(firstRows.stream(), laterRows.stream()).toList(),
                List.of(0, 1),
                calls)
            .toList();

    for (long budget : TestStage.BUDGETS) {
      TestStage stage = new TestStage(directory).setBudget(budget);
      PlanNode aggregate =
          createAggregate(
              stage.addShuffle(types, List.of(pages, pages)),
              PlanNode.Mode.COMPLETE,
              List.of(0, 1),
              calls);
      Reference.assertSameRows(
          stage.run(aggregate).rows(),
          Collections.nCopies(2, expected).stream().flatMap(List::stream).toList());
    }
  }

  private static PlanNode addLongs(TestStage stage, int rowCount, IntUnaryOperator getValue) {
    List<Page> pages = new ArrayList<>();
    for (int start = 0; start < rowCount; start += 4000) {
      long[] values = IntStream.range(start, start + 4000).map(getValue).asLongStream().toArray();
      pages.add(
          new Page(values.length, new Column[] {new LongColumn(values.length, values, null)}));
    }
    return stage.addShuffle(List.of(DataType.BIGINT), List.of(pages));
  }

  /** The columns from {@code first} are an INT, a STRING and a BOOLEAN. */
  private static List<AggregateCall> createCalls(int first) {
    return List.of(
        new AggregateCall("count", List.of(), List.of(), null, DataType.BIGINT),
        new AggregateCall(
            "count", List.of(first + 1), List.of(DataType.STRING), first + 2, DataType.BIGINT),
        new AggregateCall("min", List.of(first), List.of(DataType.INT), first + 2, DataType.INT),
        new AggregateCall(
            "max", List.of(first + 1), List.of(DataType.STRING), null, DataType.STRING));
  }

  private static List<AggregateCall> convertToFinalCalls(List<AggregateCall> calls, int keyCount) {
    List<AggregateCall> result = new ArrayList<>();
    int column = keyCount;
    for (AggregateCall call : calls) {
      int end = column + getStateTypes(call).size();
      result.add(
          new AggregateCall(
              call.function(),
              Columns.createIndexes(column, end),
              call.argumentTypes(),
              null,
              call.type()));
      column = end;
    }
    return result;
  }

  private static List<DataType> getStateTypes(AggregateCall call) {
    List<Expression> arguments =
        call.argumentTypes().stream()
            .<Expression>map(type -> new Expression.ColumnReference(0, type))
            .toList();
    return TestStage.FUNCTIONS.resolveFunction(call.function(), arguments).stateTypes();
  }

  private static PlanNode.Aggregate createAggregate(
      PlanNode input, PlanNode.Mode mode, List<Integer> keys, List<AggregateCall> calls) {
    List<DataType> types = new ArrayList<>(Columns.selectTypes(input.outputTypes(), keys));
    calls.forEach(
        call ->
            types.addAll(
                mode == PlanNode.Mode.PARTIAL ? getStateTypes(call) : List.of(call.type())));
    return new PlanNode.Aggregate(input, mode, keys, calls, types);
  }

  private static Stream<List<Object>> aggregateRows(
      List<List<Object>> rows, List<Integer> keys, List<AggregateCall> calls) {
    Map<List<Object>, List<List<Object>>> groups =
        keys.isEmpty() ? Map.of(List.of(), rows) : Reference.groupRows(rows, keys);
    return groups.entrySet().stream()
        .map(
            group ->
                Reference.concatenate(
                    group.getKey(),
                    calls.stream().map(call -> evaluateCall(call, group.getValue())).toList()));
  }

  private static Object evaluateCall(AggregateCall call, List<List<Object>> rows) {
    return Reference.aggregateValues(
        call.function(),
        rows.stream()
            .filter(
                row ->
                    call.filterColumn() == null
                        || Objects.equals(row.get(call.filterColumn()), true))
            .map(row -> call.arguments().isEmpty() ? 1 : row.get(call.arguments().getFirst()))
            .toList());
  }
}
