package io.lineal.coordinator.service;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.common.Threads;
import io.lineal.coordinator.history.JobAttachment;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.coordinator.history.RestoredJobs;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableUpdate;
import io.lineal.storage.Store;
import io.lineal.table.Warehouse;
import io.lineal.table.catalog.CatalogClient;
import io.lineal.table.commit.IcebergCatalog;
import io.lineal.table.iceberg.DirectoryCatalog;
import io.lineal.transaction.LoadedTable;
import io.lineal.transaction.Outcome;
import io.lineal.transaction.TransactionDirectory;
import java.util.Objects;
import java.util.Optional;
import org.apache.iceberg.TableMetadata;

/**
 * Finds the commits of a successful job that a restore of its tables has undone. The job's key must
 * not report their rows. It does not run again either, because other tables may have theirs.
 */
final class LostCommits {
  private final Store store;
  private final RestoredJobs restoredJobs;

  LostCommits(Store store, StateLayout layout) {
    this.restoredJobs = new RestoredJobs(store, layout);
    this.store = store;
  }

  void checkJob(JobRecord job) {
    JobStatus status = job.status();
    if (status.state() != JobState.SUCCEEDED) {
      return;
    }
    Optional<String> subject;
    try {
      subject =
          job.transactionUris().isEmpty()
              ? findView(job).or(() -> findTableOfEarlierRelease(status))
              : job.transactionUris().stream()
                  .flatMap(uri -> findTable(status, new TransactionDirectory(store, uri)).stream())
                  .findFirst()
                  .map(name -> "table " + name);
      subject = subject.or(() -> findRestoredWarehouse(job));
    } catch (LinealException e) {
      // An outage must not hide an outcome.
      Threads.logFailure(e);
      return;
    }
    if (subject.isPresent()) {
      throw new LinealException(
          ErrorCode.COMMIT_CONFLICT,
          "Submission key '%s' belongs to job %s, which has succeeded, but %s was restored or deleted since, and lacks its commit. Check `lineal table history`, and repeat the job with a new key"
              .formatted(status.submissionKey(), status.jobId(), subject.get()));
    }
  }

  private Optional<String> findRestoredWarehouse(JobRecord job) {
    return Optional.ofNullable(JobAttachment.decodeText(job.attachment()).viewChanges())
        .filter(_ -> restoredJobs.hasMark(job.status().jobId(), RestoredJobs.Mark.UNDONE))
        .map(_ -> "its warehouse");
  }

  private Optional<String> findView(JobRecord job) {
    JobAttachment.ViewChanges views = JobAttachment.decodeText(job.attachment()).viewChanges();
    if (views == null) {
      return Optional.empty();
    }
    CatalogClient client = Warehouse.open(store, views.warehouse()).getClient();
    return views.changes().stream()
        .filter(change -> change.isLost(client, job.status().jobId()))
        .map(change -> "view " + String.join(".", change.identifier()))
        .findFirst();
  }

  /** Up to release 0.3.0 a job had no transaction, so only its snapshots show its commits. */
  private Optional<String> findTableOfEarlierRelease(JobStatus status) {
    return status.outputs().stream()
        .filter(output -> lacksUnexpiredSnapshot(output, status.submitTimeMillis()))
        .map(output -> "table " + output.table())
        .findFirst();
  }

  /** An expiry leaves a gap before a later snapshot. A restored history reaches past the submit. */
  private boolean lacksUnexpiredSnapshot(JobStatus.Output output, long submitTimeMillis) {
    TableMetadata table = new DirectoryCatalog(store, output.location()).loadMetadata();
    return table == null
        || (table.snapshot(output.snapshotId()) == null
            && table.snapshots().stream()
                .noneMatch(
                    later ->
                        later.timestampMillis() >= submitTimeMillis
                            && later.parentId() != null
                            && table.snapshot(later.parentId()) == null));
  }

  /** A transaction outlasts the expiry of its snapshots and DROP TABLE, but not a restore. */
  private Optional<String> findTable(JobStatus status, TransactionDirectory directory) {
    Outcome outcome = directory.findOutcome();
    if (outcome == null) {
      return status.outputs().stream()
          .filter(output -> !hasSnapshot(output))
          .map(JobStatus.Output::table)
          .findFirst();
    }
    // A REST catalog is restored apart from the transaction's directory.
    return directory.getRecord().updates().stream()
        .filter(
            update ->
                outcome.commits().stream()
                    .anyMatch(commit -> commit.isTo(update.target()) && isLost(update, commit)))
        .map(update -> update.target().name())
        .findFirst();
  }

  private boolean hasSnapshot(JobStatus.Output output) {
    try {
      TableMetadata table = new DirectoryCatalog(store, output.location()).loadMetadata();
      return table != null && table.snapshot(output.snapshotId()) != null;
    } catch (LinealException e) {
      if (e.getCode() != ErrorCode.TABLE_UNSUPPORTED) {
        throw e;
      }
      // The directory has the metadata files of a REST catalog.
      return false;
    }
  }

  /** A table that was dropped or renamed since has had the commit. */
  private boolean isLost(TableUpdate update, TableCommit commit) {
    LoadedTable table = new IcebergCatalog(store).loadTable(update.target());
    return table.exists()
        && Objects.equals(table.findUuid(), commit.tableUuid())
        && table.hasLostCommit(commit);
  }
}
