package io.lineal.coordinator.term;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.lineal.client.JobStatus;
import io.lineal.client.TimelineEvent;
import io.lineal.coordinator.history.Redaction;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.WorkerMessage;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.api.LogRecord;
import java.lang.System.Logger.Level;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Log lines that start with the job, stage and attempt that they are about. */
public final class JobLogger {
  private static final System.Logger LOG = System.getLogger(JobLogger.class.getName());

  /** Outlasts a job for as long as its batches can still report. */
  private static final Cache<String, Boolean> REDACTED_JOB_IDS =
      CacheBuilder.newBuilder().maximumSize(100_000).build();

  private JobLogger() {}

  public static void registerJob(JobSubmission job) {
    if (job.metadata().redacted()) {
      REDACTED_JOB_IDS.put(job.jobId(), true);
    }
  }

  private static @Nullable String redactMessage(String jobId, @Nullable String message) {
    return REDACTED_JOB_IDS.getIfPresent(jobId) == null ? message : Redaction.REPLACEMENT;
  }

  public static void logRecord(LogRecord record) {
    if (record instanceof LogRecord.BatchAccepted || !LOG.isLoggable(Level.INFO)) {
      return;
    }
    String text =
        switch (record) {
          case LogRecord.JobSubmitted submitted ->
              "submitted with " + submitted.submission().plan().stages().size() + " stages";
          case LogRecord.AttemptStarted started ->
              "stage=" + started.stageId() + " attempt=" + started.attempt() + " started";
          case LogRecord.TimelineExtended extended ->
              describeEvent(record.jobId(), extended.event());
          case LogRecord.JobEnded ended -> describeEnd(ended.job().status());
          default -> null;
        };
    if (text != null) {
      logLine(Level.INFO, record.jobId(), text);
    }
  }

  public static void logBatchFailure(WorkerMessage.BatchFailed failure) {
    BatchId batch = failure.batch();
    logLine(
        failure.code() == ErrorCode.CANCELLED ? Level.DEBUG : Level.INFO,
        batch.stage().jobId(),
        "stage=%d attempt=%d execution=%s tasks=%d..%d failed with %s: %s"
            .formatted(
                batch.stage().stageId(),
                batch.stage().attempt(),
                batch.executionId(),
                batch.tasks().start(),
                batch.tasks().end() - 1,
                failure.code(),
                redactMessage(batch.stage().jobId(), failure.message())));
  }

  public static void logFailure(String jobId, String action, Throwable failure) {
    if (Thread.currentThread().isInterrupted()) {
      logLine(Level.DEBUG, jobId, action + " was interrupted by the end of the term");
    } else if (failure instanceof LinealException) {
      logLine(
          Level.WARNING, jobId, action + " failed: " + redactMessage(jobId, failure.getMessage()));
    } else {
      LOG.log(Level.ERROR, "job=" + jobId + " " + action + " failed", failure);
    }
  }

  /** Error messages quote users' values, which must not be able to forge a line. */
  private static void logLine(Level level, String jobId, String text) {
    LOG.log(level, () -> "job=" + jobId + " " + text.replaceAll("\\p{Cntrl}", " "));
  }

  private static String describeEvent(String jobId, TimelineEvent event) {
    String stage = event.stageId() == null ? "" : "stage=" + event.stageId() + " ";
    return stage + event.kind() + ": " + redactMessage(jobId, event.message());
  }

  private static String describeEnd(JobStatus status) {
    String cause =
        status.errorCode() == null
            ? ""
            : ", "
                + status.errorCode()
                + ": "
                + redactMessage(status.jobId(), status.errorMessage());
    return String.format(
        Locale.ROOT, "%s after %.3f s%s", status.state(), status.wallSeconds(), cause);
  }
}
