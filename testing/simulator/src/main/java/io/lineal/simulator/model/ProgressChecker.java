package io.lineal.simulator.model;

import io.lineal.client.JobStatus;
import io.lineal.client.StageStatus;
import io.lineal.core.message.BatchId;
import io.lineal.simulator.check.Violation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks invariant 9, that every runnable job advances, from the workers' slots and the jobs'
 * public status. Each job must be a chain of stages, and no worker may be slow or broken.
 */
final class ProgressChecker {
  static final long INTERVAL_MILLIS = 1000;

  /** Exceeds the detection of a silent loss, a failover and a commit together. */
  private static final long MAX_WAIT_MILLIS = 15_000;

  /** A reserved worker first finishes the batches of other jobs, which take up to two minutes. */
  private static final long MAX_RESERVATION_MILLIS = 120_000 + MAX_WAIT_MILLIS;

  /** A task stays with its owner while that ends sooner than a worker that takes thrice as long. */
  private static final int STEAL_FACTOR = 3;

  /** How many batches per job and slot may start while one job has none. */
  private static final int MAX_TURN_COUNT = 3;

  private static final class Wait {
    long idleSlotMillis;

    /** The part of {@link #idleSlotMillis} since the job last had a running batch. */
    long starvedIdleSlotMillis;

    long starvedMillis;
    long startedBatchCount;
    boolean lackedSlot;
  }

  private final World world;
  private final List<SimulatedClient> clients;
  private final int workerCount;
  private final int slotCount;
  private final Map<String, Wait> waitsByJob = new HashMap<>();

  ProgressChecker(World world, List<SimulatedClient> clients, int workerCount, int slotCount) {
    this.workerCount = workerCount;
    this.world = world;
    this.clients = clients;
    this.slotCount = slotCount;
  }

  void checkJobs() {
    boolean hasOutage =
        world.workers.stream()
            .allMatch(worker -> worker.isDraining() || !worker.process.isRunning());
    if (hasOutage) {
      clients.forEach(client -> client.recordOutage(INTERVAL_MILLIS));
    }
    List<JobStatus> jobs =
        clients.stream()
            .map(SimulatedClient::findStatus)
            .filter(job -> job != null && !job.state().isTerminal())
            .toList();
    List<BatchId> started =
        world.workers.stream().flatMap(worker -> worker.listBatches(true).stream()).toList();
    // The worker that is reserved for one job has no usable slot for another, unless it is idle.
    boolean hasIsolation = jobs.stream().anyMatch(ProgressChecker::isIsolated);
    int busySlotCount = hasIsolation ? 1 : slotCount;
    List<SimulatedWorker> idleWorkers =
        world.workers.stream()
            .filter(
                worker -> !worker.isDraining() && worker.listBatches(true).size() < busySlotCount)
            .toList();
    boolean hasUsableSlot = !idleWorkers.isEmpty();
    // Beside paused workers alone, a wait neither grows nor restarts.
    long idleMillis =
        idleWorkers.stream().anyMatch(worker -> worker.process.isRunning()) ? INTERVAL_MILLIS : 0;
    long batchCount = world.counts[Counter.ASSIGNED_SLOT.ordinal()];
    for (JobStatus job : jobs) {
      Wait wait = waitsByJob.computeIfAbsent(job.jobId(), _ -> new Wait());
      boolean isStarved = started.stream().noneMatch(id -> id.stage().jobId().equals(job.jobId()));
      boolean hasWaitingTask =
          isStarved
              || (!isIsolated(job) && (hasPendingTask(job) || hasQueuedTask(job.jobId(), started)));
      long ownBatchCount = world.getClient(job.jobId()).takeStartedBatchCount();
      boolean lacksSlot = isStarved && !hasUsableSlot && !hasOutage;
      if (lacksSlot && wait.lackedSlot && ownBatchCount == 0) {
        world.getClient(job.jobId()).recordSlotWait(INTERVAL_MILLIS);
      }
      wait.lackedSlot = lacksSlot;
      wait.idleSlotMillis =
          hasWaitingTask && hasUsableSlot && ownBatchCount == 0
              ? wait.idleSlotMillis + idleMillis
              : 0;
      wait.starvedIdleSlotMillis =
          isStarved && wait.idleSlotMillis > 0 ? wait.starvedIdleSlotMillis + idleMillis : 0;
      long stealMillis = STEAL_FACTOR * world.getClient(job.jobId()).getTaskMillis();
      Violation.checkThat(
          wait.starvedIdleSlotMillis <= MAX_WAIT_MILLIS
              && wait.idleSlotMillis <= MAX_WAIT_MILLIS + stealMillis,
          "Invariant 9: a task of %s has waited for %d ms beside a usable slot",
          job.jobId(),
          wait.idleSlotMillis);
      if (isStarved && ownBatchCount == 0) {
        wait.starvedMillis += INTERVAL_MILLIS;
      } else {
        wait.starvedMillis = 0;
      }
      if (wait.starvedMillis <= (isIsolated(job) ? MAX_RESERVATION_MILLIS : MAX_WAIT_MILLIS)) {
        wait.startedBatchCount = batchCount;
      }
      Violation.checkThat(
          batchCount - wait.startedBatchCount
              <= (long) MAX_TURN_COUNT * clients.size() * slotCount * workerCount,
          "Invariant 9: %s has had no slot for %d ms, while other jobs started %d batches",
          job.jobId(),
          wait.starvedMillis,
          batchCount - wait.startedBatchCount);
    }
  }

  private static boolean isIsolated(JobStatus job) {
    return job.timeline().stream().anyMatch(event -> event.kind().equals("JOB_ISOLATED"));
  }

  /** Looks at the stage after the last complete one, if its consumer still has to read it. */
  private static boolean hasPendingTask(JobStatus job) {
    List<StageStatus> stages = job.stages();
    int index = stages.size();
    while (index > 0
        && stages.get(index - 1).completedTaskCount() < stages.get(index - 1).taskCount()) {
      index--;
    }
    return index < stages.size()
        && stages.subList(index, Math.min(index + 2, stages.size())).stream()
            .allMatch(
                stage -> stage.completedTaskCount() + stage.runningTaskCount() < stage.taskCount());
  }

  private boolean hasQueuedTask(String jobId, List<BatchId> started) {
    return world.workers.stream()
        .flatMap(worker -> worker.listBatches(false).stream())
        .filter(queued -> queued.stage().jobId().equals(jobId))
        .anyMatch(
            queued ->
                started.stream()
                    .noneMatch(
                        id ->
                            id.stage().equals(queued.stage())
                                && id.tasks().overlaps(queued.tasks())));
  }
}
