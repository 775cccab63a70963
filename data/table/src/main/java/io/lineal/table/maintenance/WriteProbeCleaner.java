package io.lineal.table.maintenance;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Deletes the write probes that a killed coordinator has left. A probe is a temporary file that
 * tests whether a coordinator can write to a directory. {@link JobCleaner} handles those in a
 * directory table; this class handles external data directories, the locations that a catalog
 * service has chosen, and the parents of new tables.
 */
final class WriteProbeCleaner {
  private WriteProbeCleaner() {}

  /** Returns the number of deleted probes. */
  static int deleteProbes(Store store, List<TableTarget> targets) {
    Set<String> directoryUris = new HashSet<>();
    for (TableTarget target : targets) {
      if (target.catalogUrl() != null) {
        directoryUris.add(target.location());
      }
      if (JobLayout.hasExternalData(target)) {
        directoryUris.add(target.dataLocation());
      }
      // A local table that has no directory yet is probed in its parent.
      if (Uris.isLocal(target.location())) {
        directoryUris.add(Uris.getParentUri(target.location()));
      }
    }
    List<String> uris =
        directoryUris.stream().flatMap(uri -> listProbes(store, uri).stream()).toList();
    if (!uris.isEmpty()) {
      store.deleteObjects(uris);
    }
    return uris.size();
  }

  /** A directory that cannot be listed must not keep a job's cleanup from ending. */
  private static List<String> listProbes(Store store, String directoryUri) {
    if (Uris.isLocal(directoryUri)) {
      return listLocalProbes(Uris.convertToPath(directoryUri));
    }
    try {
      return store.listDirectory(directoryUri).objects().stream()
          .map(Store.ObjectInfo::uri)
          .filter(uri -> Uris.getFileName(uri).startsWith(JobLayout.WRITE_PROBE_PREFIX))
          .toList();
    } catch (LinealException e) {
      if (e.getCode() == ErrorCode.STORE_UNAVAILABLE) {
        throw e;
      }
      return List.of();
    }
  }

  /** Unlike the store's listing, this reads no attributes of a warehouse's tables. */
  private static List<String> listLocalProbes(Path directory) {
    try (DirectoryStream<Path> paths =
        Files.newDirectoryStream(directory, JobLayout.WRITE_PROBE_PREFIX + "*")) {
      List<String> uris = new ArrayList<>();
      paths.forEach(path -> uris.add(Uris.convertToUri(path)));
      return uris;
    } catch (IOException _) {
      return List.of();
    }
  }
}
