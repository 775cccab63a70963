package io.lineal.backup;

import io.lineal.coordinator.history.JobIdentities;
import io.lineal.core.table.TableTarget;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.StageState;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.transaction.ConcurrentJobs;
import io.lineal.transaction.JobIdentity;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionRecord;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/**
 * Judges the pending jobs without one of the {@link PendingJobMarkers}, such as those in a backup
 * of release 0.4.0. Such a job continues, unless it would repeat or replace a later commit during
 * which it is not known to have been running.
 */
final class UnmarkedJobs {
  private final Store store;
  private final List<TransactionRecord> laterRecords;
  private final Set<String> copiedFileNames;
  private final Predicate<String> isEndedInBackup;

  UnmarkedJobs(
      Store store,
      List<TransactionRecord> laterRecords,
      Set<String> copiedUris,
      Predicate<String> isEndedInBackup) {
    this.store = store;
    this.laterRecords = laterRecords;
    this.copiedFileNames =
        copiedUris.stream()
            .filter(uri -> uri.endsWith(".avro"))
            .map(Uris::getFileName)
            .collect(Collectors.toSet());
    this.isEndedInBackup = isEndedInBackup;
  }

  boolean mayBeSuperseded(DurableJob job) {
    JobIdentity identity = JobIdentities.identifyJob(job.getSubmission(), "");
    Set<String> concurrentIds =
        laterRecords.stream()
            .filter(record -> record.job().jobId().equals(job.getId()) || listsJob(record, job))
            .map(TransactionRecord::getId)
            .collect(Collectors.toSet());
    if (laterRecords.stream()
            .anyMatch(
                record ->
                    !concurrentIds.contains(record.getId()) && isRerun(record.job(), identity))
        || job.getStages().stream()
            .anyMatch(stage -> replacesLaterRows(job.getSubmission(), stage, concurrentIds))) {
      return true;
    }
    System.getLogger(UnmarkedJobs.class.getName())
        .log(
            System.Logger.Level.WARNING,
            "The backup has no marker for job %s, which continues. If it was cancelled after the backup, cancel it again before you start the workers"
                .formatted(job.getId()));
    return false;
  }

  private static boolean listsJob(TransactionRecord record, DurableJob job) {
    ConcurrentJobs runningJobs = record.runningJobs();
    return runningJobs != null && runningJobs.jobIds().contains(job.getId());
  }

  private static boolean isRerun(JobIdentity later, JobIdentity pending) {
    return later.requestDigest().equals(pending.requestDigest())
        || (later.keyDigest() != null && Objects.equals(later.keyDigest(), pending.keyDigest()));
  }

  private boolean replacesLaterRows(
      JobSubmission job, StageState stage, Set<String> concurrentIds) {
    TableTarget target = stage.findTarget();
    if (target == null || !discardsRows(target)) {
      return false;
    }
    String transactionUri =
        Objects.requireNonNull(job.listTransactionUris().get(stage.getPlan().commitGroup()));
    if (stage.findCommit() != null || new TransactionDirectory(store, transactionUri).isDecided()) {
      return false;
    }
    TableMetadata table = CatalogRegistry.openTable(store, target).loadMetadata();
    return table != null
        && table.snapshots().stream()
            .filter(snapshot -> snapshot.timestampMillis() >= job.submitTimeMillis())
            .anyMatch(snapshot -> !precedesEnd(snapshot, job, concurrentIds));
  }

  /** Any other write keeps the rows of a later commit, or conflicts with it. */
  private static boolean discardsRows(TableTarget target) {
    return !target.mode().keepsRows()
        || target.mode() == TableTarget.WriteMode.OVERWRITE_PARTITIONS
        || (target.change() != null && target.change().changesRows(target.branch().name()));
  }

  private boolean precedesEnd(Snapshot snapshot, JobSubmission job, Set<String> concurrentIds) {
    String listUri = snapshot.manifestListLocation();
    if (listUri != null && copiedFileNames.contains(Uris.getFileName(listUri))) {
      return true;
    }
    String id =
        snapshot.summary() == null
            ? null
            : snapshot.summary().get(MarkerProperties.SUMMARY_PROPERTY);
    if (id == null) {
      return false;
    }
    String writerJobId = TransactionRecord.parseJobId(id);
    return concurrentIds.contains(id)
        || writerJobId.equals(job.jobId())
        || isEndedInBackup.test(writerJobId);
  }
}
