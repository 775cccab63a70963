package io.lineal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.file.FileFormat;
import io.lineal.core.file.InputFile;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StageInput;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.Cancellation;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.format.splits.SplitCursor;
import io.lineal.storage.RangeReader;
import io.lineal.storage.cache.InputCache;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each of the four tasks has one file, which is so small that it is fetched without parsing. */
@Timeout(60)
class LookupPrefetcherTest {
  private static final int TASK_COUNT = 4;
  private static final int FILE_BYTES = 1 << 20;
  private static final long SPARE_BYTES = 1L << 30;
  private static final String LOCATION = "s3://bucket/t";
  private static final TableScan TABLE =
      new TableScan(
          "t",
          LOCATION,
          null,
          FileFormat.PARQUET,
          Map.of(),
          List.of(new Field("id", DataType.BIGINT), new Field("url", DataType.STRING)),
          Map.of(),
          IntStream.range(0, TASK_COUNT)
              .mapToObj(index -> new InputFile(LOCATION + "/" + index, FILE_BYTES, null, Map.of()))
              .toList(),
          List.of(0),
          null);
  private static final StagePlan SCAN = createStage(1, TABLE.withRowIds(List.of(0), List.of()));
  private static final StagePlan MIDDLE = createStage(2, TABLE);
  private static final StagePlan LOOKUP = createStage(3, TABLE.withRowIds(List.of(1), List.of(0)));

  @TempDir Path directory;
  private final List<String> requestedFiles = new ArrayList<>();
  private Runnable requestListener = () -> {};
  private BooleanSupplier isWorkerBusy = () -> false;
  private final List<Runnable> threads = new ArrayList<>();
  private String mode = "always";
  private boolean isBusy;
  private long clockMillis;
  private LongSupplier segmentBytes = () -> 0;
  private InputCache cache;

  @Test
  void fetchesTheScannedTasksBeforeTheScanStageHasFinished() {
    scanTasks(Long.MAX_VALUE);

    runThreads();

    cache.readRange(LOCATION + "/2", null, 0, ByteBuffer.allocate(FILE_BYTES));
    assertThat(requestedFiles).containsExactly("1", "2", "3");
  }

  @ParameterizedTest
  @CsvSource({"idle, 0", "always, 3"})
  void onlyTheModeAlwaysRequestsBesideABatch(String newMode, int expectedCount) {
    mode = newMode;
    isBusy = true;
    closeAfterPolls(scanTasks(Long.MAX_VALUE));

    runThreads();

    assertThat(requestedFiles).hasSize(expectedCount);
  }

  @Test
  void modeNeverRequestsNothing() {
    mode = "never";
    scanTasks(Long.MAX_VALUE).recordBatch(MIDDLE);

    runThreads();

    assertThat(requestedFiles).isEmpty();
  }

  @Test
  void skipsAFileWhileTheScanHasARequestForIt() {
    closeAfterPolls(scanTasks(Long.MAX_VALUE));
    requestListener = this::runThreads;

    cache.readAndKeepRange(LOCATION + "/2", null, 0, ByteBuffer.allocate(1000));

    assertThat(requestedFiles).containsExactly("2", "1", "3");
  }

