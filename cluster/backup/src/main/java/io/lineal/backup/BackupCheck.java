package io.lineal.backup;

import com.google.common.base.Suppliers;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.common.StoredJson;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.iceberg.DefinitionChanges;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.table.location.TableLocations;
import io.lineal.transaction.Marker;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionRecord;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** Checks that the copies of a cut have every file that one of them names. */
final class BackupCheck {
  /** A table names a file that the cut lacks. It may have been expired since, or be lost. */
  static final class MissingFileException extends RuntimeException {
    MissingFileException(String tableUri, String detail) {
      super("The table %s lacks a file: %s".formatted(tableUri, detail));
    }
  }

  private final Store store;
  private final Sources sources;
  private final BackupCut cut;
  private final BackupWriter writer;
  private final CopiedObjects copies;

  /** A table can name its files by another path than the one that the traversal took. */
  private final Supplier<Map<String, String>> directoriesByRealUri;

  BackupCheck(Store store, Sources sources, BackupCut cut, BackupWriter writer) {
    this.store = store;
    this.sources = sources;
    this.cut = cut;
    this.writer = writer;
    this.copies = new CopiedObjects(store, cut.getObjects(), this::findCopyUri);
    this.directoriesByRealUri =
        Suppliers.memoize(
            () -> {
              Map<String, String> uris = new HashMap<>();
              for (String uri : cut.listDirectories()) {
                String realUri = TableLocations.resolveLinks(uri);
                if (realUri.equals(resolveRootLinks(uri))) {
                  uris.put(realUri, uri);
                }
              }
              return uris;
            });
  }

  /** A restore replaces each link below a root by a directory, and does not write its target. */
  private String resolveRootLinks(String uri) {
    String rootUri = Objects.requireNonNull(sources.roots().get(sources.findRoot(uri)));
    return TableLocations.resolveLinks(rootUri) + uri.substring(rootUri.length());
  }

  CopiedObjects getCopies() {
    return copies;
  }

  /** Checks the table directories, and returns their versions that have half a transaction. */
  List<BackupIndex.UnfinishedVersion> checkDirectoryTables() {
    List<BackupIndex.UnfinishedVersion> versions = new ArrayList<>();
    for (String tableUri : sources.listTableUris(cut.getObjects().keySet())) {
      TableMetadata table = new TableFiles(copies).loadTable(tableUri);
      if (table != null) {
        checkTable(tableUri, table);
        MarkerProperties.listMarkers(table).stream()
            .filter(this::isUnfinished)
            .forEach(marker -> versions.add(describeVersion(table, marker)));
      }
    }
    return versions;
  }

  /** Checks a table of a catalog service, which may keep the metadata file to itself. */
  void checkCatalogTable(String name, TableMetadata table) {
    checkTable(name, table);
    String uri = Uris.normalizeUri(table.metadataFileLocation());
    if (store.findObject(uri) != null) {
      checkFile(name, uri);
    }
  }

  /** A standalone run that has ended since has deleted the object that leads to its outcome. */
  void checkStandaloneKeys() {
    for (String uri : cut.getLaterUris()) {
      StateLayout layout = new StateLayout(Uris.getParentUri(Uris.getParentUri(uri)));
      String name = Uris.getFileName(uri);
      if (layout.rootUri().endsWith(FileKinds.STANDALONE_DIRECTORY)
          && Sources.isInDirectory(uri, layout.getHistoryDirectory())
          && findCopyUri(Uris.resolveUri(layout.getPendingJobDirectory(), name)) == null
          && hasKey(layout, name.replace(StoredJson.SUFFIX, ""))) {
        throw new ConcurrentChangeException(uri, "was written");
      }
    }
  }

  private boolean hasKey(StateLayout layout, String jobId) {
    return ObjectCopier.mapConcurrently(
            copies.listObjects(layout.getSubmissionKeyDirectory()),
            key -> {
              byte[] content = copies.readObject(key.uri());
              return content != null && new String(content, StandardCharsets.UTF_8).contains(jobId);
            })
        .contains(true);
  }

  private void checkTable(String name, TableMetadata table) {
    if (DefinitionChanges.isDropped(table)) {
      return;
    }
    new TableFiles(copies).visitFiles(name, table, uri -> checkFile(name, uri));
    for (Marker marker : MarkerProperties.listMarkers(table)) {
      // A redaction replaces the record, which then looks like a later object.
      if (cut.getLaterUris().contains(marker.uri() + "/record.json")) {
        throw new ConcurrentChangeException(marker.uri(), "was written");
      }
    }
  }

  private void checkFile(String tableName, String uri) {
    if (findCopyUri(uri) != null) {
      return;
    }
    if (sources.findRoot(uri) == null && findAlias(uri) == null) {
      throw Backup.createError(
          "The table %s has the file %s, which is in no directory of the backup; pass the table's data directory as --include",
          tableName, uri);
    }
    throw new MissingFileException(tableName, uri);
  }

  private @Nullable String findCopyUri(String uri) {
    String listedUri = cut.getObjects().containsKey(uri) ? uri : findAlias(uri);
    return listedUri != null && cut.getObjects().containsKey(listedUri)
        ? writer.findCopyUri(listedUri)
        : null;
  }

  private @Nullable String findAlias(String uri) {
    String directoryUri =
        directoriesByRealUri.get().get(TableLocations.resolveLinks(Uris.getParentUri(uri)));
    return directoryUri == null ? null : Uris.resolveUri(directoryUri, Uris.getFileName(uri));
  }

  private boolean isUnfinished(Marker marker) {
    if (marker.state() != Marker.State.PUBLISHED || marker.wholeJob()) {
      return false;
    }
    TransactionDirectory directory = new TransactionDirectory(copies, marker.uri());
    TransactionRecord record = directory.findOutcome() == null ? directory.findRecord() : null;
    return record != null && record.hasSeveralTables();
  }

  private BackupIndex.UnfinishedVersion describeVersion(TableMetadata table, Marker marker) {
    boolean isLastCommit =
        table.previousFiles().isEmpty()
            || !MarkerProperties.listMarkers(
                    Objects.requireNonNull(
                        CatalogRegistry.openTable(
                                copies, Uris.normalizeUri(table.previousFiles().getLast().file()))
                            .loadMetadata()))
                .contains(marker);
    return new BackupIndex.UnfinishedVersion(
        table.metadataFileLocation(), marker.transactionId(), isLastCommit);
  }
}
