package io.lineal.cli.backup;

import com.google.common.collect.Maps;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.history.JobHistory;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.coordinator.history.RecoveredJobs;
import io.lineal.coordinator.standalone.OpenCommits;
import io.lineal.core.table.JobLayout;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.storage.Store;
import io.lineal.storage.Volumes;
import io.lineal.transaction.JobIdentity;
import io.lineal.transaction.RunningJobs;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionRecord;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Tells a state directory that is restored without its tables what has happened there since. */
final class LaterJobs {
  private final Store store;
  private final Set<String> copiedUris;
  private final Predicate<String> isKept;

  /** The records of the transactions that the backup lacks. */
  private final List<String> recordUris;

  /** {@code directoryUris} are those of the backup that are not {@code restored}. */
  LaterJobs(
      Store store, Collection<String> directoryUris, Sources restored, Set<String> copiedUris) {
    this.isKept =
        uri ->
            restored.findRoot(uri) == null
                && directoryUris.stream().anyMatch(root -> Sources.isInDirectory(uri, root));
    this.store = store;
    this.copiedUris = copiedUris;
    this.recordUris =
        new Listing()
                .addTrees(store, directoryUris, uri -> uri.endsWith("/lost+found"))
                .objects()
                .keySet()
                .stream()
                .filter(uri -> JobLayout.isTransactionObject(uri) && uri.endsWith("/record.json"))
                .filter(uri -> !copiedUris.contains(uri))
                .toList();
  }

  void updateState(String stateUri) {
    Map<String, DurableJob> pendingJobs =
        Maps.uniqueIndex(OpenCommits.readRunningJobs(store, stateUri), DurableJob::getId);
    Set<String> endedJobIds = new HashSet<>();
    JobHistory history = new JobHistory(store, new StateLayout(stateUri));
    for (String uri : recordUris) {
      TransactionRecord record =
          new TransactionDirectory(store, Volumes.getParentUri(uri)).findRecord();
      if (record == null || !record.job().stateUri().equals(stateUri)) {
        continue;
      }
      DurableJob owner = pendingJobs.get(record.job().jobId());
      if (owner == null && record.index() == 0) {
        addKey(history, record.job());
      }
      // A transaction that began before the backup may precede the submit of a pending job.
      RunningJobs runningJobs = record.runningJobs();
      if (runningJobs != null && (owner == null || !owner.isPublishing())) {
        pendingJobs.keySet().stream().filter(runningJobs::provesEnd).forEach(endedJobIds::add);
      }
    }
    pendingJobs.values().stream()
        .filter(job -> endedJobIds.contains(job.getId()) || lacksMarker(job.getSubmission()))
        .forEach(job -> preventCommits(job.getSubmission()));
  }

  /** A job that the backup could not mark may have been cancelled too. */
  private boolean lacksMarker(JobSubmission job) {
    String uri = PendingJobMarkers.findUri(job);
    return uri != null
        && isKept.test(uri)
        && (!copiedUris.contains(uri) || store.findObject(uri) == null);
  }

  /**
   * A job that has ended without one of its commits was cancelled or has failed. Running it now
   * could replace the rows of a later job, or append those of its own rerun again.
   */
  private void preventCommits(JobSubmission job) {
    for (String uri : job.listTransactionUris().values()) {
      if (new TransactionDirectory(store, uri).tryClose()) {
        return;
      }
    }
  }

  private void addKey(JobHistory history, JobIdentity job) {
    String keyDigest = job.keyDigest();
    JobRecord record = keyDigest == null ? null : RecoveredJobs.findPublishedJob(store, job);
    if (keyDigest != null && record != null) {
      history.persistRecoveredJob(keyDigest, record);
    }
  }
}
