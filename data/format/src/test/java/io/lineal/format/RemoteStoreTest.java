package io.lineal.format;

import static io.lineal.format.TestFiles.*;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import io.lineal.core.text.TypeParser;
import io.lineal.format.scan.DecodingErrors;
import io.lineal.format.scan.ScanMemory;
import io.lineal.format.splits.SplitCursor;
import io.lineal.storage.RangeReader;
import io.lineal.storage.Store;
import io.lineal.testsupport.KnownIssue;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Covers the prefetching and background uploads, which local files do not use or never fail. */
@Timeout(120)
class RemoteStoreTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"parquet,1000,40", "parquet,1000000,1", "csv,1000,40", "csv,1000000,1"})
  void prefetchesWithoutReadingBytesTwice(String format, int rowCount, int fileCount) {
    Path path = writeNumbers(format, rowCount);
    TableScan scan =
        moveToRemoteStore(planScan(Collections.nCopies(fileCount, path).toArray(Path[]::new)));
    RecordingStore store = new RecordingStore();

    long[] ids = readFirstColumn(store, scan);

    assertThat(ids)
        .isEqualTo(
            LongStream.range(0, (long) rowCount * fileCount).map(row -> row % rowCount).toArray());
    assertThat(store.getReadLengths().stream().mapToLong(length -> length).sum())
        .isLessThan(fileCount * scan.getFileList().decodeFiles().getFirst().size() + 200_000);
    assertThat(store.getReadLengths()).hasSizeLessThan(fileCount + 12);
  }

  @ParameterizedTest
  @CsvSource({"parquet,1", "parquet,7", "csv,1", "csv,7"})
  void batchesThatReadAheadReturnEveryRowOnceAndReleaseTheirMemory(String format, int batchCount)
      throws InterruptedException {
    int rowCount = 400_000;
    Path path = writeNumbers(format, rowCount);
    TableScan scan = moveToRemoteStore(planScan(path, path, path));
    MemoryBudget budget = new MemoryBudget(100 << 20);
    ScanMemory memory = new ScanMemory(Long.MAX_VALUE, ScanMemory.UNLIMITED.spillFiles(), budget);
    LongStream.Builder ids = LongStream.builder();

    for (int task = 0; task < batchCount; task++) {
      TaskRange tasks = new TaskRange(task, task + 1);
      try (TaskInput input =
          FileScans.open(new RecordingStore(), scan, batchCount, tasks, memory)) {
        assertThat(budget.getReservedBytes()).isPositive();
        Arrays.stream(readFirstColumn(input, task)).forEach(ids);
        input.finishReading();
      }
    }

    assertThat(ids.build().toArray())
        .isEqualTo(LongStream.range(0, 3L * rowCount).map(row -> row % rowCount).toArray());
    FileScans.open(new RecordingStore(), scan, 1, new TaskRange(0, 1), memory).close();
    while (budget.getReservedBytes() > 0) {
      Thread.sleep(10);
    }
  }

  @ParameterizedTest
  @CsvSource({"0,7", "2,3", "1,5"})
  void visitedRangesCoverTheRequestsOfTheScan(int startTask, int endTask) {
    Path path = writeNumbers("parquet", 400_000);
    TableScan scan = moveToRemoteStore(planScan(path, path, path)).withColumns(List.of(1));
    TaskRange tasks = new TaskRange(startTask, endTask);
    RecordingStore store = new RecordingStore();
    BitSet visitedBytes = new BitSet();
    BitSet requestedBytes = new BitSet();

    FileScans.visitRanges(
        recordBytes(store, visitedBytes),
        scan,
        SplitCursor.openList(scan.getFileList()),
        7,
        tasks,
        (_, range) -> visitedBytes.set((int) range.start(), (int) range.end()));

    assertThat(store.getReadLengths().stream().mapToLong(length -> length).sum())
        .isLessThan(500_000);
    try (TaskInput input = FileScans.open(recordBytes(store, requestedBytes), scan, 7, tasks)) {
      for (int task = startTask; task < endTask; task++) {
        assertThat(readFirstColumn(input, task)).isNotEmpty();
      }
    }
    assertThat(visitedBytes.equals(requestedBytes)).as("the same bytes").isTrue();
  }

  @Test
  void stalledFileDoesNotDelayTheRequestsForLaterFiles() {
    Path[] paths = new Path[3];
    for (int i = 0; i < paths.length; i++) {
      paths[i] = writeNumbers(directory.resolve(i + ".parquet"), "parquet", 400_000);
    }
    TableScan scan = moveToRemoteStore(planScan(paths));
    Semaphore laterBytes = new Semaphore(0);
    Store store =
        new RecordingStore() {
          @Override
          public void readRange(String uri, String version, long offset, ByteBuffer target) {
            if (uri.endsWith("/0.parquet")) {
              // The values alone have 8 bytes per row.
              laterBytes.acquireUninterruptibly(2 * 400_000 * 8);
              laterBytes.release(2 * 400_000 * 8);
            } else {
              laterBytes.release(target.remaining());
            }
            super.readRange(uri, version, offset, target);
          }
        };

    assertThat(readFirstColumn(store, scan)).hasSize(3 * 400_000);
  }

  @Test
  void reportsChangedInputFromAReadAhead() {
    Path path = writeNumbers("parquet", 400_000);
    TableScan scan = moveToRemoteStore(planScan(path));
    writeNumbers("parquet", 500_000);

    assertFailure(
        () -> readFirstColumn(new RecordingStore(), scan), ErrorCode.INPUT_CHANGED, "t.parquet");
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
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger = "A defect in a decoder or store throws an unchecked exception",
      effect =
          "The code is `CORRUPT_INPUT` or `STORE_UNAVAILABLE` instead of `INTERNAL`. The message quotes the exception")
  @ExpectedToFail(
      value = "A defect of a store throws the same types as a malformed reply",
      withExceptions = AssertionError.class)
  void reportsADefectOfTheStoreAsInternal() {
    TableScan scan = planScan(writeNumbers("parquet", 10));
    Store defective =
        new RecordingStore() {
          @Override
          public void readRange(String uri, String version, long offset, ByteBuffer target) {
            target.position(target.limit() + 1);
          }
        };

    assertFailure(() -> readFirstColumn(defective, scan), ErrorCode.INTERNAL, "newPosition");
  }

  @Test
  @KnownIssue.SameAs("reportsADefectOfTheStoreAsInternal")
  @ExpectedToFail(
      value = "Decoders find malformed bytes by the bounds checks that a defect also violates",
      withExceptions = AssertionError.class)
  void reportsADefectOfADecoderAsInternal() {
    Exception defect = new ArrayIndexOutOfBoundsException("Index 8 out of bounds for length 8");

    assertThat(DecodingErrors.translateFailure("t.parquet", "Cannot decode", defect).getCode())
        .isEqualTo(ErrorCode.INTERNAL);
  }

  @ParameterizedTest
  @CsvSource({"parquet,parquet", "csv,csv", "csv,csv.gz", "json,jsonl", "json,jsonl.zst"})
  void reportsUntypedFailureOfAnyRequestAsUnavailable(String format, String extension) {
    TableScan local =
        planScan(
            writeWithDuckDb(
                directory.resolve("t." + extension),
                "SELECT (hash(range) >> 1)::BIGINT AS id FROM range(300000)",
                "FORMAT " + format));

    for (TableScan scan : List.of(local, moveToRemoteStore(local))) {
      RecordingStore reliable = new RecordingStore();
      assertThat(readFirstColumn(reliable, scan)).hasSize(300_000);
      for (int index = 0; index < reliable.getReadLengths().size(); index++) {
        AtomicInteger remainingCount = new AtomicInteger(index);
        Store stopping =
            new RecordingStore() {
              @Override
              public void readRange(String uri, String version, long offset, ByteBuffer target) {
                if (remainingCount.getAndDecrement() <= 0) {
                  throw new IllegalStateException("The pool is closed");
                }
                super.readRange(uri, version, offset, target);
              }
            };

        assertFailure(
            () -> readFirstColumn(stopping, scan), ErrorCode.STORE_UNAVAILABLE, "pool is closed");
      }
    }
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

  private static RangeReader recordBytes(Store store, BitSet bytes) {
    return (uri, version, offset, target) -> {
      synchronized (bytes) {
        bytes.set((int) offset, (int) offset + target.remaining());
      }
      store.readRange(uri, version, offset, target);
    };
  }

  private Path writeNumbers(String format, int rowCount) {
    return writeNumbers(directory.resolve("t." + format), format, rowCount);
  }

  private static Path writeNumbers(Path path, String format, int rowCount) {
    return writeWithDuckDb(
        path,
        "SELECT range AS id, (hash(range) >> 1)::BIGINT AS value FROM range(" + rowCount + ")",
        "FORMAT " + format);
  }

  private static TableScan moveToRemoteStore(TableScan scan) {
    List<InputFile> files =
        scan.getFileList().decodeFiles().stream()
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
            null)
        .withCsvLayout(scan.csvLayout());
  }

  private static long[] readFirstColumn(Store store, TableScan scan) {
    try (TaskInput input = FileScans.open(store, scan, 1, new TaskRange(0, 1))) {
      return readFirstColumn(input, 0);
    }
  }

  private static long[] readFirstColumn(TaskInput input, int task) {
    LongStream.Builder values = LongStream.builder();
    for (Page page = input.readPage(task); page != null; page = input.readPage(task)) {
      Arrays.stream(((LongColumn) page.getColumn(0)).values(), 0, page.rowCount()).forEach(values);
    }
    return values.build().toArray();
  }
}
