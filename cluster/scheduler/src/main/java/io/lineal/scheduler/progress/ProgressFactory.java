package io.lineal.scheduler.progress;

import io.lineal.client.JobProgress;
import io.lineal.client.JobProgress.WaitReason;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.workers.Execution;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Describes what a running job is doing, in time that grows only with its stages and running
 * batches.
 */
public final class ProgressFactory {
  private record Wait(WaitReason reason, String message) {}

  private static final int MAX_LISTED_BATCH_COUNT = 100;

  private final WorkerPool workers;
  private final Function<JobRuntime, @Nullable String> commitBlocker;

  /** {@code commitBlocker} returns the id of the job whose commit a job waits for. */
  public ProgressFactory(WorkerPool workers, Function<JobRuntime, @Nullable String> commitBlocker) {
    this.workers = workers;
    this.commitBlocker = commitBlocker;
  }

  public JobProgress createProgress(JobRuntime job, long nowMillis) {
    List<Execution> executions =
        job.getRuns().stream().flatMap(run -> run.claims.listExecutions().stream()).toList();
    List<Execution> running = executions.stream().filter(WorkEstimate::isRunning).toList();
    long pendingTaskCount =
        job.runnableStages.stream().mapToLong(run -> run.claims.pending.getCount()).sum();
    int slotCount = Math.min(workers.getSlotCount(), running.size() + workers.getFreeSlotCount());
    // Between two of its stages, short batches of other jobs may hold every slot.
    int recentSlotCount =
        Math.min(workers.getEligibleSlotCount(), (int) job.getRecentExecutionCount());
    WorkEstimate estimate =
        WorkEstimate.estimateJob(job, Math.max(slotCount, recentSlotCount), nowMillis);
    Wait wait = findWait(job, executions, running, slotCount);
    return new JobProgress(
        estimate.fraction(),
        estimate.remainingSeconds(),
        wait == null ? null : wait.reason(),
        wait == null ? null : wait.message(),
        pendingTaskCount,
        running.size(),
        running.stream()
            .sorted(Comparator.comparingLong(execution -> -execution.getAgeMillis(nowMillis)))
            .limit(MAX_LISTED_BATCH_COUNT)
            .map(execution -> describeBatch(job, execution, nowMillis))
            .toList());
  }

  /** {@code slotCount} is the number of slots that no other job holds. */
  private @Nullable Wait findWait(
      JobRuntime job, List<Execution> executions, List<Execution> running, int slotCount) {
    String blockerId = commitBlocker.apply(job);
    if (blockerId != null) {
      return new Wait(
          WaitReason.COMMIT, "Job " + blockerId + " is committing to one of its tables.");
    }
    if (job.state.isPublishing() || job.state.isUpdatingCatalog()) {
      return new Wait(WaitReason.COMMIT, appendLastError("It is publishing its output.", job));
    }
    if (running.isEmpty() && (job.isAwaitingAdoption() || job.isAwaitingRegistrations())) {
      return new Wait(WaitReason.FAILOVER, "A new leader waits for the workers to register.");
    }
    if (workers.getConnectedWorkerCount() == 0) {
      return new Wait(
          WaitReason.NO_WORKERS,
          "No worker is registered. Start workers, and check that they can reach the coordinator.");
    }
    if (!job.blockedStages.isEmpty()) {
      return new Wait(
          WaitReason.INPUT,
          "Stage %d waits until its lost or unreachable input is recomputed or restored."
              .formatted(job.blockedStages.getFirst().stage.getId()));
    }
    Wait slotWait =
        findSlotWait(
            job,
            executions.stream().anyMatch(execution -> !execution.hasStarted()),
            running.size(),
            slotCount);
    if (slotWait != null) {
      return slotWait;
    }
    if (job.throttling.isActive()) {
      return new Wait(
          WaitReason.STORE, "The store has throttled its requests within the last 30 s.");
    }
    if (!running.isEmpty()) {
      return running.stream().allMatch(Execution::isWaitingForSilentSource)
          ? new Wait(
              WaitReason.INPUT,
              "Its tasks wait for "
                  + findAwaitedServer(running.getFirst())
                  + ", which sends nothing.")
          : null;
    }
    if (!executions.isEmpty()) {
      return new Wait(
          WaitReason.CHECKPOINT,
          appendLastError("Its finished tasks wait for their checkpoints.", job));
    }
    return job.findLastError() == null
        ? null
        : new Wait(WaitReason.STORE, appendLastError("It repeats a failed request.", job));
  }

  private @Nullable Wait findSlotWait(
      JobRuntime job, boolean hasQueuedBatch, int runningCount, int slotCount) {
    StageRuntime run = job.findPendingRun();
    if (run != null
        && runningCount == 0
        && workers.findLeastLoadedWorker(run.createWorkerFilter(run.getNextTaskIndex())) == null) {
      return new Wait(
          WaitReason.NO_USABLE_WORKER,
          appendLastError(
              "Every worker is suspected, draining, excluded after failures, or short of memory for its plan.",
              job));
    }
    // The job's own cancelled batches are in no claim, and keep their slots until they have ended.
    int otherCount =
        Math.min(
            workers.getEligibleSlotCount() - slotCount, workers.countOtherSlotBatches(job.getId()));
    return (run != null || hasQueuedBatch) && otherCount > 0
        ? new Wait(
            WaitReason.SLOTS,
            "Other jobs hold %d of %d slots. It is in pool %s."
                .formatted(
                    otherCount,
                    workers.getEligibleSlotCount(),
                    job.state.getSubmission().metadata().pool().name()))
        : null;
  }

  private static String appendLastError(String message, JobRuntime job) {
    return job.findLastError() == null
        ? message
        : message + " The last error was that " + job.findLastError() + ".";
  }

  private static JobProgress.RunningBatch describeBatch(
      JobRuntime job, Execution execution, long nowMillis) {
    int stageId = execution.getBatch().stage().stageId();
    TaskRange tasks = execution.getBatch().tasks();
    return new JobProgress.RunningBatch(
        stageId,
        tasks.start(),
        tasks.getTaskCount(),
        execution.getWorker().getId(),
        execution.getWorker().formatAddress(),
        execution.getAgeMillis(nowMillis) / 1000.0,
        execution.getCpuNanos() / 1e9,
        Objects.requireNonNull(job.findRun(stageId)).weights.getWeight(tasks),
        execution.getInputRowCount(),
        findAwaitedServer(execution));
  }

  /** A store's waits are summed over the batch, so they count once they exceed its CPU time. */
  private static @Nullable String findAwaitedServer(Execution execution) {
    BatchProgress.StoreWait storeWait = execution.findStoreWait();
    return execution.getWaits().stream()
        .filter(BatchProgress.SourceWait::silent)
        .map(wait -> "worker " + wait.workerId())
        .findFirst()
        .orElse(
            storeWait != null && storeWait.waitNanos() > execution.getCpuNanos()
                ? "store " + storeWait.server()
                : null);
  }
}
