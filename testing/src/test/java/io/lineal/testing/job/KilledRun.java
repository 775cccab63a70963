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
  /** A short stage can end between the status request and the signal; the job then runs again. */
  private static final int MAX_RUN_COUNT = 10;

  static final Comparator<Long> OLDEST_FIRST =
      Comparator.comparing(
          id -> ProcessHandle.of(id).orElseThrow().info().startInstant().orElseThrow());

  /**
   * Kills a worker once half of the selected stage's tasks are complete, so that it holds some
   * output. The worker is stopped first, so that the status shows the stage in which the kill
   * falls.
   */
  static KilledRun runWithKill(
      ProcessCluster cluster, JobRequest request, Function<JobStatus, StageStatus> stageSelector)
      throws Exception {
    // A worker that an earlier test killed is still cold, and may have finished no batch.
    return runWithKill(cluster, request, stageSelector, OLDEST_FIRST);
  }

  /** Kills the worker whose process id is first in {@code workerOrder}. */
  static KilledRun runWithKill(
      ProcessCluster cluster,
      JobRequest request,
      Function<JobStatus, StageStatus> stageSelector,
      Comparator<Long> workerOrder)
      throws Exception {
    JobService client = cluster.createClient();
    for (int run = 0; run < MAX_RUN_COUNT; run++) {
      List<Long> workerIds = List.of(Collections.min(cluster.waitForWorkers(), workerOrder));
      JobStatus status = client.submitJob(request);
      while (!status.state().isTerminal() && !isHalfComplete(stageSelector.apply(status))) {
        status = client.waitForJob(status.jobId(), Duration.ofMillis(1));
      }
      LinealCommand.sendSignal("STOP", workerIds);
      JobStatus statusAtKill = client.getJobStatus(status.jobId());
      boolean inStage = stageSelector.apply(statusAtKill).endSeconds() == null;
      LinealCommand.sendSignal(inStage ? "KILL" : "CONT", workerIds);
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

  private static boolean isHalfComplete(StageStatus stage) {
    return 2 * stage.completedTaskCount() >= stage.taskCount();
  }
}
