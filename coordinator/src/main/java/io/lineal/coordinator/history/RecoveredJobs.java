package io.lineal.coordinator.history;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.transaction.JobIdentity;
import io.lineal.transaction.Outcome;
import io.lineal.transaction.Transaction;
import io.lineal.transaction.TransactionContext;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Derives the outcome of a job whose log is lost from its transactions. */
public final class RecoveredJobs {
  private RecoveredJobs() {}

  /** Finishes the job's decided transactions, aborts the next one, and returns its final record. */
  public static JobRecord resolveJob(
      TransactionContext context, JobIdentity job, String submissionKey) {
    List<JobStatus.Output> outputs = new ArrayList<>();
    long timeMillis = System.currentTimeMillis();
    int committedCount = 0;
    for (String uri : job.transactionUris()) {
      TransactionDirectory directory = new TransactionDirectory(context.store(), uri);
      Outcome outcome =
          Objects.requireNonNullElseGet(
              directory.findOutcome(), new Transaction(context, uri)::finish);
      if (!outcome.commits().isEmpty()) {
        TransactionRecord record = directory.getRecord();
        timeMillis = Math.min(timeMillis, record.startTimeMillis());
        outcome.commits().forEach(commit -> outputs.add(describeCommit(record, commit)));
      }
      if (!outcome.isCommitted()) {
        break;
      }
      committedCount++;
    }
    String problem =
        committedCount > 0 && committedCount == job.transactionUris().size()
            ? findCatalogProblem(context, job)
            : "The job was interrupted after %s of its %s commit groups. Submit the remaining statements with a new key."
                .formatted(committedCount, job.transactionUris().size());
    boolean isComplete = problem == null;
    JobStatus status =
        new JobStatus(
            job.jobId(),
            isComplete ? JobState.SUCCEEDED : JobState.FAILED,
            isComplete ? null : ErrorCode.TRANSACTION_RECOVERED,
            problem,
            "",
            submissionKey,
            timeMillis,
            0,
            0,
            0,
            List.of(),
            List.of(),
            outputs,
            Map.of(),
            null,
            false);
    return new JobRecord(
        status, JobAttachment.describeRequest(job.requestDigest()).encodeText(), List.of());
  }

  /** The changes are not applied now, because other jobs may have reused their names since. */
  public static @Nullable String findCatalogProblem(TransactionContext context, JobIdentity job) {
    return job.catalogChanges().isEmpty()
            || context
                    .store()
                    .findObject(JobLayout.getCatalogMarkerUri(job.transactionUris().getLast()))
                != null
        ? null
        : "The job has published its tables, but was interrupted before it had finished %s. Submit those that are missing with a new key."
            .formatted(String.join(", ", job.catalogChanges()));
  }

  private static JobStatus.Output describeCommit(TransactionRecord record, TableCommit commit) {
    TableTarget target =
        record.updates().stream()
            .map(TableUpdate::target)
            .filter(commit::isTo)
            .findFirst()
            .orElseThrow();
    return new JobStatus.Output(
        target.name(),
        target.location(),
        commit.snapshotId(),
        commit.rowCount(),
        commit.createsTable(),
        List.of());
  }
}
