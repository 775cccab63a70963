package io.lineal.scheduler.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.lineal.client.JobStatus;
import io.lineal.core.file.DataFile;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import java.util.List;
import java.util.Objects;

/**
 * What is kept of a job after its end.
 *
 * @param resultFiles the rows of the job's query, in order; empty unless the job succeeded
 * @param targets every table that the job may have written to
 * @param commits those that the log has
 * @param transactionUris empty if a release up to 0.3.0 has made or prepared commits of the job
 */
@JsonIgnoreProperties("undecided_commit")
public record EndedJob(
    JobStatus status,
    long endTimeMillis,
    String rootUri,
    String attachment,
    List<DataFile> resultFiles,
    List<TableTarget> targets,
    List<TableCommit> commits,
    List<String> transactionUris) {
  public EndedJob {
    transactionUris = Objects.requireNonNullElse(transactionUris, List.of());
  }

  /** Returns what cleanup needs: no text, report or key, and only the first result file. */
  public EndedJob removeDetails() {
    return new EndedJob(
        new JobStatus(
            status.jobId(),
            status.state(),
            status.errorCode(),
            null,
            "",
            null,
            status.submitTimeMillis(),
            status.wallSeconds(),
            status.cpuSeconds(),
            status.rollbackCount(),
            List.of(),
            List.of(),
            status.outputs(),
            status.malformedRowCounts(),
            null,
            status.metadata().removeDetails(),
            null,
            null,
            false),
        endTimeMillis,
        rootUri,
        "",
        resultFiles.stream().limit(1).toList(),
        targets.stream()
            .map(target -> target.withClearedPartitions(List.of()))
            .map(target -> target.withLayout(target.layout().removeExportOptions(false)))
            .toList(),
        commits,
        transactionUris);
  }
}
