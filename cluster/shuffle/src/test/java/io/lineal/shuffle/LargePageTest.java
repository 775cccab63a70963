package io.lineal.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.shuffle.transport.fetch.ShuffleInput;
import io.lineal.shuffle.transport.store.LocalSegment;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargePageTest {
  private static final int SOURCE_COUNT = 6;
  private static final TaskRange PRODUCER_TASKS = new TaskRange(0, SOURCE_COUNT);

  @ParameterizedTest
  @CsvSource({"0, false", "2000000, false", "1000000000, false", "0, true"})
  void largeValuesArriveWhateverTheBudget(
      long fetchBytes, boolean isLost, @TempDir Path directory) {
    try (ShuffleFixture fixture =
        new ShuffleFixture(directory, List.of(DataType.BINARY, DataType.BINARY), SOURCE_COUNT, 1)) {
      Random random = new Random(1);
      for (int task = 0; task < SOURCE_COUNT; task++) {
        byte[] value = new byte[1_200_000];
        random.nextBytes(value);
        Column column = JavaValues.createColumn(DataType.BINARY, List.of(value));
        Page page = new Page(1, new Column[] {column, column});
        LocalSegment segment =
            fixture.writeSegment(
                fixture.startNode(), new TaskRange(task, task + 1), 1, List.of(page, page), _ -> 0);
        if (isLost) {
          fixture.checkpointSegment(segment, null);
        }
      }
      ShuffleNode reader = fixture.startNode(fetchBytes);
      for (List<Integer> columns : List.of(List.of(0, 1), List.of(1))) {
        try (ShuffleInput input =
            fixture.openInput(reader, PRODUCER_TASKS, new TaskRange(0, 1), columns)) {
          var expected = fixture.getExpectedRows(_ -> true, columns);
          assertThat(fixture.readRows(input, 0, columns).equals(expected)).isTrue();
        }
      }
      assertThat(reader.failures).isEmpty();
      assertThat(reader.budget.getReservedBytes()).isZero();
      assertThat(reader.environment.largeCheckpointReads().availablePermits()).isOne();
    }
  }
}
