package io.lineal.shuffle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.shuffle.transport.fetch.ShuffleInput;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The writer claims to retain no page, so a scan may overwrite a page's arrays with the next. */
class ReusedPagesTest {
  private static final int PARTITION_COUNT = 5;
  private static final int PAGE_COUNT = 12;
  private static final List<DataType> TYPES =
      List.of(DataType.BIGINT, DataType.STRING, DataType.STRING, DataType.STRING, DataType.BIGINT);
  private static final List<Integer> COLUMNS = List.of(0, 1, 2, 3, 4);

  @TempDir Path directory;

  /** Generates each page into the same arrays. */
  private static final class ReusingPages extends AbstractList<Page> {
    private final int rowCount;
    private final int distinctCount;
    private final long[] numbers;
    private final byte[] bytes;
    private final int[] offsets;
    private final int[] ids;
    private final boolean[] nulls;

    ReusingPages(int rowCount, int distinctCount) {
      this.rowCount = rowCount;
      this.distinctCount = distinctCount;
      numbers = new long[rowCount];
      bytes = new byte[40 * rowCount];
      offsets = new int[rowCount + 1];
      ids = new int[rowCount];
      nulls = new boolean[rowCount];
    }

    @Override
    public Page get(int index) {
      Random random = new Random(index);
      for (int row = 0; row < rowCount; row++) {
        numbers[row] = random.nextLong();
        nulls[row] = random.nextInt(10) == 0;
        ids[row] = random.nextInt(3);
        Random values = new Random(random.nextInt(distinctCount));
        String text = nulls[row] ? "" : new UUID(values.nextLong(), values.nextLong()).toString();
        System.arraycopy(text.getBytes(UTF_8), 0, bytes, offsets[row], text.length());
        offsets[row + 1] = offsets[row] + text.length();
      }
      return new Page(
          rowCount,
          new Column[] {
            new LongColumn(rowCount, numbers, null),
            new BytesColumn(rowCount, bytes, offsets, nulls),
            new DictionaryColumn(rowCount, ids, new BytesColumn(3, bytes, offsets, nulls)),
            new ConstantColumn(rowCount, new BytesColumn(1, bytes, offsets, nulls)),
            new ConstantColumn(rowCount, new LongColumn(1, numbers, null))
          });
    }

    @Override
    public int size() {
      return PAGE_COUNT;
    }
  }

  @ParameterizedTest
  @CsvSource({"100, 10", "100, 1000000", "1000, 10", "1000, 1000000"})
  void theNextPageDoesNotChangeBufferedRows(int rowCount, int distinctCount) {
    try (ShuffleFixture fixture = new ShuffleFixture(directory, TYPES, 1, PARTITION_COUNT)) {
      ShuffleNode node = fixture.startNode();
      TaskRange tasks = new TaskRange(0, 1);
      fixture.writeSegment(
          node,
          tasks,
          64 << 20,
          new ReusingPages(rowCount, distinctCount),
          row -> Math.floorMod((Long) row.getFirst(), PARTITION_COUNT));

      var expected = fixture.getExpectedRowsByPartition(COLUMNS);
      try (ShuffleInput input =
          fixture.openInput(node, tasks, new TaskRange(0, PARTITION_COUNT), COLUMNS)) {
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
          assertThat(fixture.readRows(input, partition, COLUMNS))
              .isEqualTo(expected.get(partition));
        }
      }
    }
  }
}
