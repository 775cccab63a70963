package io.lineal.scheduler.lineage;

import io.lineal.scheduler.jobs.JobRun;
import io.lineal.scheduler.state.StageState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Lets one job at a time commit to a table, in the order of arrival. If the jobs of one leader
 * raced, a large commit would never win. A job locks all tables of its commit group.
 * Serializability does not depend on this: the markers and the catalog decide.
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

  boolean isWaiting(JobRun job) {
    return locksByTable.values().stream().anyMatch(lock -> lock.waiters().contains(job));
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
