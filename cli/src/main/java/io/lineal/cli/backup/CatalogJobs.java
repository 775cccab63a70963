package io.lineal.cli.backup;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.common.StoredJson;
import io.lineal.coordinator.history.JobAttachment;
import io.lineal.coordinator.history.JobHistory;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.coordinator.history.RestoredJobs;
import io.lineal.coordinator.standalone.OpenCommits;
import io.lineal.core.error.LinealException;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.TableDefinition;
import io.lineal.table.iceberg.TableLocations;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Fills the {@link RestoredJobs} of a state, if only it or only its warehouse is restored. */
final class CatalogJobs {
  private final Store store;
  private final String stateUri;
  private final RestoredJobs restoredJobs;

  CatalogJobs(Store store, String stateUri) {
    this.store = store;
    this.stateUri = stateUri;
    this.restoredJobs = new RestoredJobs(store, new StateLayout(stateUri));
  }

  /** A directory, or a job's last transaction, shows by itself whether the changes have applied. */
  void markPendingJobs() {
    for (DurableJob job : OpenCommits.readRunningJobs(store, stateUri)) {
      JobSubmission submission = job.getSubmission();
      String warehouse = findChangedWarehouse(submission.attachment());
      if (warehouse != null
          && TableDefinition.isCatalogUrl(warehouse)
          && submission.listTransactionUris().isEmpty()) {
        restoredJobs.addMark(job.getId(), RestoredJobs.Mark.STALE);
      }
    }
  }

  /** Marks the jobs that have changed {@code warehouse} since the state {@code copyUri}. */
  void markLaterJobs(String warehouse, String copyUri) {
    try {
      Map<String, String> attachmentsByJobId = readEndedJobs(stateUri);
      attachmentsByJobId.keySet().removeAll(readEndedJobs(copyUri).keySet());
      JobHistory history = new JobHistory(store, new StateLayout(stateUri));
      var _ =
          ObjectCopier.mapConcurrently(
              List.copyOf(attachmentsByJobId.entrySet()),
              job -> {
                JobRecord stored = history.findUndamagedJob(job.getKey());
                String attachment = stored == null ? job.getValue() : stored.attachment();
                boolean isLost =
                    resolveWarehouse(warehouse).equals(findChangedWarehouse(attachment));
                if (isLost) {
                  restoredJobs.addMark(job.getKey(), RestoredJobs.Mark.UNDONE);
                }
                return isLost;
              });
    } catch (LinealException e) {
      // The state may be damaged, and about to be restored too.
      System.getLogger(CatalogJobs.class.getName())
          .log(
              System.Logger.Level.WARNING,
              "The keys in %s may report catalog changes that this restore undoes: %s"
                  .formatted(stateUri, e.getMessage()));
    }
  }

  /** Returns the attachments by job id. That of a job which only history has is empty. */
  private Map<String, String> readEndedJobs(String uri) {
    Map<String, String> attachmentsByJobId = new HashMap<>();
    for (Store.ObjectInfo object : store.listObjects(new StateLayout(uri).getHistoryDirectory())) {
      String name = Uris.getFileName(object.uri());
      if (name.endsWith(StoredJson.SUFFIX)) {
        attachmentsByJobId.put(name.replace(StoredJson.SUFFIX, ""), "");
      }
    }
    OpenCommits.replayLog(store, uri)
        .getEndedJobs()
        .forEach(ended -> attachmentsByJobId.put(ended.jobId(), ended.job().attachment()));
    return attachmentsByJobId;
  }

  private static @Nullable String findChangedWarehouse(String attachment) {
    JobAttachment.ViewChanges changes = JobAttachment.decodeText(attachment).viewChanges();
    return changes == null ? null : resolveWarehouse(changes.warehouse());
  }

  private static String resolveWarehouse(String warehouse) {
    return TableLocations.resolveLinks(TableDefinition.parseDefinition(warehouse).path());
  }
}
