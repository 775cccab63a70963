package io.lineal.coordinator.log;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.history.JobAttachment;
import io.lineal.core.file.DataFile;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.table.OutputFiles;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.storage.Uris;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Lets the pending jobs of a moved state directory find their checkpoints, jars and results. */
public final class MovedState {
  private final String stateUri;
  private final Map<String, String> oldRootUrisByJobId = new HashMap<>();

  public MovedState(String stateUri) {
    this.stateUri = stateUri;
  }

  /** Gets the records in the order of the log. */
  public LogRecord relocateRecord(LogRecord record) {
    String oldRootUri = oldRootUrisByJobId.get(record.jobId());
    return switch (record) {
      case LogRecord.JobSubmitted(_, JobSubmission job)
          when !job.rootUri().equals(stateUri) && isRootMoved(job) ->
          relocateJob(job);
      case LogRecord.BatchAccepted accepted when oldRootUri != null ->
          relocateResults(accepted, oldRootUri);
      case LogRecord.PlanRevised revised when oldRootUri != null && revised.attachment() != null ->
          new LogRecord.PlanRevised(
              revised.jobId(),
              revised.checkedStageId(),
              revised.measuredSizes(),
              revised.revision(),
              relocateAttachment(Objects.requireNonNull(revised.attachment())));
      default -> record;
    };
  }

  private LogRecord relocateResults(LogRecord.BatchAccepted accepted, String oldRootUri) {
    WorkerMessage.BatchSucceeded report = accepted.report();
    List<DataFile> resultFiles =
        report.files().resultFiles().stream()
            .map(
                file ->
                    new DataFile(
                        relocateUri(file.uri(), oldRootUri),
                        file.size(),
                        file.rowCount(),
                        file.checksum(),
                        file.partitionValues(),
                        file.metrics()))
            .toList();
    return new LogRecord.BatchAccepted(
        accepted.jobId(),
        new WorkerMessage.BatchSucceeded(
            report.batch(),
            report.results(),
            new OutputFiles(
                resultFiles, report.files().manifests(), report.files().removedFileKeys()),
            report.partitionSizes(),
            report.metrics()),
        accepted.workerId(),
        accepted.timeMillis());
  }

  /** A batch that ran during the move can have written its file at the old path again. */
  private String relocateUri(String uri, String oldRootUri) {
    return uri.startsWith(oldRootUri + "/") && Files.notExists(Uris.convertToPath(uri))
        ? stateUri + uri.substring(oldRootUri.length())
        : uri;
  }

  private LogRecord relocateJob(JobSubmission job) {
    String jobId = job.jobId();
    oldRootUrisByJobId.put(jobId, job.rootUri());
    List<String> jarUris =
        job.plan().jarUris().stream().map(uri -> relocateUri(uri, job.rootUri())).toList();

    return new LogRecord.JobSubmitted(
        jobId,
        new JobSubmission(
            jobId,
            job.submissionKey(),
            job.plan().withJarUris(jarUris),
            stateUri,
            job.submitTimeMillis(),
            relocateAttachment(job.attachment()),
            job.metadata(),
            job.request()));
  }

  private String relocateAttachment(String text) {
    return JobAttachment.decodeText(text).withStateUri(stateUri).encodeText();
  }

  /** Returns whether the job's root was a local state directory, and has no log now. */
  private static boolean isRootMoved(JobSubmission job) {
    try {
      return Uris.isLocal(job.rootUri())
          && job.rootUri().equals(JobAttachment.decodeText(job.attachment()).stateUri())
          && Files.notExists(Uris.convertToPath(new StateLayout(job.rootUri()).getLogDirectory()));
    } catch (UncheckedIOException _) {
      // An undecodable attachment must not stop the replay of other jobs.
      return false;
    }
  }
}
