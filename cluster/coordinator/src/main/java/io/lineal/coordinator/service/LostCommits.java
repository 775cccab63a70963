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
import io.lineal.core.file.ExportFormat;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.file.VolumeGuard;
import io.lineal.table.catalog.CatalogClient;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.commit.IcebergCatalog;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.table.location.ExportDirectory;
import io.lineal.transaction.LoadedTable;
import io.lineal.transaction.Outcome;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionRecord;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.iceberg.TableMetadata;

/**
 * Finds the commits of a successful job that a restore of its tables has undone. The job's key must
 * not report their rows. It does not run again either, because other tables may have theirs.
 */
final class LostCommits {
  private final Store store;

  private LostCommits(Store store) {
    this.store = store;
  }

  static void checkJob(Store store, StateLayout layout, JobRecord job) {
    JobStatus status = job.status();
    if (status.state() != JobState.SUCCEEDED) {
      return;
    }
    Optional<String> subject;
    try {
      subject =
          new RestoredJobs(store, layout).hasMark(status.jobId())
              ? Optional.of("one of its tables or its warehouse")
              : new LostCommits(guardVolumes(store, job)).findSubject(job);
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

  /** A missing mount is an outage, whereas a deleted or replaced volume has lost its commits. */
  private static Store guardVolumes(Store store, JobRecord job) {
    VolumeGuard volumes = new VolumeGuard(store);
    return new VolumeGuard(store)
        .guardVolumes(
            JobAttachment.decodeText(job.attachment()).volumes().stream()
                .filter(volume -> volumes.isPresent(volume) || volumes.isUnmounted(volume))
                .toList());
  }

  private Optional<String> findSubject(JobRecord job) {
    // A job that was recovered from its transactions has no volumes.
    if (JobAttachment.decodeText(job.attachment()).volumes().isEmpty()
        && job.transactionUris().stream().anyMatch(VolumeGuard::resemblesMountPoint)) {
      return Optional.empty();
    }
    Optional<String> table =
        job.transactionUris().isEmpty()
            ? findTableOfEarlierRelease(job.status())
            : job.transactionUris().stream()
                .flatMap(
                    uri -> findTable(job.status(), new TransactionDirectory(store, uri)).stream())
                .findFirst()
                .map(name -> "table " + name);
    return table.or(() -> findView(job));
  }

  private Optional<String> findView(JobRecord job) {
    JobAttachment.ViewChanges views = JobAttachment.decodeText(job.attachment()).viewChanges();
    if (views == null) {
      return Optional.empty();
    }
    CatalogClient client = CatalogRegistry.openCatalog(store, views.warehouse());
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
    TableMetadata table = CatalogRegistry.openTable(store, output.location()).loadMetadata();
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
      // An alteration or a drop has no snapshot, so only its transaction shows it.
      return status.outputs().stream()
          .filter(output -> output.change() == null ? !hasSnapshot(output) : !directory.isDecided())
          .filter(output -> !isUnstagedExport(output.table(), output.location()))
          .map(JobStatus.Output::table)
          .findFirst();
    }
    // A REST catalog is restored apart from the transaction's directory.
    TransactionRecord record = directory.getRecord();
    return record.updates().stream()
        .filter(update -> isLost(record, update, outcome))
        .map(update -> update.target().name())
        .findFirst();
  }

  /**
   * Returns whether a restore has undone the job of the transaction {@code uri}, apart from exports
   * that replace their files. Running it again then duplicates no row.
   */
  static boolean hasLeftOnlyExports(Store store, String uri) {
    TransactionRecord first = new TransactionDirectory(store, uri).findRecord();
    boolean hasLostCommit = false;
    for (String transactionUri : first == null ? List.of(uri) : first.job().transactionUris()) {
      TransactionDirectory directory = new TransactionDirectory(store, transactionUri);
      TransactionRecord record = directory.findRecord();
      Outcome outcome = directory.findOutcome();
      if (record == null) {
        if (VolumeGuard.resemblesMountPoint(transactionUri)) {
          return false;
        }
        // The job may not have reached a transaction after that of uri.
        hasLostCommit |=
            first == null || first.job().transactionUris().indexOf(transactionUri) < first.index();
        continue;
      }
      for (TableUpdate update : record.updates()) {
        if (!replacesExport(update.target())) {
          if (outcome == null
              || VolumeGuard.resemblesMountPoint(update.target().location())
              || !new LostCommits(store).isLost(record, update, outcome)) {
            return false;
          }
          hasLostCommit = true;
        }
      }
    }
    return hasLostCommit;
  }

  static boolean replacesExport(TableTarget target) {
    ExportFormat format = ExportFormat.findFormat(target.layout().newProperties());
    return format != null && format.mode() != ExportFormat.Mode.APPEND;
  }

  private boolean hasSnapshot(JobStatus.Output output) {
    try {
      TableMetadata table = CatalogRegistry.openTable(store, output.location()).loadMetadata();
      return table != null && table.snapshot(output.snapshotId()) != null;
    } catch (LinealException e) {
      if (e.getCode() != ErrorCode.TABLE_UNSUPPORTED) {
        throw e;
      }
      // The directory has the metadata files of a REST catalog.
      return false;
    }
  }

  /** A user may delete the staging table of a published export. */
  private boolean isUnstagedExport(String name, String location) {
    return location.equals(new ExportDirectory(store, name).getStagingUri())
        && CatalogRegistry.openTable(store, location).loadMetadata() == null
        && store.findObject(Uris.resolveUri(name, ExportDirectory.SUCCESS_NAME)) != null;
  }

  /** A table that was dropped or renamed since has had the commit. A directory records its drop. */
  private boolean isLost(TransactionRecord record, TableUpdate update, Outcome outcome) {
    TableTarget target = update.target();
    TableCommit commit =
        outcome.commits().stream().filter(other -> other.isTo(target)).findFirst().orElse(null);
    if (commit == null) {
      return false;
    }
    LoadedTable table = new IcebergCatalog(store).loadTable(target);
    if (!table.exists()) {
      return target.catalogUrl() == null
          && !CatalogRegistry.openTable(store, target).hasRecordedDrop()
          && !isUnstagedExport(target.name(), target.location());
    }
    return Objects.equals(table.findUuid(), commit.tableUuid())
        && ((target.change() != null && target.change().dropsTable())
            || table.hasLostCommit(commit)
            || (!commit.addsSnapshot() && precedesTransaction(target, record)));
  }

  /** A transaction with several tables commits a marker to each, which gives it a new time. */
  private boolean precedesTransaction(TableTarget target, TransactionRecord record) {
    TableMetadata table = CatalogRegistry.openTable(store, target).loadMetadata();
    return record.hasSeveralTables()
        && table != null
        && !record.getId().equals(MarkerProperties.findLastTransactionId(table))
        && table.lastUpdatedMillis() < record.startTimeMillis();
  }
}
