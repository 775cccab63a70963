package io.lineal.table;

import io.lineal.core.table.DataFile;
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
 */
public record CommitRequest(
    String jobId,
    TableTarget target,
    List<DataFile> entries,
    List<TableScan> inputs,
    Map<Integer, Long> stageAttemptIds) {

  /** Returns the files to add. */
  public List<DataFile> files() {
    return entries.stream().filter(entry -> !entry.isRemoval()).toList();
  }

  public List<DataFile> listRemovals() {
    return entries.stream().filter(DataFile::isRemoval).toList();
  }
}
