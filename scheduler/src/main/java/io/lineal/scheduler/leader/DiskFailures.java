package io.lineal.scheduler.leader;

import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.batching.PendingTasks;
import io.lineal.scheduler.cluster.Worker;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** The workers whose latest batch of a stage attempt failed with {@code DISK_FAILED}. */
final class DiskFailures {
  private final Map<String, TaskRange> failedTasksByWorkerId = new HashMap<>();

  void recordFailure(Worker worker, TaskRange tasks) {
    failedTasksByWorkerId.put(worker.getId(), tasks);
  }

  void recordSuccess(Worker worker) {
    failedTasksByWorkerId.remove(worker.getId());
  }

  boolean containsWorker(Worker worker) {
    return failedTasksByWorkerId.containsKey(worker.getId());
  }

  boolean containsAllWorkers(Collection<Worker> workers) {
    return workers.stream().allMatch(this::containsWorker);
  }

  /** Returns whether some of the tasks that failed on the worker have no new batch yet. */
  boolean hasPendingRetry(Worker worker, PendingTasks pending) {
    TaskRange tasks = failedTasksByWorkerId.get(worker.getId());
    return tasks != null && pending.containsAny(tasks);
  }
}
