package io.lineal.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.FullStoreErrors;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.DataFile;
import io.lineal.core.settings.WriteSettings.CompressionPreference;
import io.lineal.core.table.TableLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.format.output.UploadSchedule;
import io.lineal.format.parquet.write.EncodingHistory;
import io.lineal.storage.ObjectLocation;
import io.lineal.storage.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ShardedFileSizeTest {
  private static final int PAGES_PER_MIB = 16;

  private final UploadSchedule schedule = UploadSchedule.createForShardedBucket(1);
  private final Random random = new Random(1);
  private final List<String> storedUris = new ArrayList<>();
  private int maxFileCount = Integer.MAX_VALUE;
  private String errorMessage = "";

  @ParameterizedTest
  @CsvSource({"2,APPEND,3", "1,APPEND,1", "2,COMPACT,1"})
  void onlyShardedBucketGetsSmallFirstFiles(
      int serverCount, TableTarget.WriteMode mode, int expectedFileCount) {
    try (DataFileWriter writer = createWriter(serverCount, mode)) {
      addRandomRows(writer, 40);

      List<DataFile> files = writer.finish();

      assertThat(files)
          .hasSize(expectedFileCount)
          .allMatch(file -> Math.floorMod(file.uri().hashCode(), serverCount) == serverCount - 1);
      assertThat(files.stream().mapToLong(DataFile::rowCount).sum()).isEqualTo(40L << 17);
    }
  }

  @Test
  void filesGrowWithTheOutputOfEarlierBatches() {
    List<Integer> fileCounts = new ArrayList<>();
    for (int batch = 0; batch < 10; batch++) {
      try (DataFileWriter writer = createWriter(2, TableTarget.WriteMode.APPEND)) {
        addRandomRows(writer, 40);
        fileCounts.add(writer.finish().size());
      }
    }

    assertThat(fileCounts).startsWith(3, 3).contains(2).endsWith(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void shardedBucketIsIdleUntilTheFirstFile(int serverCount) {
    try (DataFileWriter writer = createWriter(serverCount, TableTarget.WriteMode.APPEND)) {
      addRandomRows(writer, 1);
      assertThat(writer.favorsCompression()).isTrue();
      assertThat(writer.hasIdleStore()).isEqualTo(serverCount > 1);

      addRandomRows(writer, 20);

      assertThat(writer.hasIdleStore()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void batchDeletesItsFilesOnlyIfTheStoreIsFull(boolean isFull) {
    maxFileCount = 2;
    errorMessage = isFull ? FullStoreErrors.formatMessage("PUT failed") : "PUT failed";

    assertThatThrownBy(
            () -> {
              try (DataFileWriter writer = createWriter(2, TableTarget.WriteMode.APPEND)) {
                addRandomRows(writer, 40);
                var _ = writer.finish();
              }
            })
        .hasMessageContaining(errorMessage);

    assertThat(storedUris).hasSize(isFull ? 0 : 2);
  }

  private void addRandomRows(DataFileWriter writer, int mebibytes) {
    int rowCount = (1 << 20) / PAGES_PER_MIB / Long.BYTES;
    for (int page = 0; page < mebibytes * PAGES_PER_MIB; page++) {
      Column column = new LongColumn(rowCount, random.longs(rowCount).toArray(), null);
      writer.addPage(new Page(rowCount, new Column[] {column}), null);
    }
  }

  private DataFileWriter createWriter(int serverCount, TableTarget.WriteMode mode) {
    Store store =
        new RecordingStore() {
          @Override
          public void putObject(String uri, List<ByteBuffer> content) {}

          @Override
          public synchronized String putEquivalentObject(
              List<String> uris, List<ByteBuffer> content) {
            if (storedUris.size() == maxFileCount) {
              throw new LinealException(ErrorCode.STORE_UNAVAILABLE, errorMessage);
            }
            storedUris.add(uris.getFirst());
            return uris.getFirst();
          }

          @Override
          public synchronized void deleteObjects(List<String> uris) {
            storedUris.removeAll(uris);
          }

          @Override
          public ObjectLocation locateObject(String uri) {
            return new ObjectLocation() {
              @Override
              public int getServerCount() {
                return serverCount;
              }

              @Override
              public OptionalInt findPreferredServer() {
                return OptionalInt.of(serverCount - 1);
              }

              @Override
              public int getServerIndex() {
                return Math.floorMod(uri.hashCode(), serverCount);
              }
            };
          }
        };
    TableLayout layout =
        new TableLayout(List.of(new Field("id", DataType.BIGINT)), Map.of("id", 1), List.of());
    return DataFileWriter.createForTable(
        store,
        new TableTarget("t", mode, "s3://bucket/t", layout),
        "s3://bucket/t/data",
        new ExecutionId(1, 1),
        new MemoryBudget(1 << 28),
        new EncodingHistory(),
        schedule,
        CompressionPreference.AUTO);
  }
}
