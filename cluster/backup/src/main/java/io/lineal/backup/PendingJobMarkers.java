package io.lineal.backup;

import io.lineal.coordinator.standalone.OpenCommits;
import io.lineal.core.error.LinealException;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A cancelled job leaves no file, so the tables alone cannot tell it from one that still runs. A
 * backup therefore puts an empty marker into the directory of each pending job. The job's
 * cancellation or cleanup deletes it, so a marker that remains shows that the job has not ended.
 */
final class PendingJobMarkers {
  private PendingJobMarkers() {}

  /** Returns the written markers. A user who can only read the tables still gets a backup. */
  static List<String> markJobs(Store store, Sources sources) {
    String stateUri = sources.roots().get(Backup.STATE);
    if (stateUri == null) {
      return List.of();
    }
    List<String> uris = new ArrayList<>();
    tryRequests(
        () -> {
          for (String uri : listUris(store, stateUri)) {
            if (ownsDirectory(uri) && tryRequests(() -> store.putIfAbsent(uri, new byte[0]))) {
              uris.add(uri);
            }
          }
          // The cleanup of a job that has ended meanwhile may have preceded its marker.
          List<String> endedUris = new ArrayList<>(uris);
          endedUris.removeAll(uris.isEmpty() ? Set.of() : listUris(store, stateUri));
          store.deleteObjects(endedUris);
          endedUris.forEach(uri -> store.deleteEmptyDirectories(Uris.getParentUri(uri)));
        });
    return uris;
  }

  private static boolean tryRequests(Runnable requests) {
    try {
      requests.run();
      return true;
    } catch (LinealException e) {
      System.getLogger(PendingJobMarkers.class.getName())
          .log(System.Logger.Level.WARNING, "Cannot mark a pending job: " + e.getMessage());
      return false;
    }
  }

  private static Set<String> listUris(Store store, String stateUri) {
    return OpenCommits.readRunningJobs(store, stateUri).stream()
        .map(DurableJob::getSubmission)
        .map(JobSubmission::findBackupMarkerUri)
        .filter(Objects::nonNull)
        .collect(Collectors.toSet());
  }

  /** The job could not write to a directory that root has created for the marker. */
  private static boolean ownsDirectory(String uri) {
    if (Uris.isRemote(uri)) {
      return true;
    }
    for (Path path = Uris.convertToPath(uri); path != null; path = path.getParent()) {
      try {
        return Files.getOwner(path).getName().equals(System.getProperty("user.name"));
      } catch (IOException _) {
        // The directory does not exist yet, so its parent decides.
      }
    }
    return false;
  }
}
