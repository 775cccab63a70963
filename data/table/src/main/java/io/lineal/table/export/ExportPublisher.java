package io.lineal.table.export;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Striped;
import io.lineal.core.concurrent.ParallelTasks;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.ExportFormat;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import io.lineal.storage.Store.PendingWrite;
import io.lineal.storage.Uris;
import io.lineal.storage.file.DirectoryExchange;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.expiry.SnapshotExpiry;
import io.lineal.table.location.ExportDirectory;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.Lock;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a directory by the files of the current snapshot of its staging table. Any number of
 * processes may do so at once, also after a pause: the table orders the exports, and each publisher
 * first revokes what an earlier one has prepared. See journal/exports.md.
 */
public final class ExportPublisher {
  private static final int MAX_REVOCATION_COUNT = 10;
  private static final int DELETION_STEP_COUNT = 10_000;
  private static final Striped<Lock> DIRECTORY_LOCKS = Striped.lazyWeakLock(1 << 16);

  private final Store store;
  private final ExportDirectory destination;
  private final CatalogTable catalog;
  private final SnapshotExpiry expiry;

  /** Has a directory for each attempt to replace the destination atomically. */
  private final String attemptsUri;

  /** Has a record for each attempt to replace the destination's files one by one. */
  private final String writesUri;

  private final String successUri;

  private final String markersUri;

  private final SuccessDeletions deletions;
  private final Runnable progressListener;

  /** Null for a job that nothing has interrupted, which replaces whatever the directory has. */
  private final @Nullable String interruptedTransactionUri;

  public ExportPublisher(Store store, TableTarget target) {
    this(store, target, () -> {});
  }

  /** {@code progressListener} is called after each step, from any thread. */
  public ExportPublisher(Store store, TableTarget target, Runnable progressListener) {
    this(store, target, progressListener, null);
  }

  /** With {@code interruptedTransactionUri}, it deletes no file that follows the decision. */
  public ExportPublisher(
      Store store,
      TableTarget target,
      Runnable progressListener,
      @Nullable String interruptedTransactionUri) {
    this.interruptedTransactionUri = interruptedTransactionUri;
    this.progressListener = progressListener;
    this.store = store;
    this.destination = new ExportDirectory(store, target.name());
    this.catalog = CatalogRegistry.openTable(store, target.location());
    this.expiry = new SnapshotExpiry(store, target.name(), catalog);
    this.attemptsUri = target.location() + "/_attempts";
    this.writesUri = target.location() + "/_writes";
    this.successUri = destination.uri() + "/" + ExportDirectory.SUCCESS_NAME;
    this.markersUri = destination.getMarkersUri();
    this.deletions = new SuccessDeletions(store, target.location(), successUri);
  }

  /** Keeps one job from deleting _SUCCESS for a moment after a later one has ended. */
  public void publishExportSerially() {
    Lock lock = DIRECTORY_LOCKS.get(destination.uri());
    lock.lock();
    try {
      publishExport();
    } finally {
      lock.unlock();
    }
  }

  /**
   * Publishes for a job that may have ended long ago. Does nothing if a later export has superseded
   * {@code commit}, or the table was deleted.
   */
  public void publishIfCurrent(TableCommit commit) {
    TableMetadata table = catalog.loadMetadata();
    if (table != null
        && table.currentSnapshot() != null
        && table.currentSnapshot().snapshotId() == commit.snapshotId()) {
      publishExport();
    }
  }

  /** Returns once the last committed export is published. */
  public void publishExport() {
    for (int revocationCount = 0; ; ) {
      TableMetadata table = loadTable();
      boolean isPublishedBefore = isPublished(table);
      try {
        if (isPublishedBefore) {
          if (!deletions.needsRestoration()) {
            deletions.deleteObsoleteRecords();
            deleteStagedFiles(table);
            return;
          }
          var _ = tryWriteSuccess(table);
        } else if (tryPublish(table)) {
          store.putObject(markersUri + "/" + getNumber(table), List.of());
        }
      } catch (RuntimeException e) {
        // Another publisher of the same export can revoke a write, or finish and delete its source.
        boolean isRevoked =
            e instanceof ObjectChangedException && ++revocationCount < MAX_REVOCATION_COUNT;
        if (!isRevoked && (isPending(table) || isPublishedBefore)) {
          throw e;
        }
      }
    }
  }

  /**
   * Writes _SUCCESS again if a delayed deletion may have removed it. Returns whether one may still
   * arrive, so that the call must be repeated.
   */
  public boolean repairSuccess() {
    List<String> records = deletions.listRecords();
    if (!records.isEmpty() && store.findObject(successUri) == null) {
      TableMetadata table = loadTable();
      if (isPublished(table) && hasAllFiles(new ExportedFiles(store, table).listFiles())) {
        var _ = tryWriteSuccess(table);
      }
    }
    return !records.isEmpty() && deletions.expireRecords(records);
  }

