package io.lineal.coordinator.metrics;

import io.lineal.client.ClusterStatus.WorkerResources;
import io.lineal.client.ClusterStatus.WorkerStatus;
import io.lineal.client.JobStatus;
import io.lineal.client.Pool;
import io.lineal.client.StageStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** The state of the cluster at one instant; epoch 0 and empty lists on a standby. */
public record ClusterGauges(long epoch, List<JobStatus> jobs, List<WorkerStatus> workers) {
  void addGauges(MetricsText text) {
    text.addGauge("leader_epoch", "The epoch of this leader; 0 on a standby.", epoch);
    addJobGauges(text);
    text.addLabelled(
        "workers",
        "gauge",
        "Registered workers.",
        "state",
        workers.stream()
            .collect(Collectors.groupingBy(WorkerStatus::state, Collectors.counting())));
    text.addGauge(
        "slots",
        "Slots of all registered workers.",
        workers.stream().mapToInt(WorkerStatus::slotCount).sum());
    text.addGauge(
        "assigned_batches",
        "Batches that run or wait on workers.",
        workers.stream().mapToInt(WorkerStatus::runningBatchCount).sum());
    addWorkerGauge(text, "heap_used_bytes", "Heap in use.", WorkerResources::heapUsedBytes);
    addWorkerGauge(text, "heap_bytes", "The limit of the heap.", WorkerResources::heapBytes);
    addWorkerGauge(text, "disk_free_bytes", "Free disk space.", WorkerResources::diskFreeBytes);
    addWorkerGauge(text, "disk_bytes", "The size of the disk.", WorkerResources::diskBytes);
    addWorkerGauge(text, "segment_bytes", "Stored shuffle data.", WorkerResources::segmentBytes);
  }

  private void addJobGauges(MetricsText text) {
    text.addGauge("running_jobs", "Jobs that have not ended.", jobs.size());
    text.addGauge(
        "oldest_job_seconds",
        "The age of the oldest running job.",
        jobs.stream().mapToDouble(JobStatus::wallSeconds).max().orElse(0));
    Map<String, Long> pendingCounts = new TreeMap<>(Map.of(Pool.DEFAULT.name(), 0L));
    for (JobStatus job : jobs) {
      long count = job.progress() == null ? 0 : job.progress().pendingTaskCount();
      pendingCounts.merge(job.metadata().pool().name(), count, Long::sum);
    }
    text.addLabelled(
        "pending_tasks", "gauge", "Tasks that are ready and have no slot.", "pool", pendingCounts);
    text.addGauge(
        "demanded_slots",
        "The slots that the running jobs could use in their largest stages.",
        jobs.stream().mapToLong(ClusterGauges::countDemandedSlots).sum());
  }

  /** Includes finished stages, because a worker that left between two would lose their output. */
  private static long countDemandedSlots(JobStatus job) {
    return job.stages().stream().mapToLong(StageStatus::taskCount).reduce(1, Math::max);
  }

  private void addWorkerGauge(
      MetricsText text, String name, String help, ToLongFunction<WorkerResources> getter) {
    // A restarted worker can have its predecessor's address, and registers later.
    Map<String, Long> values = new TreeMap<>();
    for (WorkerStatus worker : workers) {
      if (worker.resources() != null) {
        values.put(worker.address(), getter.applyAsLong(worker.resources()));
      }
    }
    text.addLabelled("worker_" + name, "gauge", help, "worker", values);
  }
}
