package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.simulator.model.Counter;
import io.lineal.simulator.model.RemovedProtection;
import io.lineal.simulator.model.SimulatedWorker;
import io.lineal.simulator.model.Simulation;
import io.lineal.simulator.plan.StageGraphBuilder;
import io.lineal.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Cleanup long after the end of a job. */
class LateCleanupTest {
  private static final Duration CLEANUP_TIMEOUT = Duration.ofMinutes(10);

  @Test
  void deletesAFileThatAWorkerWritesWithinAnHourBeforeItDies() {
    assertLateFileDeleted(Duration.ofMinutes(50), true);
  }

  @Test
  void deletesAFileThatAWorkerWritesAfterAnHourBeforeItDies() {
    assertLateFileDeleted(Duration.ofMinutes(70), true);
  }

  @Test
  void deletesAFileThatAWorkerWritesAfterAnHourBeforeItRegisters() {
    assertLateFileDeleted(Duration.ofMinutes(70), false);
  }

  @Test
  void deletesAFileThatAWorkerWritesAfterADayBeforeItRegisters() {
    assertLateFileDeleted(Duration.ofHours(25), false);
  }

  @Test
  void aReturningWorkerRestartsTheCleanupOfAJobWhoseReportHasLeftTheLog() {
    assertCleanupRestartsAfterLaterJobs(900);
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.STRAY_FILES,
      trigger =
          "A paused worker writes after the log has forgotten its job: 30 days, or 1,000 jobs with faults, later",
      effect = "The file stays")
  @ExpectedToFail(
      value = "Cleanup needs the job's record, and the log keeps a bounded number of them",
      withExceptions = AssertionError.class)
  void aReturningWorkerRestartsTheCleanupOfAForgottenJob() {
    assertCleanupRestartsAfterLaterJobs(1100);
  }

  private static void assertCleanupRestartsAfterLaterJobs(int laterJobCount) {
    ManualCluster cluster = new ManualCluster(0);
    List<String> jobIds =
        IntStream.rangeClosed(0, laterJobCount).mapToObj(index -> "job" + index).toList();
    for (String jobId : jobIds) {
      cluster.submitJob(jobId, createWrite());
      cluster.handleEvent(new Event.CancelJob(1, jobId));
      cluster.handleEvent(new Event.HistoryWriteFinished(jobId, true));
    }
    for (int pass = 0; pass < 3; pass++) {
      jobIds.forEach(jobId -> cluster.handleEvent(new Event.CleanupFinished(jobId, true)));
      cluster.pauseLeader(Duration.ofDays(1).toMillis());
    }
    cluster.commands.clear();

    cluster.endedJobIds.add(jobIds.getFirst());
    cluster.addWorker();

    assertThat(cluster.getCommands(Command.CleanJob.class)).hasSize(1);
  }

  @Test
  void forgetsAJobWhoseCleanupAlwaysFails() {
    ManualCluster cluster = new ManualCluster(1);
    cluster.submitJob(createWrite());
    cluster.handleEvent(new Event.CancelJob(1, ManualCluster.JOB_ID));
    cluster.handleEvent(new Event.HistoryWriteFinished(ManualCluster.JOB_ID, true));

    for (int day = 0; day < 40; day++) {
      cluster.handleEvent(new Event.CleanupFinished(ManualCluster.JOB_ID, false));
      cluster.pauseLeader(Duration.ofDays(1).toMillis());
    }

    assertThat(cluster.getScheduler().createSnapshot())
        .noneMatch(LogRecord.JobEnded.class::isInstance);
  }

  /** Pauses a worker in the job's only batch, which the other worker then runs. */
  private static void assertLateFileDeleted(Duration pause, boolean diesAfterWrite) {
    Simulation simulation = new Simulation(1, 2, 1, RemovedProtection.NONE, true);
    simulation.submitJob(createWrite().buildPlan());
    runUntil(
        simulation,
        () -> simulation.getWorkers().stream().anyMatch(SimulatedWorker::hasRunningBatch),
        CLEANUP_TIMEOUT);
    SimulatedWorker worker =
        simulation.getWorkers().stream()
            .filter(SimulatedWorker::hasRunningBatch)
            .findFirst()
            .orElseThrow();
    worker.pauseProcess(pause.toMillis());
    simulation.getLoop().runFor(pause.toMillis());
    if (diesAfterWrite) {
      // Holds back the registration that the worker has just sent.
      worker.partitionFromLeader(true, 2 * CLEANUP_TIMEOUT.toMillis());
    }
    runUntil(simulation, () -> simulation.getCount(Counter.LATE_WRITE) > 0, Duration.ofMinutes(1));
    if (diesAfterWrite) {
      worker.cutPower();
    }

    simulation.getLoop().runFor(CLEANUP_TIMEOUT.toMillis());

    assertThat(simulation.getCount(Counter.DELETED_FILE))
        .isEqualTo(simulation.getCount(Counter.LATE_WRITE));
  }

  /** Throws no AssertionError, which would count as the expected failure. */
  private static void runUntil(Simulation simulation, BooleanSupplier condition, Duration timeout) {
    if (!simulation.getLoop().runUntil(condition, timeout.toMillis())) {
      throw new IllegalStateException("The scenario's condition was not met within " + timeout);
    }
  }

  private static StageGraphBuilder createWrite() {
    StageGraphBuilder plan = new StageGraphBuilder(1);
    plan.addStage(DETERMINISTIC).writeTable("output", 0);
    return plan;
  }
}
