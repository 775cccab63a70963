package io.lineal.cli.backup;

import com.google.common.collect.Maps;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.history.JobHistory;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.coordinator.history.RecoveredJobs;
import io.lineal.coordinator.history.RestoredJobs;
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

  /** The records of the transactions that the backup lacks. */
  private final List<String> recordUris;

  LaterJobs(Store store, Collection<String> directoryUris, Set<String> copiedUris) {
    this.store = store;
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

  /** {@code mayHaveEnded} judges a pending job by the marker that the backup has written. */
  void updateState(String stateUri, Predicate<JobSubmission> mayHaveEnded) {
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
    // Running such a job could replace the rows of a later one, or append those of its own rerun.
    RestoredJobs restoredJobs = new RestoredJobs(store, new StateLayout(stateUri));
    pendingJobs.values().stream()
        .filter(job -> !job.getSubmission().listTransactionUris().isEmpty())
        .filter(job -> endedJobIds.contains(job.getId()) || mayHaveEnded.test(job.getSubmission()))
        .forEach(job -> restoredJobs.addMark(job.getId(), RestoredJobs.Mark.STALE));
  }

  private void addKey(JobHistory history, JobIdentity job) {
    String keyDigest = job.keyDigest();
    JobRecord record = keyDigest == null ? null : RecoveredJobs.findPublishedJob(store, job);
    if (keyDigest != null && record != null) {
      history.persistRecoveredJob(keyDigest, record);
    }
  }
}
