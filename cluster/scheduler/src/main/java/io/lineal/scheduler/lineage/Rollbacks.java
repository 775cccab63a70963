package io.lineal.scheduler.lineage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.settings.PlannerSettings;
import io.lineal.core.settings.RecoverySettings;
import io.lineal.core.table.TableCommit;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.api.Protection;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.jobs.TimelineKind;
import io.lineal.scheduler.replicas.CheckpointScopes;
import io.lineal.scheduler.replicas.ReplicaMap;
import io.lineal.scheduler.state.Segment;
import io.lineal.scheduler.state.StageGraph;
import io.lineal.scheduler.state.StageState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Starts new attempts of a nondeterministic stage and all its transitive consumers, within limits.
 */
public final class Rollbacks {
  /** Rollbacks within this time of a charged one belong to the same loss event (F13). */
  private static final long LOSS_EVENT_MILLIS = 1000;

  /** A job's limit, as a multiple of a stage's. */
  private static final int JOB_LIMIT_FACTOR = 3;

  private final SchedulerConfig config;
  private final Timers timers;
  private final ReplicaMap replicas;
  private final CheckpointScopes scopes;
  private final JobLifecycle lifecycle;

  public Rollbacks(
      SchedulerConfig config,
      Timers timers,
      ReplicaMap replicas,
      CheckpointScopes scopes,
      JobLifecycle lifecycle) {
    this.config = config;
    this.timers = timers;
    this.replicas = replicas;
    this.scopes = scopes;
    this.lifecycle = lifecycle;
  }

  void rollBackLostStages(JobRuntime job, BitSet rootIds) {
    StringJoiner cause = new StringJoiner("; ");
    for (int stageId : rootIds.stream().toArray()) {
      StageRuntime run = Objects.requireNonNull(job.findRun(stageId));
      Segment lost = Objects.requireNonNull(replicas.getStage(run).findLostSegment());
      cause.add(
          "stage %d is %s (%s) and its output on worker %s was lost"
              .formatted(
                  stageId,
                  run.stage.getDeterminism(),
                  describeOrigins(run.stage),
                  lost.workerId()));
    }
    rollBack(job, rootIds, null, cause.toString());
  }

  /** Reclassifies a stage whose recomputed task differs from the original. */
  public void rollBackMismatchedStage(StageRuntime run, int taskIndex, String lostWorkerId) {
    int stageId = run.stage.getId();
    BitSet rootIds = new BitSet();
    rootIds.set(stageId);
    rollBack(
        run.job,
        rootIds,
        stageId,
        ("stage %d is labelled DETERMINISTIC, but task %d, recomputed after the loss of its output on worker %s,"
                + " has another fingerprint, so the stage is reclassified as RANDOM"
                + " (check the declared class of its user functions)")
            .formatted(stageId, taskIndex, lostWorkerId));
  }

  /**
   * Repeats the deduplication that {@code checkingRun} has refuted, now with all columns. That
   * happens once per stage, and is no loss, so it counts against no limit.
   */
  void rollBackSpeculation(StageRuntime checkingRun) {
    String cause =
        "a deduplication has rows that differ only in columns that its first attempt omitted";
    if (!tryRestartSpeculation(checkingRun, cause)) {
      throw new IllegalStateException(
          checkingRun.getId() + " found unequal duplicates after an exact deduplication");
    }
  }

  /**
   * Repeats the speculative deduplications below {@code failedRun}, and returns whether it has any.
   * They may have dropped distinct rows, which can make a divisor such as {@code count(*) - 1}
   * zero.
   */
  public boolean tryRollBackBeforeError(StageRuntime failedRun, ErrorCode code) {
    return tryRestartSpeculation(
        failedRun,
        "stage %d failed with %s on the rows of a deduplication whose first attempt omitted columns"
            .formatted(failedRun.stage.getId(), code));
  }

  private boolean tryRestartSpeculation(StageRuntime consumer, String cause) {
    JobRuntime job = consumer.job;
    BitSet rootIds = new BitSet();
    for (StageState stage : job.state.getStages()) {
      rootIds.set(
          stage.getId(),
          stage.getAttemptNumber() == PlanNode.Speculation.OPTIMISTIC_ATTEMPT
              && stage.getPlan().root().containsSpeculation()
              && job.state.getGraph().getDescendants(stage.getId()).get(consumer.stage.getId())
              && !hasCommittedConsumer(job, stage));
    }
    if (rootIds.isEmpty()) {
      return false;
    }
    restartStages(
        job,
        findAffectedRuns(job, rootIds),
        TimelineKind.SPECULATION_REFUTED,
        rootIds.nextSetBit(0),
        "%s (see %s)".formatted(cause, PlannerSettings.DISTINCT_SPECULATION.name()),
        stageIds -> new LogRecord.RolledBack(job.getId(), stageIds, List.of(), null, true));
    job.markChanged();
    return true;
  }

  /** A speculation is verified before the first commit that depends on it. */
  private static boolean hasCommittedConsumer(JobRuntime job, StageState stage) {
    return job.state.getGraph().getDescendants(stage.getId()).stream()
        .anyMatch(stageId -> job.state.getStage(stageId).findCommit() != null);
  }

  /**
   * Restarts the kept stages whose lost output a revision needs again. The loss alone would have
   * caused no rollback, so it counts against no limit.
   */
  void restartForRevision(JobRuntime job, BitSet rootIds) {
    restartStages(
        job,
        findAffectedRuns(job, rootIds),
        TimelineKind.ROLLBACK,
        rootIds.nextSetBit(0),
        "the revised plan reads output that was lost",
        stageIds -> new LogRecord.RolledBack(job.getId(), stageIds, List.of(), null, false));
  }

