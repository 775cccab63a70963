package io.lineal.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.BufferPool;
import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.SegmentSource;
import io.lineal.core.message.WorkerMessage.FetchError;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.shuffle.format.Selection;
import io.lineal.shuffle.routing.SlotLoad;
import io.lineal.shuffle.transport.fetch.PartitionPrefetch;
import io.lineal.shuffle.transport.fetch.PrefetchEnvironment;
import io.lineal.shuffle.transport.fetch.PrefetchThrottle;
import io.lineal.shuffle.transport.fetch.ShuffleInput;
import io.lineal.shuffle.transport.fetch.StagePrefetches;
import io.lineal.shuffle.transport.store.LocalSegment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionPrefetchTest {
  private static final int PARTITION_COUNT = 40;
  private static final TaskRange ALL_TASKS = new TaskRange(0, 6);
  private static final TaskRange OWNED_PARTITIONS = new TaskRange(7, 29);
  private static final List<Integer> PREFETCHED_COLUMNS = List.of(0, 2);

  @TempDir Path directory;
  private final CountDownLatch completion = new CountDownLatch(1);
  private final List<LocalSegment> segments = new ArrayList<>();
  private ShuffleFixture fixture;
  private ShuffleNode writer;
  private ShuffleNode owner;
  private MemoryBudget budget;
  private StagePrefetches prefetches;

  @BeforeEach
  void writeFirstSegment() {
    List<DataType> types = List.of(DataType.BIGINT, DataType.BIGINT, DataType.BIGINT);
    fixture = new ShuffleFixture(directory, types, ALL_TASKS.end(), PARTITION_COUNT);
    writer = fixture.startNode();
    owner = fixture.startNode();
    writeSegment(writer, new TaskRange(0, 2));
  }

  @AfterEach
  void stopNodes() {
    prefetches.stopPrefetching();
    fixture.close();
    assertThat(budget.getReservedBytes()).isZero();
  }

  @Test
  void readsAnyOwnedPartitionsAndColumnsAfterTheSourceIsLost() throws InterruptedException {
    prefetchAllSegments();

    loseWriter();

    checkRows(ALL_TASKS, OWNED_PARTITIONS, PREFETCHED_COLUMNS);
    checkRows(ALL_TASKS, new TaskRange(11, 12), List.of(2));
    checkRows(new TaskRange(2, 6), new TaskRange(20, 29), List.of(2, 0));
    assertThat(owner.failures).isEmpty();
  }

  @Test
  void readsOtherPartitionsAndColumnsFromTheSource() throws InterruptedException {
    prefetchAllSegments();

    checkRows(ALL_TASKS, new TaskRange(6, 10), PREFETCHED_COLUMNS);
    checkRows(ALL_TASKS, OWNED_PARTITIONS, List.of(0, 1));
  }

  @Test
  void readsEachTaskOnceWhenAPartOfAPrefetchedSegmentIsRecomputed() throws InterruptedException {
    prefetchAllSegments();
    loseWriter();
    BatchId lost = segments.getFirst().getId();
    ShuffleNode replacement = fixture.startNode();

    // The fixture attributes all rows of a segment to its first task.
    fixture.writeSegment(replacement, new TaskRange(1, 2), 1 << 20, List.of(), _ -> 0);
    fixture.listSegment(
        new BatchId(lost.stage(), lost.executionId(), new TaskRange(0, 1)), null, false);

    checkRows(ALL_TASKS, OWNED_PARTITIONS, PREFETCHED_COLUMNS);
    checkRows(new TaskRange(1, 6), OWNED_PARTITIONS, PREFETCHED_COLUMNS);
  }

  /** Each extent is charged beside the arena's two blocks, so one per page would add 4%. */
  @Test
  void adjacentPagesShareOneExtent() throws InterruptedException {
    prefetchAllSegments();

    try (ShuffleInput input =
        fixture.openInput(owner, ALL_TASKS, OWNED_PARTITIONS, PREFETCHED_COLUMNS, prefetches)) {
      long pageBytes = input.awaitSize().byteCount();
      long blockBytes = (16 << 10) + BufferPool.BLOCK_BYTES;
      assertThat(owner.budget.getReservedBytes() - blockBytes).isBetween(0L, pageBytes * 2 / 100);
    }
  }

  @Test
  void aDroppedCacheIsNotRead() throws InterruptedException {
    prefetchAllSegments();
    loseWriter();

    prefetches.stopPrefetching();

    assertThatThrownBy(() -> checkRows(ALL_TASKS, OWNED_PARTITIONS, PREFETCHED_COLUMNS))
        .isInstanceOfSatisfying(
            LinealException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.SEGMENT_UNAVAILABLE));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 100_000, 300_000, 1 << 30})
  void aBatchGetsWhatThePrefetchLacks(long budgetBytes) {
    writeOtherSegments();
    startPrefetch(budgetBytes);

    checkRows(ALL_TASKS, OWNED_PARTITIONS, PREFETCHED_COLUMNS);
    assertThat(owner.failures).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aDamagedSegmentIsNotCached(ShuffleFailureTest.Damage damage) throws IOException {
    writeOtherSegments();
    LocalSegment damaged = segments.getFirst();
    fixture.checkpointSegment(damaged, writer.address);
    damage.damageFile(damaged.getFile());
    Selection everything = new Selection(new TaskRange(0, PARTITION_COUNT), List.of(0, 1, 2));
    startPrefetch(1 << 30, everything);

    checkRows(ALL_TASKS, everything.partitions(), everything.columns());

    assertThat(owner.failures)
        .singleElement()
        .matches(failure -> failure.error() == FetchError.SEGMENT_DAMAGED);
    assertThat(completion.getCount()).isOne();
  }

  @Test
  void aShuffleBeyondTheMemoryIsPrefetchedCompletely() throws InterruptedException {
    startPrefetch(100_000);
    writeOtherSegments();
    assertThat(completion.await(1, TimeUnit.MINUTES)).isTrue();
    assertThat(segments.getFirst().getByteCount()).isGreaterThan(4 * budget.getLimitBytes());
    loseWriter();

    checkRows(ALL_TASKS, OWNED_PARTITIONS, PREFETCHED_COLUMNS);
  }

  @Test
  void aFullDiskDropsOnlyThePrefetchesThatHaveAFile() throws InterruptedException {
    prefetchAllSegments();
    prefetches.freeDiskSpace();

    assertThat(budget.getReservedBytes() > 0).isEqualTo(mayRetainPages());
    checkRows(ALL_TASKS, OWNED_PARTITIONS, PREFETCHED_COLUMNS);
  }

  @Test
  void aPrefetchThatTheDiskCannotHoldIsAbandoned() throws Exception {
    writeOtherSegments();
    budget = new MemoryBudget(1 << 20);
    prefetches = createPrefetches(owner);
    CompletableFuture<PartitionPrefetch.Outcome> outcome = new CompletableFuture<>();
    prefetches.startPrefetching(
        new CoordinatorMessage.PrefetchPartitions(
            ShuffleFixture.STAGE, OWNED_PARTITIONS, 1L << 55, false),
        PREFETCHED_COLUMNS,
        outcome::complete);

    assertThat(outcome.get(1, TimeUnit.MINUTES)).isEqualTo(PartitionPrefetch.Outcome.ABANDONED);
    checkRows(ALL_TASKS, OWNED_PARTITIONS, PREFETCHED_COLUMNS);
  }

  @Test
  void aPrefetchThatIsFarBehindLeavesTheRestToTheBatches() {
    writeOtherSegments();
    budget = new MemoryBudget(1 << 30);
    PrefetchThrottle throttle = new PrefetchThrottle(budget, fixture.transferCost);
    throttle.setLoad(new SlotLoad(false, false, false, () -> false));
    prefetches =
        new StagePrefetches(
            new PrefetchEnvironment(
                owner.environment, throttle, fixture.segmentList, mayRetainPages()),
            owner.server);
    prefetches.startPrefetching(
        new CoordinatorMessage.PrefetchPartitions(
            ShuffleFixture.STAGE, OWNED_PARTITIONS, 4L << 30, false),
        PREFETCHED_COLUMNS,
        _ -> completion.countDown());

    checkRows(ALL_TASKS, OWNED_PARTITIONS, PREFETCHED_COLUMNS);
    assertThat(budget.getReservedBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false, 5, ABANDONED", "true, 6, COMPLETE"})
  void aPrefetchOnDiskThatIsFarBehindIsAbandonedUnlessStagesShareIt(
      boolean shared, int listedTaskCount, PartitionPrefetch.Outcome expectedOutcome)
      throws Exception {
    writeSegment(writer, new TaskRange(2, listedTaskCount));
    budget = new MemoryBudget(1 << 30);
    prefetches = createPrefetches(owner);
    CompletableFuture<PartitionPrefetch.Outcome> outcome = new CompletableFuture<>();

    prefetches.startPrefetching(
        new CoordinatorMessage.PrefetchPartitions(
            ShuffleFixture.STAGE, OWNED_PARTITIONS, 4L << 30, shared),
        PREFETCHED_COLUMNS,
        outcome::complete);

    assertThat(outcome.get(1, TimeUnit.MINUTES)).isEqualTo(expectedOutcome);
    if (listedTaskCount < ALL_TASKS.end()) {
      writeSegment(writer, new TaskRange(listedTaskCount, ALL_TASKS.end()));
    }
    checkRows(ALL_TASKS, OWNED_PARTITIONS, PREFETCHED_COLUMNS);
  }

  @Test
  void picksUpASegmentThatIsRecomputedAfterItsLoss() throws InterruptedException {
    writeOtherSegments();
    loseWriter();
    startPrefetch(1 << 30);
    ShuffleNode replacement = fixture.startNode();
    writeSegment(replacement, new TaskRange(0, 2));
    writeSegment(replacement, new TaskRange(2, 4));
    assertThat(completion.await(1, TimeUnit.MINUTES)).isTrue();
    replacement.server.close();

    checkRows(ALL_TASKS, OWNED_PARTITIONS, PREFETCHED_COLUMNS);
  }

  @Test
  void aSourceWithFurtherBatchesIsNotAskedForLittleBeforeTheSeal() throws Exception {
    BatchId id = segments.getFirst().getId();
    SegmentSource source =
        new SegmentSource(
            writer.address,
            List.of(new SegmentSource.Segment(id.executionId(), id.tasks(), false)),
            true);
    fixture.segmentList.applyUpdate(
        new CoordinatorMessage.UpdateSegments(id.stage(), ALL_TASKS.end(), false, List.of(source)));
    // A request would now fail, and a prefetch repeats none.
    Path hiddenFile = Files.move(segments.getFirst().getFile(), directory.resolve("hidden"));
    writeSegment(fixture.startNode(), new TaskRange(2, 4));
    startPrefetch(1 << 30);
    while (budget.getReservedBytes() == 0) {
      Thread.sleep(10);
    }

    Files.move(hiddenFile, segments.getFirst().getFile());
    writeSegment(owner, new TaskRange(4, 6));

    assertThat(completion.await(1, TimeUnit.MINUTES)).isTrue();
  }

  boolean mayRetainPages() {
    return true;
  }

  private void prefetchAllSegments() throws InterruptedException {
    startPrefetch(1 << 30);
    writeOtherSegments();
    assertThat(completion.await(1, TimeUnit.MINUTES)).isTrue();
  }

  private void startPrefetch(long budgetBytes) {
    startPrefetch(budgetBytes, new Selection(OWNED_PARTITIONS, PREFETCHED_COLUMNS));
  }

  private void startPrefetch(long budgetBytes, Selection selection) {
    budget = new MemoryBudget(budgetBytes);
    prefetches = createPrefetches(owner);
    prefetches.startPrefetching(
        new CoordinatorMessage.PrefetchPartitions(
            ShuffleFixture.STAGE, selection.partitions(), 1, false),
        selection.columns(),
        _ -> completion.countDown());
  }

  private StagePrefetches createPrefetches(ShuffleNode node) {
    PrefetchThrottle throttle = new PrefetchThrottle(budget, fixture.transferCost);
    return new StagePrefetches(
        new PrefetchEnvironment(node.environment, throttle, fixture.segmentList, mayRetainPages()),
        node.server);
  }

  private void writeOtherSegments() {
    writeSegment(writer, new TaskRange(2, 4));
    writeSegment(owner, new TaskRange(4, 6));
  }

  private void loseWriter() {
    writer.server.close();
    segments.subList(0, 2).forEach(segment -> fixture.listSegment(segment.getId(), null, false));
  }

  /** The small buffer gives each segment several runs. */
  private void writeSegment(ShuffleNode node, TaskRange tasks) {
    Random random = new Random(tasks.start());
    List<Page> pages = Stream.generate(() -> createPage(random)).limit(10).toList();
    segments.add(
        fixture.writeSegment(
            node,
            tasks,
            200_000,
            pages,
            values -> Math.floorMod((Long) values.getFirst(), PARTITION_COUNT)));
  }

  private static Page createPage(Random random) {
    return new Page(
        2000,
        Stream.generate(() -> new LongColumn(2000, random.longs(2000).toArray(), null))
            .limit(3)
            .toArray(Column[]::new));
  }

  private void checkRows(TaskRange producerTasks, TaskRange partitions, List<Integer> columns) {
    try (ShuffleInput input =
        fixture.openInput(owner, producerTasks, partitions, columns, prefetches)) {
      for (int partition = partitions.start(); partition < partitions.end(); partition++) {
        int expectedPartition = partition;
        assertThat(fixture.readRows(input, partition, columns))
            .isNotEmpty()
            .isEqualTo(
                fixture.getExpectedRows(
                    row ->
                        row.partition() == expectedPartition
                            && row.producerTask() >= producerTasks.start(),
                    columns));
      }
    }
  }
}
