package io.lineal.benchmarks.kernels;

import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.SegmentSource;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskRange;
import io.lineal.rpc.TransportSecurity;
import io.lineal.shuffle.format.memory.BlockPool;
import io.lineal.shuffle.format.write.SegmentWriter;
import io.lineal.shuffle.format.write.ShuffleOutput;
import io.lineal.shuffle.routing.SegmentList;
import io.lineal.shuffle.routing.TransferCost;
import io.lineal.shuffle.transport.fetch.ReadEnvironment;
import io.lineal.shuffle.transport.fetch.ReadRequest;
import io.lineal.shuffle.transport.fetch.ShuffleInput;
import io.lineal.shuffle.transport.network.LargePageReceiver;
import io.lineal.shuffle.transport.network.ShuffleClient;
import io.lineal.shuffle.transport.store.Checkpoints;
import io.lineal.shuffle.transport.store.LocalSegment;
import io.lineal.shuffle.transport.store.LocalSegments;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.storage.file.Deletions;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;

/**
 * The shuffle memory of one slot with 4 GiB, in the first shuffle of the main job at 30 TB: 30,000
 * segments of 7.7 million rows in 3.5 runs, and 60,000 partitions. It checks each batch's rows, and
 * prints the CPU time and the live heap outside the budgets.
 *
 * <pre>
 * WorkerShare serve SEGMENT_COUNT   Whole segments, read from files and then from checkpoints; a slot has 5
 * WorkerShare read SEGMENT_COUNT    Batches that read every segment, of which 8 partitions exist
 * </pre>
 */
public final class WorkerShare {
  private static final int TASK_COUNT = 60_000;
  private static final int TASKS_PER_SEGMENT = 2;
  private static final int SEGMENT_ROW_COUNT = 7_700_000;
  private static final int ROWS_PER_RUN_AND_PARTITION = 36;

  // The shares of a heap of 2.8 GiB.
  private static final long WRITER_BYTES = 340 << 20;
  private static final long FETCH_BYTES = 284 << 20;
  private static final long INPUT_BYTES = 241 << 20;
  private static final long INDEX_BYTES = 56 << 20;

  private static final StageAttempt STAGE = new StageAttempt("job", 1, 1);
  private static final WorkerAddress SELF = new WorkerAddress("worker", "127.0.0.1", 0);
  private static final List<Integer> COLUMNS =
      IntStream.range(0, ClickPages.TYPES.size()).boxed().toList();

  private final Random random = new Random(1);
  private final BlockPool pool = new BlockPool();
  private final MemoryBudget budget = new MemoryBudget(FETCH_BYTES);
  private final SegmentList segmentList = new SegmentList();
  private final List<LocalSegment> written = new ArrayList<>();
  private final LocalSegments segments;
  private final Checkpoints checkpoints;
  private final ShuffleOutput output;

  /** The sum of each partition's click ids. */
  private final long[] expectedSums;

  private WorkerShare(Path directory, int partitionCount) {
    segments = new LocalSegments(directory.resolve("worker"), INDEX_BYTES);
    checkpoints =
        new Checkpoints(Stores.create(), List.of(Uris.convertToUri(directory.resolve("store"))));
    output =
        new ShuffleOutput(
            ClickPages.TYPES, partitionCount, TASK_COUNT, FETCH_BYTES, new TransferCost(true));
    expectedSums = new long[partitionCount];
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory("worker-share");
    int segmentCount = Integer.parseInt(arguments[1]);
    try {
      if (arguments[0].equals("serve")) {
        new WorkerShare(directory, TASK_COUNT).serveSegments(segmentCount);
      } else {
        new WorkerShare(directory, 8).readSegments(segmentCount);
      }
    } finally {
      Deletions.deleteTree(directory);
    }
  }

  private void serveSegments(int segmentCount) throws IOException {
    List<Page> pages = ClickPages.createTasks(1, 1, 64 * Page.TARGET_ROW_COUNT, 1 << 30).getFirst();
    long initialBytes = measureLiveBytes();
    for (int segment = 0; segment < segmentCount; segment++) {
      writeSegment(pages, SEGMENT_ROW_COUNT / Page.TARGET_ROW_COUNT, WRITER_BYTES);
    }
    System.out.printf("%d MB in %d segments%n", segments.sumOriginalBytes() >> 20, segmentCount);
    listSegments(false);
    readBatches("files", 1, TASK_COUNT, initialBytes);
    written.forEach(segment -> checkpoints.writeCheckpoint(segment, () -> {}));
    segments.deleteSegments(STAGE::equals);
    listSegments(true);
    written.clear();
    readBatches("checkpoints", 1, TASK_COUNT, initialBytes);
  }

