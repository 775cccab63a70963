package io.lineal.scheduler.api;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.plan.RevisionRequest;
import io.lineal.core.table.CommitIntent;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.core.task.ExecutionId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An effect for the coordinator to carry out at once. The scheduler releases a command only when
 * the log records that justify it are durable.
 */
public sealed interface Command {
  /**
   * Sends a message to each connection that is still open, in the order of the commands. A large
   * message (StartJob, UpdateSegments) is the same instance in every command that sends it, so its
   * encoding can be cached by identity.
   */
  record SendMessage(List<Long> connectionIds, CoordinatorMessage message) implements Command {}

  /** The worker must register again. No ConnectionClosed event is required. */
  record CloseConnection(long connectionId) implements Command {}

  /**
   * Acknowledges a request.
   *
   * @param jobId the job with the submission key, if one existed; null if no job has the id to
   *     cancel
   */
  record Reply(long requestId, @Nullable String jobId) implements Command {}

  /**
   * Checks that the leader has the volumes of a job, which tells an outage from a misconfigured
   * worker. Answered by {@link Event.VolumesChecked} or {@link Event.PrepareFailed}.
   */
  record CheckVolumes(JobSubmission job, long requestId) implements Command {}

  /**
   * Runs the transaction of one commit group. A STOP may be issued while a COMMIT still runs.
   *
   * @param transactionUris the directories of all the job's transactions, of which this is {@code
   *     index}
   * @param updates empty if the log has not started this commit, or its plan is discarded
   * @param isResumed whether the job comes from an earlier leader, and so maybe from a restored log
   * @param isInherited whether an earlier leader has started this commit, and may still run it
   * @param blockedMillis the time since any leader first found this commit blocked, or 0
   */
  record RunTransaction(
      JobSubmission job,
      long requestId,
      Goal goal,
      List<String> transactionUris,
      int index,
      List<TableUpdate> updates,
      List<TableCommit> earlierCommits,
      boolean isResumed,
      boolean isInherited,
      long blockedMillis)
      implements Command {
    public enum Goal {
      COMMIT,
      /** Aborts the transaction if it is undecided, and otherwise finishes it. */
      STOP
    }

    public String getUri() {
      return transactionUris.get(index);
    }
  }

  /**
   * Plans a job again, and changes nothing. Answered by {@link Event.RevisionPlanned} or {@link
   * Event.RevisionFailed}.
   */
  record RevisePlan(JobSubmission job, long requestId, RevisionRequest request)
      implements Command {}

  /** Resolves the intent that a release up to 0.3.0 has logged. Answered like a transaction. */
  record PublishIntent(JobSubmission job, long requestId, TableTarget target, CommitIntent intent)
      implements Command {}

  /** Applies the catalog update of the job's plan, all of whose tables are published. */
  record UpdateCatalog(JobSubmission job, long requestId, List<TableCommit> commits)
      implements Command {}

  /**
   * Deletes the objects of a running job's checkpoints. It has no answer: the leader repeats it
   * while the store is full, and the job's cleanup deletes whatever is left.
   */
  record DeleteCheckpoints(JobSubmission job, List<ExecutionId> executionIds) implements Command {}

  /** The job's end is durable. A new leader repeats this for all jobs that are not archived. */
  record AnnounceJobEnd(EndedJob job) implements Command {}

  /** Makes the job's report and its submission key durable outside the log, unless they are. */
  record WriteHistory(EndedJob job) implements Command {}

  /**
   * Deletes the job's checkpoint directory and the table files that no commit names. It is repeated
   * for as long as a paused process may write more.
   *
   * @param deleteResult whether to delete the result directory too
   * @param urgent whether files are likely to be left, so that the pass must not wait for the
   *     repeated passes of other jobs
   */
  record CleanJob(EndedJob job, boolean deleteResult, boolean urgent) implements Command {}
}