  /** A consumer may have moved the export away. */
  private boolean hasAllFiles(List<ExportedFiles.File> files) {
    Set<String> uris =
        files.stream()
            .map(file -> destination.uri() + "/" + file.relativePath())
            .collect(Collectors.toSet());
    return destination.streamObjects().filter(object -> uris.contains(object.uri())).count()
        == uris.size();
  }

  private void deleteStagedFiles(TableMetadata table) {
    ExportedFiles export = new ExportedFiles(store, table);
    try {
      store.deleteObjects(
          export.listFiles().stream()
              .map(ExportedFiles.File::stagedUri)
              .filter(Objects::nonNull)
              .toList());
    } catch (ObjectChangedException _) {
      // The publisher of a later export has expired the snapshot.
    }
    store.deleteObjects(listEntries(markersUri, number -> number < getNumber(table)));
    if (export.getFormat().mode() == ExportFormat.Mode.REPLACE) {
      store.deleteObjects(
          listEntries(destination.getStartMarkersUri(), number -> number < getNumber(table)));
    }
    export.openReplaceableFiles(destination).deleteRecord();
    listEntries(attemptsUri, number -> number <= getNumber(table)).forEach(this::discardAttempt);
    revokeWrites(number -> number <= getNumber(table));
    export.openNestedExports(destination).deleteAnnouncement();
  }

  /** Returns false if another publisher has finished, or a later export was committed. */
  private boolean tryPublish(TableMetadata table) {
    try {
      return tryReplaceDirectory(table);
    } catch (LinealException e) {
      // A publisher has died before its marker, and a consumer of the export has added an entry.
      if ((e.getCode() == ErrorCode.COMMIT_CONFLICT || e.getCode() == ErrorCode.INVALID_ARGUMENT)
          && isRevealed(table)) {
        return true;
      }
      if (e.getCode().getCategory() != ErrorCode.Category.TRANSIENT
          && !(e instanceof ObjectChangedException)) {
        withdrawAnnouncement(table, e);
      }
      throw e;
    }
  }

  /** A refused export can stay staged for days, during which nested exports may run. */
  private void withdrawAnnouncement(TableMetadata table, LinealException refusal) {
    try {
      new ExportedFiles(store, table).openNestedExports(destination).deleteAnnouncement();
    } catch (LinealException e) {
      refusal.addSuppressed(e);
    }
  }

  /** The first file follows the deletion of the earlier _SUCCESS, and of the replaced files. */
  private boolean isRevealed(TableMetadata table) {
    List<ExportedFiles.File> files = new ExportedFiles(store, table).listFiles();
    return !files.isEmpty() && hasAllFiles(files) && store.findObject(successUri) != null;
  }

  private boolean tryReplaceDirectory(TableMetadata table) {
    ExportedFiles export = new ExportedFiles(store, table);
    List<ExportedFiles.File> files = export.listFiles();
    ExportFormat format = export.getFormat();
    destination.checkReplaceable(format.mode());
    expiry.expireEarlierSnapshots();
    revokeWrites(number -> number < getNumber(table));
    store.putObject(
        "%s/%d-%s"
            .formatted(
                destination.getStartMarkersUri(),
                getNumber(table),
                ExportPaths.formatExportId(table.currentSnapshot().snapshotId())),
        List.of());
    if (format.mode() == ExportFormat.Mode.REPLACE && destination.isAtomicallyReplaceable()) {
      return tryExchange(table, export, files);
    }
    if (format.isAtomic()) {
      throw new LinealException(
          ErrorCode.STORE_UNSUPPORTED,
          "%s was created during the job, and its file system cannot replace it atomically"
              .formatted(destination.uri()));
    }
    // A delayed exchange of an earlier export would discard the files of this one.
    listEntries(attemptsUri, number -> number < getNumber(table)).forEach(this::discardAttempt);
    return tryReplaceFiles(table, export, files);
  }

