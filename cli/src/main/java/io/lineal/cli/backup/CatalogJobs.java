package io.lineal.cli.backup;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.history.JobAttachment;
import io.lineal.coordinator.history.RestoredJobs;
import io.lineal.coordinator.standalone.OpenCommits;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.storage.Store;
import io.lineal.table.TableDefinition;
import io.lineal.table.iceberg.TableLocations;
import org.jspecify.annotations.Nullable;

/** Finds the pending catalog changes of a state that is restored without its warehouse. */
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

  static @Nullable String findChangedWarehouse(String attachment) {
    JobAttachment.ViewChanges changes = JobAttachment.decodeText(attachment).viewChanges();
    return changes == null ? null : resolveWarehouse(changes.warehouse());
  }

  static String resolveWarehouse(String warehouse) {
    return TableLocations.resolveLinks(TableDefinition.parseDefinition(warehouse).path());
  }
}
