package io.lineal.scheduler.jobs;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.workers.RegisteredWorker;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Records which workers have failed which unfinished tasks of a stage attempt, and sends each retry
 * to the workers that can best tell a faulty task from a faulty worker. See
 * journal/failure-agreement.md.
 */
public final class TaskFailures {
  /** What a worker's latest batch of the attempt says about it, from best to worst. */
  private enum Outcome {
    SUCCEEDED,
    UNKNOWN,
    FAILED,
    NOT_SERVING
  }

  /** The failures of one worker. */
  private static final class WorkerFailures {
    final Map<ErrorCode, BitSet> tasksByCode = new EnumMap<>(ErrorCode.class);
    String lastError = "";
  }

  private record UnconfirmedError(ErrorCode code, long timeMillis) {}

  private static final long LASTING_FAULT_MILLIS = 25_000;

  // The keys are worker ids, which outlive a connection.
  private final Map<String, WorkerFailures> failures = new LinkedHashMap<>();
  private final Map<String, Outcome> outcomes = new HashMap<>();
  private final BitSet failedTasks = new BitSet();
  private final Timers timers;
  private final WorkerExclusions exclusions;

  /** By task, the error that would fail the job if more than one worker had reported it. */
  private final NavigableMap<Integer, UnconfirmedError> unconfirmedErrors = new TreeMap<>();

  /** The worker that last reported a damaged checkpoint of the input. */
  private @Nullable String lastDamageReporterId;

  TaskFailures(Timers timers, WorkerExclusions exclusions) {
    this.timers = timers;
    this.exclusions = exclusions;
  }

  /** Returns whether the worker had already failed the first of these tasks. */
  public boolean recordFailure(
      RegisteredWorker worker, TaskRange tasks, ErrorCode code, String error) {
    boolean repeated = hasFailed(worker, tasks.start());
    WorkerFailures entry = failures.computeIfAbsent(worker.getId(), _ -> new WorkerFailures());
    entry.tasksByCode.computeIfAbsent(code, _ -> new BitSet()).set(tasks.start(), tasks.end());
    entry.lastError = error;
    if (code == ErrorCode.SEGMENT_UNAVAILABLE) {
      lastDamageReporterId = worker.getId();
    }
    failedTasks.set(tasks.start(), tasks.end());
    outcomes.put(worker.getId(), Outcome.FAILED);
    return repeated;
  }

  /**
   * Forgets the failures of accepted tasks. Returns, by worker id, the last error of each worker
   * that failed one of them and has had no success since.
   */
  public Map<String, String> recordSuccess(RegisteredWorker worker, TaskRange tasks) {
    outcomes.put(worker.getId(), Outcome.SUCCEEDED);
    if (!intersects(failedTasks, tasks)) {
      return Map.of();
    }
    failedTasks.clear(tasks.start(), tasks.end());
    unconfirmedErrors.subMap(tasks.start(), tasks.end()).clear();
    Map<String, String> errors = new LinkedHashMap<>();
    failures.forEach(
        (workerId, entry) -> {
          for (Map.Entry<ErrorCode, BitSet> codeEntry : entry.tasksByCode.entrySet()) {
            BitSet failed = codeEntry.getValue();
            // The retry after OUT_OF_MEMORY is a smaller batch, so it says nothing about the
            // worker.
            if (codeEntry.getKey() != ErrorCode.OUT_OF_MEMORY
                && intersects(failed, tasks)
                && outcomes.get(workerId) == Outcome.FAILED) {
              errors.put(workerId, entry.lastError);
            }
            failed.clear(tasks.start(), tasks.end());
          }
        });
    return errors;
  }

  /** Forgets the failures with {@code code}, whose cause was not in the workers. */
  public void forgetFailures(ErrorCode code) {
    failures.values().forEach(entry -> entry.tasksByCode.remove(code));
    lastDamageReporterId = null;
  }

  private static boolean intersects(BitSet set, TaskRange tasks) {
    int taskIndex = set.nextSetBit(tasks.start());
    return taskIndex >= 0 && taskIndex < tasks.end();
  }

