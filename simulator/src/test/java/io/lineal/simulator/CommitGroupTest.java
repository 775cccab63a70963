package io.lineal.simulator;

import static io.lineal.core.plan.Determinism.DETERMINISTIC;
import static io.lineal.simulator.ManualCluster.JOB_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.settings.RecoverySettings;
import io.lineal.core.table.CommitIntent;
import io.lineal.core.table.TableCommit;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import io.lineal.simulator.plan.PlanBuilder;
import io.lineal.testsupport.KnownIssue;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A job that has published one table of a commit group also publishes the others. */
class CommitGroupTest {
  private final ManualCluster cluster = new ManualCluster(4);

  @Test
  void onlyTheFirstPreparationOfAGroupChecksItsOtherTables() {
    PlanBuilder plan = createWrites("a", "b", "c");
    plan.addStage(DETERMINISTIC).writeTable("later", 1);
    runStages(JOB_ID, plan);

    assertThat(getLastPreparation().laterCommits())
        .extracting(later -> later.target().name())
        .containsExactly("b", "c");
    cluster.completeCommit();
    assertThat(getLastPreparation().laterCommits()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void cancellationTakesEffectAfterTheGroup(boolean isIntentOpen, boolean replacesLeader) {
    PlanBuilder plan = createWrites("a", "b");
    plan.addStage(DETERMINISTIC).writeTable("later", 1);
    runStages(JOB_ID, plan);
    Event resolution =
        new Event.CommitResolved(JOB_ID, cluster.completePrepare().requestId(), true);
    List<Event> events = List.of(new Event.CancelJob(1, JOB_ID), resolution);
    (isIntentOpen ? events : events.reversed()).forEach(cluster::handleEvent);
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
  void cancellationPublishesNothingIfTheFirstIntentLosesItsRace() {
    runStages(JOB_ID, createWrites("a", "b"));
    long requestId = cluster.completePrepare().requestId();
    cluster.handleEvent(new Event.CancelJob(1, JOB_ID));

    cluster.handleEvent(new Event.CommitResolved(JOB_ID, requestId, false));

    assertThat(cluster.getStatus().state()).isEqualTo(JobState.CANCELLED);
    assertThat(cluster.getStatus().outputs()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void conflictEndsAJobWhoseCancellationIsDeferred(boolean replacesLeader) {
    runStages(JOB_ID, createWrites("a", "b"));
    cluster.completeCommit();
    if (replacesLeader) {
      cluster.replaceLeader();
    }
    cluster.handleEvent(new Event.CancelJob(1, JOB_ID));

    failPreparation(ErrorCode.COMMIT_CONFLICT);

    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.COMMIT_CONFLICT);
  }

  @Test
  void outageBetweenCommitsHasAtLeastTheDefaultTimeout() {
    runStages(
        JOB_ID, createWrites("a", "b").setSetting(RecoverySettings.PROGRESS_TIMEOUT.name(), "5"));
    cluster.completeCommit();
    failPreparation(ErrorCode.STORE_UNAVAILABLE);

    cluster.advanceTime(1_790_000);
    assertThat(cluster.getStatus().state()).isEqualTo(JobState.COMMITTING);
    cluster.advanceTime(20_000);
    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.NO_PROGRESS);
  }

  @Test
  void cancellationDoesNotShortenTheWaitForAnIntent() {
    runStages(JOB_ID, createWrites("a", "b"));
    cluster.completePrepare();
    cluster.handleEvent(new Event.CancelJob(1, JOB_ID));
    for (int i = 0; i < 2; i++) {
      cluster.handleEvent(new Event.CommitOutcomeUnknown(JOB_ID, getLastPublicationId(), "503"));
      cluster.advanceTime(120_000);
    }

    cluster.handleEvent(new Event.CommitResolved(JOB_ID, getLastPublicationId(), true));
    cluster.completeCommit();

    assertThat(cluster.getStatus().state()).isEqualTo(JobState.SUCCEEDED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noJobCommitsToAnUnpublishedTableOfAStartedGroup(boolean replacesLeader) {
    runStages(JOB_ID, createWrites("a", "b", "c"));
    runStages("other", createWrites("c"));
    cluster.completeCommit();
    failPreparation(ErrorCode.STORE_UNAVAILABLE);
    if (replacesLeader) {
      cluster.replaceLeader();
    }
    cluster.advanceTime(1000);
    assertThat(cluster.getCommands(Command.PrepareCommit.class))
        .allMatch(prepare -> prepare.job().jobId().equals(JOB_ID));

    failPreparation(ErrorCode.COMMIT_CONFLICT);

    assertThat(getLastPreparation().job().jobId()).isEqualTo("other");
  }

  @Test
  void oppositeOrdersAndACancelledWaiterCauseNoDeadlock() {
    runStages(JOB_ID, createWrites("b"));
    runStages("cancelled", createWrites("a", "b"));
    runStages("forward", createWrites("a", "b"));
    runStages("backward", createWrites("b", "a"));
    cluster.handleEvent(new Event.CancelJob(1, "cancelled"));

    for (String jobId : List.of(JOB_ID, "forward", "forward", "backward", "backward")) {
      Command.PrepareCommit prepare = getLastPreparation();
      assertThat(prepare.job().jobId()).isEqualTo(jobId);
      TableCommit commit = new TableCommit(prepare.target().name(), 7, 0, "", false);
      cluster.handleEvent(
          new Event.CommitPrepared(
              jobId, prepare.requestId(), new CommitIntent(commit, "key", new byte[0])));
      cluster.handleEvent(new Event.CommitResolved(jobId, getLastPublicationId(), true));
    }

    assertThat(cluster.getScheduler().getRunningSubmissions()).isEmpty();
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger = "A script with several tables waits behind a commit to one that is unavailable",
      effect = "Commits to its other tables can wait too, until the script commits or fails")
  @ExpectedToFail(
      value = "A job keeps its locks while it waits for the next one",
      withExceptions = AssertionError.class)
  void waitingJobDoesNotBlockItsOtherTables() {
    runStages(JOB_ID, createWrites("b"));
    runStages("waiting", createWrites("b", "a"));
    runStages("other", createWrites("a"));

    assertThat(getLastPreparation().job().jobId()).isEqualTo("other");
  }

  @ParameterizedTest
  @CsvSource({"a, false", "a, true", "b, false", "b, true"})
  void timeoutOfAWaiterStartsWhenItGetsItsTables(String tableName, boolean isGroupWaiting) {
    if (isGroupWaiting) {
      runStages("first", createWrites("b"));
    }
    runStages("group", createWrites("b", "a"));
    runStages(
        JOB_ID, createWrites(tableName).setSetting(RecoverySettings.PROGRESS_TIMEOUT.name(), "5"));
    cluster.advanceTime(60_000);

    cluster.handleEvent(new Event.CancelJob(1, "group"));
    cluster.handleEvent(new Event.CancelJob(2, "first"));

    cluster.advanceTime(5000);
    assertThat(cluster.getStatus().errorCode()).isNull();
    cluster.advanceTime(500);
    assertThat(cluster.getStatus().errorCode()).isEqualTo(ErrorCode.NO_PROGRESS);
  }

  private static PlanBuilder createWrites(String... tableNames) {
    PlanBuilder plan = new PlanBuilder(1);
    for (String tableName : tableNames) {
      plan.addStage(DETERMINISTIC).writeTable(tableName, 0);
    }
    return plan;
  }

  private void runStages(String jobId, PlanBuilder plan) {
    cluster.submitJob(jobId, plan);
    cluster.completeBatches(_ -> true);
  }

  private void failPreparation(ErrorCode code) {
    cluster.handleEvent(
        new Event.PrepareFailed(JOB_ID, getLastPreparation().requestId(), code, "injected"));
  }

  private Command.PrepareCommit getLastPreparation() {
    return cluster.getCommands(Command.PrepareCommit.class).getLast();
  }

  private long getLastPublicationId() {
    return cluster.getCommands(Command.PublishCommit.class).getLast().requestId();
  }
}
