package io.lineal.client;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The leader's view of the cluster's processes. */
public record ClusterStatus(
    long epoch,
    List<CoordinatorStatus> coordinators,
    List<WorkerStatus> workers,
    List<LostWorker> lostWorkers) {

  public ClusterStatus {
    lostWorkers = Objects.requireNonNullElse(lostWorkers, List.of());
  }

  /**
   * One of the last 100 workers that this leader has lost without a drain, and that have not
   * returned.
   */
  public record LostWorker(String workerId, String address, long lossTimeMillis) {}

  /** A coordinator that was alive within the last few seconds. */
  public record CoordinatorStatus(String url, long pid, boolean leader) {}

  /** A registered worker; {@code state} is ACTIVE, SUSPECTED, EXCLUDED or DRAINING. */
  public record WorkerStatus(
      String workerId,
      String address,
      long pid,
      String state,
      int slotCount,
      int runningBatchCount,
      List<RunningStage> runningStages,
      @Nullable WorkerResources resources) {
    public WorkerStatus {
      runningStages = Objects.requireNonNullElse(runningStages, List.of());
    }
  }

  /** As of a worker's last heartbeat. The used heap includes garbage. */
  public record WorkerResources(
      long heapUsedBytes, long heapBytes, long diskFreeBytes, long diskBytes, long segmentBytes) {}

  /** The batches of one stage that run on one worker. */
  public record RunningStage(String jobId, int stageId, int batchCount, double maxAgeSeconds) {}
}
