package io.lineal.coordinator.history;

import io.lineal.client.JobStatus;
import io.lineal.client.JobSummary;
import io.lineal.client.StageStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.DataFile;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Everything that the API says about one job; history stores it as it is.
 *
 * @param attachment an encoded {@link JobAttachment}
 */
public record JobRecord(JobStatus status, String attachment, List<DataFile> resultFiles) {
  private static final int MAX_DESCRIPTION_LENGTH = 120;

  /** Returns whether the log has only the job's outcome, so that history may have more. */
  public boolean isPartial() {
    return status.stages().isEmpty();
  }

  public boolean isOutcomeUndecodable() {
    return isPartial() && status.errorCode() == ErrorCode.OUTCOME_UNKNOWN;
  }

  public static JobSummary summarizeStatus(JobStatus status) {
    return new JobSummary(
        status.jobId(),
        status.state(),
        status.errorCode(),
        describeSql(status.sql()),
        status.submitTimeMillis(),
        status.wallSeconds(),
        status.stages().stream().mapToLong(StageStatus::taskCount).sum(),
        status.stages().stream().mapToLong(StageStatus::completedTaskCount).sum(),
        status.rollbackCount(),
        status.cpuSeconds(),
        status.metadata(),
        status.progress() == null ? null : status.progress().removeBatches());
  }

  private static String describeSql(String sql) {
    String text =
        sql.lines()
            .map(String::strip)
            .filter(line -> !line.isEmpty() && !line.startsWith("--"))
            .limit(MAX_DESCRIPTION_LENGTH)
            .collect(Collectors.joining(" "));
    return Texts.abbreviateText(text, MAX_DESCRIPTION_LENGTH);
  }
}
