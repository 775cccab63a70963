package io.lineal.coordinator.history;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.storage.Store;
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
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Derives the outcome of a job whose log is lost from its transactions. */
public final class RecoveredJobs {
  private RecoveredJobs() {}

  /** Finishes the job's decided transactions, aborts the next one, and returns its final record. */
  public static JobRecord resolveJob(
      TransactionContext context, JobIdentity job, String submissionKey) {
    if (!job.catalogChanges().isEmpty()) {
      // The owner may have died between the end of its last transaction and its exports.
      context.recoveryListener().accept(job.transactionUris().getLast());
    }
    return describeJob(
        context.store(),
        job,
        submissionKey,
        context.clockMillis().getAsLong(),
        uri -> new Transaction(context, uri).finish());
  }

  /**
   * Returns the record of a job that has a key, and changes nothing. Returns null if the job has
   * published nothing, or has an unfinished transaction, whose markers answer for its key.
   */
  public static @Nullable JobRecord findPublishedJob(Store store, JobIdentity job) {
    if (job.transactionUris().stream()
        .map(uri -> new TransactionDirectory(store, uri))
        .anyMatch(directory -> directory.isDecided() && directory.findOutcome() == null)) {
      return null;
    }
    JobRecord record =
        describeJob(
            store,
            job,
            formatUnknownKey(Objects.requireNonNull(job.keyDigest())),
            CoordinatorClock.SYSTEM.readMillis(),
            _ -> new Outcome(Outcome.State.ABORTED, List.of(), List.of()));
    return record.status().releasesKey() ? null : record;
  }

  /** Stands for the submission key in a status, if only a transaction has recorded its digest. */
  static String formatUnknownKey(String keyDigest) {
    return "sha256:" + keyDigest;
  }

  /** {@code finisher} returns the outcome of a transaction that has none. */
  private static JobRecord describeJob(
      Store store,
      JobIdentity job,
      String submissionKey,
      long timeMillis,
      Function<String, Outcome> finisher) {
    List<JobStatus.Output> outputs = new ArrayList<>();
    int committedCount = 0;
    for (String uri : job.transactionUris()) {
      TransactionDirectory directory = new TransactionDirectory(store, uri);
      Outcome outcome =
          Objects.requireNonNullElseGet(directory.findOutcome(), () -> finisher.apply(uri));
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
            ? findCatalogProblem(store, job)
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
        status,
        JobAttachment.describeRequest(job.requestDigest()).encodeText(),
        List.of(),
        job.transactionUris());
  }

  /** The changes are not applied now, because other jobs may have reused their names since. */
  public static @Nullable String findCatalogProblem(Store store, JobIdentity job) {
    return job.catalogChanges().isEmpty()
            || store.findObject(JobLayout.getCatalogMarkerUri(job.transactionUris().getLast()))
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
    return JobStatus.Output.describeCommit(target, commit);
  }
}
