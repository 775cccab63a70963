package io.lineal.scheduler.api;

import io.lineal.core.plan.JobPlan;
import io.lineal.core.table.JobLayout;
import org.jspecify.annotations.Nullable;

/**
 * A planned job. Logging it logs the ownership of all of its directories, see {@link JobLayout}.
 *
 * @param jobId unique across all clusters
 * @param submissionKey a second submission with this key attaches to the first job
 * @param rootUri the store directory for checkpoints, results and split manifests
 * @param attachment text that the scheduler keeps with the job and does not read
 */
public record JobSubmission(
    String jobId,
    @Nullable String submissionKey,
    JobPlan plan,
    String rootUri,
    long submitTimeMillis,
    String attachment) {
  public JobSubmission withPlan(JobPlan newPlan) {
    return new JobSubmission(jobId, submissionKey, newPlan, rootUri, submitTimeMillis, attachment);
  }
}
