package io.lineal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.JavaValues;
import io.lineal.core.expression.Expression;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.SortKey;
import io.lineal.core.type.DataType;
import io.lineal.execution.support.RandomRows;
import io.lineal.execution.support.Reference;
import io.lineal.execution.support.TestStage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StreamingOperatorsTest {
  private static final List<DataType> ONE_BIGINT = List.of(DataType.BIGINT);
  private static final Expression FIRST_COLUMN = new Expression.ColumnReference(0, DataType.BIGINT);

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"0,3", "2,5", "10000,1", "10000,7"})
  void rangeDividesItsRowsAmongTasks(int rowCount, int taskCount) {
    PlanNode range = new PlanNode.Range(5, -3, rowCount, ONE_BIGINT);

    assertThat(new TestStage(directory).setTaskCount(taskCount).run(range).rows())
        .isEqualTo(createRows(LongStream.range(0, rowCount).map(i -> 5 - 3 * i)));
  }

  @Test
  void unionOfValuesAndRangeEmitsValuesFromTaskZeroOnly() {
    PlanNode values =
        new PlanNode.Values(
            List.of(List.of(createLiteral(8)), List.of(createLiteral(9))), ONE_BIGINT);
    PlanNode union =
        new PlanNode.Union(List.of(values, new PlanNode.Range(0, 1, 4, ONE_BIGINT)), ONE_BIGINT);

    TestStage.Output output = new TestStage(directory).setTaskCount(2).run(union);

    assertThat(output.rows()).isEqualTo(createRows(LongStream.of(8, 9, 0, 1, 2, 3)));
    assertThat(output.results().rowCounts()).containsExactly(4, 2);
  }

  @ParameterizedTest
  @CsvSource({"0,0", "0,3", "4090,10", "9000,5000", "20000,1"})
  void limitAppliesToEachTask(long offset, long limit) {
    PlanNode node =
        new PlanNode.Limit(new PlanNode.Range(0, 1, 20_000, ONE_BIGINT), offset, limit, ONE_BIGINT);

    assertThat(new TestStage(directory).setTaskCount(2).run(node).rows())
        .isEqualTo(
            createRows(
                LongStream.of(0, 10_000)
                    .flatMap(
                        first ->
                            LongStream.range(first, first + 10_000).skip(offset).limit(limit))));
  }

  @Test
  void limitAbandonsSpilledSortAndNextTaskStartsClean() {
    PlanNode sort =
        new PlanNode.Sort(
            new PlanNode.Range(0, 1, 40_000, ONE_BIGINT),
            List.of(new SortKey(0, true, true)),
            ONE_BIGINT);

    TestStage.Output output =
        new TestStage(directory)
            .setTaskCount(2)
            .setBudget(0)
            .run(new PlanNode.Limit(sort, 0, 1, ONE_BIGINT));

    assertThat(output.spillFileCount()).isPositive();
    assertThat(output.rows()).isEqualTo(createRows(LongStream.of(19_999, 39_999)));
  }

  @ParameterizedTest
  @ValueSource(longs = {-10, 5, 90, 1000})
  void projectionOfFilterSeesOnlyTheSelectedRows(long bound) {
    RandomRows random = new RandomRows(bound);
    List<DataType> types =
        List.of(DataType.INT, DataType.DOUBLE, DataType.STRING, RandomRows.NESTED);
    List<List<Object>> rows = random.createRows(types, List.of(100, 100, 100, 100), 5000);
    TestStage stage = new TestStage(directory);
    Expression predicate =
        new Expression.Call(
            "<",
            List.of(
                new Expression.ColumnReference(0, DataType.INT),
                JavaValues.createLiteral(DataType.INT, bound)),
            DataType.BOOLEAN,
            null);
    PlanNode project =
        new PlanNode.Project(
            new PlanNode.Filter(stage.addShuffle(random, types, List.of(rows)), predicate, types),
            List.of(
                new Expression.ColumnReference(3, RandomRows.NESTED),
                new Expression.ColumnReference(2, DataType.STRING)),
            List.of(RandomRows.NESTED, DataType.STRING));

    assertThat(stage.run(project).rows())
        .isEqualTo(
            rows.stream()
                .filter(row -> row.getFirst() instanceof Long value && value < bound)
                .map(row -> Arrays.asList(row.get(3), row.get(2)))
                .toList());
  }

  @Test
  void expandEmitsEachProjection() {
    PlanNode expand =
        new PlanNode.Expand(
            new PlanNode.Range(1, 1, 2, ONE_BIGINT),
            List.of(List.of(FIRST_COLUMN), List.of(createLiteral(0))),
            ONE_BIGINT);

    Reference.assertSameRows(
        new TestStage(directory).run(expand).rows(), createRows(LongStream.of(1, 2, 0, 0)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void explodeMatchesReference(boolean isOuter) {
    RandomRows random = new RandomRows(3);
    List<DataType> types = List.of(DataType.INT, DataType.createArray(DataType.STRING));
    List<List<Object>> rows = new ArrayList<>(random.createRows(types, List.of(1000, 100), 6000));
    rows.add(Arrays.asList(1L, null));
    rows.add(List.of(2L, List.of()));
    List<List<Object>> expected = new ArrayList<>();
    for (List<Object> row : rows) {
      List<?> elements = row.get(1) == null ? List.of() : (List<?>) row.get(1);
      for (int i = 0; i < elements.size(); i++) {
        expected.add(Reference.concatenate(row, Arrays.asList((long) i, elements.get(i))));
      }
      if (isOuter && elements.isEmpty()) {
        expected.add(Reference.concatenate(row, Arrays.asList(null, null)));
      }
    }
    TestStage stage = new TestStage(directory);
    List<DataType> outputTypes = List.of(types.get(0), types.get(1), DataType.INT, DataType.STRING);

    assertThat(
            stage
                .run(
                    new PlanNode.Explode(
                        stage.addShuffle(random, types, List.of(rows)), 1, isOuter, outputTypes))
                .rows())
        .isEqualTo(expected);
  }

  private static Expression createLiteral(long value) {
    return JavaValues.createLiteral(DataType.BIGINT, value);
  }

  private static List<List<Object>> createRows(LongStream values) {
    return values.mapToObj(List::<Object>of).toList();
  }
}
