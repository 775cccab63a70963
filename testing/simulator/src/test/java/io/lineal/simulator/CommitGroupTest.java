package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static io.lineal.simulator.ManualCluster.JOB_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.settings.RecoverySettings;
import io.lineal.core.table.TableCommit;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job that has published one table of a commit group also publishes the others. */
class CommitGroupTest {
  private final ManualCluster cluster = new ManualCluster(4);

  @Test
  void eachCommitGroupIsOneTransaction() {
    StageGraphBuilder plan = createWrites("a", "b", "c");
    plan.addStage(DETERMINISTIC).writeTable("later", 1);
    runStages(JOB_ID, plan);
    assertThat(cluster.getLastTransaction().updates())
        .extracting(update -> update.target().name())
        .containsExactly("a", "b", "c");

    cluster.completeCommit();
    cluster.completeBatches(_ -> true);

    assertThat(cluster.getLastTransaction().index()).isEqualTo(1);
    assertThat(cluster.getLastTransaction().earlierCommits()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancellationTakesEffectAfterADecidedGroup(boolean replacesLeader) {
    StageGraphBuilder plan = createWrites("a", "b");
    plan.addStage(DETERMINISTIC).writeTable("later", 1);
    runStages(JOB_ID, plan);
    cluster.handleEvent(new Event.CancelJob(1, JOB_ID));
    if (replacesLeader) {
      cluster.replaceLeader();
    }

    cluster.completeCommit();

    assertThat(cluster.getStatus().state()).isEqualTo(JobState.CANCELLED);
    assertThat(cluster.getStatus().outputs())
        .extracting(JobStatus.Output::table)
        .containsExactly("a", "b");
  }

  @Test
  void cancellationDoesNotWaitForAHungCommitStep() {
    runStages(JOB_ID, createWrites("a", "b"));

    cluster.handleEvent(new Event.CancelJob(1, JOB_ID));
    assertThat(cluster.getLastTransaction().goal()).isEqualTo(Command.RunTransaction.Goal.STOP);
    cluster.abortTransaction(ErrorCode.COMMIT_CONFLICT);

    assertThat(cluster.getStatus().state()).isEqualTo(JobState.CANCELLED);
    assertThat(cluster.getStatus().outputs()).isEmpty();
  }

  @Test
  void blockedTransactionEndsACancelledJobWithItsPublishedTables() {
    runStages(JOB_ID, createWrites("a", "b"));
    cluster.handleEvent(new Event.CancelJob(1, JOB_ID));

    cluster.handleEvent(
        new Event.TransactionUnfinished(
            JOB_ID,
            cluster.getLastTransaction().requestId(),
            ErrorCode.TRANSACTION_BLOCKED,
            "injected",
            List.of(new TableCommit("a", 7, 0, "", false))));

    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.TRANSACTION_BLOCKED);
    assertThat(cluster.getStatus().outputs())
        .extracting(JobStatus.Output::table)
        .containsExactly("a");
  }

  @Test
  void outageBetweenCommitsHasAtLeastTheDefaultTimeout() {
    runStages(JOB_ID, createWrites("a", "b").setSetting("progress.timeout_seconds", "5"));

    for (long delayMillis : List.of(1_790_000L, 20_000L, 0L)) {
      assertThat(cluster.getStatus().state()).isEqualTo(JobState.COMMITTING);
      cluster.interruptTransaction();
      cluster.advanceTime(delayMillis);
    }

    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void laterLeadersLearnHowLongTheCurrentCommitHasBeenBlocked() {
    StageGraphBuilder plan = createWrites("a");
    plan.addStage(DETERMINISTIC).writeTable("later", 1);
    runStages(JOB_ID, plan);
    cluster.interruptTransaction();
    cluster.advanceTime(30_000);
    assertThat(cluster.getLastTransaction().blockedMillis()).isZero();

    for (long expectedMillis : List.of(12_000L, 24_000L)) {
      long requestId = cluster.getLastTransaction().requestId();
      cluster.handleEvent(new Event.TransactionInterrupted(JOB_ID, requestId, "400", true));
      cluster.advanceTime(12_000);
      cluster.replaceLeader();
      assertThat(cluster.getLastTransaction().blockedMillis()).isEqualTo(expectedMillis);
    }
    cluster.completeCommit();
    cluster.addWorker();
    cluster.advanceTime(5000);
    cluster.completeBatches(_ -> true);

    assertThat(cluster.getLastTransaction().index()).isEqualTo(1);
    assertThat(cluster.getLastTransaction().blockedMillis()).isZero();
  }

  @Test
  void cancellationDoesNotShortenTheWaitForATransaction() {
    runStages(JOB_ID, createWrites("a", "b"));
    cluster.handleEvent(new Event.CancelJob(1, JOB_ID));

    for (int i = 0; i < 2; i++) {
      cluster.interruptTransaction();
      cluster.advanceTime(120_000);
    }
    cluster.completeCommit();

    assertThat(cluster.getStatus().state()).isEqualTo(JobState.SUCCEEDED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noJobCommitsToATableOfARunningTransaction(boolean replacesLeader) {
    runStages(JOB_ID, createWrites("a", "b", "c"));
    runStages("other", createWrites("c"));
    if (replacesLeader) {
      cluster.replaceLeader();
    }
    cluster.advanceTime(1000);
    assertThat(cluster.getCommands(Command.RunTransaction.class))
        .extracting(run -> run.job().jobId())
        .containsOnly(JOB_ID);

    cluster.abortTransaction(ErrorCode.COMMIT_CONFLICT);

    assertThat(cluster.getLastTransaction().job().jobId()).isEqualTo("other");
  }

  @Test
  void oppositeOrdersAndACancelledWaiterCauseNoDeadlock() {
    runStages(JOB_ID, createWrites("b"));
    runStages("cancelled", createWrites("a", "b"));
    runStages("forward", createWrites("a", "b"));
    runStages("backward", createWrites("b", "a"));
    cluster.handleEvent(new Event.CancelJob(1, "cancelled"));

    for (String jobId : List.of(JOB_ID, "forward", "backward")) {
      assertThat(cluster.getLastTransaction().job().jobId()).isEqualTo(jobId);
      cluster.completeCommit();
    }

    assertThat(cluster.getScheduler().getRunningSubmissions()).isEmpty();
  }

  @Test
  void waitingJobDoesNotBlockItsOtherTables() {
    runStages(JOB_ID, createWrites("b"));
    runStages("waiting", createWrites("b", "a"));
    runStages("other", createWrites("a"));

    assertThat(cluster.getLastTransaction().job().jobId()).isEqualTo("other");
  }

  /** Each table always has a commit of 3 s in flight, and the two never end together. */
  @Test
  void jobsWithOneTableDoNotStarveAScript() {
    runStages("a0", createWrites("a"));
    runStages("b0", createWrites("b"));
    runStages(JOB_ID, createWrites("a", "b"));

    int completedCount = 0;
    while (completedCount < 12 && !cluster.getLastTransaction().job().jobId().equals(JOB_ID)) {
      Command.RunTransaction oldest =
          cluster.getCommands(Command.RunTransaction.class).get(completedCount++);
      String tableName = oldest.job().jobId().substring(0, 1);
      runStages(tableName + completedCount, createWrites(tableName));
      cluster.advanceTime(1500);
      cluster.handleEvent(
          new Event.TransactionAborted(
              oldest.job().jobId(), oldest.requestId(), ErrorCode.COMMIT_CONFLICT, "test"));
    }

    assertThat(cluster.getLastTransaction().job().jobId()).isEqualTo(JOB_ID);
  }

  @ParameterizedTest
  @CsvSource({"a, false, RUNNING", "a, true, SUCCEEDED", "b, false, FAILED", "b, true, FAILED"})
  void waiterTimesOutOnlyIfItNeedsTheStalledTable(
      String tableName, boolean isGroupWaiting, JobState expectedState) {
    if (isGroupWaiting) {
      runStages("first", createWrites("b"));
    }
    runStages("group", createWrites("b", "a"));
    runStages(
        JOB_ID, createWrites(tableName).setSetting(RecoverySettings.PROGRESS_TIMEOUT.name(), "5"));
    boolean expectsCommit = expectedState == JobState.SUCCEEDED;
    assertThat(cluster.getLastTransaction().job().jobId().equals(JOB_ID)).isEqualTo(expectsCommit);
    if (expectsCommit) {
      cluster.completeCommit();
    }

    cluster.advanceTime(60_000);

    assertThat(cluster.getStatus().state()).isEqualTo(expectedState);
    assertThat(cluster.getStatus().errorCode())
        .isEqualTo(expectedState == JobState.FAILED ? ErrorCode.NO_PROGRESS : null);
  }

  private static StageGraphBuilder createWrites(String... tableNames) {
    StageGraphBuilder plan = new StageGraphBuilder(1);
    for (String tableName : tableNames) {
      plan.addStage(DETERMINISTIC).writeTable(tableName, 0);
    }
    return plan;
  }

  private void runStages(String jobId, StageGraphBuilder plan) {
    cluster.submitJob(jobId, plan);
    cluster.completeBatches(_ -> true);
  }
}
