package io.lineal.testing.faults;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.Volume;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.file.AtomicFiles;
import io.lineal.table.catalog.PendingCreations;
import io.lineal.table.write.ConsistencyRecord;
import io.lineal.testing.faults.commit.LoadGate;
import io.lineal.testing.faults.history.HistoryEvent.*;
import io.lineal.testing.faults.history.HistoryFile;
import io.lineal.testing.faults.workload.ReferenceEngine;
import io.lineal.transaction.Outcome;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.io.CloseableIterable;

/** Reads tables as another engine does, with Iceberg's scan planning and DuckDB. Thread-safe. */
final class TableObserver {

  private final Store store;
  private final FaultTestWarehouse warehouse;
  private final ReferenceEngine reference;
  private final HistoryFile history;
  private final LoadGate gate;
  private final Path scratchDirectory;

  TableObserver(
      Store store,
      FaultTestWarehouse warehouse,
      ReferenceEngine reference,
      HistoryFile history,
      LoadGate gate,
      Path scratchDirectory) {
    this.gate = gate;
    this.store = store;
    this.warehouse = warehouse;
    this.reference = reference;
    this.history = history;
    this.scratchDirectory = scratchDirectory;
  }

  FaultTestWarehouse getWarehouse() {
    return warehouse;
  }

  /** Records a read of the latest version, and repeats it while the store is unavailable. */
  void recordRead(String tableName) throws IOException {
    while (true) {
      long startMillis = history.getTimeMillis();
      try (var _ = gate.startRead()) {
        Table table = warehouse.loadTable(store, tableName);
        long version = table == null ? 0 : table.currentSnapshot().sequenceNumber();
        List<JobRows> jobRows =
            table == null ? List.of() : readRows(table, table.currentSnapshot());
        history.recordEvent(
            new TableRead(startMillis, history.getTimeMillis(), tableName, version, jobRows));
        return;
      } catch (RuntimeException | SQLException e) {
        if (!isStoreUnavailable(e)) {
          history.recordEvent(new ReadFailure(history.getTimeMillis(), tableName, e.toString()));
          return;
        }
      }
    }
  }

  /**
   * Records a read of each snapshot, because a concurrent writer can replace one before its read.
   */
  void recordAllVersions(String tableName) throws IOException {
    Table table = warehouse.loadTable(store, tableName);
    if (table == null) {
      return;
    }
    for (Snapshot snapshot : table.snapshots()) {
      try {
        List<JobRows> jobRows = readRows(table, snapshot);
        history.recordEvent(
            new TableRead(
                0, history.getTimeMillis(), tableName, snapshot.sequenceNumber(), jobRows));
      } catch (RuntimeException | SQLException e) {
        history.recordEvent(new ReadFailure(history.getTimeMillis(), tableName, e.toString()));
      }
    }
  }

  /** Lists the files in the warehouse that belong to no version of a table. */
  List<String> listUnreferencedFiles() {
    Set<String> files =
        store.listObjects(warehouse.directoryUri()).stream()
            .map(Store.ObjectInfo::uri)
            .collect(Collectors.toCollection(TreeSet::new));
    files.removeIf(
        file ->
            FaultTestWarehouse.VERSION_FILE.matcher(file).matches()
                || file.endsWith("/metadata/version-hint.text")
                || isIdentityFile(file)
                || isOfDecidedTransaction(file));
    for (String tableUri : store.listDirectory(warehouse.directoryUri()).directoryUris()) {
      Table table = warehouse.loadTable(store, Uris.getFileName(tableUri));
      if (table == null) {
        continue;
      }
      files.removeIf(file -> file.startsWith(tableUri + "/") && PendingCreations.isMarkerUri(file));
      Set<ManifestFile> manifests = new HashSet<>();
      for (Snapshot snapshot : table.snapshots()) {
        String recordUri = snapshot.summary().get(ConsistencyRecord.URI_PROPERTY);
        files.removeIf(
            file -> recordUri != null && file.endsWith("/" + Uris.getFileName(recordUri)));
        files.remove(Uris.normalizeUri(snapshot.manifestListLocation()));
        for (ManifestFile manifest : snapshot.allManifests(table.io())) {
          files.remove(Uris.normalizeUri(manifest.path()));
          manifests.add(manifest);
        }
      }
      for (ManifestFile manifest : manifests) {
        for (String uri : listDataFiles(table, manifest)) {
          files.remove(uri);
          // The record of a live file outlives its snapshot.
          String recordPrefix =
              uri.substring(0, uri.lastIndexOf('/')).replace("/data/", "/metadata/") + "/";
          if (table.snapshots().iterator().next().sequenceNumber() > 1) {
            files.removeIf(file -> file.startsWith(recordPrefix) && file.contains("/consistency-"));
          }
        }
      }
    }
    return List.copyOf(files);
  }

