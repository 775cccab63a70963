package io.lineal.shuffle.transport.fetch;

import io.lineal.core.column.Page;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.task.TaskInput;
import io.lineal.core.type.DataType;
import io.lineal.shuffle.format.Selection;
import io.lineal.shuffle.format.read.SliceMerger;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one input of a batch. Fetching starts in the background when the input is created,
 * and the first read waits until every producer task is covered, so operators never see a partial
 * input.
 */
public final class ShuffleInput implements TaskInput {
  private final ReadRequest request;
  private final Runnable cancellationCheck;
  private final FetchBuffer buffer;
  private final FetchGroup group = new FetchGroup();
  private final SegmentFetcher fetcher;
  private final List<Integer> fetchedColumns;

  /** The index in {@code fetchedColumns} of each output column. */
  private final List<Integer> outputColumns;

  private @Nullable SliceMerger merger;
  private long memoryLimitBytes = 16 << 20;
  private boolean closed;

  public ShuffleInput(
      ReadEnvironment environment, ReadRequest request, Runnable cancellationCheck) {
    this(environment, request, null, cancellationCheck);
  }

  /** {@code prefetch} is used if it has the requested partitions and columns. */
  public ShuffleInput(
      ReadEnvironment environment,
      ReadRequest request,
      @Nullable PartitionPrefetch prefetch,
      Runnable cancellationCheck) {
    this.request = request;
    this.cancellationCheck = cancellationCheck;
    fetchedColumns = request.createSelection().columns();
    outputColumns = request.columns().stream().map(fetchedColumns::indexOf).toList();
    buffer = new FetchBuffer(environment.pool(), environment.budget(), environment.segments());
    fetcher = new SegmentFetcher(environment, request, prefetch, buffer, group);
    fetcher.startFetching();
  }

  @Override
  public @Nullable Page readPage(int taskIndex) {
    if (merger == null) {
      merger = awaitSlices();
    }
    Page page =
        request.isBroadcast()
            ? merger.readPage(0, Selection.ALL_PARTITIONS.end())
            : merger.readPage(taskIndex, taskIndex + 1);
    return page == null ? null : page.selectColumns(outputColumns);
  }

  /** Bounds {@link #getRetainedBytes}. It must precede the first read. */
  public void setMemoryLimit(long byteCount) {
    memoryLimitBytes = byteCount;
  }

  @Override
  public long getRetainedBytes() {
    return merger == null ? 0 : merger.getRetainedBytes();
  }

  /** Any thread may call this. */
  public List<BatchProgress.SourceWait> listWaits(int stageId, Duration interval) {
    return fetcher.listWaits(stageId, interval);
  }

  public long getFetchedBytes() {
    return buffer.getFetchedBytes();
  }

  public long getSpilledBytes() {
    return buffer.getSpilledBytes();
  }

  public long getCheckpointReadCount() {
    return fetcher.getCheckpointReadCount();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      merger = null;
      group.cancelSteps(buffer::close);
    }
  }

  private SliceMerger awaitSlices() {
    if (closed) {
      throw new IllegalStateException("The shuffle input is closed");
    }
    group.awaitSteps(cancellationCheck);
    List<DataType> types =
        fetchedColumns.stream()
            .map(column -> request.types().get(request.columns().indexOf(column)))
            .toList();
    return new SliceMerger(fetcher.collectSlices(), types, memoryLimitBytes);
  }
}
