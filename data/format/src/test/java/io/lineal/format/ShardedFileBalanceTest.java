package io.lineal.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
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
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardedFileBalanceTest {
  private static final int FILES_PER_SERVER = 50;

  /** A leader's sequences are 1,000 times its clock, plus a counter within one millisecond. */
  @ParameterizedTest
  @CsvSource({
    "2,1000",
    "3,3000",
    "8,1000",
    "16,50000",
    "20,1000",
    "20,1",
    "25,1000",
    "29,29000",
    "30,1000",
    "64,250000",
    "100,1000",
    "250,1000"
  })
  void firstFilesOfBatchesReachAllServers(int serverCount, long sequenceStride) {
    Store store = createShardedStore(serverCount);
    int[] fileCounts = new int[serverCount];
    for (int index = 0; index < FILES_PER_SERVER * serverCount; index++) {
      String uri = writeFile(store, 1_800_000_000_000_000L + index * sequenceStride);
      fileCounts[store.locateObject(uri).getServerIndex()]++;
    }

    // A uniform choice has a standard deviation of 7 files.
    assertThat(Arrays.stream(fileCounts).boxed())
        .allSatisfy(count -> assertThat(count).isBetween(15, 85));
  }

  private static Store createShardedStore(int serverCount) {
    return new RecordingStore() {
      @Override
      public String putEquivalentObject(List<String> uris, List<ByteBuffer> content) {
        return uris.getFirst();
      }

      @Override
      public ObjectLocation locateObject(String uri) {
        return ObjectLocation.createForShard(
            new SplittableRandom(uri.hashCode()).nextInt(serverCount), serverCount);
      }
    };
  }

  private static String writeFile(Store store, long sequence) {
    TableLayout layout =
        new TableLayout(List.of(new Field("id", DataType.BIGINT)), Map.of("id", 1), List.of());
    try (DataFileWriter writer =
        DataFileWriter.createForTable(
            store,
            new TableTarget("t", TableTarget.WriteMode.APPEND, "s3://bucket/t", layout),
            "s3://bucket/t/data",
            new ExecutionId(1, sequence),
            new MemoryBudget(1 << 28),
            new EncodingHistory(),
            UploadSchedule.UNLIMITED,
            CompressionPreference.AUTO)) {
      writer.addPage(new Page(1, new Column[] {new LongColumn(1, new long[] {1}, null)}), null);
      return writer.finish().getFirst().uri();
    }
  }
}
