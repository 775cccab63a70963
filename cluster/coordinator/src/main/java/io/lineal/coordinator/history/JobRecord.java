package io.lineal.coordinator.history;

import io.lineal.client.JobStatus;
import io.lineal.client.JobSummary;
import io.lineal.client.StageStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.file.DataFile;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Everything that the API says about one job; history stores it as it is.
 *
 * @param attachment an encoded {@link JobAttachment}
 * @param transactionUris those of an ended job, whose records a redaction rewrites
 */
public record JobRecord(
    JobStatus status, String attachment, List<DataFile> resultFiles, List<String> transactionUris) {
  private static final int MAX_DESCRIPTION_LENGTH = 120;
  private static final int MAX_SCANNED_LENGTH = 8192;
  private static final Pattern COMMENT_OR_STRING =
      Pattern.compile("(?s)'[^']*+'|--[^\\n\\r]*+|/\\*.*?(?:\\*/|\\z)");
  private static final Pattern PARAMETER = Pattern.compile("\\$\\{(\\w++)}");

  /** Releases up to 0.3.0 had no transactions. */
  public JobRecord {
    transactionUris = Objects.requireNonNullElse(transactionUris, List.of());
  }

  public JobRecord(JobStatus status, String attachment, List<DataFile> resultFiles) {
    this(status, attachment, resultFiles, List.of());
  }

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
        describeSql(status.sql(), status.metadata().parameters()),
        status.submitTimeMillis(),
        status.wallSeconds(),
        status.stages().stream().mapToLong(StageStatus::taskCount).sum(),
        status.stages().stream().mapToLong(StageStatus::completedTaskCount).sum(),
        status.rollbackCount(),
        status.cpuSeconds(),
        status.metadata(),
        status.progress() == null ? null : status.progress().removeBatches());
  }

  /**
   * Returns the start of the script on one line, without comments and with the values of its
   * parameters.
   */
  private static String describeSql(String sql, Map<String, String> parameters) {
    String code =
        COMMENT_OR_STRING
            .matcher(sql.substring(0, Math.min(sql.length(), MAX_SCANNED_LENGTH)))
            .replaceAll(match -> match.group().startsWith("'") ? "$0" : " ");
    String text =
        PARAMETER
            .matcher(code)
            .replaceAll(
                match ->
                    Matcher.quoteReplacement(
                        parameters.getOrDefault(match.group(1), match.group())));
    return Texts.abbreviateText(text.strip().replaceAll("\\s+", " "), MAX_DESCRIPTION_LENGTH);
  }
}
