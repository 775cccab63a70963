package io.lineal.scheduler.lineage;

import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.state.StageState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets one job at a time commit to a table, in the order of arrival. If the jobs of one leader
 * raced, a large commit would never win. A job locks all tables of its commit group.
 * Serializability does not depend on this: the markers and the catalog decide.
 */
final class CommitQueue {
  private static final long MIN_HOLD_MILLIS = 1000;

  /** {@code deadlinesByWaiter} has the time until which each waiter keeps its other locks. */
  private record TableLock(
      String tableKey, JobRuntime holder, Map<JobRuntime, Long> deadlinesByWaiter) {
    Set<JobRuntime> waiters() {
      return deadlinesByWaiter.keySet();
    }
  }

  private final Timers timers;
  private final Map<String, TableLock> locksByTable = new HashMap<>();
  private final Map<String, List<TableLock>> locksByJobId = new HashMap<>();

  /** How long each waiting job keeps its locks during its next wait. */
  private final Map<String, Long> holdMillisByJobId = new HashMap<>();

  CommitQueue(Timers timers) {
    this.timers = timers;
  }

  /**
   * Locks the unpublished tables of the job's commit group, in an order that excludes deadlocks.
   * Returns false if another job has one. {@code job} is then reconciled on its release.
   */
  boolean tryLockTables(JobRuntime job) {
    for (String tableKey : listTableKeys(job).stream().sorted().toList()) {
      TableLock lock = locksByTable.get(tableKey);
      if (lock == null) {
        lock = new TableLock(tableKey, job, new LinkedHashMap<>());
        locksByTable.put(tableKey, lock);
        locksByJobId.computeIfAbsent(job.getId(), _ -> new ArrayList<>()).add(lock);
      } else if (!lock.holder().getId().equals(job.getId())) {
        job.setLastError("job " + lock.holder().getId() + " was committing to one of its tables");
        long deadlineMillis = lock.deadlinesByWaiter().computeIfAbsent(job, this::startWait);
        if (timers.getNowMillis() >= deadlineMillis) {
          releaseLocks(job.getId());
        }
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the time until which the job keeps its locks. The awaited table may be unavailable, so
   * it first keeps none. That time doubles with each wait, or jobs with one table could starve it.
   */
  private long startWait(JobRuntime job) {
    if (!locksByJobId.containsKey(job.getId())) {
      return timers.getNowMillis();
    }
    long holdMillis = holdMillisByJobId.getOrDefault(job.getId(), 0L);
    long timeoutMillis = job.state.getProgressTimeoutSeconds() * 1000L;
    holdMillisByJobId.put(
        job.getId(), Math.max(MIN_HOLD_MILLIS, Math.min(2 * holdMillis, timeoutMillis)));
    if (holdMillis > 0) {
      timers.scheduleAction(holdMillis, job::markChanged);
    }
    return timers.getNowMillis() + holdMillis;
  }

  @Nullable String findBlockingJobId(JobRuntime job) {
    return locksByTable.values().stream()
        .filter(lock -> lock.waiters().contains(job))
        .map(lock -> lock.holder().getId())
        .findFirst()
        .orElse(null);
  }

  /** Returns whether {@code job} waits for a job that is held up by a table it does not need. */
  boolean isWaitingForOtherTable(JobRuntime job) {
    return locksByTable.values().stream()
        .anyMatch(
            lock ->
                lock.waiters().contains(job)
                    && !listTableKeys(job).contains(findBlockingKey(lock.holder())));
  }

  /** Returns the table whose lock {@code holder} awaits, or else the first that it writes. */
  private String findBlockingKey(JobRuntime holder) {
    List<TableLock> locks = locksByJobId.getOrDefault(holder.getId(), List.of());
    List<String> tableKeys = listTableKeys(holder);
    return tableKeys.stream()
        .filter(key -> locks.stream().noneMatch(lock -> lock.tableKey().equals(key)))
        .min(Comparator.naturalOrder())
        .orElse(tableKeys.isEmpty() ? "" : tableKeys.getFirst());
  }

  /** A job does not time out while the commits before its own succeed. */
  void markWaitersProgress(String jobId) {
    markWaitersProgress(jobId, new HashSet<>());
  }

  private void markWaitersProgress(String jobId, Set<String> markedJobIds) {
    for (TableLock lock : locksByJobId.getOrDefault(jobId, List.of())) {
      for (JobRuntime waiter : lock.waiters()) {
        if (markedJobIds.add(waiter.getId())) {
          waiter.markProgress();
          markWaitersProgress(waiter.getId(), markedJobIds);
        }
      }
    }
  }

  private static List<String> listTableKeys(JobRuntime job) {
    return job.state.listPendingTableStages().stream().map(CommitQueue::getTableKey).toList();
  }

  /** Two spellings of a new table's name must not be published at once. */
  private static String getTableKey(StageState stage) {
    return Objects.requireNonNull(stage.findTarget()).getAddress().toLowerCase(Locale.ROOT);
  }

  /** Passes each of the job's tables to the first waiter that is still ready to commit. */
  void unlockTables(String jobId) {
    holdMillisByJobId.remove(jobId);
    releaseLocks(jobId);
  }

  private void releaseLocks(String jobId) {
    for (TableLock lock : locksByJobId.getOrDefault(jobId, List.of())) {
      locksByTable.remove(lock.tableKey());
      lock.waiters().forEach(JobRuntime::markChanged);
    }
    locksByJobId.remove(jobId);
  }
}
