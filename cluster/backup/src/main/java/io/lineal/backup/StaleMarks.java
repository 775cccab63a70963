package io.lineal.backup;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.history.RestoredJobs;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A restore of the state alone stops the pending jobs whose tables are missing. If the tables then
 * return from the same backup, the jobs continue, as after one restore of both.
 */
final class StaleMarks {
  private final Store store;
  private final String backupUri;
  private final BackupIndex index;
  private final Set<String> copiedUris;

  /**
   * @param copiedUris the original URIs of the backup's files
   */
  StaleMarks(Store store, String backupUri, BackupIndex index, Set<String> copiedUris) {
    this.store = store;
    this.backupUri = backupUri;
    this.index = index;
    this.copiedUris = copiedUris;
  }

  /** Deletes the marks that the restore of {@code roots} has made obsolete in a kept state. */
  void deleteObsoleteMarks(Map<String, String> roots) {
    String stateUri = index.roots().get(Backup.STATE);
    if (stateUri == null || roots.containsKey(Backup.STATE)) {
      return;
    }
    StateLayout layout = new StateLayout(stateUri);
    RestoredJobs marks = new RestoredJobs(store, layout);
    StateLayout copyLayout = new StateLayout(Uris.resolveUri(backupUri, Backup.STATE));
    try {
      Set<String> jobIds = new HashSet<>(marks.listJobIds(RestoredJobs.Mark.STALE));
      new RestoredJobs(store, copyLayout)
          .listJobIds(RestoredJobs.Mark.STALE)
          .forEach(jobIds::remove);
      if (!jobIds.isEmpty() && hasOnlyCopiedJobs(layout)) {
        jobIds.retainAll(
            new LaterJobs(store, index, roots, copiedUris).listContinuingJobIds(stateUri));
        jobIds.forEach(jobId -> marks.deleteMark(jobId, RestoredJobs.Mark.STALE));
      }
    } catch (LinealException e) {
      System.getLogger(StaleMarks.class.getName())
          .log(
              System.Logger.Level.WARNING,
              "The pending jobs in %s may fail: %s".formatted(stateUri, e.getMessage()));
    }
  }

  /**
   * Another log is that of another backup, or of a later leader. A later job in history may be the
   * rerun of a stopped one, and have its key.
   */
  private boolean hasOnlyCopiedJobs(StateLayout layout) {
    return Stream.of(layout.getLogDirectory(), layout.getHistoryDirectory())
        .allMatch(
            directoryUri ->
                store.listObjects(directoryUri).stream()
                    .map(Store.ObjectInfo::uri)
                    .filter(uri -> !uri.endsWith("/"))
                    .collect(Collectors.toSet())
                    .equals(
                        copiedUris.stream()
                            .filter(uri -> uri.startsWith(directoryUri + "/"))
                            .collect(Collectors.toSet())));
  }
}
