package io.lineal.table.commit;

import io.lineal.core.table.JobLayout;
import io.lineal.core.table.OutputManifest;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import io.lineal.storage.StoreErrors;
import io.lineal.storage.Uris;
import io.lineal.table.CommitRequest;
import io.lineal.table.manifest.OutputManifests;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks a job's files before they are published: someone may have deleted their directory. */
final class StagedFiles {
  private StagedFiles() {}

  /** Throws COMMIT_CONFLICT unless each manifest is intact, and each data file has its size. */
  static void checkFilesExist(Store store, CommitRequest request) {
    TableTarget target = request.target();
    String problem =
        findProblem(
            store,
            JobLayout.getDataDirectory(target, request.jobId()),
            request.files().manifests());
    if (problem != null) {
      throw ConflictChecker.createConflictException(target, problem);
    }
  }

  /** Describes the first file that is missing or changed; returns null if none is. */
  private static @Nullable String findProblem(
      Store store, String dataDirectory, List<OutputManifest> manifests) {
    if (manifests.isEmpty()) {
      return null;
    }
    Map<String, Long> sizesByUri = new HashMap<>();
    StoreErrors.fetchResult(dataDirectory, () -> store.listObjects(dataDirectory))
        .forEach(object -> sizesByUri.put(object.uri(), object.size()));
    try {
      return OutputManifests.mapFiles(
              store,
              manifests,
              file -> Map.entry(Uris.normalizeUri(file.location()), file.fileSizeInBytes()))
          .filter(file -> !file.getValue().equals(sizesByUri.remove(file.getKey())))
          .map(
              file ->
                  "its staged file %s of %d bytes is missing, changed or listed twice"
                      .formatted(file.getKey(), file.getValue()))
          .findFirst()
          .orElse(null);
    } catch (ObjectChangedException e) {
      return e.getMessage();
    }
  }

  /** Runs a reader of the job's own manifests, whose loss is a conflict and no changed input. */
  static <T> T readManifests(TableTarget target, Supplier<T> reader) {
    try {
      return reader.get();
    } catch (ObjectChangedException e) {
      throw ConflictChecker.createConflictException(target, String.valueOf(e.getMessage()));
    }
  }
}
