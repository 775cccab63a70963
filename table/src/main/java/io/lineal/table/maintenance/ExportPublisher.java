package io.lineal.table.maintenance;

import com.google.common.util.concurrent.Striped;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.ExportFormat;
import io.lineal.core.table.TableTarget;
import io.lineal.format.export.ExportFiles;
import io.lineal.format.scan.ParallelTasks;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.file.DirectoryExchange;
import io.lineal.table.files.ExportDirectory;
import io.lineal.table.iceberg.DirectoryCatalog;
import io.lineal.table.iceberg.IcebergSchemas;
import io.lineal.table.iceberg.Manifests;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.locks.Lock;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.TableMetadata;

/**
 * Replaces a directory by the files of the current snapshot of its staging table. Any number of
 * processes may do so at once, also after a pause: the table orders the exports, and each publisher
 * first takes away the files from which an earlier one copies. See journal/exports.md.
 */
public final class ExportPublisher {
  private static final int CONCURRENT_COPY_COUNT = 8;
  private static final Striped<Lock> DIRECTORY_LOCKS = Striped.lazyWeakLock(1 << 16);

  private final Store store;
  private final ExportDirectory destination;
  private final DirectoryCatalog catalog;
  private final TableMaintenance maintenance;

  /** Has a directory for each attempt to replace the destination atomically. */
  private final String attemptsUri;

  /** Has an object that is named after the sequence number of the last published snapshot. */
  private final String markersUri;

  /** A deletion that a pause has delayed can hit the object of another publisher. */
  private boolean hasDeletedSuccess;

  public ExportPublisher(Store store, TableTarget target) {
    this.store = store;
    this.destination = new ExportDirectory(store, target.name());
    this.catalog = new DirectoryCatalog(store, target.location());
    this.maintenance = new TableMaintenance(store, target);
    this.attemptsUri = target.location() + "/_attempts";
    this.markersUri = target.location() + "/_published";
  }

  /**
   * A write that is in flight cannot be revoked, so the publishers of one process are serialized by
   * directory. Otherwise an earlier export's file or _SUCCESS could arrive during a later export.
   */
  public void publishExportSerially() {
    Lock lock = DIRECTORY_LOCKS.get(destination.uri());
    lock.lock();
    try {
      publishExport();
    } finally {
      lock.unlock();
    }
  }

  /** Returns once the last committed export is published. */
  public void publishExport() {
    while (true) {
      TableMetadata table = loadTable();
      boolean isPublishedBefore = isPublished(table);
      try {
        if (isPublishedBefore) {
          if (!hasDeletedSuccess) {
            deleteStagedFiles(table);
            return;
          }
          writeSuccess();
        } else if (tryPublish(table, listStagedUris(table))) {
          store.putObject(markersUri + "/" + getNumber(table), List.of());
        }
      } catch (RuntimeException e) {
        // Otherwise another publisher has deleted what this one used.
        if (isPending(table) || isPublishedBefore) {
          throw e;
        }
      }
    }
  }

  private void deleteStagedFiles(TableMetadata table) {
    try {
      store.deleteObjects(listStagedUris(table));
    } catch (ObjectChangedException _) {
      // The publisher of a later export has expired the snapshot.
    }
    store.deleteObjects(listEntries(markersUri, number -> number < getNumber(table)));
    listEntries(attemptsUri, number -> number <= getNumber(table)).forEach(this::discardAttempt);
  }

  /** Returns false if another publisher has finished, or a later export was committed. */
  private boolean tryPublish(TableMetadata table, List<String> stagedUris) {
    ExportFormat format = Objects.requireNonNull(ExportFormat.findFormat(table.properties()));
    destination.checkReplaceable();
    var _ = maintenance.expireSnapshots(Instant.ofEpochMilli(Long.MAX_VALUE), 1);
    if (destination.isAtomicallyReplaceable()) {
      return tryExchange(table, format, stagedUris);
    }
    if (format.isAtomic()) {
      throw new LinealException(
          ErrorCode.STORE_UNSUPPORTED,
          "%s was created during the job, and its file system cannot replace it atomically"
              .formatted(destination.uri()));
    }
    return tryReplaceFiles(table, format, stagedUris);
  }

  private boolean tryExchange(TableMetadata table, ExportFormat format, List<String> stagedUris) {
    String attemptUri = "%s/%d-%s".formatted(attemptsUri, getNumber(table), UUID.randomUUID());
    try {
      copyFiles(table, format, stagedUris, attemptUri);
      store.putObject(attemptUri + "/" + ExportDirectory.SUCCESS_NAME, List.of());
      listEntries(attemptsUri, number -> number < getNumber(table)).forEach(this::discardAttempt);
      // From here on, a publisher that has discarded this attempt makes the exchange fail.
      if (!isPending(table)) {
        return false;
      }
      DirectoryExchange.replaceDirectory(
          Uris.convertToPath(destination.uri()), Uris.convertToPath(attemptUri));
      return true;
    } finally {
      discardAttempt(attemptUri);
    }
  }

