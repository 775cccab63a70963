package io.lineal.table.commit;

import io.lineal.core.table.RowAddresses;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.CommitRequest;
import io.lineal.table.iceberg.Manifests;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.TableMetadata;

/** Removes the files whose rows DELETE, UPDATE or MERGE has written again or dropped. */
final class FileRewrite {
  private FileRewrite() {}

  /**
   * Removes the files in {@code overwrite}. {@link ConflictChecker} has ruled out new deletes for
   * them.
   */
  static void removeFiles(
      Store store, OverwriteFiles overwrite, TableMetadata metadata, CommitRequest request) {
    TableTarget target = request.target();
    Set<String> uris =
        InputLists.resolveFileKeys(
            store,
            request.jobId(),
            target,
            request.inputs(),
            new HashSet<>(request.files().removedFileKeys()));
    Manifests manifests = new Manifests(store, metadata);
    List<org.apache.iceberg.DataFile> files =
        manifests.mapDataFiles(
            manifests.listLiveManifests(metadata.currentSnapshot(), ManifestContent.DATA),
            file ->
                uris.contains(Uris.normalizeUri(file.location())) ? file.copyWithoutStats() : null);
    Set<String> liveUris = new HashSet<>();
    for (org.apache.iceberg.DataFile file : files) {
      // Iceberg would also remove an entry that the scan pruned.
      if (!liveUris.add(Uris.normalizeUri(file.location()))) {
        throw RowAddresses.createDuplicateFileException(target.name(), file.location());
      }
    }
    if (liveUris.size() < uris.size()) {
      throw ConflictChecker.createConflictException(
          target, "another write has removed a file that this one rewrites");
    }

    files.forEach(overwrite::deleteFile);
  }
}
