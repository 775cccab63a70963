package io.lineal.coordinator.leader;

import com.sun.management.OperatingSystemMXBean;
import io.lineal.client.ClusterStatus;
import io.lineal.client.JobStatus;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Adds the coordinator's CPU time during a job to the workers' time that the scheduler reports. */
public final class CpuMeter {
  private final Map<String, Long> startNanosByJobId = new ConcurrentHashMap<>();

  public static long readProcessCpuNanos() {
    return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getProcessCpuTime();
  }

  void startJob(String jobId, long startCpuNanos) {
    startNanosByJobId.put(jobId, startCpuNanos);
  }

  void removeJob(String jobId) {
    startNanosByJobId.remove(jobId);
  }

  /** A worker inside this process reports this process's time, which must not count twice. */
  JobStatus addCoordinatorTime(JobStatus status, List<ClusterStatus.WorkerStatus> workers) {
    Long startNanos = startNanosByJobId.get(status.jobId());
    if (startNanos == null) {
      return status;
    }
    double ownSeconds = (readProcessCpuNanos() - startNanos) / 1e9;
    long ownPid = ProcessHandle.current().pid();
    boolean inProcess = !workers.isEmpty() && workers.stream().allMatch(w -> w.pid() == ownPid);
    return status.withCpuSeconds(
        inProcess ? Math.max(ownSeconds, status.cpuSeconds()) : ownSeconds + status.cpuSeconds());
  }
}
