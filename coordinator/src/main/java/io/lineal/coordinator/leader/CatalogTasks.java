package io.lineal.coordinator.leader;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.CatalogUpdate;
import io.lineal.core.table.JobLayout;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import io.lineal.storage.MountedStore;
import io.lineal.storage.Store;
import io.lineal.table.Warehouse;
import io.lineal.table.catalog.CatalogClient;
import io.lineal.table.catalog.CatalogUpdater;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Carries out the scheduler's commands on namespaces, views and table names. Every call blocks. */
record CatalogTasks(Store store, StateLayout layout) {
  Event updateCatalog(Command.UpdateCatalog command) {
    String jobId = command.job().jobId();
    CatalogUpdate update = getUpdate(command);
    try {
      Store jobStore = MountedStore.guardVolumes(store, command.job().plan().volumes());
      CatalogClient client = Warehouse.open(jobStore, update.warehouse()).getClient();
      new CatalogUpdater(
              client, store, layout.getCatalogRequestDirectory(), jobId, command.commits())
          .applyChanges(update.changes());
      Map.Entry<Integer, String> lastTransaction = command.job().listTransactionUris().lastEntry();
      if (lastTransaction != null) {
        store.putObject(
            JobLayout.getCatalogMarkerUri(lastTransaction.getValue()),
            List.of(ByteBuffer.wrap("{}".getBytes(StandardCharsets.UTF_8))));
      }
      return new Event.CatalogUpdateFinished(jobId, command.requestId(), null, "");
    } catch (RuntimeException e) {
      JobLogger.logFailure(jobId, "catalog update", e);
      ErrorCode code =
          e instanceof LinealException failure ? failure.getCode() : ErrorCode.INTERNAL;
      return new Event.CatalogUpdateFinished(
          jobId, command.requestId(), code, String.valueOf(e.getMessage()));
    }
  }

  static CatalogUpdate getUpdate(Command.UpdateCatalog command) {
    return Objects.requireNonNull(command.job().plan().catalogUpdate());
  }
}
