package io.lineal.scheduler.jobs;

import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.state.Segment;
import io.lineal.scheduler.state.StageState;
import io.lineal.scheduler.workers.Quarantine;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The workers that have failed at work of one job that another worker then completed. They are kept
 * per job, so that a job with intermittent errors takes no worker from the others.
 */
public final class WorkerExclusions {
  /** A majority of a large cluster would run a faulty task hundreds of times. */
  private static final int MAX_QUORUM = 5;

  private final Timers timers;
  private final WorkerPool workers;
  private final JobRuntime job;
  private final Map<String, Quarantine> quarantinesByWorkerId = new HashMap<>();
  private long returnDeadlineMillis = Long.MIN_VALUE;

  WorkerExclusions(Timers timers, WorkerPool workers, JobRuntime job) {
    this.timers = timers;
    this.workers = workers;
    this.job = job;
  }

  /**
   * Gives the worker no batch of the job for a while. Returns false if it is already excluded, or
   * if more than half of the workers would then count as faulty, because those do not fail alone.
   */
  public boolean tryExcludeWorker(RegisteredWorker worker, String error) {
    if (isExcluded(worker)
        || (!wasExcluded(worker) && 2 * (listVoters().size() - 1) < workers.getWorkers().size())) {
      return false;
    }
    Quarantine quarantine =
        Quarantine.createNext(quarantinesByWorkerId.get(worker.getId()), timers.getNowMillis());
    quarantinesByWorkerId.put(worker.getId(), quarantine);
    worker.markExcludedUntil(quarantine.endTimeMillis());
    job.addTimelineEvent(
        TimelineKind.WORKER_EXCLUDED,
        null,
        "Worker %s is excluded for %d s, because other workers succeed where it fails with %s"
            .formatted(worker.getAddress(), quarantine.durationMillis() / 1000, error));
    return true;
  }

  /** A worker without room for the job's plan counts as excluded too. */
  public boolean isExcluded(RegisteredWorker worker) {
    Quarantine quarantine = quarantinesByWorkerId.get(worker.getId());
    return !job.fitsWorker(worker)
        || (quarantine != null && timers.getNowMillis() < quarantine.endTimeMillis());
  }

  /** Returns whether the worker is excluded, or was so within the last minute. */
  public boolean wasExcluded(RegisteredWorker worker) {
    return quarantinesByWorkerId.containsKey(worker.getId());
  }

  /** Returns the workers whose failures count against the job: all, if no other remains. */
  List<RegisteredWorker> listVoters() {
    List<RegisteredWorker> voters =
        workers.getWorkers().stream()
            .filter(worker -> !wasExcluded(worker) && job.fitsWorker(worker))
            .filter(worker -> !worker.hasCondition(RegisteredWorker.Condition.DRAINING))
            .filter(worker -> !worker.hasCondition(RegisteredWorker.Condition.PARTITIONED))
            .toList();
    return voters.isEmpty()
        ? workers.getWorkers().stream().filter(job::fitsWorker).toList()
        : voters;
  }

  /** Returns whether the reports of these workers count against the job. */
  public boolean containsQuorum(Set<String> workerIds) {
    return containsMajority(workerIds) && !needsSecondWorker(workerIds);
  }

  /** A new leader does not know the size of the cluster until the workers have registered. */
  boolean containsMajority(Set<String> workerIds) {
    List<RegisteredWorker> voters = listVoters();
    return !job.isAwaitingRegistrations()
        && voters.stream().filter(voter -> workerIds.contains(voter.getId())).count()
            >= Math.min(voters.size() / 2 + 1, MAX_QUORUM);
  }

  /** One worker decides only in a cluster of one, not while the others are absent or excluded. */
  boolean needsSecondWorker(Set<String> workerIds) {
    return workerIds.size() < 2
        && (workers.getConnectedWorkerCount() > 1 || expectsMoreWorkers())
        && !fitsOnlyOneOfSeveralWorkers();
  }

  /** Returns whether workers may still return after their loss or after a failover. */
  public boolean expectsMoreWorkers() {
    return workers.expectsReplacement() || timers.getNowMillis() < returnDeadlineMillis;
  }

  private boolean fitsOnlyOneOfSeveralWorkers() {
    return workers.getWorkers().size() > 1
        && workers.getWorkers().stream().filter(job::fitsWorker).count() == 1;
  }

  /** A new leader expects several workers, unless one alone has computed the job's segments. */
  void expectEarlierWorkers() {
    long writerCount =
        job.state.getStages().stream()
            .map(StageState::findAttempt)
            .filter(Objects::nonNull)
            .flatMap(attempt -> attempt.getSegments().stream())
            .map(Segment::workerId)
            .distinct()
            .count();
    if (writerCount != 1) {
      returnDeadlineMillis = timers.getNowMillis() + WorkerPool.REPLACEMENT_MILLIS;
    }
  }

  /** Lists the connected workers that are excluded, or were so within the last minute. */
  List<RegisteredWorker> listExcludedWorkers() {
    return workers.getWorkers().stream()
        .filter(worker -> worker.isServing() && wasExcluded(worker))
        .toList();
  }

  public void removeExpiredEntries() {
    quarantinesByWorkerId.values().removeIf(entry -> entry.isExpired(timers.getNowMillis()));
  }
}
