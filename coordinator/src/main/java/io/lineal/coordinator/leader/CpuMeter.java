package io.lineal.coordinator.leader;

import com.sun.management.OperatingSystemMXBean;
import io.lineal.client.ClusterStatus;
import io.lineal.client.JobStatus;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;

/** Adds the coordinator's CPU time during a job to the workers' time that the scheduler reports. */
public final class CpuMeter {
  private static final int MAX_ENDED_JOB_COUNT = 10_000;

  private final Map<String, Long> startNanosByJobId = new ConcurrentHashMap<>();
  private final SequencedMap<String, Double> totalSecondsByJobId = new LinkedHashMap<>();

  public static long readProcessCpuNanos() {
    return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getProcessCpuTime();
  }

  void startJob(String jobId, long startCpuNanos) {
    startNanosByJobId.put(jobId, startCpuNanos);
  }

  /** A worker inside this process reports this process's time, which must not count twice. */
  synchronized void endJob(JobStatus status, List<ClusterStatus.WorkerStatus> workers) {
    Long startNanos = startNanosByJobId.remove(status.jobId());
    if (startNanos == null) {
      return;
    }
    double ownSeconds = (readProcessCpuNanos() - startNanos) / 1e9;
    long ownPid = ProcessHandle.current().pid();
    boolean inProcess = !workers.isEmpty() && workers.stream().allMatch(w -> w.pid() == ownPid);
    totalSecondsByJobId.put(
        status.jobId(),
        inProcess ? Math.max(ownSeconds, status.cpuSeconds()) : ownSeconds + status.cpuSeconds());
    if (totalSecondsByJobId.size() > MAX_ENDED_JOB_COUNT) {
      totalSecondsByJobId.pollFirstEntry();
    }
  }

  /** Changes only the status of one of the last jobs that this term has started and ended. */
  synchronized JobStatus addCoordinatorTime(JobStatus status) {
    return status.withCpuSeconds(
        totalSecondsByJobId.getOrDefault(status.jobId(), status.cpuSeconds()));
  }
}
