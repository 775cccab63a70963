package io.lineal.coordinator.history;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.util.List;

/**
 * The jobs whose catalog changes lie between the times of a restored state and its warehouse, or of
 * a restored warehouse and its state. A namespace, a table's name and a dropped REST view keep no
 * trace of a job, so only the restore can tell.
 */
public record RestoredJobs(Store store, StateLayout layout) {
  public void addJob(String jobId) {
    store.putObject(formatUri(jobId), List.of());
  }

  public boolean containsJob(String jobId) {
    return store.findObject(formatUri(jobId)) != null;
  }

  private String formatUri(String jobId) {
    return Uris.resolveUri(layout.getRestoredJobDirectory(), jobId);
  }
}
