package io.lineal.scheduler.dispatch;

import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.replicas.PeerCopies;
import io.lineal.scheduler.replicas.ReplicaMap;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs the first batches of each stage, since any may crash a JVM, on one worker, whose crash would
 * roll back no other job. A stage is suspected only after a crash, and by then its first wave could
 * have killed every worker. Other jobs keep using that worker, so a trial waits for no long batch.
 */
public final class UserCodeTrials {
  private record Trial(RegisteredWorker worker, long endTimeMillis) {}

  /** Bounds the delay by a slow store or a long first batch. */
  private static final long TIMEOUT_MILLIS = 5000;

  private final Timers timers;
  private final WorkerPool workers;
  private final RunningJobs jobs;
  private final PeerCopies peerCopies;
  private final ExposedSegments exposed;

  /** The stages without an accepted task, also after their timeout. */
  private final Map<JobRuntime, Map<StageRuntime, Trial>> trialsByJob = new HashMap<>();

  /** Also has trials that have ended or moved, until they become a worker's first. */
  private final Map<RegisteredWorker, SequencedSet<StageRuntime>> runsByWorker =
      new LinkedHashMap<>();

  /** The jobs that a worker's crash can roll back. */
  private final Set<JobRuntime> exposedJobs = new HashSet<>();

  public UserCodeTrials(
      Timers timers,
      WorkerPool workers,
      RunningJobs jobs,
      ReplicaMap replicas,
      PeerCopies peerCopies) {
    this.timers = timers;
    this.workers = workers;
    this.jobs = jobs;
    this.peerCopies = peerCopies;
    exposed = new ExposedSegments(jobs, replicas);
  }

  /** Must precede each assignment of batches to {@code visitedJobs}. */
  void updateTrials(Collection<JobRuntime> visitedJobs) {
    for (JobRuntime job : visitedJobs) {
      if (job.getRuns().stream().anyMatch(StageRuntime::needsCopies)) {
        exposedJobs.add(job);
      } else {
        exposedJobs.remove(job);
      }
    }
    for (JobRuntime job : visitedJobs) {
      Map<StageRuntime, Trial> trials = trialsByJob.computeIfAbsent(job, _ -> new HashMap<>());
      trials
          .keySet()
          .removeIf(run -> !run.equals(jobs.findCurrentRun(run.getId())) || !needsTrial(run));
      for (StageRuntime run : job.runnableStages) {
        if (needsTrial(run)) {
          updateTrial(run, trials);
        }
      }
    }
  }

  void removeJob(JobRuntime job) {
    exposedJobs.remove(job);
    trialsByJob.remove(job);
  }

  /** Starts the copies that the trials wait for. */
  void requireCopies() {
    runsByWorker.forEach(
        (worker, runs) -> {
          while (!runs.isEmpty() && !worker.equals(findTrialWorker(runs.getFirst()))) {
            runs.removeFirst();
          }
        });
    runsByWorker.values().removeIf(Set::isEmpty);
    runsByWorker.keySet().forEach(peerCopies::requireIrreplaceableCopies);
  }

  private boolean needsTrial(StageRuntime run) {
    return run.attempt.getAcceptedTaskCount() == 0
        && exposedJobs.size() > (exposedJobs.contains(run.job) ? 1 : 0);
  }

  /** Starts a trial, or moves it from a worker that is suspected or has failed the next task. */
  private void updateTrial(StageRuntime run, Map<StageRuntime, Trial> trials) {
    Trial trial = trials.get(run);
    if (run.claims.pending.getCount() == 0
        || (trial == null ? !run.claims.getClaims().isEmpty() : findTrialWorker(run) == null)) {
      return;
    }
    Predicate<RegisteredWorker> isUsable =
        run.createWorkerFilter(run.getNextTaskIndex()).and(RegisteredWorker::isEligible);
    if (trial != null && (isUsable.test(trial.worker()) || isRunningOn(run, trial.worker()))) {
      return;
    }
    long endTimeMillis =
        trial == null ? timers.getNowMillis() + TIMEOUT_MILLIS : trial.endTimeMillis();
    workers.getWorkers().stream()
        .filter(isUsable)
        .min(
            Comparator.<RegisteredWorker, Boolean>comparing(worker -> !worker.hasFreeSlot())
                .thenComparing(workers::isSlow)
                .thenComparingLong(
                    worker -> exposed.streamUncopiedSegments(worker, run.job).count()))
        .ifPresent(
            worker -> {
              trials.put(run, new Trial(worker, endTimeMillis));
              runsByWorker.computeIfAbsent(worker, _ -> new LinkedHashSet<>()).add(run);
            });
  }

  /** A retry prefers a free slot, which must not put the trial on a second worker. */
  private static boolean isRunningOn(StageRuntime run, RegisteredWorker worker) {
    return worker.isEligible()
        && run.claims.listExecutions().stream().anyMatch(next -> next.getWorker().equals(worker));
  }

  /**
   * Returns the part of the pending {@code tasks} that one batch may have. A stage's first batches
   * take half of its time, so only user code is tried on that many tasks.
   */
  TaskRange limitBatch(StageRuntime run, TaskRange tasks) {
    return findTrialWorker(run) != null && run.job.state.getSubmission().plan().jarUris().isEmpty()
        ? new TaskRange(tasks.start(), tasks.start() + 1)
        : tasks;
  }

  private @Nullable RegisteredWorker findTrialWorker(StageRuntime run) {
    Trial trial = trialsByJob.getOrDefault(run.job, Map.of()).get(run);
    return trial != null && timers.getNowMillis() < trial.endTimeMillis() ? trial.worker() : null;
  }

  /** Returns the workers that may run a batch of {@code run}. */
  Predicate<RegisteredWorker> createWorkerFilter(StageRuntime run) {
    RegisteredWorker trialWorker = findTrialWorker(run);
    if (trialWorker == null) {
      return _ -> true;
    }
    return exposed.streamUncopiedSegments(trialWorker, run.job).findAny().isEmpty()
        ? trialWorker::equals
        : _ -> false;
  }

  /** Returns whether a batch of {@code run} on {@code worker} is accepted only after its copy. */
  public boolean requiresCopy(StageRuntime run, RegisteredWorker worker) {
    Set<StageRuntime> runs = runsByWorker.get(worker);
    return run.needsCopies()
        && runs != null
        && runs.stream()
            .anyMatch(other -> !other.job.equals(run.job) && worker.equals(findTrialWorker(other)));
  }
}
