package io.lineal.scheduler.lineage;

import io.lineal.core.table.TableTarget;
import io.lineal.scheduler.jobs.JobRun;
import io.lineal.scheduler.state.StageState;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Lets one job at a time prepare and publish a commit to a table, in the order of arrival. Jobs of
 * one leader that raced would each log the table's metadata once per lost race, and a large commit
 * would never win. Safety does not depend on this: the catalog decides.
 */
final class CommitQueue {
  private record TableLock(String tableKey, String jobId, Set<JobRun> waiters) {}

  private final Map<String, TableLock> locksByTable = new HashMap<>();
  private final Map<String, TableLock> locksByJobId = new HashMap<>();

  /** Returns false if another job has the table. {@code job} is then reconciled on its release. */
  boolean tryLockTable(JobRun job, StageState stage) {
    TableTarget target = Objects.requireNonNull(stage.findTarget());
    // Two spellings of a new table's name must not be published at once.
    String tableKey = target.getAddress().toLowerCase(Locale.ROOT);
    TableLock lock =
        locksByTable.computeIfAbsent(
            tableKey, _ -> new TableLock(tableKey, job.getId(), new LinkedHashSet<>()));
    if (lock.jobId().equals(job.getId())) {
      locksByJobId.put(job.getId(), lock);
      return true;
    }
    lock.waiters().add(job);
    return false;
  }

  /** Passes the job's table, if it has one, to the first waiter that is still ready to commit. */
  void unlockTable(String jobId) {
    TableLock lock = locksByJobId.remove(jobId);
    if (lock != null) {
      locksByTable.remove(lock.tableKey());
      lock.waiters().forEach(JobRun::markChanged);
    }
  }

  /** A job does not time out while the commits before its own succeed. */
  void markWaitersProgress(String jobId) {
    TableLock lock = locksByJobId.get(jobId);
    if (lock != null) {
      lock.waiters().forEach(JobRun::markProgress);
    }
  }
}
