package io.lineal.transaction;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a process without a job's log needs to know about the job.
 *
 * @param keyDigest of the submission key; null if the user gave none
 * @param requestDigest of the script, its tables and its options
 * @param stateUri the state directory of the cluster or standalone run that owns the job
 * @param transactionUris the directory of each commit group's transaction, in commit order
 * @param catalogChanges describes the changes of names, views and namespaces after the last commit
 */
public record JobIdentity(
    String jobId,
    @Nullable String keyDigest,
    String requestDigest,
    String stateUri,
    List<String> transactionUris,
    List<String> catalogChanges) {
  /** Identifies a job that changes only tables. */
  public JobIdentity(
      String jobId,
      @Nullable String keyDigest,
      String requestDigest,
      String stateUri,
      List<String> transactionUris) {
    this(jobId, keyDigest, requestDigest, stateUri, transactionUris, List.of());
  }
}
