package io.lineal.table;

import io.lineal.core.table.DataFile;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import java.util.List;
import java.util.Map;

/**
 * The staged output of one table.
 *
 * @param entries the files and removals that the accepted batches have reported
 * @param inputs the job's scans, for the consistency record
 * @param stageAttemptIds the STAGE_ATTEMPT_ID of each nondeterministic ancestor, by stage id
 * @param earlierCommits the job's logged commits, to any table
 * @param isResumed whether a leader has taken the job over, so that its log may be a restored one
 */
public record CommitRequest(
    String jobId,
    TableTarget target,
    List<DataFile> entries,
    List<TableScan> inputs,
    Map<Integer, Long> stageAttemptIds,
    List<TableCommit> earlierCommits,
    boolean isResumed) {

  /** Describes a commit of a job that no leader has taken over. */
  public CommitRequest(
      String jobId,
      TableTarget target,
      List<DataFile> entries,
      List<TableScan> inputs,
      Map<Integer, Long> stageAttemptIds,
      List<TableCommit> earlierCommits) {
    this(jobId, target, entries, inputs, stageAttemptIds, earlierCommits, false);
  }

  /** Describes the first commit of a job. */
  public CommitRequest(
      String jobId,
      TableTarget target,
      List<DataFile> entries,
      List<TableScan> inputs,
      Map<Integer, Long> stageAttemptIds) {
    this(jobId, target, entries, inputs, stageAttemptIds, List.of());
  }

  List<TableCommit> listEarlierCommitsToTarget() {
    return earlierCommits.stream().filter(commit -> commit.isTo(target)).toList();
  }

  /** Returns the files to add. */
  public List<DataFile> files() {
    return entries.stream().filter(entry -> !entry.isRemoval()).toList();
  }

  public List<DataFile> listRemovals() {
    return entries.stream().filter(DataFile::isRemoval).toList();
  }
}