  /**
   * Returns whether a quorum has failed one of the tasks with {@code code}. If only a second worker
   * is missing, the task then waits for one.
   */
  public boolean hasQuorum(TaskRange tasks, ErrorCode code) {
    Map<Set<String>, Boolean> majorities = new HashMap<>();
    for (int taskIndex = tasks.start(); taskIndex < tasks.end(); taskIndex++) {
      Set<String> reporterIds = findReporterIds(taskIndex, code);
      if (majorities.computeIfAbsent(reporterIds, exclusions::containsMajority)) {
        unconfirmedErrors.putIfAbsent(taskIndex, new UnconfirmedError(code, timers.getNowMillis()));
        if (!needsSecondWorker(taskIndex, reporterIds)) {
          return true;
        }
      }
    }
    return false;
  }

  /** A worker with a lasting fault of its own may never get as far as the same error. */
  private boolean needsSecondWorker(int taskIndex, Set<String> reporterIds) {
    long waitMillis =
        timers.getNowMillis()
            - Objects.requireNonNull(unconfirmedErrors.get(taskIndex)).timeMillis();
    return exclusions.needsSecondWorker(reporterIds)
        && (waitMillis < LASTING_FAULT_MILLIS
            || exclusions.listExcludedWorkers().stream()
                .noneMatch(
                    worker ->
                        !reporterIds.contains(worker.getId()) && hasFailed(worker, taskIndex)));
  }

  private Set<String> findReporterIds(int taskIndex, ErrorCode code) {
    Set<String> workerIds = new HashSet<>();
    failures.forEach(
        (workerId, entry) -> {
          BitSet failed = entry.tasksByCode.get(code);
          if (failed != null && failed.get(taskIndex)) {
            workerIds.add(workerId);
          }
        });
    return workerIds;
  }

  /**
   * Returns the workers that may run a task. A failed task waits for the voters with the best
   * latest outcome among those that have not failed it. Otherwise it would go to other faulty
   * workers, which fail fast and are therefore the least loaded.
   */
  public Predicate<RegisteredWorker> createWorkerFilter(int taskIndex) {
    if (!failedTasks.get(taskIndex)) {
      return _ -> true;
    }
    List<RegisteredWorker> untried =
        exclusions.listVoters().stream().filter(voter -> !hasFailed(voter, taskIndex)).toList();
    UnconfirmedError unconfirmed = unconfirmedErrors.get(taskIndex);
    if (untried.isEmpty() && unconfirmed != null) {
      Set<String> reporterIds = findReporterIds(taskIndex, unconfirmed.code());
      // Further failures would prove nothing, and their backoff would delay every job. Once another
      // voter has failed differently, the first error may have passed, so both try again.
      if (exclusions.containsMajority(reporterIds) && needsSecondWorker(taskIndex, reporterIds)) {
        return worker -> !reporterIds.contains(worker.getId());
      }
    }
    if (untried.isEmpty()) {
      // A damaged checkpoint needs several readers' reports, so one reader must not get every
      // retry.
      Predicate<RegisteredWorker> isOther = worker -> !worker.getId().equals(lastDamageReporterId);
      return exclusions.listVoters().stream().anyMatch(isOther.and(RegisteredWorker::isServing))
          ? isOther
          : _ -> true;
    }
    Outcome best = untried.stream().map(this::getOutcome).min(Comparator.naturalOrder()).get();
    List<RegisteredWorker> candidates =
        untried.stream().filter(voter -> getOutcome(voter) == best).toList();
    // Workers that registered one after another often share a configuration, so idle ones are not
    // tried in that order.
    return candidates.stream()
        .filter(voter -> voter.isEligible() && voter.hasFreeSlot())
        .min(Comparator.comparingInt(voter -> voter.getId().hashCode() * 0x9E3779B9))
        .<Predicate<RegisteredWorker>>map(chosen -> chosen::equals)
        .orElse(new HashSet<>(candidates)::contains);
  }

  private boolean hasFailed(RegisteredWorker worker, int taskIndex) {
    WorkerFailures entry = failures.get(worker.getId());
    return entry != null
        && entry.tasksByCode.values().stream().anyMatch(failed -> failed.get(taskIndex));
  }

  private Outcome getOutcome(RegisteredWorker worker) {
    return worker.isServing()
        ? outcomes.getOrDefault(worker.getId(), Outcome.UNKNOWN)
        : Outcome.NOT_SERVING;
  }
}
