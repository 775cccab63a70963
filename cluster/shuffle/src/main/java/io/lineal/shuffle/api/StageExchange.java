package io.lineal.shuffle.api;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.shuffle.routing.SegmentList;
import io.lineal.shuffle.transport.fetch.PartitionPrefetch;
import io.lineal.shuffle.transport.fetch.PrefetchEnvironment;
import io.lineal.shuffle.transport.fetch.ReadRequest;
import io.lineal.shuffle.transport.fetch.SegmentDownloads;
import io.lineal.shuffle.transport.fetch.StagePrefetches;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The output of one stage attempt, as one worker sees it. Thread-safe. */
public final class StageExchange {
  private final JobExchange job;
  private final SegmentList segmentList = new SegmentList();
  final StagePrefetches prefetches;

  StageExchange(JobExchange job) {
    this.job = job;
    prefetches =
        new StagePrefetches(
            new PrefetchEnvironment(
                job.environment,
                job.exchange.prefetchThrottle,
                segmentList,
                job.mayRetainPrefetches),
            job.exchange.server);
  }

  /** Records where the accepted segments are. Open sources follow the change. */
  public void updateSegments(CoordinatorMessage.UpdateSegments update) {
    segmentList.applyUpdate(update);
  }

  /**
   * Starts to fetch the commanded partitions of each listed segment, for later sources.
   *
   * @param columns all that any consumer reads, in rising order
   */
  public void startPrefetching(
      CoordinatorMessage.PrefetchPartitions command, List<Integer> columns) {
    prefetches.startPrefetching(
        command,
        columns,
        outcome ->
            job.reporter.accept(
                outcome == PartitionPrefetch.Outcome.COMPLETE
                    ? new WorkerMessage.PartitionsPrefetched(command.stage())
                    : new WorkerMessage.PrefetchAbandoned(command.stage())));
  }

  /**
   * Sends later reads through the commanded relays, which may include this worker.
   *
   * @param columns all that any consumer reads, in rising order
   */
  public void startRelaying(CoordinatorMessage.RelayPartitions command, List<Integer> columns) {
    prefetches.startRelaying(command, columns);
  }

  /** Ends the prefetches' requests to these workers. A batch still asks one that has its input. */
  public void bypassWorkers(CoordinatorMessage.BypassWorkers command) {
    segmentList.setBypassedWorkers(command.workerIds());
  }

  /** Returns the producer's tasks, which are none until the first update. */
  public TaskRange getAllTasks() {
    return segmentList.getAllTasks();
  }

  /** See {@link SegmentList#widenToSegments}. */
  public TaskRange widenToSegments(TaskRange tasks) {
    return segmentList.widenToSegments(tasks);
  }

  /**
   * Starts to fetch one input of the batch {@code reader}.
   *
   * @param producerTasks all tasks of the producer, or the part that a skew split reads
   * @param partitions the reader's tasks, or null to read all partitions as task 0 (a broadcast)
   * @param columns the producer's column for each output column
   */
  public ExchangeSource openSource(
      BatchId reader,
      TaskRange producerTasks,
      @Nullable TaskRange partitions,
      List<Integer> columns,
      List<DataType> types,
      Runnable cancellationCheck) {
    ReadRequest request =
        new ReadRequest(
            reader, segmentList, job.checkpoints, producerTasks, partitions, columns, types);
    return new ExchangeSource(prefetches.openInput(request, cancellationCheck));
  }

  /**
   * Downloads a whole segment in the background. {@code listener} runs when the download has ended,
   * whatever its outcome, and must call {@link #adoptCopy}.
   */
  public void startCopy(
      CoordinatorMessage.CopySegment command, SegmentDownloads.Listener listener) {
    job.exchange.downloads.startCopy(command, job.checkpoints, segmentList::isDropped, listener);
  }

  /**
   * Makes a downloaded segment one of this worker's own, and returns whether the worker now has it.
   * The caller must not drop the stage at the same time.
   */
  public boolean adoptCopy(BatchId id) {
    if (segmentList.isDropped()) {
      job.exchange.deleteSegment(id);
    }
    return job.exchange.segments.adoptCopy(id);
  }

  void markDropped() {
    segmentList.markDropped();
    prefetches.stopPrefetching();
  }
}
