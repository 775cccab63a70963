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
import org.jspecify.annotations.Nullable;

/**
 * Lets one job at a time commit to a table, in the order of arrival. If the jobs of one leader
 * raced, a large commit would never win. A job locks all tables of its commit group.
 * Serializability does not depend on this: the markers and the catalog decide.
 */
final class CommitQueue {
  private record TableLock(String tableKey, JobRun holder, Set<JobRun> waiters) {}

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
        lock = new TableLock(tableKey, job, new LinkedHashSet<>());
        locksByTable.put(tableKey, lock);
        locksByJobId.computeIfAbsent(job.getId(), _ -> new ArrayList<>()).add(lock);
      } else if (!lock.holder().getId().equals(job.getId())) {
        lock.waiters().add(job);
        job.setLastError("job " + lock.holder().getId() + " was committing to one of its tables");
        return false;
      }
    }
    return true;
  }

  @Nullable String findBlockingJobId(JobRun job) {
    return locksByTable.values().stream()
        .filter(lock -> lock.waiters().contains(job))
        .map(lock -> lock.holder().getId())
        .findFirst()
        .orElse(null);
  }

  /** Returns whether {@code job} waits for a job that is held up by a table it does not need. */
  boolean isWaitingForOtherTable(JobRun job) {
    return locksByTable.values().stream()
        .anyMatch(
            lock ->
                lock.waiters().contains(job)
                    && !listTableKeys(job).contains(findBlockingKey(lock.holder())));
  }

  /** Returns the table whose lock {@code holder} awaits, or else the first that it writes. */
  private String findBlockingKey(JobRun holder) {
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
      for (JobRun waiter : lock.waiters()) {
        if (markedJobIds.add(waiter.getId())) {
          waiter.markProgress();
          markWaitersProgress(waiter.getId(), markedJobIds);
        }
      }
    }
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
}
