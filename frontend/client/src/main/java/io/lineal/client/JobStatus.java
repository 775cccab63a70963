package io.lineal.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.Field;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a running job, or the report of a finished one.
 *
 * @param wallSeconds from submit until the end, or until now
 * @param cpuSeconds of all processes, discarded work included
 * @param outputs the tables published so far, also by a job that then failed
 * @param malformedRowCounts by table, for those read with the mode PERMISSIVE or DROPMALFORMED
 * @param resultSchema the columns of the job's query, or null if it has none
 * @param progress null once the job has ended
 * @param attached in the reply to a submit: its key belongs to an earlier job, which this describes
 */
public record JobStatus(
    String jobId,
    JobState state,
    @Nullable ErrorCode errorCode,
    @Nullable String errorMessage,
    String sql,
    @Nullable String submissionKey,
    long submitTimeMillis,
    double wallSeconds,
    double cpuSeconds,
    int rollbackCount,
    List<StageStatus> stages,
    List<TimelineEvent> timeline,
    List<Output> outputs,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Long> malformedRowCounts,
    @Nullable List<Field> resultSchema,
    JobMetadata metadata,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ErrorPosition errorPosition,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable JobProgress progress,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean attached) {
  /** Another server's JSON object must not pass as a status. */
  public JobStatus {
    Objects.requireNonNull(state, "state is required");
    malformedRowCounts = Objects.requireNonNullElse(malformedRowCounts, Map.of());
    metadata = Objects.requireNonNullElse(metadata, JobMetadata.NONE);
  }

  /** Describes a job of which only the outcome is known. */
  public JobStatus(
      String jobId,
      JobState state,
      @Nullable ErrorCode errorCode,
      @Nullable String errorMessage,
      String sql,
      @Nullable String submissionKey,
      long submitTimeMillis,
      double wallSeconds,
      double cpuSeconds,
      int rollbackCount,
      List<StageStatus> stages,
      List<TimelineEvent> timeline,
      List<Output> outputs,
      Map<String, Long> malformedRowCounts,
      @Nullable List<Field> resultSchema,
      boolean attached) {
    this(
        jobId,
        state,
        errorCode,
        errorMessage,
        sql,
        submissionKey,
        submitTimeMillis,
        wallSeconds,
        cpuSeconds,
        rollbackCount,
        stages,
        timeline,
        outputs,
        malformedRowCounts,
        resultSchema,
        JobMetadata.NONE,
        null,
        null,
        attached);
  }

  /**
   * One commit to a table.
   *
   * @param created whether the table did not exist before it
   * @param ignoredProperties as KEY=VALUE, the table's write properties that the write could not
   *     apply
   * @param change null if the commit writes rows, or if an earlier release made it
   */
  public record Output(
      String table,
      String location,
      long snapshotId,
      long rowCount,
      boolean created,
      List<String> ignoredProperties,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Change change) {
    public enum Change {
      ALTERED,
      DROPPED
    }

    public Output {
      ignoredProperties = Objects.requireNonNullElse(ignoredProperties, List.of());
    }

    public static Output describeCommit(TableTarget target, TableCommit commit) {
      Change change = null;
      if (target.change() != null && target.change().dropsTable()) {
        change = Change.DROPPED;
      } else if (target.mode() == TableTarget.WriteMode.ALTER) {
        change = Change.ALTERED;
      }
      return new Output(
          target.name(),
          target.location(),
          commit.snapshotId(),
          commit.rowCount(),
          commit.createsTable(),
          target.layout().ignoredProperties(),
          change);
    }
  }

  /** Returns whether the job is known to have published nothing, so that its key may run again. */
  public boolean releasesKey() {
    return SubmissionKeys.findUserKey(submissionKey) != null
        && (state == JobState.FAILED || state == JobState.CANCELLED)
        && outputs.isEmpty()
        && !String.valueOf(errorMessage).contains(CatalogChange.APPLIED_NOTICE)
        && errorCode != ErrorCode.OUTCOME_UNKNOWN
        // The blocked transaction can be that of another job.
        && (errorCode != ErrorCode.TRANSACTION_BLOCKED
            || String.valueOf(errorMessage).contains(TableCommit.ABORT_NOTICE));
  }

  public JobStatus markAttached() {
    return withAttached(true);
  }

  public JobStatus withAttached(boolean isAttached) {
    return new JobStatus(
        jobId,
        state,
        errorCode,
        errorMessage,
        sql,
        submissionKey,
        submitTimeMillis,
        wallSeconds,
        cpuSeconds,
        rollbackCount,
        stages,
        timeline,
        outputs,
        malformedRowCounts,
        resultSchema,
        metadata,
        errorPosition,
        progress,
        isAttached);
  }
}
