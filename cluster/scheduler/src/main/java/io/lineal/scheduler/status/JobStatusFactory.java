package io.lineal.scheduler.status;

import io.lineal.client.ErrorPosition;
import io.lineal.client.JobProgress;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.StageStatus;
import io.lineal.client.TimelineEvent;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.BatchMetrics;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.Field;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.state.AttemptState;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.MalformedTotals;
import io.lineal.scheduler.state.StageState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Builds the status of a job, in time that does not depend on its task count. */
public final class JobStatusFactory {
  private static final double NANOS_PER_SECOND = 1e9;

  private final DurableJob job;
  private final long cpuNanos;
  private final IntFunction<StageActivity> activities;

  /** {@code activities} maps a stage id to the leader's counters. */
  public JobStatusFactory(DurableJob job, long cpuNanos, IntFunction<StageActivity> activities) {
    this.cpuNanos = cpuNanos;
    this.job = job;
    this.activities = activities;
  }

  public JobStatus createRunningStatus(@Nullable JobProgress progress, long nowMillis) {
    return createStatus(
        job.isPublishing() ? JobState.COMMITTING : JobState.RUNNING,
        null,
        null,
        null,
        progress,
        nowMillis);
  }

  public JobStatus createFinalStatus(
      JobState state,
      @Nullable ErrorCode errorCode,
      @Nullable String errorMessage,
      @Nullable ErrorPosition errorPosition,
      long nowMillis) {
    return createStatus(state, errorCode, errorMessage, errorPosition, null, nowMillis);
  }

  private JobStatus createStatus(
      JobState state,
      @Nullable ErrorCode errorCode,
      @Nullable String errorMessage,
      @Nullable ErrorPosition errorPosition,
      @Nullable JobProgress progress,
      long nowMillis) {
    List<StageStatus> stages = new ArrayList<>();
    List<JobStatus.Output> outputs = new ArrayList<>();
    List<Field> resultSchema = null;

    for (StageState stage : job.getStages()) {
      StageActivity activity = activities.apply(stage.getId());
      BatchMetrics metrics = stage.getMetrics().add(activity.discardedMetrics());

      stages.add(createStageStatus(stage, activity, metrics));
      TableCommit commit = stage.findCommit();
      TableTarget target = stage.findTarget();
      if (commit != null && target != null) {
        outputs.add(JobStatus.Output.describeCommit(target, commit));
      }
      if (stage.getPlan().output() instanceof StageOutput.Result result) {
        resultSchema = result.fields();
      }
    }
    List<TimelineEvent> timeline = new ArrayList<>(job.getTimeline());
    if (errorCode != null) {
      timeline.add(
          new TimelineEvent(
              getWallSeconds(job, nowMillis),
              state.name(),
              errorPosition == null ? null : errorPosition.stageId(),
              state == JobState.CANCELLED
                  ? "The job was cancelled."
                  : "The job failed with " + errorCode + "."));
    }
    JobSubmission submission = job.getSubmission();
    return new JobStatus(
        job.getId(),
        state,
        errorCode,
        errorMessage,
        submission.plan().sql(),
        submission.submissionKey(),
        submission.submitTimeMillis(),
        getWallSeconds(job, nowMillis),
        cpuNanos / NANOS_PER_SECOND,
        job.getRollbackCount(),
        stages,
        timeline,
        outputs,
        MalformedTotals.countRowsByTable(job),
        resultSchema,
        submission.metadata(),
        errorPosition,
        progress,
        false);
  }

  /** Returns the seconds since submit, which a new leader's clock cannot make negative. */
  public static double getElapsedSeconds(DurableJob job, long timeMillis) {
    return Math.max(0, timeMillis - job.getSubmission().submitTimeMillis()) / 1000.0;
  }

  /** The leader that found the pool's timeout exceeded may have had a later clock than this one. */
  private static double getWallSeconds(DurableJob job, long nowMillis) {
    LogRecord.StopRequested stop = job.findStopRequest();
    Double timeoutSeconds = job.getSubmission().metadata().pool().timeoutSeconds();
    double seconds = getElapsedSeconds(job, nowMillis);
    return stop != null && stop.code() == ErrorCode.TIME_LIMIT_EXCEEDED && timeoutSeconds != null
        ? Math.max(seconds, Math.floor(1000 * timeoutSeconds + 1) / 1000)
        : seconds;
  }

  private StageStatus createStageStatus(
      StageState stage, StageActivity activity, BatchMetrics metrics) {
    StagePlan plan = stage.getPlan();
    AttemptState attempt = stage.findAttempt();
    int splitCount = attempt != null ? attempt.getTaskCount() - plan.taskCount() : 0;
    int completedCount =
        attempt != null ? attempt.getAcceptedTaskCount() - activity.missingTaskCount() : 0;
    return new StageStatus(
        plan.id(),
        plan.description(),
        job.getGraph().getProducers(plan.id()).stream().boxed().toList(),
        stage.getDeterminism(),
        getEffectiveDeterminism(stage),
        plan.origins(),
        plan.inheritedOrigins(),
        plan.taskCount(),
        Math.max(0, completedCount - splitCount),
        activity.runningTaskCount(),
        stage.getAttemptNumber(),
        stage.getRecomputedTaskCount(),
        attempt != null
            && 2L * attempt.getMaxCheckpointedTaskCount() > attempt.getAcceptedTaskCount(),
        attempt != null ? attempt.getRowCount() : 0,
        attempt != null ? attempt.getMetrics().outputBytes() : 0,
        metrics.shuffleReadBytes(),
        metrics.spilledBytes(),
        metrics.checkpointReadCount() + activity.restoreCount(),
        attempt != null ? attempt.getSegments().size() : 0,
        activity.speculativeBatchCount(),
        splitCount,
        metrics.cpuNanos() / NANOS_PER_SECOND,
        attempt != null ? getElapsedSeconds(job, attempt.getStartTimeMillis()) : null,
        attempt != null && attempt.isSealed()
            ? getElapsedSeconds(job, attempt.getSealTimeMillis())
            : null,
        attempt != null ? attempt.getTaskNanos().getQuantiles(NANOS_PER_SECOND) : null,
        attempt != null ? attempt.getTaskRowCounts().getQuantiles(1) : null,
        stage.getRepeatedWork().stream()
            .map(
                work ->
                    new StageStatus.RepeatedWork(
                        work.kind(),
                        getElapsedSeconds(job, work.startMillis()),
                        getElapsedSeconds(job, work.endMillis())))
            .toList());
  }

  /** Differs from the planned class once the stage or an ancestor is reclassified. */
  private Determinism getEffectiveDeterminism(StageState stage) {
    return job.getGraph().getAncestors(stage.getId()).stream()
        .mapToObj(stageId -> job.getStage(stageId).getDeterminism())
        .reduce(
            stage.getPlan().effectiveDeterminism().getWorst(stage.getDeterminism()),
            Determinism::getWorst);
  }
}
