package io.lineal.testing.job;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobStatus;
import io.lineal.client.StageStatus;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** A job during which one worker received SIGKILL. */
record KilledRun(JobStatus statusAtKill, JobStatus finalStatus) {
  /**
   * A short stage can end between the status request and the signal. No worker is killed then, and
   * the job runs again. A run with a kill is never repeated.
   */
  private static final int MAX_RUN_COUNT = 10;

  private static final Comparator<Long> OLDEST_FIRST =
      Comparator.comparing(
          id -> ProcessHandle.of(id).orElseThrow().info().startInstant().orElseThrow());

  /** Chooses the worker to kill. */
  interface Victim {
    long selectWorker(List<Long> processIds, JobStatus status);

    /** Whether the stopped worker must have a batch of the stage, which another one then reruns. */
    default boolean needsRunningBatch() {
      return false;
    }
  }

  /** A worker that an earlier test killed is still cold, and may have finished no batch. */
  static final Victim OLDEST = (processIds, _) -> Collections.min(processIds, OLDEST_FIRST);

  static final Victim NEWEST = (processIds, _) -> Collections.max(processIds, OLDEST_FIRST);

  /**
   * Kills a worker once half of the selected stage's tasks are complete, so that it holds some
   * output. The worker is stopped first, so that the status shows the stage in which the kill
   * falls.
   */
  static KilledRun runWithKill(
      ProcessCluster cluster,
      JobRequest request,
      Function<JobStatus, StageStatus> stageSelector,
      Victim victim)
      throws Exception {
    JobService client = cluster.createClient();
    for (int run = 0; run < MAX_RUN_COUNT; run++) {
      List<Long> processIds = cluster.waitForWorkers();
      JobStatus status = client.submitJob(request);
      while (!status.state().isTerminal() && !isHalfComplete(stageSelector.apply(status))) {
        status = client.waitForJob(status.jobId(), Duration.ofMillis(1));
      }
      long processId = victim.selectWorker(processIds, status);
      LinealCommand.sendSignal("STOP", List.of(processId));
      JobStatus statusAtKill = client.getJobStatus(status.jobId());
      StageStatus stage = stageSelector.apply(statusAtKill);
      boolean inStage =
          stage.endSeconds() == null
              && (!victim.needsRunningBatch() || hasRunningBatch(client, processId, stage));
      LinealCommand.sendSignal(inStage ? "KILL" : "CONT", List.of(processId));
      JobStatus finalStatus = client.followJob(status.jobId(), Duration.ofSeconds(1), _ -> {});
      if (inStage) {
        return new KilledRun(statusAtKill, finalStatus);
      }
    }
    throw new AssertionError("No kill hit the selected stage in " + MAX_RUN_COUNT + " runs");
  }

  long sumOverStages(ToLongFunction<StageStatus> counter) {
    return finalStatus.stages().stream().mapToLong(counter).sum();
  }

  private static boolean hasRunningBatch(JobService client, long processId, StageStatus stage) {
    return client.getClusterStatus().workers().stream()
        .filter(worker -> worker.pid() == processId)
        .flatMap(worker -> worker.runningStages().stream())
        .anyMatch(running -> running.stageId() == stage.id());
  }

  private static boolean isHalfComplete(StageStatus stage) {
    return 2 * stage.completedTaskCount() >= stage.taskCount();
  }
}