  private void readSegments(int segmentCount) throws IOException {
    int runRowCount = ROWS_PER_RUN_AND_PARTITION * expectedSums.length;
    List<Page> pages =
        ClickPages.createTasks(1, 1024, runRowCount, 1 << 20).stream().map(List::getFirst).toList();
    for (int segment = 0; segment < segmentCount; segment++) {
      writeSegment(pages, 3 + segment % 2, 1);
    }
    listSegments(false);
    // The list of segments is part of the result; the files stand for those of other workers.
    long initialBytes = measureLiveBytes();
    for (int batchSize : new int[] {1, 1, 2, 4, 8}) {
      readBatches("batches of " + batchSize, batchSize, expectedSums.length, initialBytes);
    }
  }

  /** With {@code memoryBytes} of 1, each page becomes a run. */
  private void writeSegment(List<Page> pages, int pageCount, long memoryBytes) throws IOException {
    int task = written.size() * TASKS_PER_SEGMENT;
    BatchId id =
        new BatchId(STAGE, new ExecutionId(1, task), new TaskRange(task, task + TASKS_PER_SEGMENT));
    try (SegmentWriter writer =
        new SegmentWriter(id, output, segments.allocatePath(".segment"), pool, memoryBytes)) {
      writer.beginTask();
      for (int index = 0; index < pageCount; index++) {
        Page page = pages.get(random.nextInt(pages.size()));
        int[] partitions = random.ints(page.rowCount(), 0, expectedSums.length).toArray();
        long[] ids = getClickIds(page);
        for (int row = 0; row < partitions.length; row++) {
          expectedSums[partitions[row]] += ids[row];
        }
        writer.addPage(page, partitions);
      }
      SegmentWriter.Result result = writer.finishSegment();
      written.add(new LocalSegment(id, result.file(), result.byteCount()));
      segments.addOriginal(written.getLast());
    }
  }

  private void listSegments(boolean isLost) {
    List<SegmentSource.Segment> listed =
        written.stream()
            .map(LocalSegment::getId)
            .map(id -> new SegmentSource.Segment(id.executionId(), id.tasks(), isLost))
            .toList();
    segmentList.applyUpdate(
        new CoordinatorMessage.UpdateSegments(
            STAGE,
            written.size() * TASKS_PER_SEGMENT,
            true,
            List.of(new SegmentSource(isLost ? null : SELF, listed))));
  }

  /** Reads the partitions below {@code endPartition}, and then the first batch for its heap. */
  private void readBatches(String name, int batchSize, int endPartition, long initialBytes) {
    long startNanos = getCpuNanos();
    long rowCount = 0;
    long spilledBytes = 0;
    for (int start = 0; start < endPartition; start += batchSize) {
      try (ShuffleInput input = openInput(new TaskRange(start, start + batchSize))) {
        for (int partition = start; partition < start + batchSize; partition++) {
          rowCount += checkPartition(input, partition);
        }
        spilledBytes += input.getSpilledBytes();
      }
    }
    long cpuNanos = getCpuNanos() - startNanos;
    try (ShuffleInput input = openInput(new TaskRange(0, batchSize))) {
      var _ = input.readPage(0);
      long chargedBytes = budget.getReservedBytes() + input.getRetainedBytes();
      chargedBytes += segments.getIndexCache().getRetainedBytes();
      System.out.printf(
          "%s: %d ns per row, %d MB spilled, %d slices, %d MB charged, %d MB outside the budgets%n",
          name,
          cpuNanos / rowCount,
          spilledBytes >> 20,
          input.awaitSize().sliceCount(),
          chargedBytes >> 20,
          (measureLiveBytes() - initialBytes - chargedBytes) >> 20);
    }
  }

  /** Returns the row count. */
  private long checkPartition(ShuffleInput input, int partition) {
    long sum = 0;
    long rowCount = 0;
    for (Page page = input.readPage(partition); page != null; page = input.readPage(partition)) {
      long[] ids = getClickIds(page);
      for (int row = 0; row < page.rowCount(); row++) {
        sum += ids[row];
      }
      rowCount += page.rowCount();
    }
    if (sum != expectedSums[partition]) {
      throw new IllegalStateException("Partition " + partition + " has wrong rows");
    }
    return rowCount;
  }

  private ShuffleInput openInput(TaskRange partitions) {
    ReadEnvironment environment =
        new ReadEnvironment(
            SELF,
            segments,
            new ShuffleClient(TransportSecurity.NONE, new LargePageReceiver(budget, segments)),
            pool,
            budget,
            new Semaphore(1),
            new TransferCost(true),
            System.out::println);
    BatchId reader = new BatchId(STAGE, new ExecutionId(2, 0), partitions);
    ShuffleInput input =
        new ShuffleInput(
            environment,
            new ReadRequest(
                reader,
                segmentList,
                checkpoints,
                segmentList.getAllTasks(),
                partitions,
                COLUMNS,
                ClickPages.TYPES),
            () -> {});
    input.setMemoryLimit(INPUT_BYTES);
    return input;
  }

  private static long[] getClickIds(Page page) {
    return ((LongColumn) page.getColumn(ClickPages.CLICK_ID).flatten()).values();
  }

  private static long getCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  /** Pooled buffers are softly referenced, so run with {@code -XX:SoftRefLRUPolicyMSPerMB=0}. */
  private static long measureLiveBytes() {
    System.gc();
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
