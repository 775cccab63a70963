package io.lineal.shuffle.api;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.settings.ShuffleSettings;
import io.lineal.shuffle.format.write.SegmentWriter;
import io.lineal.shuffle.format.write.ShuffleOutput;
import io.lineal.shuffle.transport.fetch.ReadEnvironment;
import io.lineal.shuffle.transport.store.Checkpoints;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** The part of a worker's exchange that belongs to one job. Thread-safe. */
public final class JobExchange implements AutoCloseable {
  final Exchange exchange;
  final ReadEnvironment environment;
  final Checkpoints checkpoints;
  final Consumer<WorkerMessage> reporter;
  final boolean mayRetainPrefetches;
  private final String jobId;
  private final Map<StageAttempt, StageExchange> stages = new ConcurrentHashMap<>();
  private final Map<StageAttempt, ShuffleOutput> outputs = new ConcurrentHashMap<>();

  JobExchange(
      Exchange exchange,
      CoordinatorMessage.StartJob job,
      ReadEnvironment environment,
      Checkpoints checkpoints,
      Consumer<WorkerMessage> reporter) {
    this.exchange = exchange;
    jobId = job.jobId();
    mayRetainPrefetches =
        job.plan().settings().getValue(ShuffleSettings.SHUFFLE_PREFETCH)
            != ShuffleSettings.PrefetchMode.DISK;
    this.environment = environment;
    this.checkpoints = checkpoints;
    this.reporter = reporter;
  }

  /** Returns the output of a stage attempt, whose segment list is empty until its first update. */
  public StageExchange getStage(StageAttempt stage) {
    return stages.computeIfAbsent(stage, _ -> new StageExchange(this));
  }

  /**
   * Starts the segment of one batch.
   *
   * @param memoryBytes bounds the rows that the sink buffers
   */
  public ExchangeSink openSink(
      BatchId batch, StagePlan stage, int partitionCount, long memoryBytes) {
    ShuffleOutput output =
        outputs.computeIfAbsent(
            batch.stage(),
            _ ->
                new ShuffleOutput(
                    stage.root().outputTypes(),
                    partitionCount,
                    stage.taskCount(),
                    exchange.getMaxReaderBytes(),
                    exchange.transferCost));
    try {
      Path path = exchange.allocatePath(".segment");
      return new ExchangeSink(
          batch,
          new SegmentWriter(batch, output, path, exchange.pool, memoryBytes),
          exchange.segments,
          exchange.memoryCopies);
    } catch (IOException e) {
      throw exchange.createWriteFailure(e);
    }
  }

  /**
   * Copies a local segment to the store in the background, and reports the outcome.
   *
   * @param storeCheck runs before and after the upload, and fails it by throwing
   */
  public void startCheckpoint(BatchId segment, boolean urgent, Runnable storeCheck) {
    exchange.uploads.addRequest(segment, checkpoints, storeCheck, urgent, reporter);
  }

  /** Deletes an attempt's segment list and local segments, and cancels its checkpoints. */
  public void dropStage(StageAttempt stage) {
    outputs.remove(stage);
    StageExchange dropped = stages.remove(stage);
    if (dropped != null) {
      dropped.markDropped();
    }
    exchange.discardStages(stage::equals);
  }

  /** Drops the prefetched slices of all stages. */
  public void stopPrefetching() {
    stages.values().forEach(stage -> stage.prefetches.stopPrefetching());
  }

  /** Drops the prefetched slices that are on disk, because a batch needs the space. */
  public void freeDiskSpace() {
    stages.values().forEach(stage -> stage.prefetches.freeDiskSpace());
  }

  /** Drops all stages of the job. */
  @Override
  public void close() {
    stages.values().forEach(StageExchange::markDropped);
    exchange.discardStages(stage -> stage.jobId().equals(jobId));
  }
}