  /** The rename keeps a paused publisher from installing a directory that is partly deleted. */
  private void discardAttempt(String attemptUri) {
    DirectoryExchange.discardDirectory(
        Uris.convertToPath(attemptUri),
        Uris.convertToPath(attemptsUri + "/0-" + UUID.randomUUID()));
  }

  private boolean tryReplaceFiles(
      TableMetadata table, ExportFormat format, List<String> stagedUris) {
    String successUri = destination.uri() + "/" + ExportDirectory.SUCCESS_NAME;
    if (!tryDeleteOtherFiles(table, successUri)) {
      return false;
    }
    boolean isComplete = false;
    try {
      copyFiles(table, format, stagedUris, destination.uri());
      // A copy that an earlier publisher had started may have arrived since.
      if (tryDeleteOtherFiles(table, successUri)) {
        writeSuccess();
        isComplete = true;
      }
    } finally {
      if (!isComplete && !isCurrent(table)) {
        store.deleteObjects(
            listDestination().stream().filter(uri -> isOwnFile(table, uri)).toList());
      }
    }
    return isComplete;
  }

  /** The listing precedes the check of the table, so it has no file of a later export. */
  private boolean tryDeleteOtherFiles(TableMetadata table, String successUri) {
    List<String> otherUris =
        listDestination().stream()
            .filter(uri -> !isOwnFile(table, uri) && !uri.equals(successUri))
            .toList();
    if (!isPending(table)) {
      return false;
    }
    hasDeletedSuccess = true;
    store.deleteObjects(List.of(successUri));
    store.deleteObjects(otherUris);
    store.deleteEmptyDirectories(destination.uri());
    return true;
  }

  /** As in Spark, an export without rows has a file with its schema or header. */
  private void copyFiles(
      TableMetadata table, ExportFormat format, List<String> stagedUris, String directoryUri) {
    IntFunction<String> formatUri =
        index ->
            "%s/part-%05d%s%s"
                .formatted(directoryUri, index, getNameSuffix(table), format.getExtension());
    if (stagedUris.isEmpty()) {
      store.putObject(
          formatUri.apply(0),
          ExportFiles.encodeEmptyFile(
              IcebergSchemas.convertSchema(destination.uri(), table.schema()), format));
    }
    var _ =
        ParallelTasks.mapAll(
            IntStream.range(0, stagedUris.size()).boxed().toList(),
            CONCURRENT_COPY_COUNT,
            index -> {
              store.copyObject(stagedUris.get(index), formatUri.apply(index));
              return index;
            });
  }

  private List<String> listDestination() {
    return store.listObjects(destination.uri()).stream().map(Store.ObjectInfo::uri).toList();
  }

  private List<String> listStagedUris(TableMetadata table) {
    Manifests manifests = new Manifests(store, table);
    return manifests.mapDataFiles(
        manifests.listLiveManifests(table.currentSnapshot(), ManifestContent.DATA),
        file -> Uris.normalizeUri(file.location()));
  }

  /** Lists the entries whose names start with a sequence number that {@code filter} accepts. */
  private List<String> listEntries(String directoryUri, LongPredicate filter) {
    Store.DirectoryListing listing = store.listDirectory(directoryUri);
    return Stream.concat(
            listing.directoryUris().stream(), listing.objects().stream().map(Store.ObjectInfo::uri))
        .filter(
            uri ->
                Uris.getFileName(uri).matches("\\d{1,18}(-.*)?")
                    && filter.test(Long.parseLong(Uris.getFileName(uri).split("-", 2)[0])))
        .toList();
  }

  private void writeSuccess() {
    store.putObject(destination.uri() + "/" + ExportDirectory.SUCCESS_NAME, List.of());
    hasDeletedSuccess = false;
  }

  /** A later export deletes the marker, so that is read first. */
  private boolean isPending(TableMetadata table) {
    return !isPublished(table) && isCurrent(table);
  }

  private boolean isPublished(TableMetadata table) {
    return store.findObject(markersUri + "/" + getNumber(table)) != null;
  }

  private boolean isCurrent(TableMetadata table) {
    return getNumber(loadTable()) == getNumber(table);
  }

  private TableMetadata loadTable() {
    TableMetadata table = catalog.loadMetadata();
    if (table == null || table.currentSnapshot() == null) {
      throw new LinealException(
          ErrorCode.COMMIT_CONFLICT,
          "The staged files in %s were deleted".formatted(catalog.getAddress()));
    }
    return table;
  }

  private static boolean isOwnFile(TableMetadata table, String uri) {
    return Uris.getFileName(uri).contains(getNameSuffix(table) + ".");
  }

  private static String getNameSuffix(TableMetadata table) {
    return "-" + HexFormat.of().toHexDigits(table.currentSnapshot().snapshotId());
  }

  private static long getNumber(TableMetadata table) {
    return table.currentSnapshot().sequenceNumber();
  }
}
