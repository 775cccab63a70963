package io.lineal.coordinator.history;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The jobs of which a restore of their warehouse has removed a change. The acceptance of that
 * mismatch marks them, so that none continues, and no key reports its success.
 */
public record RestoredJobs(Store store, StateLayout layout) {
  /** The error of a marked job that was pending. */
  public static final String MESSAGE =
      "A restore has given the job's tables or catalog another time than its log, so it makes no further changes. Check them, and repeat the job with a new key";

  /** Release 0.4.1 also marked pending jobs that may have ended, with another suffix. */
  private static final String SUFFIX = ".undone";

  public void addMark(String jobId) {
    store.putObject(formatUri(jobId), List.of());
  }

  public boolean hasMark(String jobId) {
    return store.findObject(formatUri(jobId)) != null;
  }

  public Set<String> listJobIds() {
    return store.listObjects(layout.getRestoredJobDirectory()).stream()
        .map(object -> Uris.getFileName(object.uri()).replaceFirst("\\.\\w+$", ""))
        .collect(Collectors.toSet());
  }

  private String formatUri(String jobId) {
    return Uris.resolveUri(layout.getRestoredJobDirectory(), jobId + SUFFIX);
  }
}
