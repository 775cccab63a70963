package io.lineal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Column;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.expression.Expression;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.SortKey;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.RowSizes;
import io.lineal.execution.support.RandomRows;
import io.lineal.execution.support.TestStage;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A few long values among short ones, so that a mean size would not bound the pages. */
class LongValueTest {
  private static final List<DataType> TYPES = List.of(DataType.STRING);
  private static final String LONG_VALUE = "z".repeat(1 << 20);
  private static final List<String> VALUES =
      IntStream.range(0, 50_000).mapToObj(i -> i % 2500 == 0 ? LONG_VALUE + i : "a" + i).toList();

  @TempDir Path directory;

  @Test
  void sortEmitsBoundedPages() {
    for (long budget : TestStage.BUDGETS) {
      TestStage stage = new TestStage(directory).setBudget(budget);
      PlanNode input = addInput(stage, JavaValues.createColumn(DataType.STRING, VALUES));

      checkOutput(
          stage.run(new PlanNode.Sort(input, List.of(new SortKey(0, false, true)), TYPES)),
          VALUES.stream().sorted().toList());
    }
  }

  @Test
  void pageThatRepeatsALongValueIsSplit() {
    int[] ids = IntStream.range(0, 60).map(row -> row % 3).toArray();
    TestStage stage = new TestStage(directory);
    PlanNode input =
        addInput(
            stage,
            new DictionaryColumn(
                ids.length, ids, JavaValues.createColumn(DataType.STRING, VALUES).flatten()));

    checkOutput(
        stage.run(
            new PlanNode.Project(
                input, List.of(new Expression.ColumnReference(0, DataType.STRING)), TYPES)),
        IntStream.of(ids).mapToObj(VALUES::get).toList());
  }

  @Test
  void rangePartitionsFollowKeysThatAreLongerThanTheirBounds() {
    List<String> keys = IntStream.range(10, 30).mapToObj(i -> i / 2 + 10 + LONG_VALUE + i).toList();
    TestStage stage = new TestStage(directory);
    PlanNode input = addInput(stage, JavaValues.createColumn(DataType.STRING, keys));
    PlanNode.BroadcastRead sample =
        stage.addBroadcast(new RandomRows(1), TYPES, keys.stream().map(List::<Object>of).toList());
    // Whole keys would make 10 GiB of bounds.
    stage.setPartitioning(
        new Partitioning.KeyRange(List.of(new SortKey(0, false, true)), sample, 10_000));

    List<Integer> partitions = stage.run(input).partitions();

    assertThat(partitions).isSorted();
    assertThat(partitions.stream().distinct()).hasSize(10);
  }

  private static PlanNode addInput(TestStage stage, Column column) {
    return stage.addShuffle(
        TYPES, List.of(List.of(new Page(column.rowCount(), new Column[] {column}))));
  }

  private static void checkOutput(TestStage.Output output, List<String> expectedValues) {
    assertThat(output.pages().stream().map(page -> page.flatten().getRetainedBytes()))
        .allMatch(byteCount -> byteCount < RowSizes.MAX_PAGE_BYTES * 1.1);
    // A failed isEqualTo would print the values.
    assertThat(
            output.rows().stream()
                .map(row -> (String) row.getFirst())
                .toList()
                .equals(expectedValues))
        .isTrue();
  }
}
