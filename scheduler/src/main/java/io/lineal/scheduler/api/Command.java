package io.lineal.scheduler.api;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.table.CommitIntent;
import io.lineal.core.table.DataFile;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An effect for the coordinator to carry out at once. The scheduler releases a command only when
 * the log records that justify it are durable.
 */
public sealed interface Command {
  /**
   * Sends a message to each connection that is still open, in the order of the commands. A large
   * message (StartJob, a complete UpdateSegments) is the same instance in every command that sends
   * it, so its encoding can be cached by identity.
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
   * Writes the files by which workers recognize the file systems of the job's tables.
   *
   * @param checksOnly whether they were written before; a second write could go to a mount point
   */
  record WriteMountProbes(JobSubmission job, long requestId, boolean checksOnly)
      implements Command {}

  /**
   * Writes the manifests of the output of stage {@code stageId}, and publishes nothing.
   *
   * @param stageAttemptIds the STAGE_ATTEMPT_ID of each nondeterministic ancestor, by stage id
   * @param laterCommits the other commits of a group that this one starts. The preparation fails if
   *     one of them would.
   */
  record PrepareCommit(
      JobSubmission job,
      long requestId,
      int stageId,
      TableTarget target,
      List<DataFile> files,
      Map<Integer, Long> stageAttemptIds,
      List<TableCommit> earlierCommits,
      List<PrepareCommit> laterCommits)
      implements Command {}

  /** Looks in {@code target} for a commit of the job that follows {@code loggedCommits}. */
  record FindCommit(
      JobSubmission job, long requestId, TableTarget target, List<TableCommit> loggedCommits)
      implements Command {}

  /** Makes a logged intent, or finds out that it has been made or never can be. */
  record PublishCommit(JobSubmission job, long requestId, CommitIntent intent) implements Command {}

  /** Applies the catalog update of the job's plan, all of whose tables are published. */
  record UpdateCatalog(JobSubmission job, long requestId, List<TableCommit> commits)
      implements Command {}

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
