package io.lineal.table;

import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.file.AtomicFiles;
import io.lineal.table.commit.ConsistencyRecord;
import io.lineal.table.iceberg.DirectoryCatalog;
import io.lineal.table.iceberg.Manifests;
import io.lineal.table.iceberg.MetadataCatalog;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Deletes what an ended job wrote and no commit names. It looks only at the job's own directories,
 * and never at a file's age (F29, F34). Idempotent and thread-safe.
 */
public final class JobCleaner {
  private final Store store;

  public JobCleaner(Store store) {
    this.store = store;
  }

  /**
   * Cleans the job's directories in its tables, and returns the number of deleted objects. The end
   * of the job must be durable and each of its intents resolved.
   *
   * @param commits every committed intent of the job
   */
  public int cleanTables(String jobId, List<TableTarget> targets, List<TableCommit> commits) {
    // Names are unique within a job and, unlike URIs, have one spelling.
    Set<String> committedNames = new HashSet<>();
    for (TableCommit commit : commits) {
      Set<String> uris = findCommittedUris(commit, targets);
      if (uris == null) {
        // The table was dropped or renamed, and nothing proves that a file is uncommitted.
        return 0;
      }
      uris.forEach(uri -> committedNames.add(Uris.getFileName(uri)));
    }
    int deletedCount = 0;
    for (TableTarget target : targets) {
      deletedCount += deleteOtherObjects(JobLayout.getDataDirectory(target, jobId), committedNames);
      deletedCount +=
          deleteOtherObjects(JobLayout.getMetadataDirectory(target, jobId), committedNames);
      if (target.catalogUrl() == null) {
        deletedCount += cleanSharedMetadata(target);
      }
    }
    return deletedCount;
  }

  /** Deletes a checkpoint or result directory, and returns the number of deleted objects. */
  public int deleteDirectory(String directoryUri) {
    return deleteOtherObjects(directoryUri, Set.of());
  }

  /** The record decides, not the current table, so later commits cannot affect the answer. */
  private @Nullable Set<String> findCommittedUris(TableCommit commit, List<TableTarget> targets) {
    byte[] content = store.readObject(commit.recordUri());
    if (content == null) {
      return findReachableUris(
          targets.stream()
              .filter(target -> target.name().equals(commit.tableName()))
              .findFirst()
              .orElseThrow());
    }
    Set<String> uris =
        new HashSet<>(ConsistencyRecord.decodeRecord(commit.recordUri(), content).listUris());
    uris.add(commit.recordUri());

    return uris;
  }

  /** Without a record, which expiry deletes, whatever any snapshot names is kept. */
  private @Nullable Set<String> findReachableUris(TableTarget target) {
    TableMetadata metadata = MetadataCatalog.openForTarget(store, target).loadMetadata();
    return metadata == null
        ? null
        : new Manifests(store, metadata).collectReachableUris(metadata.snapshots());
  }

  /** Repairs what a kill during a publication leaves: a temporary file or a stale hint. */
  private int cleanSharedMetadata(TableTarget target) {
    DirectoryCatalog catalog = new DirectoryCatalog(store, target.location());
    catalog.updateVersionHint();
    Store.DirectoryListing listing = store.listDirectory(catalog.getMetadataDirectory());
    List<String> temporaryUris =
        listing.objects().stream()
            .map(Store.ObjectInfo::uri)
            .filter(AtomicFiles::isTemporaryFile)
            .toList();
    store.deleteObjects(temporaryUris);
    if (listing.objects().size() == temporaryUris.size()) {
      // The job would have created the table.
      store.deleteEmptyDirectories(target.location());
    }
    return temporaryUris.size();
  }

  private int deleteOtherObjects(String directoryUri, Set<String> keptNames) {
    List<String> uris =
        store.listObjects(directoryUri).stream()
            .map(Store.ObjectInfo::uri)
            .filter(uri -> !keptNames.contains(Uris.getFileName(uri)))
            .toList();
    store.deleteObjects(uris);
    store.deleteEmptyDirectories(directoryUri);
    return uris.size();
  }
}
