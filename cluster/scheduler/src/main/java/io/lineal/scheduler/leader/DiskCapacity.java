package io.lineal.scheduler.leader;

import io.lineal.core.DiskSpace;
import io.lineal.core.message.WorkerMessage.BatchFailed;
import io.lineal.core.settings.RecoverySettings;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.replicas.ReplicaMap;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import org.jspecify.annotations.Nullable;

/** Recognizes the {@code DISK_FULL} failures that no deletion of other jobs' files can end. */
record DiskCapacity(WorkerPool workers, ReplicaMap replicas) {
  /** A batch fails before its files exceed a disk, so they can only come close to its size. */
  private static final double FULL_DISK_FRACTION = 0.9;

  /** Returns the cause and the remedy, or null if the stage may fit on the disks. */
  @Nullable String findExcess(StageRuntime run, RegisteredWorker worker, BatchFailed failure) {
    DoubleSummaryStatistics diskBytes =
        workers.getWorkers().stream()
            .mapToDouble(RegisteredWorker::getMaxDiskBytes)
            .summaryStatistics();
    long stageBytes = sumStageBytes(run);
    if (run.stage.isShuffle() && forbidsEviction(run) && (double) stageBytes > diskBytes.getSum()) {
      return ("Stage %d needs at least %d bytes of shuffle files, and the workers' disks have a total size of %d bytes."
              + " Use larger disks or more workers, or do not set checkpoint=never.")
          .formatted(run.stage.getId(), stageBytes, (long) diskBytes.getSum());
    }
    if (failure.batch().tasks().getTaskCount() > 1 || !fillsLargestDisk(run, worker, failure)) {
      return null;
    }
    return ("One task of stage %d needs at least %d bytes for its input, spill and shuffle files, and the largest worker disk has %d bytes."
            + " Use larger disks, or raise scan.tasks or shuffle.partitions. The rows of one key, such as NULL in PARTITION BY, stay in one task.")
        .formatted(
            run.stage.getId(),
            Math.max(sumBatchBytes(run, worker, failure), failure.metrics().outputBytes()),
            (long) diskBytes.getMax());
  }

  /** Returns whether the files of the failed batch alone would fill any worker's disk. */
  boolean fillsLargestDisk(StageRuntime run, RegisteredWorker worker, BatchFailed failure) {
    double batchBytes = (double) sumBatchBytes(run, worker, failure);
    // The incomplete segment also counts the write that failed.
    double segmentBytes = (double) failure.metrics().outputBytes();
    return workers.getWorkers().stream()
        .allMatch(
            other ->
                batchBytes > computeFullDiskBytes(other) || segmentBytes > other.getMaxDiskBytes());
  }

  private static double computeFullDiskBytes(RegisteredWorker worker) {
    double usableBytes = worker.getUsableDiskBytes();
    return FULL_DISK_FRACTION * Math.max(usableBytes - DiskSpace.RESERVED_BYTES, usableBytes / 2);
  }

  private long sumBatchBytes(StageRuntime run, RegisteredWorker worker, BatchFailed failure) {
    return failure.diskBytes() + (forbidsEviction(run) ? sumHeldInputBytes(run, worker) : 0);
  }

  private long sumHeldInputBytes(StageRuntime run, RegisteredWorker worker) {
    return run.attempt.getInputs().stream()
        .flatMap(
            input -> run.job.state.getStage(input.stageId()).getAttempt().getSegments().stream())
        .filter(segment -> replicas.getSegments(worker).contains(segment.id()))
        .flatMapToLong(segment -> Arrays.stream(segment.sizes().bucketBytes()))
        .sum();
  }

  private static boolean forbidsEviction(StageRuntime run) {
    return run.job.checkpointMode == RecoverySettings.CheckpointMode.NEVER;
  }

  /** Without checkpoints, a stage's output and its inputs must be on the workers' disks at once. */
  private static long sumStageBytes(StageRuntime run) {
    // The failed batches of a repair repeat accepted segments.
    return run.attempt.getMetrics().outputBytes()
        + (run.getMissingTaskCount() == 0 ? run.incompleteSegments.sumBytes() : 0)
        + run.attempt.getInputs().stream()
            .map(input -> run.job.state.getStage(input.stageId()).getAttempt())
            .mapToLong(input -> input.getMetrics().outputBytes())
            .sum();
  }
}
