package io.lineal.coordinator.leader;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.history.JobAttachment;
import io.lineal.core.plan.StageOutput;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.storage.Uris;
import java.io.UncheckedIOException;
import java.nio.file.Files;

/** Lets the pending jobs of a moved state directory find their checkpoints in it. */
final class MovedState {
  private MovedState() {}

  /** A job with a query stays as it is, because the log may name its result files by their URIs. */
  static LogRecord relocateRecord(LogRecord record, String stateUri) {
    if (!(record instanceof LogRecord.JobSubmitted(String jobId, JobSubmission job))
        || job.rootUri().equals(stateUri)
        || job.plan().stages().stream()
            .anyMatch(stage -> stage.output() instanceof StageOutput.Result)
        || !isRootMoved(job)) {
      return record;
    }
    JobAttachment attachment = JobAttachment.decodeText(job.attachment());
    return new LogRecord.JobSubmitted(
        jobId,
        new JobSubmission(
            jobId,
            job.submissionKey(),
            job.plan(),
            stateUri,
            job.submitTimeMillis(),
            new JobAttachment(
                    attachment.requestDigest(),
                    attachment.stagePlans(),
                    stateUri,
                    attachment.volumes(),
                    attachment.submitId(),
                    attachment.literalNames(),
                    attachment.viewChanges())
                .encodeText(),
            job.metadata()));
  }

  /** Returns whether the job's root was a local state directory, and has no log now. */
  private static boolean isRootMoved(JobSubmission job) {
    try {
      return job.rootUri().startsWith(Uris.FILE_PREFIX)
          && job.rootUri().equals(JobAttachment.decodeText(job.attachment()).stateUri())
          && Files.notExists(Uris.convertToPath(new StateLayout(job.rootUri()).getLogDirectory()));
    } catch (UncheckedIOException _) {
      // An undecodable attachment must not stop the replay of other jobs.
      return false;
    }
  }
}
