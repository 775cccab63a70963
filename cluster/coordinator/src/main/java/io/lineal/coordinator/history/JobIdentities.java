package io.lineal.coordinator.history;

import io.lineal.client.SubmissionKeys;
import io.lineal.core.Digests;
import io.lineal.core.table.CatalogUpdate;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.transaction.JobIdentity;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Describes jobs to the processes that find their transactions. */
public final class JobIdentities {
  private JobIdentities() {}

  public static JobIdentity identifyJob(JobSubmission job, String stateUri) {
    CatalogUpdate update = job.plan().catalogUpdate();
    return new JobIdentity(
        job.jobId(),
        digestKey(job.submissionKey()),
        JobAttachment.decodeText(job.attachment()).requestDigest(),
        stateUri,
        List.copyOf(job.listTransactionUris().values()),
        update == null ? List.of() : update.describeChanges());
  }

  /**
   * Returns null unless the user has chosen the key. Every reader of a table can see the digest.
   */
  public static @Nullable String digestKey(@Nullable String submissionKey) {
    String key = SubmissionKeys.findUserKey(submissionKey);
    return key == null ? null : Digests.computeDigest(key);
  }
}
