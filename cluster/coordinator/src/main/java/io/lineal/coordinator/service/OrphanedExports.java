package io.lineal.coordinator.service;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.history.JobHistory;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.transaction.JobIdentity;
import io.lineal.transaction.TransactionContext;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionRecord;

/**
 * Publishes the exports of an ended transaction whose job has lost its log. Those of a live cluster
 * are left to its cleanup, so that no query waits for a store that it does not use.
 *
 * @param stateUri the state directory of this process
 */
record OrphanedExports(TransactionContext context, String stateUri) {
  private static final System.Logger LOGGER = System.getLogger(OrphanedExports.class.getName());

  void publishIfOrphaned(String transactionUri) {
    try {
      if (context.store().findObject(JobLayout.getCatalogMarkerUri(transactionUri)) != null) {
        return;
      }
      TransactionRecord record =
          new TransactionDirectory(context.store(), transactionUri).findRecord();
      // Releases up to 0.4.0 recorded neither the running jobs nor the files that an export
      // replaces.
      if (record != null && record.runningJobs() != null && !hasOwner(record.job())) {
        context.recoveryListener().accept(transactionUri);
      }
    } catch (LinealException e) {
      LOGGER.log(
          System.Logger.Level.WARNING,
          "Cannot check the exports of transaction %s: %s"
              .formatted(transactionUri, e.getMessage()));
    }
  }

  private boolean hasOwner(JobIdentity job) {
    return context.isOwnerAlive().test(job)
        || (job.stateUri().equals(stateUri)
            && new JobHistory(context.store(), new StateLayout(stateUri))
                    .findUndamagedJob(job.jobId())
                != null);
  }
}
