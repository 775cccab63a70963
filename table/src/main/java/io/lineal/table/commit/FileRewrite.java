package io.lineal.table.commit;

import io.lineal.core.table.RowAddresses;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.CommitRequest;
import io.lineal.table.iceberg.DeleteIndex;
import io.lineal.table.iceberg.Manifests;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/**
 * Removes the files whose rows DELETE, UPDATE, MERGE or a compaction has written again or dropped.
 */
final class FileRewrite {
  private FileRewrite() {}

  /**
   * Removes the files in {@code overwrite}. Except for a compaction, {@link ConflictChecker} has
   * ruled out new deletes for them.
   */
  static void removeFiles(
      Store store, OverwriteFiles overwrite, TableMetadata metadata, CommitRequest request) {
    TableTarget target = request.target();
    boolean isCompaction = target.mode() == TableTarget.WriteMode.COMPACT;
    Set<String> uris =
        isCompaction
            ? InputLists.listUris(store, request.jobId(), target, getCompactionScan(request))
            : InputLists.resolveFileKeys(
                store,
                request.jobId(),
                target,
                request.inputs(),
                new HashSet<>(request.files().removedFileKeys()));
    Manifests manifests = new Manifests(store, metadata);
    Snapshot latest = TableChanges.findLatestSnapshot(metadata, target);
    List<org.apache.iceberg.DataFile> files =
        manifests.mapDataFiles(
            manifests.listLiveManifests(latest, ManifestContent.DATA),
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

    if (isCompaction) {
      checkDeletes(manifests, metadata, request, files);
    }
    files.forEach(overwrite::deleteFile);
  }

  static TableScan getCompactionScan(CommitRequest request) {
    return request.inputs().stream()
        .filter(
            scan ->
                scan.isCompaction() && scan.tableName().equalsIgnoreCase(request.target().name()))
        .findFirst()
        .orElseThrow();
  }

  /**
   * The new files must neither restore a row that was deleted since, nor lack one that a rollback
   * has restored.
   */
  private static void checkDeletes(
      Manifests manifests,
      TableMetadata table,
      CommitRequest request,
      List<org.apache.iceberg.DataFile> files) {
    TableTarget target = request.target();
    TableScan scan = getCompactionScan(request);
    Snapshot read = table.snapshot(Objects.requireNonNull(scan.snapshotId()));
    if ((read == null && scan.deletes() != null)
        || !DeleteIndex.collectDeleteUris(target.name(), manifests, read, files)
            .equals(
                DeleteIndex.collectDeleteUris(
                    target.name(),
                    manifests,
                    TableChanges.findLatestSnapshot(table, target),
                    files))) {
      throw ConflictChecker.createConflictException(
          target, "another write has changed the deletes of a file that this one rewrites");
    }
  }
}