  private static List<String> listDataFiles(Table table, ManifestFile manifest) {
    List<String> uris = new ArrayList<>();
    try (CloseableIterable<String> paths =
        ManifestFiles.readPaths(manifest, table.io(), table.specs())) {
      paths.forEach(path -> uris.add(Uris.normalizeUri(path)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return uris;
  }

  static boolean isStoreUnavailable(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(
            cause ->
                cause instanceof LinealException error
                    && error.getCode() == ErrorCode.STORE_UNAVAILABLE);
  }

  /** Downloads the files, because DuckDB reads S3 only with an extension. */
  private List<JobRows> readRows(Table table, Snapshot snapshot) throws IOException, SQLException {
    List<Path> files = new ArrayList<>();
    try (CloseableIterable<FileScanTask> tasks =
        table.newScan().useSnapshot(snapshot.snapshotId()).planFiles()) {
      for (FileScanTask task : tasks) {
        ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(task.file().fileSizeInBytes()));
        store.readRange(Uris.normalizeUri(task.file().location()), null, 0, content);
        files.add(
            Files.write(
                Files.createTempFile(scratchDirectory, "read", ".parquet"), content.array()));
      }
      return files.isEmpty()
          ? List.of()
          : reference.summarizeRows(
              "SELECT * FROM read_parquet("
                  + files.stream().map(ReferenceEngine::quoteLiteral).toList()
                  + ")");
    } finally {
      for (Path file : files) {
        Files.delete(file);
      }
    }
  }

  /** A warehouse directory has one identity, and each table of a REST catalog has its own. */
  private boolean isIdentityFile(String uri) {
    String directoryUri = uri.substring(0, uri.lastIndexOf('/'));
    return Volume.isMarker(Uris.getFileName(uri))
        && (directoryUri.equals(warehouse.directoryUri())
            || directoryUri.equals(
                Uris.resolveUri(warehouse.directoryUri(), Uris.getFileName(directoryUri))));
  }

  /**
   * The objects of a transaction are permanent once it is decided. A decision without a record only
   * prevents the start while cleanup runs, and must be deleted. An announcement stays only after a
   * commit of a transaction that has used its table.
   */
  private boolean isOfDecidedTransaction(String uri) {
    if (uri.contains(JobLayout.getAnnouncementArchive("") + "/")) {
      return !AtomicFiles.isTemporaryFile(uri) && isAnnouncementOfCommit(uri);
    }
    if (!JobLayout.isTransactionObject(uri)) {
      return false;
    }
    TransactionDirectory directory =
        new TransactionDirectory(store, uri.substring(0, uri.lastIndexOf('/')));
    return directory.hasRecord() && directory.isDecided();
  }

  private boolean isAnnouncementOfCommit(String uri) {
    byte[] content = store.readObject(uri);
    if (content == null) {
      return false;
    }
    TransactionDirectory directory =
        new TransactionDirectory(store, new String(content, StandardCharsets.UTF_8));
    TransactionRecord record = directory.findRecord();
    Outcome outcome = directory.findOutcome();
    return record != null
        && outcome != null
        && outcome.isCommitted()
        && Stream.concat(
                record.updates().stream().map(update -> update.target().location()),
                record.inputs().stream()
                    .flatMap(TableScan::streamReads)
                    .map(TableScan::getTableLocation))
            .map(JobLayout::getAnnouncementArchive)
            .anyMatch(archiveUri -> uri.startsWith(archiveUri + "/"));
  }
}
