package io.lineal.benchmarks.kernels;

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
import io.lineal.storage.file.Deletions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;
import org.openjdk.jmh.infra.Blackhole;

/**
 * Nanoseconds per click row to write a segment, and to fetch and decode one batch from local
 * segments.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 4, time = 1)
@Fork(1)
@OperationsPerInvocation(ShuffleBenchmark.BATCH_ROW_COUNT)
@SuppressWarnings("NullAway.Init")
public class ShuffleBenchmark {
  static final int BATCH_ROW_COUNT = 1 << 20;
  private static final int SEGMENT_COUNT = 50;
  private static final int DISTINCT_PAGE_COUNT = 8;
  private static final long MEMORY_BYTES = 1 << 30;
  private static final StageAttempt STAGE = new StageAttempt("job", 1, 1);
  private static final WorkerAddress SELF = new WorkerAddress("worker", "127.0.0.1", 0);

  @Param({"2000", "60000"})
  public int partitionCount;

  private final Random random = new Random(1);
  private final List<Page> pages =
      ClickPages.createTasks(1, 1, DISTINCT_PAGE_COUNT * Page.TARGET_ROW_COUNT, 1_000_000)
          .getFirst();
  private final BlockPool pool = new BlockPool();
  private final SegmentList segmentList = new SegmentList();
  private LocalSegments segments;
  private ShuffleOutput output;
  private List<int[]> partitions;

  @Setup
  @SuppressWarnings("NullAway.Init")
  public void writeSegments() throws IOException {
    segments = new LocalSegments(Files.createTempDirectory("shuffle-benchmark"), 64 << 20);
    output =
        new ShuffleOutput(
            ClickPages.TYPES, partitionCount, SEGMENT_COUNT, MEMORY_BYTES, new TransferCost(true));
    partitions =
        Stream.generate(() -> random.ints(Page.TARGET_ROW_COUNT, 0, partitionCount).toArray())
            .limit(BATCH_ROW_COUNT / Page.TARGET_ROW_COUNT)
            .toList();
    List<SegmentSource.Segment> listed = new ArrayList<>();
    for (int task = 0; task < SEGMENT_COUNT; task++) {
      BatchId id = createId(task);
      segments.addOriginal(writePages(id));
      listed.add(new SegmentSource.Segment(id.executionId(), id.tasks(), false));
    }
    segmentList.applyUpdate(
        new CoordinatorMessage.UpdateSegments(
            STAGE, SEGMENT_COUNT, true, List.of(new SegmentSource(SELF, listed))));
    System.out.printf(
        "%.2f bytes per row%n",
        (double) segments.sumOriginalBytes() / SEGMENT_COUNT / BATCH_ROW_COUNT);
  }

  @TearDown
  public void deleteSegments() throws IOException {
    try (Stream<Path> files = Files.list(segments.getDirectory())) {
      files.forEach(Deletions::deleteTree);
    }
    Files.delete(segments.getDirectory());
  }

  @Benchmark
  public void writeSegment() throws IOException {
    Files.delete(writePages(createId(0)).getFile());
  }

  @Benchmark
  public void readBatch(Blackhole blackhole) {
    int taskCount = partitionCount / SEGMENT_COUNT;
    int firstTask = random.nextInt(SEGMENT_COUNT) * taskCount;
    MemoryBudget budget = new MemoryBudget(MEMORY_BYTES);
    ReadEnvironment environment =
        new ReadEnvironment(
            SELF,
            segments,
            new ShuffleClient(TransportSecurity.NONE, new LargePageReceiver(budget, segments)),
            pool,
            budget,
            new Semaphore(1),
            new TransferCost(true),
            blackhole::consume);
    List<Integer> columns = IntStream.range(0, ClickPages.TYPES.size()).boxed().toList();
    Checkpoints checkpoints = new Checkpoints(Stores.create(), List.of());
    ReadRequest request =
        new ReadRequest(
            createId(0),
            segmentList,
            checkpoints,
            segmentList.getAllTasks(),
            new TaskRange(firstTask, firstTask + taskCount),
            columns,
            ClickPages.TYPES);
    try (ShuffleInput input = new ShuffleInput(environment, request, () -> {})) {
      for (int task = firstTask; task < firstTask + taskCount; task++) {
        for (Page page = input.readPage(task); page != null; page = input.readPage(task)) {
          blackhole.consume(page);
        }
      }
    }
  }

  private LocalSegment writePages(BatchId id) throws IOException {
    try (SegmentWriter writer =
        new SegmentWriter(id, output, segments.allocatePath(".segment"), pool, MEMORY_BYTES)) {
      for (int page = 0; page < partitions.size(); page++) {
        writer.addPage(pages.get(page % DISTINCT_PAGE_COUNT), partitions.get(page));
      }
      SegmentWriter.Result result = writer.finishSegment();
      return new LocalSegment(id, result.file(), result.byteCount());
    }
  }

  private static BatchId createId(int task) {
    return new BatchId(STAGE, new ExecutionId(1, task), new TaskRange(task, task + 1));
  }
}
