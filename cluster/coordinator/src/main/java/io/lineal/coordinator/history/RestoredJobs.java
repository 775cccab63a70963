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
    /** A restored table or catalog precedes a change that the job has made, or may have made. */
    UNDONE
  }

  /** The error of a pending job with {@link Mark#UNDONE}. */
  public static final String UNDONE_MESSAGE =
      "The job's tables or catalog were restored from a backup that precedes some of its changes, so it makes no further ones. Check them, and repeat the job with a new key";

  public void addMark(String jobId, Mark mark) {
    store.putObject(formatUri(jobId, mark), List.of());
  }

  public boolean hasMark(String jobId, Mark mark) {
    return store.findObject(formatUri(jobId, mark)) != null;
  }

  public void deleteMark(String jobId, Mark mark) {
    store.deleteObjects(List.of(formatUri(jobId, mark)));
  }

  public List<String> listJobIds(Mark mark) {
    return store.listObjects(layout.getRestoredJobDirectory()).stream()
        .map(object -> Uris.getFileName(object.uri()))
        .filter(name -> name.endsWith(formatSuffix(mark)))
        .map(name -> name.replace(formatSuffix(mark), ""))
        .toList();
  }

  private String formatUri(String jobId, Mark mark) {
    return Uris.resolveUri(layout.getRestoredJobDirectory(), jobId + formatSuffix(mark));
  }

  private static String formatSuffix(Mark mark) {
    return "." + mark.name().toLowerCase(Locale.ROOT);
  }
}
