package io.lineal.table.write;

import io.lineal.core.table.RowAddresses;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.iceberg.Manifests;
import io.lineal.table.iceberg.TableChanges;
import io.lineal.table.scan.DeleteIndex;
import io.lineal.transaction.TransactionErrors;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Removes the files whose rows DELETE, UPDATE, MERGE or a compaction has written again or dropped.
 */
public final class FileRewrite {
  private final Store store;
  private final CommitRequest request;
  private final TableTarget target;
  private final OverwriteFiles overwrite;
  private final Set<String> uris;

  /** The removed files in each data manifest that an attempt has read, by its path. */
  private final Map<String, List<DataFile>> filesByManifest = new HashMap<>();

  /**
   * What the last attempt has validated: the manifests with removed files, and all with deletes.
   */
  private @Nullable Set<String> validatedManifestPaths;

  public FileRewrite(Store store, CommitRequest request, OverwriteFiles overwrite) {
    this.store = store;
    this.request = request;
    this.target = request.target();
    this.overwrite = overwrite;
    uris =
        target.mode() == TableTarget.WriteMode.COMPACT
            ? InputLists.listUris(store, request.jobId(), target, getCompactionScan(request))
            : InputLists.resolveFileKeys(
                store,
                request.jobId(),
                target,
                request.inputs(),
                new HashSet<>(request.files().removedFileKeys()));
  }

  /**
   * Removes the files in {@link #overwrite}, once for each version of the table. Except for a
   * compaction, {@code ConflictChecker} has ruled out new deletes for them.
   */
  public void removeFiles(TableMetadata table) {
    Manifests manifests = new Manifests(store, table);
    Snapshot latest = TableChanges.findLatestSnapshot(table, target);
    List<ManifestFile> dataManifests = manifests.listLiveManifests(latest, ManifestContent.DATA);
    readNewManifests(manifests, dataManifests);
    Set<String> paths =
        manifests.listLiveManifests(latest).stream()
            .filter(
                manifest ->
                    manifest.content() == ManifestContent.DELETES || !getFiles(manifest).isEmpty())
            .map(ManifestFile::path)
            .collect(Collectors.toSet());
    if (paths.equals(validatedManifestPaths)) {
      return;
    }
    List<DataFile> files =
        dataManifests.stream().flatMap(manifest -> getFiles(manifest).stream()).toList();
    Set<String> liveUris = new HashSet<>();
    for (DataFile file : files) {
      // Iceberg would also remove an entry that the scan pruned.
      if (!liveUris.add(Uris.normalizeUri(file.location()))) {
        throw RowAddresses.createDuplicateFileException(target.name(), file.location());
      }
    }
    if (liveUris.size() < uris.size()) {
      throw TransactionErrors.createConflictError(
          target, "another write has removed a file that this one rewrites");
    }
    if (target.mode() == TableTarget.WriteMode.COMPACT) {
      checkDeletes(manifests, table, request, files);
    }
    if (validatedManifestPaths == null) {
      files.forEach(overwrite::deleteFile);
    }
    validatedManifestPaths = paths;
  }

  private List<DataFile> getFiles(ManifestFile manifest) {
    return Objects.requireNonNull(filesByManifest.get(manifest.path()));
  }

  private void readNewManifests(Manifests manifests, List<ManifestFile> dataManifests) {
    List<ManifestFile> unread =
        dataManifests.stream()
            .filter(manifest -> !filesByManifest.containsKey(manifest.path()))
            .toList();
    Map<String, List<DataFile>> found =
        manifests
            .mapDataFiles(
                unread,
                file ->
                    uris.contains(Uris.normalizeUri(file.location()))
                        ? Map.entry(file.manifestLocation(), file.copyWithoutStats())
                        : null)
            .stream()
            .collect(
                Collectors.groupingBy(
                    Map.Entry::getKey,
                    Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
    unread.forEach(
        manifest ->
            filesByManifest.put(manifest.path(), found.getOrDefault(manifest.path(), List.of())));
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
      Manifests manifests, TableMetadata table, CommitRequest request, List<DataFile> files) {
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
      throw TransactionErrors.createConflictError(
          target, "another write has changed the deletes of a file that this one rewrites");
    }
  }
}
