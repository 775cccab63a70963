package io.lineal.execution;

import io.lineal.core.plan.PlanNode;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.support.RandomRows;
import io.lineal.execution.support.Reference;
import io.lineal.execution.support.Seeds;
import io.lineal.execution.support.TestStage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FirstRowMarkTest {
  @TempDir Path directory;

  static IntStream getSeeds() {
    return Seeds.getSeeds(20);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void appendsTheLeastRowIdOfEachKey(int seed) {
    RandomRows random = new RandomRows(seed);
    int keyCount = random.pick(List.of(1, 2));
    List<DataType> keyTypes = random.pickKeyTypes(keyCount);
    List<Integer> keyColumns = Columns.createIndexes(0, keyCount);
    List<List<List<Object>>> rowsByTask = new ArrayList<>();
    List<List<Object>> expected = new ArrayList<>();
    for (int task = 0; task < 3; task++) {
      List<List<Object>> rows =
          random.createRows(
              keyTypes,
              Collections.nCopies(keyCount, random.pick(List.of(10, 200, 50_000))),
              random.pick(List.of(0, 30, 4000)));
      rows.forEach(row -> row.add(random.getRandom().nextLong()));
      rowsByTask.add(rows);
      for (List<List<Object>> group : Reference.groupRows(rows, keyColumns).values()) {
        long leastId = group.stream().mapToLong(row -> (Long) row.getLast()).min().orElseThrow();
        group.forEach(row -> expected.add(Reference.concatenate(row, List.of(leastId))));
      }
    }
    TestStage stage = new TestStage(directory);
    List<DataType> types = appendBigint(keyTypes);
    PlanNode node =
        new PlanNode.FirstRowMark(
            stage.addShuffle(random, types, rowsByTask),
            keyColumns,
            List.of(),
            keyCount,
            keyCount,
            appendBigint(types));

    for (long budget : TestStage.BUDGETS) {
      Reference.assertSameRows(stage.setBudget(budget).run(node).rows(), expected);
    }
  }

  private static List<DataType> appendBigint(List<DataType> types) {
    return Stream.concat(types.stream(), Stream.of(DataType.BIGINT)).toList();
  }
}