  private boolean tryExchange(
      TableMetadata table, ExportedFiles export, List<ExportedFiles.File> files) {
    String attemptUri = createEntryUri(attemptsUri, table);
    try {
      var _ =
          ParallelTasks.mapAll(
              files,
              FencedWrites.CONCURRENT_REQUEST_COUNT,
              file -> {
                String uri = attemptUri + "/" + file.relativePath();
                if (file.stagedUri() == null) {
                  store.putObject(uri, List.of(ByteBuffer.wrap(export.encodeEmptyFile())));
                } else {
                  store.copyObject(file.stagedUri(), uri);
                }
                progressListener.run();
                return file;
              });
      store.putObject(attemptUri + "/" + ExportDirectory.SUCCESS_NAME, List.of());
      listEntries(attemptsUri, number -> number < getNumber(table)).forEach(this::discardAttempt);
      checkNoPostDecisionFiles(table, export, files);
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

  private void checkNoPostDecisionFiles(
      TableMetadata table, ExportedFiles export, List<ExportedFiles.File> files) {
    if (interruptedTransactionUri != null) {
      new PostDecisionFiles(destination, table, export)
          .checkPublication(files, interruptedTransactionUri);
    }
  }

  /** The rename keeps a paused publisher from installing a directory that is partly deleted. */
  private void discardAttempt(String attemptUri) {
    DirectoryExchange.discardDirectory(
        Uris.convertToPath(attemptUri),
        Uris.convertToPath(attemptsUri + "/0-" + UUID.randomUUID()));
  }

  /**
   * The listing follows the revocation of earlier exports' writes, so it has all of their files. It
   * precedes the check of the table, so it has none of a later export.
   */
  private boolean tryReplaceFiles(
      TableMetadata table, ExportedFiles export, List<ExportedFiles.File> files) {
    String prefix = destination.uri() + "/";
    Predicate<String> isReplaced = export.matchReplacedPaths(files);
    List<String> existingUris =
        destination
            .streamObjects()
            .map(Store.ObjectInfo::uri)
            .filter(
                uri -> uri.equals(successUri) || isReplaced.test(uri.substring(prefix.length())))
            .toList();
    checkNoPostDecisionFiles(table, export, files);
    List<String> otherUris = existingUris.stream().filter(uri -> !uri.equals(successUri)).toList();
    List<Supplier<PendingWrite>> fileWrites =
        files.stream()
            .<Supplier<PendingWrite>>map(
                file ->
                    () ->
                        file.stagedUri() == null
                            ? store.prepareWrite(
                                prefix + file.relativePath(), export.encodeEmptyFile())
                            : store.prepareCopy(file.stagedUri(), prefix + file.relativePath()))
            .toList();
    try (FencedWrites writes = openWrites(table)) {
      writes.prepareWrites(fileWrites);
      // Earlier exports can no longer write it, and each deletion may arrive again later.
      String deletionUri = existingUris.contains(successUri) ? deletions.writeRecord() : null;
      if (!isPending(table)) {
        return false;
      }
      if (deletionUri != null) {
        deletions.deleteSuccess(deletionUri);
      }
      for (List<String> uris : Lists.partition(otherUris, DELETION_STEP_COUNT)) {
        store.deleteObjects(uris);
        progressListener.run();
      }
      writes.completeWrites();
    }
    if (!tryWriteSuccess(table)) {
      return false;
    }
    if (!otherUris.isEmpty() || export.getFormat().mode() == ExportFormat.Mode.REPLACE) {
      store.deleteEmptyDirectories(destination.uri());
    }
    return true;
  }

  /**
   * Returns false if a later export was committed. Amazon S3 may confirm and discard an upload that
   * was initiated before a deletion of its key, so this one is initiated last, and is checked.
   */
  private boolean tryWriteSuccess(TableMetadata table) {
    try (FencedWrites writes = openWrites(table)) {
      writes.prepareWrites(List.of(() -> store.prepareWrite(successUri, new byte[0])));
      if (!isCurrent(table)) {
        return false;
      }
      writes.completeWrites();
    }
    if (store.findObject(successUri) == null) {
      throw ObjectChangedException.createForMissingObject(successUri);
    }
    deletions.recordRestoration();
    return true;
  }

  /** A temporary file's name has no number, so only whole records are read. */
  private void revokeWrites(LongPredicate filter) {
    listEntries(writesUri, filter)
        .forEach(uri -> FencedWrites.revokeRecord(store, uri, destination.uri()));
  }

  private FencedWrites openWrites(TableMetadata table) {
    return new FencedWrites(
        store, createEntryUri(writesUri, table), destination.uri(), progressListener);
  }

  private static String createEntryUri(String directoryUri, TableMetadata table) {
    return "%s/%d-%s".formatted(directoryUri, getNumber(table), UUID.randomUUID());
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

  /** A later export deletes the marker, so that is read first. */
  private boolean isPending(TableMetadata table) {
    return !isPublished(table) && isCurrent(table);
  }

  private boolean isPublished(TableMetadata table) {
    return destination.isPublished(getNumber(table));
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

  private static long getNumber(TableMetadata table) {
    return table.currentSnapshot().sequenceNumber();
  }
}
