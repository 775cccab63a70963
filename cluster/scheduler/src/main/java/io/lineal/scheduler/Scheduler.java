package io.lineal.scheduler;

import io.lineal.client.ClusterStatus;
import io.lineal.client.JobStatus;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.EndedJob;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.leader.EventRouter;
import io.lineal.scheduler.policy.RetentionPolicy;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.JobTable;
import io.lineal.scheduler.status.JobStatusFactory;
import io.lineal.scheduler.status.StageActivity;
import io.lineal.scheduler.workers.RegisteredWorker;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state machine for all jobs of a cluster. It has no I/O, clock or thread, and is not
 * thread-safe.
 *
 * <p>A standby passes each record of the log to {@link #replayRecord}. After {@link #becomeLeader},
 * the caller loops: it passes events to {@link #handleEvent}, carries out {@link #takeCommands},
 * and appends {@link #takeLogRecords} to the log, which it confirms with {@link Event.LogDurable}.
 * A fenced leader discards the instance.
 */
public final class Scheduler {
  private final SchedulerConfig config;
  private final ToLongFunction<JobSubmission> planSizer;
  private final JobTable jobTable = new JobTable();
  private ToLongFunction<String> coordinatorCpu = _ -> 0;
  private @Nullable EventRouter leader;

  /** Creates a scheduler for which plans take none of the workers' memory. */
  private Set<String> heldJobIds = Set.of();

  public Scheduler(SchedulerConfig config) {
    this(config, _ -> 0);
  }

  /** {@code planSizer} returns the bytes that a job's plan takes on a worker. */
  public Scheduler(SchedulerConfig config, ToLongFunction<JobSubmission> planSizer) {
    this.planSizer = planSizer;
    this.config = config;
  }

  /**
   * Sets the source of the CPU nanoseconds that this term's coordinator has spent on a running job,
   * by its id. It is first called when the job is added, and its values are only reported. Must
   * precede {@link #becomeLeader}.
   */
  public void setCoordinatorCpu(ToLongFunction<String> nanosByJobId) {
    checkStandby();
    coordinatorCpu = nanosByJobId;
  }

  /**
   * Keeps resumed jobs from committing and from succeeding until {@link Event.JobReleased}. Must
   * precede {@link #becomeLeader}.
   */
  public void holdJobs(Set<String> jobIds) {
    checkStandby();
    heldJobIds = jobIds;
  }

  /** Applies a record of the log or of a snapshot, as a standby. */
  public void replayRecord(LogRecord record) {
    checkStandby();
    jobTable.applyRecord(record);
    if (record instanceof LogRecord.BatchAccepted) {
      // The margin leaves the decision to a leader with the same heap.
      LogRecord oversized = jobTable.findOversizedJob((long) (1.25 * config.maxJobStateBytes()));
      if (oversized != null) {
        jobTable.applyRecord(oversized);
      }
    }
  }

  /**
   * Starts to lead, after the whole log has been replayed.
   *
   * @param nowMillis Unix time that never decreases within this process
   */
  public void becomeLeader(long epoch, long nowMillis) {
    checkStandby();
    leader =
        new EventRouter(config, planSizer, coordinatorCpu, jobTable, heldJobIds, epoch, nowMillis);
  }

  public void handleEvent(Event event, long nowMillis) {
    getLeader().handleEvent(event, nowMillis);
  }

  /** Returns the records emitted since the last call. */
  public List<LogRecord> takeLogRecords() {
    return getLeader().takeLogRecords();
  }

  /** Returns the commands released since the last call. */
  public List<Command> takeCommands() {
    return getLeader().takeCommands();
  }

  /**
   * Returns records whose replay is equivalent to that of all records replayed or emitted so far.
   */
  public List<LogRecord> createSnapshot() {
    return jobTable.createSnapshot();
  }

  /** Returns null for an unknown job. A terminal state is shown only once it is durable. */
  public @Nullable JobStatus findJobStatus(String jobId, long nowMillis) {
    EndedJob ended = findEndedJob(jobId);
    if (ended != null) {
      return ended.status();
    }
    if (leader != null) {
      return leader.findRunningStatus(jobId, nowMillis);
    }
    DurableJob job = jobTable.findRunningJob(jobId);
    return job == null
        ? null
        : new JobStatusFactory(job, job.getLoggedCpuNanos(), _ -> StageActivity.NONE)
            .createRunningStatus(null, nowMillis);
  }

  /** Returns null unless the job's end is durable, and the job is retained and not archived. */
  public @Nullable EndedJob findEndedJob(String jobId) {
    LogRecord.JobEnded record = findUnarchivedJob(jobId);
    return record == null || (leader != null && leader.isEnding(jobId)) ? null : record.job();
  }

  /** Returns the attachment of a running or retained job, or null. */
  public @Nullable String findAttachment(String jobId) {
    DurableJob job = jobTable.findRunningJob(jobId);
    if (job != null) {
      return job.getSubmission().attachment();
    }
    LogRecord.JobEnded ended = findUnarchivedJob(jobId);
    return ended == null ? null : ended.job().attachment();
  }

  /** The job may not be durable yet: only a {@link Command.Reply} acknowledges a submission. */
  public @Nullable String findJobIdByKey(String submissionKey) {
    return jobTable.findJobIdByKey(submissionKey);
  }

  public List<String> listEndedJobIds(String submissionKey) {
    return jobTable.getEndedJobs().stream()
        .filter(ended -> submissionKey.equals(ended.job().status().submissionKey()))
        .map(LogRecord::jobId)
        .toList();
  }

  /** Returns the running jobs, and the retained ended jobs that are not archived. */
  public List<String> getJobIds() {
    return Stream.concat(
            jobTable.getRunningJobs().stream().map(DurableJob::getId),
            jobTable.getEndedJobs().stream().map(LogRecord::jobId))
        .filter(jobId -> !jobTable.isArchived(jobId))
        .toList();
  }

  /** Returns what cleanup needs of every retained ended job, archived or not. */
  public List<EndedJob> getEndedJobs() {
    return jobTable.getEndedJobs().stream().map(LogRecord.JobEnded::job).toList();
  }

  /** Returns the encoded size of {@link #getEndedJobs}, as the leader. */
  public long getEndedJobBytes() {
    return getLeader().getEndedJobBytes();
  }

  public boolean hasRunningJob() {
    return !jobTable.getRunningJobs().isEmpty();
  }

  public List<JobSubmission> getRunningSubmissions() {
    return jobTable.getRunningJobs().stream().map(DurableJob::getSubmission).toList();
  }

  /**
   * Returns the records that give up the nondeterministic checkpoints that a full store may lose.
   */
  public List<LogRecord> createRevocations() {
    return jobTable.getRunningJobs().stream()
        .flatMap(job -> RetentionPolicy.createRevocations(job).stream())
        .toList();
  }

  /** Returns the deletions that are safe once each later leader logs {@link #createRevocations}. */
  public List<Command.DeleteCheckpoints> listRevokedDeletions() {
    return getLeader().listRevokedDeletions();
  }

  public List<ClusterStatus.WorkerStatus> getWorkerStatuses() {
    return leader == null ? List.of() : leader.getWorkers().createStatuses();
  }

  public List<ClusterStatus.LostWorker> getLostWorkers() {
    return getLeader().getWorkers().getLostWorkers();
  }

  public OptionalLong findLeastWorkerHeapBytes() {
    return getLeader().getWorkers().getWorkers().stream()
        .filter(worker -> !worker.hasCondition(RegisteredWorker.Condition.DISCONNECTED))
        .mapToLong(worker -> worker.memoryBytes)
        .min();
  }

  /** Returns the slots of all connected workers. */
  public int getSlotCount() {
    return leader == null ? 0 : leader.getWorkers().getSlotCount();
  }

  private LogRecord.@Nullable JobEnded findUnarchivedJob(String jobId) {
    return jobTable.isArchived(jobId) ? null : jobTable.findEndedJob(jobId);
  }

  private EventRouter getLeader() {
    if (leader == null) {
      throw new IllegalStateException("The scheduler is a standby; call becomeLeader first");
    }
    return leader;
  }

  private void checkStandby() {
    if (leader != null) {
      throw new IllegalStateException("The scheduler is already the leader");
    }
  }
}
