package io.lineal.table.write;

import io.lineal.core.table.OutputFiles;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import java.util.List;
import java.util.Map;

/**
 * The staged output of one table.
 *
 * @param files the manifests and removals that the accepted batches have reported
 * @param inputs the job's scans, for the consistency record
 * @param stageAttemptIds the STAGE_ATTEMPT_ID of each nondeterministic ancestor, by stage id
 * @param earlierCommits the job's logged commits, to any table
 * @param isForced whether an operator accepts that rows which the job has read have changed
 * @param refutedSpeculation see {@link io.lineal.table.commit.RefutedSpeculations}
 */
public record CommitRequest(
    String jobId,
    TableTarget target,
    OutputFiles files,
    List<TableScan> inputs,
    Map<Integer, Long> stageAttemptIds,
    List<TableCommit> earlierCommits,
    boolean isForced,
    boolean refutedSpeculation) {

  /** Describes a commit that is not forced. */
  public CommitRequest(
      String jobId,
      TableTarget target,
      OutputFiles files,
      List<TableScan> inputs,
      Map<Integer, Long> stageAttemptIds,
      List<TableCommit> earlierCommits) {
    this(jobId, target, files, inputs, stageAttemptIds, earlierCommits, false, false);
  }

  /** Describes the first commit of a job. */
  public CommitRequest(
      String jobId,
      TableTarget target,
      OutputFiles files,
      List<TableScan> inputs,
      Map<Integer, Long> stageAttemptIds) {
    this(jobId, target, files, inputs, stageAttemptIds, List.of());
  }

  public static CommitRequest describeUpdate(
      String jobId,
      TableUpdate update,
      List<TableScan> inputs,
      List<TableCommit> earlierCommits,
      boolean isForced) {
    TableUpdate.DataChange change =
        update instanceof TableUpdate.DataChange data
            ? data
            : new TableUpdate.DataChange(update.target(), OutputFiles.NONE, Map.of());
    return new CommitRequest(
        jobId,
        change.target(),
        change.files(),
        inputs,
        change.stageAttemptIds(),
        earlierCommits,
        isForced,
        change.refutedSpeculation());
  }

  public List<TableCommit> listEarlierCommitsToTarget() {
    return earlierCommits.stream().filter(commit -> commit.isTo(target)).toList();
  }
}
