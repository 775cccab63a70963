package io.lineal.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.message.BatchId;
import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.shuffle.transport.fetch.ShuffleInput;
import io.lineal.shuffle.transport.store.LocalSegment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads a checkpoint with three runs that release 0.4.0 wrote. Never change the sample. */
class StoredSegmentTest {
  private static final Path SAMPLE =
      Path.of(
          System.getProperty("lineal.home"),
          "cluster/shuffle/src/test/resources/stored-formats/0.4.0/checkpoint.segment");
  private static final BatchId ID =
      new BatchId(ShuffleFixture.STAGE, new ExecutionId(1, 1), new TaskRange(0, 1));
  private static final List<DataType> TYPES =
      List.of(DataType.BIGINT, DataType.STRING, DataType.STRING);
  private static final int ROW_COUNT = 1800;
  private static final int PARTITION_COUNT = 200;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsTheCheckpointAndItsRestoredCopy(boolean isRestored) throws IOException {
    try (ShuffleFixture fixture = new ShuffleFixture(directory, TYPES, 1, PARTITION_COUNT)) {
      fixture.checkpoints.writeCheckpoint(
          new LocalSegment(ID, SAMPLE, Files.size(SAMPLE)), () -> {});
      ShuffleNode holder = fixture.startNode();
      if (isRestored) {
        fixture.checkpoints.restoreSegment(ID, holder.segments);
      }
      fixture.listSegment(ID, isRestored ? holder.address : null, !isRestored);

      ShuffleNode reader = fixture.startNode();
      TaskRange partitions = new TaskRange(3, PARTITION_COUNT);
      for (List<Integer> columns : List.of(List.of(0, 1, 2), List.of(1))) {
        try (ShuffleInput input = fixture.openInput(reader, ID.tasks(), partitions, columns)) {
          for (int partition = partitions.start(); partition < partitions.end(); partition += 2) {
            assertThat(fixture.readRows(input, partition, columns))
                .isEqualTo(countExpectedRows(partition, columns));
          }
        }
      }
      assertThat(reader.failures).isEmpty();
    }
  }

  private static Map<List<Object>, Integer> countExpectedRows(
      int partition, List<Integer> columns) {
    return IntStream.range(0, ROW_COUNT)
        .filter(row -> getPartition(row) == partition)
        .mapToObj(row -> columns.stream().map(createRow(row)::get).toList())
        .collect(Collectors.toMap(values -> values, _ -> 1, Integer::sum));
  }

  /** Partition 5 spans several pages of each run. */
  private static int getPartition(int row) {
    return row % 3 == 0 ? 5 : row % PARTITION_COUNT;
  }

  /** The second column has a pattern, and the third a dictionary. */
  private static List<Object> createRow(int row) {
    Random random = new Random(row / 2);
    String id = new UUID(random.nextLong(), random.nextLong()).toString();
    return Arrays.asList(
        row % 7 == 0 ? null : (Object) (1000L * row),
        row % 50 == 0 ? null : row % 201 == 0 ? "other" : id,
        "channel" + row % 3);
  }
}
