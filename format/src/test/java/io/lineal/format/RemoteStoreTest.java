package io.lineal.format;

import static io.lineal.format.TestFiles.*;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.InputFile;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import io.lineal.core.text.TypeParser;
import io.lineal.storage.Store;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Covers the prefetching and background uploads, which local files do not use or never fail. */
class RemoteStoreTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"parquet,1000,40", "parquet,1000000,1", "csv,1000,40", "csv,1000000,1"})
  void prefetchesWithoutReadingBytesTwice(String format, int rowCount, int fileCount) {
    Path path =
        writeWithDuckDb(
            directory.resolve("t." + format),
            "SELECT range AS id, (hash(range) >> 1)::BIGINT AS value FROM range(" + rowCount + ")",
            "FORMAT " + format);
    TableScan scan =
        moveToRemoteStore(planScan(Collections.nCopies(fileCount, path).toArray(Path[]::new)));
    RecordingStore store = new RecordingStore();

    long[] ids = readFirstColumn(store, scan);

    assertThat(ids)
        .isEqualTo(
            LongStream.range(0, (long) rowCount * fileCount).map(row -> row % rowCount).toArray());
    assertThat(store.getReadLengths().stream().mapToLong(length -> length).sum())
        .isLessThan(fileCount * scan.files().getFirst().size() + 200_000);
    assertThat(store.getReadLengths()).hasSizeLessThan(fileCount + 12);
  }

  @Test
  void reportsChangedInputFromAPrefetch() {
    Path path = writeText(directory.resolve("t.csv"), "id\n1\n");
    TableScan scan = moveToRemoteStore(planScan(path));
    writeText(path, "id\n1\n2\n");

    assertFailure(
        () -> readFirstColumn(new RecordingStore(), scan), ErrorCode.INPUT_CHANGED, "t.csv");
  }

  @Test
  void failsTheBatchIfAnUploadFails() {
    MemoryBudget budget = new MemoryBudget(1 << 20);
    Store store =
        new RecordingStore() {
          @Override
          public void putObject(String uri, List<ByteBuffer> content) {
            throw new LinealException(ErrorCode.STORE_UNAVAILABLE, "PUT failed");
          }
        };

    try (DataFileWriter writer =
        DataFileWriter.createForResult(
            store,
            TypeParser.parseSchema("id INT"),
            "s3://bucket/result",
            new ExecutionId(1, 1),
            budget)) {
      writer.addPage(new Page(1, new Column[] {new LongColumn(1, new long[1], null)}), null);
      assertFailure(writer::finish, ErrorCode.STORE_UNAVAILABLE, "PUT failed");
    }
    assertThat(budget.getReservedBytes()).isZero();
  }

  private static TableScan moveToRemoteStore(TableScan scan) {
    List<InputFile> files =
        scan.files().stream()
            .map(
                file ->
                    new InputFile(
                        file.uri().replace("file://", RecordingStore.REMOTE_PREFIX),
                        file.size(),
                        file.version(),
                        Map.of()))
            .toList();
    return new TableScan(
        "t",
        "",
        null,
        scan.format(),
        scan.options(),
        scan.schema(),
        Map.of(),
        files,
        scan.columns(),
        null);
  }

  private static long[] readFirstColumn(Store store, TableScan scan) {
    LongStream.Builder values = LongStream.builder();
    try (TaskInput input = FileScans.open(store, scan, 1, new TaskRange(0, 1))) {
      for (Page page = input.readPage(0); page != null; page = input.readPage(0)) {
        Arrays.stream(((LongColumn) page.getColumn(0)).values(), 0, page.rowCount())
            .forEach(values);
      }
    }
    return values.build().toArray();
  }
}
