package io.lineal.backup;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.common.StoredJson;
import io.lineal.coordinator.history.JobHistory;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.coordinator.mismatch.StateCounters;
import io.lineal.coordinator.standalone.OpenCommits;
import io.lineal.core.error.LinealException;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.JobTable;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionRecord;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the jobs that lose a change to the restore of a warehouse, and have no counter mark that
 * would show it: those of a catalog that stores no marks, and those of earlier releases.
 */
final class UncountedJobs {
  private final Store store;
  private final String warehouse;
  private final Sources copied;
  private final Set<String> copiedUris;

  /** {@code copiedUris} are the original URIs of the backup's files. */
  UncountedJobs(Store store, String warehouse, Sources copied, Set<String> copiedUris) {
    this.store = store;
    this.warehouse = CatalogJobs.resolveWarehouse(warehouse);
    this.copied = copied;
    this.copiedUris = copiedUris;
  }

  /** Compares the state {@code stateUri} with its copy in the backup, {@code copyUri}. */
  List<String> listLostJobIds(String stateUri, String copyUri) {
    try {
      StateLayout layout = new StateLayout(stateUri);
      JobTable jobs = OpenCommits.replayLog(store, stateUri);
      JobTable copiedJobs = OpenCommits.replayLog(store, copyUri);
      Set<String> jobIds = listEndedJobIds(stateUri, jobs);
      jobs.getRunningJobs().forEach(job -> jobIds.add(job.getId()));
      jobIds.removeAll(listEndedJobIds(copyUri, copiedJobs));
      jobIds.removeAll(StateCounters.listCountedJobIds(store, layout));
      JobHistory history = new JobHistory(store, layout);
      return ObjectCopier.mapConcurrently(
              List.copyOf(jobIds),
              jobId ->
                  Optional.of(jobId)
                      .filter(_ -> isLost(jobId, jobs, history, copiedJobs.findRunningJob(jobId))))
          .stream()
          .flatMap(Optional::stream)
          .toList();
    } catch (LinealException e) {
      // The state may be damaged, and about to be restored too.
      System.getLogger(UncountedJobs.class.getName())
          .log(
              System.Logger.Level.WARNING,
              "The keys in %s may report changes that this restore undoes: %s"
                  .formatted(stateUri, e.getMessage()));
      return List.of();
    }
  }

  /** {@code copiedJob} is the job's progress in the backup, if it was pending then. */
  private boolean isLost(
      String jobId, JobTable jobs, JobHistory history, @Nullable DurableJob copiedJob) {
    DurableJob pendingJob = jobs.findRunningJob(jobId);
    if (pendingJob != null) {
      List<String> uris = List.copyOf(pendingJob.getSubmission().listTransactionUris().values());
      return hasLostCommit(uris.subList(0, pendingJob.getTransactionIndex()), copiedJob)
          || (pendingJob.isUpdatingCatalog()
              && changesCatalog(pendingJob.getSubmission().attachment())
              && (copiedJob == null || !copiedJob.isUpdatingCatalog()));
    }
    LogRecord.JobEnded ended = jobs.findEndedJob(jobId);
    if (ended != null) {
      return changesCatalog(ended.job().attachment())
          || hasLostCommit(ended.job().transactionUris(), copiedJob);
    }
    JobRecord job = history.findUndamagedJob(jobId);
    return job != null
        && (changesCatalog(job.attachment()) || hasLostCommit(job.transactionUris(), copiedJob));
  }

  private boolean changesCatalog(String attachment) {
    return warehouse.equals(CatalogJobs.findChangedWarehouse(attachment));
  }

  private boolean hasLostCommit(List<String> transactionUris, @Nullable DurableJob copiedJob) {
    return transactionUris.stream()
        .skip(copiedJob == null ? 0 : copiedJob.getTransactionIndex())
        .filter(uri -> !copiedUris.contains(new TransactionDirectory(store, uri).getOutcomeUri()))
        .anyMatch(this::changesWarehouseTable);
  }

  /** One server can have several catalogs, so a table must also be in the backup's directories. */
  private boolean changesWarehouseTable(String transactionUri) {
    TransactionRecord record = new TransactionDirectory(store, transactionUri).findRecord();
    if (record == null) {
      return copied.containsFile(transactionUri);
    }
    return record.updates().stream()
        .map(update -> update.target())
        .anyMatch(
            target ->
                copied.containsFile(target.location())
                    && Sources.isInDirectory(target.getAddress(), warehouse));
  }

  private Set<String> listEndedJobIds(String stateUri, JobTable jobs) {
    Set<String> jobIds = new TreeSet<>();
    store.listObjects(new StateLayout(stateUri).getHistoryDirectory()).stream()
        .map(object -> Uris.getFileName(object.uri()))
        .filter(name -> name.endsWith(StoredJson.SUFFIX))
        .forEach(name -> jobIds.add(name.replace(StoredJson.SUFFIX, "")));
    jobs.getEndedJobs().forEach(ended -> jobIds.add(ended.jobId()));
    return jobIds;
  }
}
