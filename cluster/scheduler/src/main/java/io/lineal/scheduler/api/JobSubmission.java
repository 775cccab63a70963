package io.lineal.scheduler.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.lineal.client.JobMetadata;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableTarget;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A planned job. Logging it logs the ownership of all of its directories, see {@link JobLayout}.
 *
 * @param jobId unique across all clusters
 * @param submissionKey a second submission with this key attaches to the first job
 * @param rootUri the store directory for checkpoints, results and split manifests
 * @param attachment text that the scheduler keeps with the job and does not read
 * @param request what a revision needs to plan the job again. It ends with the job, unlike the
 *     attachment
 */
public record JobSubmission(
    String jobId,
    @Nullable String submissionKey,
    JobPlan plan,
    String rootUri,
    long submitTimeMillis,
    String attachment,
    JobMetadata metadata,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String request) {

  public JobSubmission {
    metadata = Objects.requireNonNullElse(metadata, JobMetadata.NONE);
  }

  public JobSubmission(
      String jobId,
      @Nullable String submissionKey,
      JobPlan plan,
      String rootUri,
      long submitTimeMillis,
      String attachment) {
    this(jobId, submissionKey, plan, rootUri, submitTimeMillis, attachment, JobMetadata.NONE);
  }

  public JobSubmission(
      String jobId,
      @Nullable String submissionKey,
      JobPlan plan,
      String rootUri,
      long submitTimeMillis,
      String attachment,
      JobMetadata metadata) {
    this(jobId, submissionKey, plan, rootUri, submitTimeMillis, attachment, metadata, null);
  }

  public JobSubmission withAttachment(String newAttachment) {
    return new JobSubmission(
        jobId, submissionKey, plan, rootUri, submitTimeMillis, newAttachment, metadata, request);
  }

  public JobSubmission withMetadata(JobMetadata newMetadata) {
    return new JobSubmission(
        jobId, submissionKey, plan, rootUri, submitTimeMillis, attachment, newMetadata, request);
  }

  public JobSubmission withPlan(JobPlan newPlan) {
    return new JobSubmission(
        jobId, submissionKey, newPlan, rootUri, submitTimeMillis, attachment, metadata, request);
  }

  /** Returns the directory of each commit group's transaction, by commit group. */
  public NavigableMap<Integer, String> listTransactionUris() {
    NavigableMap<Integer, TableTarget> firstTargets = new TreeMap<>();
    for (StagePlan stage : plan.stages()) {
      if (stage.output() instanceof StageOutput.TableWrite(TableTarget target)) {
        firstTargets.putIfAbsent(stage.commitGroup(), target);
      }
    }
    NavigableMap<Integer, String> uris = new TreeMap<>();
    firstTargets.forEach(
        (group, target) ->
            uris.put(group, JobLayout.getTransactionDirectory(target, jobId, uris.size())));
    return uris;
  }

  /** Returns whether the job changes a table, an export or a catalog. */
  public boolean hasWrites() {
    return plan.catalogUpdate() != null || !listTargets().isEmpty();
  }

  public List<TableTarget> listTargets() {
    return plan.stages().stream()
        .flatMap(
            stage ->
                stage.output() instanceof StageOutput.TableWrite(TableTarget target)
                    ? Stream.of(target)
                    : Stream.empty())
        .toList();
  }
}
