package io.lineal.coordinator.log;

import io.lineal.core.Heap;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.StagePlan;
import io.lineal.planner.stage.PlanLimits;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.api.SchedulerConfig;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Refuses a job that would make the log's state too large to snapshot or to replay, or whose plan
 * would exhaust a worker's heap.
 */
public final class JobAdmission {
  /** What the log holds now, and the heap of the smallest worker, if one is connected. */
  public record LogUsage(
      List<JobSubmission> runningJobs, long endedJobBytes, OptionalLong workerHeapBytes) {}

  private static final int MAX_RUNNING_JOB_COUNT = 1000;

  /** The heap holds a plan's objects, its message to workers, and two copies for a snapshot. */
  private static final long MAX_STATE_BYTES =
      Math.min(Runtime.getRuntime().maxMemory() / 8, 1 << 30);

  /** Leaves room for the rest of the message that takes the plan to a worker. */
  private static final long MAX_JOB_BYTES = 500 << 20;

  /** A worker holds that message and the plan's objects, beside the data of its batches. */
  private static final int WORKER_HEAP_DIVISOR = 8;

  /** Decoded, expressions take six times their encoding, and texts and files less than twice. */
  private static final int BYTES_PER_NODE = 32;

  private static final int COPY_COUNT = 3;

  /** The scheduler holds 24 bytes for each task of a started stage, in a third of the heap. */
  private static final long MAX_TASK_COUNT = Runtime.getRuntime().maxMemory() / 3 / 24;

  private final Supplier<LogUsage> usageReader;
  private final Map<String, Long> pendingSizes = new HashMap<>();
  private Map<String, Long> knownSizes = Map.of();

  public JobAdmission(Supplier<LogUsage> usageReader) {
    this.usageReader = usageReader;
  }

  /** Reserves room for a job until {@link #releaseJob}, which follows its submit. */
  public void reserveJob(JobSubmission submission) {
    reserveBytes(submission.jobId(), measureJob(submission), countTasks(submission));
  }

  public synchronized void releaseJob(String jobId) {
    pendingSizes.remove(jobId);
  }

  public static long measureJob(JobSubmission job) {
    return Serialization.measureBinarySize(job)
        + BYTES_PER_NODE * PlanLimits.countNodes(job.plan());
  }

  private static long countTasks(JobSubmission job) {
    return job.plan().stages().stream().mapToLong(StagePlan::taskCount).sum();
  }

  private synchronized void reserveBytes(String jobId, long size, long taskCount) {
    LogUsage usage = usageReader.get();
    long runningTaskCount = usage.runningJobs().stream().mapToLong(JobAdmission::countTasks).sum();
    // Waiting would not help a sole job.
    if (runningTaskCount > 0 && runningTaskCount + taskCount > MAX_TASK_COUNT) {
      throw new LinealException(
          ErrorCode.TOO_MANY_JOBS,
          "The running jobs have %d tasks, and the coordinator's heap has no room for another %d; submit again when some have ended, or raise that heap"
              .formatted(runningTaskCount, taskCount));
    }
    long maxBytes =
        Math.min(
            MAX_STATE_BYTES, usage.workerHeapBytes().orElse(Long.MAX_VALUE) / WORKER_HEAP_DIVISOR);
    if (size > Math.min(maxBytes, MAX_JOB_BYTES)) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "The job's plan has %d MiB. The limit is %d MiB: an eighth of the coordinator's heap and of the smallest worker's, and at most 500 MiB. Split the script, or raise those heaps"
              .formatted(Math.ceilDiv(size, 1 << 20), Math.min(maxBytes, MAX_JOB_BYTES) >> 20));
    }
    Map<String, Long> sizes = new HashMap<>(pendingSizes);
    for (JobSubmission job : usage.runningJobs()) {
      Long knownSize = knownSizes.get(job.jobId());
      sizes.put(job.jobId(), knownSize != null ? knownSize : measureJob(job));
    }
    knownSizes = sizes;
    if (sizes.size() >= MAX_RUNNING_JOB_COUNT) {
      throw new LinealException(
          ErrorCode.TOO_MANY_JOBS,
          "The cluster already runs %d jobs; submit again when some have ended"
              .formatted(MAX_RUNNING_JOB_COUNT));
    }
    // The scheduler keeps ended jobs within their own limit, unless the store refuses their
    // history or their cleanup.
    long usedBytes =
        sizes.values().stream().mapToLong(Long::longValue).sum()
            + Math.max(0, usage.endedJobBytes() - SchedulerConfig.MAX_ENDED_JOB_BYTES);
    if (usedBytes + size > maxBytes || !Heap.hasAvailableBytes(COPY_COUNT * (usedBytes + size))) {
      throw new LinealException(
          ErrorCode.TOO_MANY_JOBS,
          "Jobs that run or await their cleanup take %d MiB of the job log, and the coordinator or the smallest worker has no room for another %d MiB; submit again when some have ended, or raise their heaps"
              .formatted(usedBytes >> 20, Math.ceilDiv(size, 1 << 20)));
    }
    sizes.put(jobId, size);
    pendingSizes.put(jobId, size);
  }
}
