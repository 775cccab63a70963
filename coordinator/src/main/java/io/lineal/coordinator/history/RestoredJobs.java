package io.lineal.coordinator.history;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.util.List;
import java.util.Locale;

/**
 * What a restore has found out about jobs if it has given the state another time than their tables
 * or catalog. A cancellation, a namespace or a table's name leaves no trace of a job there.
 */
public record RestoredJobs(Store store, StateLayout layout) {
  public enum Mark {
    /** The job is pending in the restored log, but may have ended, and must change nothing more. */
    STALE,
    /** The job has ended, and the restored warehouse precedes its catalog changes. */
    UNDONE
  }

  public void addMark(String jobId, Mark mark) {
    store.putObject(formatUri(jobId, mark), List.of());
  }

  public boolean hasMark(String jobId, Mark mark) {
    return store.findObject(formatUri(jobId, mark)) != null;
  }

  private String formatUri(String jobId, Mark mark) {
    return Uris.resolveUri(
        layout.getRestoredJobDirectory(), jobId + "." + mark.name().toLowerCase(Locale.ROOT));
  }
}
