package io.lineal.scheduler.leader;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.table.DataFile;
import io.lineal.core.table.TableCommit;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.EndedJob;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.api.Protection;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.StageState;
import io.lineal.scheduler.status.JobStatusFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Admits, resumes, cancels, fails and ends jobs. */
final class JobLifecycle {
  /** The time for workers to register their running batches, before tasks are assigned again. */
  private static final long ADOPTION_DELAY_MILLIS = 300;

  private final LeaderContext context;
  private final Checkpoints checkpoints;
  private final Cleanup cleanup;

  /** The last running status of each job whose end is not durable yet. */
  private final Map<String, JobStatus> endingStatuses = new HashMap<>();

  JobLifecycle(LeaderContext context, Checkpoints checkpoints, Cleanup cleanup) {
    this.context = context;
    this.checkpoints = checkpoints;
    this.cleanup = cleanup;
  }

  void submitJob(Event.SubmitJob event) {
    JobSubmission submission = event.submission();
    String key = submission.submissionKey();
    String existingId = key == null ? null : context.jobTable.findJobIdByKey(key);
    String jobId = existingId == null ? submission.jobId() : existingId;
    if (!context.jobTable.containsJob(jobId)) {
      context.outbox.emitRecord(new LogRecord.JobSubmitted(jobId, submission));
      JobRun job = addJob(Objects.requireNonNull(context.jobTable.findRunningJob(jobId)));
      job.channel.addBarrier();
      checkpoints.evaluatePolicy(job);
    }
    context.outbox.getDurableChannel().issueCommand(new Command.Reply(event.requestId(), jobId));
  }

  /** Continues a job of an earlier leader. */
  void resumeJob(DurableJob state) {
    JobRun job = addJob(state);
    job.lateWritesPossible = true;
    job.awaitingAdoption = true;
    job.awaitingRegistrations = true;
    for (StageState stage : state.getStages()) {
      if (stage.findAttempt() != null) {
        job.setRun(stage.getId(), new StageRun(context, job, stage));
      }
    }
    job.addTimelineEvent(
        TimelineKind.FAILOVER, null, "The leader of epoch " + context.epoch + " took over.");
    context.timers.scheduleAction(
        ADOPTION_DELAY_MILLIS,
        () -> {
          job.awaitingAdoption = false;
          job.markChanged();
        });
    context.timers.scheduleAction(
        context.config.registrationTimeoutMillis(), () -> endRegistrationWait(job));
  }

  /**
   * A large cluster may take longer than the timeout, so the wait lasts while holders keep coming.
   */
  private void endRegistrationWait(JobRun job) {
    long remainingMillis =
        job.lastAdoptionMillis + context.config.reconnectTimeoutMillis() - context.getNowMillis();
    if (remainingMillis > 0) {
      context.timers.scheduleAction(remainingMillis, () -> endRegistrationWait(job));
    } else {
      job.awaitingRegistrations = false;
      job.markChanged();
    }
  }

  private JobRun addJob(DurableJob state) {
    JobRun job = new JobRun(context, state);
    context.jobs.put(job.getId(), job);
    job.markChanged();
    return job;
  }

  void cancelJob(Event.CancelJob event) {
    JobRun job = context.jobs.get(event.jobId());
    if (job != null) {
      stopJob(job, ErrorCode.CANCELLED, "The job was cancelled.");
    }
    String jobId = context.jobTable.containsJob(event.jobId()) ? event.jobId() : null;
    context.outbox.getDurableChannel().issueCommand(new Command.Reply(event.requestId(), jobId));
  }

  /** Fails a job that has only waited or repeated work for its timeout (F12). */
  void checkProgress(JobRun job) {
    int timeoutSeconds = job.state.getSetting(Settings.PROGRESS_TIMEOUT);
    if (context.getNowMillis() - job.lastProgressMillis >= timeoutSeconds * 1000L
        && job.state.findUnresolvedIntent() == null) {
      stopJob(
          job,
          ErrorCode.NO_PROGRESS,
          "No new task advanced within %s=%d in stages %s: %s"
              .formatted(
                  Settings.PROGRESS_TIMEOUT.name(),
                  timeoutSeconds,
                  job.getRuns().stream()
                      .filter(run -> run.active)
                      .map(run -> run.stage.getId())
                      .toList(),
                  describeStall(job)));
    }
  }

