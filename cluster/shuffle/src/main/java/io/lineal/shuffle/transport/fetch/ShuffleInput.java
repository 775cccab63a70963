package io.lineal.shuffle.transport.fetch;

import io.lineal.core.column.Page;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.task.ShuffleSize;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.shuffle.format.read.PartitionSource;
import io.lineal.shuffle.format.read.PartitionSources;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one input of a batch. Fetching starts in the background when the input is created,
 * and the first read waits until every producer task is covered, so operators never see a partial
 * input.
 */
public final class ShuffleInput implements TaskInput {
  /**
   * Adjacent partitions that are fetched together.
   *
   * @param prefetch null to fetch them from the sources
   * @param release runs once, when this input no longer needs the prefetch
   */
  record Part(TaskRange partitions, @Nullable PartitionPrefetch prefetch, Runnable release) {}

  private final ReadRequest request;
  private final List<Part> parts;
  private final Runnable cancellationCheck;
  private final FetchBuffer buffer;
  private final FetchGroup group = new FetchGroup();

  /** One for each part. */
  private final List<SegmentFetcher> fetchers = new ArrayList<>();

  private final List<Integer> fetchedColumns;

  /** The index in {@code fetchedColumns} of each output column. */
  private final List<Integer> outputColumns;

  private @Nullable PartitionSource reader;
  private int partIndex;
  private long memoryLimitBytes = 16 << 20;
  private boolean closed;
  private final AtomicBoolean arePrefetchesReleased = new AtomicBoolean();

  /** Fetches from the sources. */
  public ShuffleInput(
      ReadEnvironment environment, ReadRequest request, Runnable cancellationCheck) {
    this(
        environment,
        request,
        List.of(new Part(request.createSelection().partitions(), null, () -> {})),
        cancellationCheck);
  }

  /** {@code parts} are the request's partitions in rising order. */
  ShuffleInput(
      ReadEnvironment environment,
      ReadRequest request,
      List<Part> parts,
      Runnable cancellationCheck) {
    this.request = request;
    this.parts = parts;
    this.cancellationCheck = cancellationCheck;
    fetchedColumns = request.createSelection().columns();
    outputColumns = request.columns().stream().map(fetchedColumns::indexOf).toList();
    buffer = new FetchBuffer(environment.pool(), environment.budget(), environment.segments());
    for (Part part : parts) {
      fetchers.add(
          new SegmentFetcher(
              environment,
              request.withPartitions(part.partitions()),
              part.prefetch(),
              buffer,
              group));
    }
    fetchers.forEach(SegmentFetcher::startFetching);
    group.addFinalStep(this::releasePrefetches);
  }

  @Override
  public @Nullable Page readPage(int taskIndex) {
    PartitionSource current = openPart(taskIndex);
    Page page = request.isBroadcast() ? current.readBroadcast() : current.readPage(taskIndex);
    return page == null ? null : page.selectColumns(outputColumns);
  }

  @Override
  public @Nullable Page readTasks(TaskRange tasks) {
    for (int start = tasks.start(); start < tasks.end(); ) {
      PartitionSource current = openPart(start);
      // The pages of a part can have rows of its neighbors too.
      TaskRange part = parts.get(partIndex).partitions();
      Page page =
          current.readPartitions(Math.max(start, part.start()), Math.min(tasks.end(), part.end()));
      if (page != null) {
        return page.selectColumns(outputColumns)
            .appendColumns(page.getColumn(fetchedColumns.size()));
      }
      start = part.end();
    }
    return null;
  }

  /** Waits until every producer task is covered. */
  public ShuffleSize awaitSize() {
    group.awaitSteps(cancellationCheck);
    return new ShuffleSize(buffer.getFetchedBytes(), fetchers.getFirst().countSlices());
  }

  /** Waits until this input has no more requests to send. */
  public void awaitFetch() {
    if (!closed) {
      group.awaitSteps(cancellationCheck);
    }
  }

  private PartitionSource openPart(int taskIndex) {
    while (partIndex + 1 < parts.size() && taskIndex >= parts.get(partIndex).partitions().end()) {
      partIndex++;
      reader = null;
    }
    if (reader == null) {
      reader = awaitSlices();
    }
    return reader;
  }

  /** Bounds {@link #getRetainedBytes}. It must precede the first read. */
  public void setMemoryLimit(long byteCount) {
    memoryLimitBytes = byteCount;
  }

  @Override
  public long getRetainedBytes() {
    return reader == null ? 0 : reader.getRetainedBytes();
  }

  /** Any thread may call this. */
  public List<BatchProgress.SourceWait> listWaits(int stageId, Duration interval) {
    return fetchers.stream()
        .map(fetcher -> fetcher.listWaits(stageId, interval))
        .max(Comparator.comparingInt(List::size))
        .orElseThrow();
  }

  public long getFetchedBytes() {
    return buffer.getFetchedBytes();
  }

  public long getSpilledBytes() {
    return buffer.getSpilledBytes();
  }

  public long getCheckpointReadCount() {
    return fetchers.stream().mapToLong(SegmentFetcher::getCheckpointReadCount).sum();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      reader = null;
      group.cancelSteps(buffer::close);
      releasePrefetches();
    }
  }

  private void releasePrefetches() {
    if (!arePrefetchesReleased.getAndSet(true)) {
      parts.forEach(part -> part.release().run());
    }
  }

  private PartitionSource awaitSlices() {
    if (closed) {
      throw new IllegalStateException("The shuffle input is closed");
    }
    group.awaitSteps(cancellationCheck);
    List<DataType> types =
        fetchedColumns.stream()
            .map(column -> request.types().get(request.columns().indexOf(column)))
            .toList();
    TaskRange tasks =
        request.isBroadcast() ? new TaskRange(0, 1) : parts.get(partIndex).partitions();
    return PartitionSources.openSlices(
        fetchers.get(partIndex).collectSlices(),
        types,
        tasks,
        memoryLimitBytes,
        buffer::spillFrames);
  }
}
