package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.SubmissionKeys;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.scheduler.Scheduler;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the log keeps of jobs and of their stalls. */
class JobRetentionTest {
  private static final long DAY_MILLIS = 24 * 3_600_000;

  private final ManualCluster cluster = new ManualCluster(4);

  @Test
  void aCleanedJobIsForgottenOnlyAfterItsHistoryIsWritten() {
    runCancelledJob("job", "");
    for (int pass = 0; pass < 2; pass++) {
      cluster.handleEvent(new Event.CleanupFinished("job", true));
      cluster.pauseLeader(DAY_MILLIS);
    }
    assertThat(cluster.getRecords(LogRecord.JobCleaned.class)).hasSize(1);
    cluster.commands.clear();

    cluster.replaceLeader();
    cluster.handleEvent(new Event.HistoryWriteFinished("job", false));
    cluster.pauseLeader(DAY_MILLIS);

    assertThat(cluster.getCommands(Command.WriteHistory.class)).hasSize(2);
    assertThat(cluster.getScheduler().findJobIdByKey(SubmissionKeys.formatGeneratedKey("job")))
        .isEqualTo("job");
    cluster.handleEvent(new Event.HistoryWriteFinished("job", true));
    cluster.pauseLeader(1000);
    assertThat(cluster.getScheduler().findJobIdByKey(SubmissionKeys.formatGeneratedKey("job")))
        .isNull();
    cluster.pauseLeader(30 * DAY_MILLIS);
    assertThat(cluster.getScheduler().createSnapshot()).isEmpty();
  }

  @Test
  void largeJobsLeaveTheLogBeforeTheirCleanupEnds() {
    String attachment = "x".repeat(1 << 20);
    for (int index = 0; index < 40; index++) {
      runCancelledJob("job" + index, attachment);
      cluster.handleEvent(new Event.HistoryWriteFinished("job" + index, index > 0));
    }
    List<LogRecord> snapshot = cluster.getScheduler().createSnapshot();
    cluster.log.clear();
    cluster.log.addAll(snapshot);
    cluster.commands.clear();

    cluster.replaceLeader();

    Scheduler scheduler = cluster.getScheduler();
    assertThat(Serialization.measureBinarySize(snapshot))
        .isLessThan(SchedulerConfig.MAX_ENDED_JOB_BYTES);
    assertThat(scheduler.getJobIds()).contains("job0", "job39").doesNotContain("job1");
    assertThat(scheduler.findJobIdByKey(SubmissionKeys.formatGeneratedKey("job1"))).isNull();
    assertThat(cluster.getCommands(Command.WriteHistory.class))
        .allMatch(write -> write.job().attachment().length() == attachment.length());
    assertThat(cluster.getCommands(Command.CleanJob.class))
        .hasSize(40)
        .allMatch(pass -> pass.job().targets().size() == 1);
  }

  @Test
  void commitsToOneTableRunInTheOrderOfArrival() {
    for (String jobId : List.of("a", "b", "c", "d")) {
      cluster.submitJob(jobId, createWrite());
      cluster.completeBatches(_ -> true);
    }
    cluster.handleEvent(new Event.CancelJob(1, "b"));
    // The commit of job a is interrupted, and job c is cancelled during its commit.
    cluster.interruptTransaction();
    assertThat(cluster.getLastTransaction().job().jobId()).isEqualTo("c");
    cluster.advanceTime(1000);
    cluster.handleEvent(new Event.CancelJob(2, "c"));
    cluster.abortTransaction(ErrorCode.CANCELLED);
    cluster.completeCommit();
    cluster.completeCommit();

    assertThat(cluster.getCommands(Command.RunTransaction.class))
        .extracting(run -> run.job().jobId())
        .containsExactly("a", "c", "c", "d", "a");
    assertThat(cluster.getScheduler().getRunningSubmissions()).isEmpty();
  }

  @Test
  void aWorkerThatReadTheEndAfterALongPauseRestartsTheCleanup() {
    runCancelledJob("job", "");
    for (int pass = 0; pass < 2; pass++) {
      cluster.handleEvent(new Event.CleanupFinished("job", true));
      cluster.pauseLeader(2 * 3_600_000);
    }
    cluster.handleEvent(new Event.CleanupFinished("job", true));
    assertThat(cluster.getRecords(LogRecord.JobCleaned.class)).hasSize(1);
    cluster.commands.clear();

    cluster.endedJobIds.add("job");
    cluster.addWorker();
    cluster.addWorker();

    assertThat(cluster.getCommands(Command.CleanJob.class)).hasSize(1);
    cluster.handleEvent(new Event.CleanupFinished("job", true));
    cluster.pauseLeader(2000);
    assertThat(cluster.getCommands(Command.CleanJob.class)).hasSize(2);
  }

  @Test
  void aNewLeaderRepeatsThePassOfACleanedJob() {
    runCancelledJob("job", "");
    cluster.handleEvent(new Event.CleanupFinished("job", true));
    cluster.pauseLeader(2 * 3_600_000);
    cluster.handleEvent(new Event.CleanupFinished("job", true));
    assertThat(cluster.getRecords(LogRecord.JobCleaned.class)).hasSize(1);
    cluster.commands.clear();

    cluster.replaceLeader();
    cluster.pauseLeader(60_000);

    assertThat(cluster.getCommands(Command.CleanJob.class)).hasSize(1);
  }

  @Test
  void aSlowPassDoesNotPostponeTheDeletionOfAResult() {
    StageGraphBuilder plan = new StageGraphBuilder(1);
    plan.addStage(DETERMINISTIC).writeResult(0);
    cluster.submitJob(plan);
    cluster.completeBatches(_ -> true);
    long retentionMillis = SchedulerConfig.DEFAULT.resultRetentionMillis();
    cluster.pauseLeader(retentionMillis / 2);
    cluster.handleEvent(new Event.CleanupFinished(ManualCluster.JOB_ID, true));

    cluster.pauseLeader(retentionMillis / 2);

    assertThat(cluster.getCommands(Command.CleanJob.class).getLast().deleteResult()).isTrue();
  }

  private static StageGraphBuilder createWrite() {
    StageGraphBuilder plan = new StageGraphBuilder(1);
    plan.addStage(DETERMINISTIC).writeTable("output", 0);
    return plan;
  }

  private void runCancelledJob(String jobId, String attachment) {
    JobSubmission submission =
        new JobSubmission(
            jobId,
            SubmissionKeys.formatGeneratedKey(jobId),
            createWrite().buildPlan().plan(),
            "file:///cluster",
            0,
            attachment);
    cluster.handleEvent(new Event.SubmitJob(0, submission));
    cluster.handleEvent(new Event.CancelJob(1, jobId));
  }
}
