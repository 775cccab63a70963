package io.lineal.scheduler;

import io.lineal.client.ClusterStatus;
import io.lineal.client.JobStatus;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.EndedJob;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.api.SchedulerConfig;
import java.util.List;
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
  public Scheduler(SchedulerConfig config) {}

  /** Applies a record of the log or of a snapshot, as a standby. */
  public void replayRecord(LogRecord record) {}

  /**
   * Starts to lead, after the whole log has been replayed.
   *
   * @param nowMillis Unix time that never decreases within this process
   */
  public void becomeLeader(long epoch, long nowMillis) {}

  public void handleEvent(Event event, long nowMillis) {}

  /** Returns the records emitted since the last call. */
  public List<LogRecord> takeLogRecords() {
    return List.of();
  }

  /** Returns the commands released since the last call. */
  public List<Command> takeCommands() {
    return List.of();
  }

  /**
   * Returns records whose replay is equivalent to that of all records replayed or emitted so far.
   */
  public List<LogRecord> createSnapshot() {
    return List.of();
  }

  /** Returns null for an unknown job. A terminal state is shown only once it is durable. */
  public @Nullable JobStatus findJobStatus(String jobId, long nowMillis) {
    return null;
  }

  /** Returns null unless the job's end is durable and the job is still retained. */
  public @Nullable EndedJob findEndedJob(String jobId) {
    return null;
  }

  public @Nullable String findJobIdByKey(String submissionKey) {
    return null;
  }

  /** Returns the running and the retained ended jobs. */
  public List<String> getJobIds() {
    return List.of();
  }

  public List<ClusterStatus.WorkerStatus> getWorkerStatuses() {
    return List.of();
  }

  /** Returns the slots of all registered workers. */
  public int getSlotCount() {
    return 0;
  }
}