  private String describeStall(JobRun job) {
    if (context.workers.getConnectedWorkerCount() == 0) {
      return "no worker is registered. Start workers, and check that they can reach the coordinator.";
    }
    List<Integer> repairedStageIds = job.getRepairedStageIds();
    if (!repairedStageIds.isEmpty()) {
      return "the job only recomputed lost or damaged output of stages "
          + repairedStageIds
          + (job.lastError == null ? "" : ", and the last error was that " + job.lastError)
          + ". Replace the workers that the timeline names, or use checkpoint=always.";
    }
    return job.lastError != null
        ? "the last error was that " + job.lastError + ". Remove that cause, and run the job again."
        : "a task is blocked, or workers are lost before their batches end. Raise the timeout or shuffle.partitions.";
  }

  /** Ends a job with an error, or as soon as its intent is resolved (F30). */
  void stopJob(JobRun job, ErrorCode code, String message) {
    if (job.state.findUnresolvedIntent() != null
        && context.config.isEnabled(Protection.INTENT_RESOLUTION)) {
      if (job.state.findStopRequest() == null) {
        job.emitDecision(new LogRecord.StopRequested(job.getId(), code, message));
      }
      return;
    }
    String published =
        getCommits(job).stream()
            .map(commit -> commit.tableName() + " (snapshot " + commit.snapshotId() + ")")
            .collect(Collectors.joining(", "));
    job.lateWritesPossible = true;
    endJob(
        job,
        code == ErrorCode.CANCELLED ? JobState.CANCELLED : JobState.FAILED,
        code,
        published.isEmpty() ? message : message + " Tables already published: " + published + ".",
        List.of());
  }

  void completeJob(JobRun job) {
    List<DataFile> resultFiles =
        job.state.getStages().stream()
            .filter(stage -> stage.getPlan().output() instanceof StageOutput.Result)
            .flatMap(stage -> stage.getAttempt().getFiles().stream())
            .toList();
    endJob(job, JobState.SUCCEEDED, null, null, resultFiles);
  }

  private void endJob(
      JobRun job,
      JobState state,
      @Nullable ErrorCode code,
      @Nullable String message,
      List<DataFile> resultFiles) {
    job.getRuns().forEach(StageRun::discardRun);
    job.getRuns().forEach(run -> run.active = false);
    long nowMillis = context.getNowMillis();
    JobStatusFactory statusFactory = job.createStatusFactory();
    JobSubmission submission = job.state.getSubmission();
    EndedJob ended =
        new EndedJob(
            statusFactory.createStatus(state, code, message, nowMillis),
            nowMillis,
            submission.rootUri(),
            submission.attachment(),
            resultFiles,
            job.state.getStages().stream()
                .map(StageState::findTarget)
                .filter(Objects::nonNull)
                .toList(),
            getCommits(job));
    LogRecord.JobEnded record = new LogRecord.JobEnded(job.getId(), ended, job.lateWritesPossible);
    endingStatuses.put(job.getId(), statusFactory.createRunningStatus(nowMillis));
    context.jobs.remove(job.getId());
    job.emitDecision(record);
    job.channel.runWhenDurable(() -> endingStatuses.remove(job.getId()));
    job.channel.issueCommand(new Command.AnnounceJobEnd(ended));
    job.channel.multicastMessage(job.workers, new CoordinatorMessage.EndJob(job.getId()));
    cleanup.startCleanup(record, record.lateWritesPossible());
  }

  private static List<TableCommit> getCommits(JobRun job) {
    return job.state.getStages().stream()
        .map(StageState::findCommit)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the status to show of a job that has not ended durably, or null. */
  @Nullable JobStatus findRunningStatus(String jobId, long nowMillis) {
    JobRun job = context.jobs.get(jobId);
    return job == null
        ? endingStatuses.get(jobId)
        : job.createStatusFactory().createRunningStatus(nowMillis);
  }

  boolean isEnding(String jobId) {
    return endingStatuses.containsKey(jobId);
  }
}