  private static String describeOrigins(StageState stage) {
    if (stage.getPlan().origins().isEmpty()) {
      return "found by a fingerprint mismatch";
    }
    return stage.getPlan().origins().stream()
        .map(origin -> origin.expression() + " at " + origin.position())
        .collect(Collectors.joining(", "));
  }

  private void rollBack(
      JobRuntime job, BitSet rootIds, @Nullable Integer reclassifiedStageId, String cause) {
    List<StageRuntime> runs = findAffectedRuns(job, rootIds);
    boolean charged =
        job.getLastChargedRollbackMillis() + LOSS_EVENT_MILLIS <= timers.getNowMillis();
    if (failIfPublished(job, runs, cause, reclassifiedStageId != null)
        || (charged && failIfOverLimit(job, rootIds, cause))) {
      return;
    }
    // Only without the protection can a published output be among them.
    runs.removeIf(run -> run.stage.findCommit() != null);
    if (charged) {
      job.markChargedRollback();
    }
    restartStages(
        job,
        runs,
        TimelineKind.ROLLBACK,
        rootIds.nextSetBit(0),
        cause,
        stageIds ->
            new LogRecord.RolledBack(
                job.getId(),
                stageIds,
                charged ? rootIds.stream().boxed().toList() : List.of(),
                reclassifiedStageId,
                false));
    scopes.recordRollback(job);
  }

  private void restartStages(
      JobRuntime job,
      List<StageRuntime> runs,
      TimelineKind kind,
      int rootId,
      String cause,
      Function<List<Integer>, LogRecord> createRecord) {
    List<Integer> stageIds = runs.stream().map(run -> run.stage.getId()).toList();
    job.addTimelineEvent(
        kind,
        rootId,
        String.format(
            Locale.ROOT,
            "Rolled back stages %s because %s. Discarded %d tasks and %.1f CPU seconds.",
            stageIds,
            cause,
            runs.stream().mapToLong(run -> run.attempt.getAcceptedTaskCount()).sum(),
            runs.stream().mapToLong(run -> run.attempt.getMetrics().cpuNanos()).sum() / 1e9));
    job.emitDecision(createRecord.apply(stageIds));
    dropRuns(job, runs);
  }

  /** Follows the record that has ended the attempts of {@code runs}. */
  void dropRuns(JobRuntime job, List<StageRuntime> runs) {
    for (StageRuntime run : runs) {
      lifecycle.discardRun(run);
      job.setRun(run.stage.getId(), null);
      job.channel.multicastMessage(
          job.workers, new CoordinatorMessage.DropStageAttempt(run.getId()));
    }
    job.markLateWritesPossible();
  }

  /** A consumer that has not started has read nothing, and keeps its attempt number. */
  private List<StageRuntime> findAffectedRuns(JobRuntime job, BitSet rootIds) {
    StageGraph graph = job.state.getGraph();
    boolean transitive = config.isEnabled(Protection.TRANSITIVE_ROLLBACK);
    BitSet stageIds = (BitSet) rootIds.clone();
    rootIds.stream()
        .forEach(
            rootId ->
                stageIds.or(
                    transitive ? graph.getDescendants(rootId) : graph.getConsumers(rootId)));
    return job.getRuns().stream()
        .filter(run -> stageIds.get(run.stage.getId()))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private boolean failIfPublished(
      JobRuntime job, List<StageRuntime> runs, String cause, boolean reclassified) {
    for (StageRuntime run : runs) {
      TableCommit commit = run.stage.findCommit();
      if (commit != null && config.isEnabled(Protection.PUBLISHED_CONSUMER_CHECK)) {
        lifecycle.stopJob(
            job,
            ErrorCode.CONSUMER_ALREADY_COMMITTED,
            ("A later statement needs a rollback because %s, but snapshot %d of table %s was already published"
                    + " from that output. %s, or remove the COMMIT between the statements that share the stage.")
                .formatted(
                    cause,
                    commit.snapshotId(),
                    commit.tableName(),
                    describeRemedy(job, reclassified)));
        return true;
      }
    }
    return false;
  }

  private static String describeRemedy(JobRuntime job, boolean reclassified) {
    if (reclassified) {
      return "Declare the function as RANDOM and run the job again";
    }
    return job.checkpointMode == RecoverySettings.CheckpointMode.NEVER
        ? "Run the job again with checkpoint=auto or always"
        : "Its checkpoint was missing or corrupt too. Check that nothing else changes the checkpoint directory and run the job again";
  }

  private boolean failIfOverLimit(JobRuntime job, BitSet rootIds, String cause) {
    long limit = Integer.toUnsignedLong(job.state.getSetting(RecoverySettings.ROLLBACK_LIMIT));
    OptionalInt stageId =
        rootIds.stream()
            .filter(rootId -> job.state.getStage(rootId).getChargedRollbackCount() >= limit)
            .findFirst();
    if (stageId.isEmpty() && job.state.getChargedRollbackCount() < JOB_LIMIT_FACTOR * limit) {
      return false;
    }
    String excess =
        stageId.isPresent()
            ? "Stage %d has reached rollback.limit=%d".formatted(stageId.getAsInt(), limit)
            : "The job has reached %d rollbacks, %d times rollback.limit=%d"
                .formatted(JOB_LIMIT_FACTOR * limit, JOB_LIMIT_FACTOR, limit);
    lifecycle.stopJob(
        job,
        ErrorCode.ROLLBACK_LIMIT_EXCEEDED,
        "%s, and needs another rollback because %s. Run the job with checkpoint=always, or raise rollback.limit."
            .formatted(excess, cause));
    return true;
  }
}