  /** The scan's request takes 1.2 s. */
  @ParameterizedTest
  @CsvSource({"false, 5700, 2", "false, 5800, 3", "true, 1900, 2", "true, 2000, 3"})
  void skipsAFileAfterASlowRequest(boolean isScanFinished, long elapsedMillis, int expectedCount) {
    LookupPrefetcher prefetcher = scanTasks(Long.MAX_VALUE);
    requestListener = () -> clockMillis += 1200;
    cache.readAndKeepRange(LOCATION + "/2", null, 0, ByteBuffer.allocate(1000));
    requestListener = () -> {};
    requestedFiles.clear();
    clockMillis += elapsedMillis;
    prefetcher.recordBatch(isScanFinished ? MIDDLE : SCAN);
    closeAfterPolls(prefetcher);

    runThreads();

    assertThat(requestedFiles).contains("1", "3").hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 3"})
  void scanThatMayFillTheCacheGoesFirst(boolean isScanFinished, int expectedCount) {
    LookupPrefetcher prefetcher = scanTasks(FILE_BYTES);
    prefetcher.recordBatch(isScanFinished ? MIDDLE : SCAN);
    closeAfterPolls(prefetcher);

    runThreads();

    assertThat(requestedFiles).hasSize(expectedCount);
  }

  @Test
  void requestsNothingDuringANondeterministicStage() {
    LookupPrefetcher prefetcher = scanTasks(Long.MAX_VALUE);
    prefetcher.recordBatch(createStage(2, TABLE, Determinism.RANDOM));
    closeAfterPolls(prefetcher);

    runThreads();

    assertThat(requestedFiles).isEmpty();
  }

  @Test
  void finishesOnlyTheRunningRequestWhenTheLookupStarts() {
    LookupPrefetcher prefetcher = scanTasks(Long.MAX_VALUE);
    requestListener =
        () -> {
          prefetcher.recordBatch(LOOKUP);
          Cancellation.checkCancelled();
        };

    runThreads();

    cache.readRange(LOCATION + "/1", null, 0, ByteBuffer.allocate(FILE_BYTES));
    assertThat(requestedFiles).containsExactly("1");
  }

  @Test
  void waitsUntilTheDiskHasRoomForACopyOfTheSegments() {
    AtomicInteger pollCount = new AtomicInteger();
    segmentBytes = () -> pollCount.incrementAndGet() <= 2 ? SPARE_BYTES : 0;
    List<Integer> pollCounts = new ArrayList<>();
    requestListener = () -> pollCounts.add(pollCount.get());
    scanTasks(Long.MAX_VALUE);

    runThreads();

    assertThat(pollCounts).containsExactly(5, 6, 7);
  }

  @Test
  void failedRequestSkipsOnlyItsFile() {
    requestListener =
        () -> {
          if (requestedFiles.size() == 1) {
            throw new IllegalStateException("Simulated outage");
          }
        };
    scanTasks(Long.MAX_VALUE);

    runThreads();

    assertThat(requestedFiles).containsExactly("1", "2", "3");
  }

  private void closeAfterPolls(LookupPrefetcher prefetcher) {
    AtomicInteger pollCount = new AtomicInteger();
    isWorkerBusy =
        () -> {
          if (pollCount.incrementAndGet() > 10) {
            prefetcher.close();
          }
          return isBusy;
        };
  }

  private void runThreads() {
    while (!threads.isEmpty()) {
      threads.removeFirst().run();
    }
  }

  /** Returns a prefetcher whose threads have yet to run, after two batches of the first scan. */
  private LookupPrefetcher scanTasks(long largeBatchBytes) {
    RangeReader store =
        (uri, _, _, target) -> {
          requestedFiles.add(uri.substring(LOCATION.length() + 1));
          requestListener.run();
          target.position(target.limit());
        };
    InputCache.Disk disk =
        new InputCache.Disk() {
          @Override
          public Path allocatePath() {
            return directory.resolve(UUID.randomUUID().toString());
          }

          @Override
          public long getSpareBytes() {
            return SPARE_BYTES;
          }
        };
    cache = new InputCache(store, disk, () -> clockMillis * 1_000_000);
    LookupPrefetcher prefetcher =
        new LookupPrefetcher(
            new JobPlan(
                "",
                List.of(SCAN, MIDDLE, LOOKUP),
                new Settings(Map.of("scan.lookup_prefetch", mode)),
                0,
                List.of()),
            cache,
            scan -> SplitCursor.openList(scan.getFileList()),
            () -> isWorkerBusy.getAsBoolean(),
            () -> segmentBytes.getAsLong(),
            largeBatchBytes,
            threads::add);
    for (TaskRange tasks : List.of(new TaskRange(1, 3), new TaskRange(3, 4))) {
      prefetcher.recordBatch(SCAN);
      prefetcher.recordScan(SCAN, TABLE, tasks);
    }
    return prefetcher;
  }

  private static StagePlan createStage(int id, TableScan scan) {
    return createStage(id, scan, Determinism.DETERMINISTIC);
  }

  private static StagePlan createStage(int id, TableScan scan, Determinism determinism) {
    return new StagePlan(
        id,
        "",
        new PlanNode.Scan(scan, List.of()),
        TASK_COUNT,
        id == 1 ? List.of() : List.of(new StageInput(id - 1, false, false)),
        new StageOutput.Result(List.of()),
        0,
        determinism,
        determinism,
        List.of(),
        List.of(),
        0);
  }
}
