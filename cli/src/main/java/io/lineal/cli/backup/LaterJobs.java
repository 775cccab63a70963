package io.lineal.cli.backup;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.history.JobHistory;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.coordinator.history.RecoveredJobs;
import io.lineal.coordinator.standalone.OpenCommits;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.storage.Store;
import io.lineal.storage.Volumes;
import io.lineal.transaction.JobIdentity;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionRecord;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;

/** Tells a state directory that is restored without its tables what has happened there since. */
final class LaterJobs {
  private final Store store;

  /** The objects in the tables' directories that the backup lacks. */
  private final NavigableMap<String, Store.ObjectInfo> laterObjects;

  LaterJobs(Store store, Collection<String> directoryUris, Set<String> copiedUris) {
    this.store = store;
    this.laterObjects =
        new Listing().addTrees(store, directoryUris, uri -> uri.endsWith("/lost+found")).objects();
    laterObjects.keySet().removeIf(copiedUris::contains);
  }

  void updateState(String stateUri) {
    List<DurableJob> pendingJobs = List.copyOf(OpenCommits.readRunningJobs(store, stateUri));
    pendingJobs.stream()
        .map(DurableJob::getSubmission)
        .filter(job -> job.listTargets().stream().anyMatch(target -> hasOtherJob(target, job)))
        .forEach(this::preventCommits);
    List<String> pendingIds = pendingJobs.stream().map(DurableJob::getId).toList();
    JobHistory history = new JobHistory(store, new StateLayout(stateUri));
    for (String uri : laterObjects.keySet()) {
      if (JobLayout.isTransactionObject(uri) && uri.endsWith("/record.json")) {
        TransactionRecord record =
            new TransactionDirectory(store, Volumes.getParentUri(uri)).findRecord();
        if (record != null
            && record.index() == 0
            && record.job().stateUri().equals(stateUri)
            && !pendingIds.contains(record.job().jobId())) {
          addKey(history, record.job());
        }
      }
    }
  }

  private boolean hasOtherJob(TableTarget target, JobSubmission job) {
    return Listing.selectTree(laterObjects, target.location() + "/metadata").keySet().stream()
        .anyMatch(uri -> FileKinds.isInJobDirectory(uri) && !uri.contains(job.jobId()));
  }

  /**
   * A job that was cancelled or has failed since has left no trace. Running it now could replace
   * the rows of the later job, or append those of its own rerun again.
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
