package io.lineal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.BytesColumnBuilder;
import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.type.DataType;
import io.lineal.execution.output.PrefixClustering;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PrefixClusteringTest {
  private final PrefixClustering clustering = new PrefixClustering();

  @Test
  void groupsRowsInOrderOfFirstAppearance() {
    assertThat(clusterRows(8, row -> row == 1 || row == 6 ? null : createUrl(row % 2, row)))
        .containsExactly(0L, 2L, 4L, 1L, 6L, 3L, 5L, 7L);
  }

  @Test
  void keepsTheOrderOfDistinctOrShortStrings() {
    assertThat(clusterRows(4096, row -> createUrl(row, 0))).isSorted();
    assertThat(clusterRows(100, row -> createUrl(row % 3, row).substring(0, 40))).isSorted();
  }

  @Test
  void keepsEachRowWhenGroupsShareSlots() {
    assertThat(clusterRows(30_000, row -> createUrl(row % 9973, row)).stream().sorted().toList())
        .isEqualTo(LongStream.range(0, 30_000).boxed().toList());
  }

  @Test
  void leavesSortedOutputAlone() {
    PlanNode lookup = new PlanNode.RowLookup(null, 0, null, List.of());
    PlanNode sort = new PlanNode.Sort(lookup, List.of(), List.of());

    assertThat(appliesTo(new PlanNode.Project(lookup, List.of(), List.of()), null)).isTrue();
    assertThat(appliesTo(new PlanNode.Project(sort, List.of(), List.of()), null)).isFalse();
  }

  @Test
  void appliesOnlyAfterAShuffleThatDiscardsTheOrder() {
    PlanNode read = new PlanNode.ShuffleRead(1, List.of(), List.of());

    assertThat(appliesTo(read, new Partitioning.Hash(List.of(0), 8))).isTrue();
    assertThat(appliesTo(read, new Partitioning.Hash(List.of(), 1))).isFalse();
    assertThat(appliesTo(read, new Partitioning.ByTask(8))).isFalse();
  }

  private static boolean appliesTo(PlanNode root, Partitioning inputPartitioning) {
    return PrefixClustering.appliesTo(root, _ -> new StageOutput.Shuffle(inputPartitioning));
  }

  private static String createUrl(int host, int path) {
    return "https://host%05d.example/%s/%d".formatted(host, "x".repeat(100), path);
  }

  /** Returns the original index of each output row, and checks that it still has its string. */
  private List<Long> clusterRows(int rowCount, IntFunction<String> getValue) {
    BytesColumnBuilder strings = new BytesColumnBuilder();
    for (int row = 0; row < rowCount; row++) {
      if (getValue.apply(row) == null) {
        strings.appendNull();
      } else {
        strings.appendString(getValue.apply(row));
      }
    }
    Column indexes = new LongColumn(rowCount, LongStream.range(0, rowCount).toArray(), null);
    Page page = clustering.clusterRows(new Page(rowCount, new Column[] {indexes, strings.build()}));
    long[] order = ((LongColumn) page.getColumn(0).flatten()).values();
    for (int row = 0; row < rowCount; row++) {
      assertThat(JavaValues.getValue(DataType.STRING, page.getColumn(1), row))
          .isEqualTo(getValue.apply((int) order[row]));
    }
    return IntStream.range(0, page.rowCount()).mapToObj(row -> order[row]).toList();
  }
}
