package io.lineal.scheduler.lineage;

import io.lineal.scheduler.jobs.JobRun;
import io.lineal.scheduler.state.StageState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Lets one job at a time prepare and publish a commit to a table, in the order of arrival. Jobs of
 * one leader that raced would each log the table's metadata once per lost race, and a large commit
 * would never win. A job locks all tables of its commit group, so that no job of this leader makes
 * it conflict between two commits. Serializability does not depend on this: the catalog decides.
 */
final class CommitQueue {
  private record TableLock(String tableKey, String jobId, Set<JobRun> waiters) {}

  private final Map<String, TableLock> locksByTable = new HashMap<>();
  private final Map<String, List<TableLock>> locksByJobId = new HashMap<>();

  /**
   * Locks the unpublished tables of the job's commit group, in an order that excludes deadlocks.
   * Returns false if another job has one. {@code job} is then reconciled on its release.
   */
  boolean tryLockTables(JobRun job) {
    for (String tableKey : listTableKeys(job).stream().sorted().toList()) {
      TableLock lock = locksByTable.get(tableKey);
      if (lock == null) {
        lock = new TableLock(tableKey, job.getId(), new LinkedHashSet<>());
        locksByTable.put(tableKey, lock);
        locksByJobId.computeIfAbsent(job.getId(), _ -> new ArrayList<>()).add(lock);
      } else if (!lock.jobId().equals(job.getId())) {
        lock.waiters().add(job);
        job.setLastError("job " + lock.jobId() + " was committing to one of its tables");
        return false;
      }
    }
    return true;
  }

  /** Returns the waiters of {@code job} that do not need the table that it awaits or commits. */
  List<JobRun> listUnrelatedWaiters(JobRun job) {
    List<TableLock> locks = locksByJobId.getOrDefault(job.getId(), List.of());
    List<String> tableKeys = locks.isEmpty() ? List.of() : listTableKeys(job);
    if (tableKeys.isEmpty()) {
      return List.of();
    }
    String blockingKey =
        tableKeys.stream()
            .filter(key -> locks.stream().noneMatch(lock -> lock.tableKey().equals(key)))
            .min(Comparator.naturalOrder())
            .orElse(tableKeys.getFirst());
    return locks.stream()
        .flatMap(lock -> lock.waiters().stream())
        .filter(waiter -> !listTableKeys(waiter).contains(blockingKey))
        .toList();
  }

  private static List<String> listTableKeys(JobRun job) {
    return job.state.listPendingTableStages().stream().map(CommitQueue::getTableKey).toList();
  }

  /** Two spellings of a new table's name must not be published at once. */
  private static String getTableKey(StageState stage) {
    return Objects.requireNonNull(stage.findTarget()).getAddress().toLowerCase(Locale.ROOT);
  }

  /** Passes each of the job's tables to the first waiter that is still ready to commit. */
  void unlockTables(String jobId) {
    for (TableLock lock : locksByJobId.getOrDefault(jobId, List.of())) {
      locksByTable.remove(lock.tableKey());
      lock.waiters().forEach(JobRun::markChanged);
    }
    locksByJobId.remove(jobId);
  }

  /** A job does not time out while the commits before its own succeed. */
  void markWaitersProgress(String jobId) {
    markWaitersProgress(jobId, new HashSet<>());
  }

  private void markWaitersProgress(String jobId, Set<String> markedJobIds) {
    for (TableLock lock : locksByJobId.getOrDefault(jobId, List.of())) {
      for (JobRun waiter : lock.waiters()) {
        if (markedJobIds.add(waiter.getId())) {
          waiter.markProgress();
          markWaitersProgress(waiter.getId(), markedJobIds);
        }
      }
    }
  }
}
