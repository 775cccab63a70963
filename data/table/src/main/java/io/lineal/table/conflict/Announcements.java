package io.lineal.table.conflict;

import com.google.common.primitives.Longs;
import io.lineal.core.table.ExportScanOptions;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.core.table.ViewRead;
import io.lineal.core.table.ViewWrite;
import io.lineal.storage.OptionalAccess;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.file.AtomicFiles;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.table.location.ExportDirectory;
import io.lineal.transaction.Outcome;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionRecord;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The objects that lead from a table or view to the transactions that have used it. Each contains
 * the URI of a transaction.
 *
 * <pre>
 * TABLE/metadata/_lineal-committing/JOB/HANDLE        a writer, until its job's cleanup
 * TABLE/metadata/_lineal-committed/N-HANDLE           then, if it has added no snapshot
 * TABLE/metadata/_lineal-committed/writes/N-HANDLE    or else, in case snapshot N expires
 * TABLE/metadata/_lineal-committed/READERS/ID-HANDLE  a reader of sequence number N
 * TABLE/metadata/_lineal-committed/epochs/READERS/... or of an export's partitions in epoch N
 * VIEW/N-ID-HANDLE                                    a writer that replaces version N
 * VIEW/READERS/ID-HANDLE                              a reader of version N
 * </pre>
 *
 * <p>READERS is read-B/read-N, with B = N / 1000, so that a search does not list all past versions.
 */
public final class Announcements {
  static final String WRITES_DIRECTORY = "/writes";
  static final String ANNOUNCED_PROPERTY = "lineal.announced";
  private static final String READERS_PREFIX = "read-";
  private static final int VERSIONS_PER_DIRECTORY = 1000;

  private Announcements() {}

  /**
   * Returns whether the transaction reads one table or view and uses another. Any other transaction
   * is serialized at its commit, so its snapshots suffice to find it.
   */
  public static boolean isAnnounced(TransactionRecord record) {
    Set<String> keys = new HashSet<>();
    streamReads(record).forEach(scan -> keys.add(scan.getTableLocation()));
    record.views().reads().forEach(read -> keys.add(read.version().uuid()));
    boolean hasReads = !keys.isEmpty();
    record.updates().forEach(update -> keys.add(update.target().location()));
    record.views().writes().forEach(write -> keys.add(write.base().uuid()));
    return hasReads && keys.size() > 1;
  }

  /**
   * Returns the properties that lead from a snapshot to its transaction. A blind append has none.
   */
  public static Map<String, String> createSummary(TransactionRecord record, TableTarget target) {
    if (isAnnounced(record)) {
      return Map.of(MarkerProperties.URI_PROPERTY, record.getUri(), ANNOUNCED_PROPERTY, "true");
    }
    return streamReads(record).findAny().isPresent()
            || record.hasSeveralTables()
            || record.job().transactionUris().size() > 1
            || (target.mode() != TableTarget.WriteMode.APPEND && target.existedAtSubmit())
        ? Map.of(MarkerProperties.URI_PROPERTY, record.getUri())
        : Map.of();
  }

  /** Returns the targets that another job may have read. An export's directory may precede it. */
  static List<TableTarget> listAnnouncedTargets(Store store, TransactionRecord record) {
    return record.updates().stream()
        .map(TableUpdate::target)
        .filter(target -> !record.isNewTable(target) || ExportDirectory.isExport(store, target))
        .toList();
  }

  static List<String> listTargetUris(Store store, TransactionRecord record, String handleId) {
    return listAnnouncedTargets(store, record).stream()
        .map(target -> JobLayout.getAnnouncementDirectory(target, record.job().jobId()))
        .map(directoryUri -> directoryUri + "/" + handleId)
        .toList();
  }

  /** Returns the announcements in inputs and views, for which the job may lack a permission. */
  static List<String> listOptionalUris(TransactionRecord record, String handleId) {
    String name = record.getId() + "-" + handleId;
    List<String> uris = new ArrayList<>();
    listOwnReaderDirectories(record).forEach(directoryUri -> uris.add(directoryUri + "/" + name));
    if (record.updates().isEmpty()) {
      for (ViewWrite write : record.views().writes()) {
        write
            .listAnnouncementRoots(record.inputs())
            .forEach(root -> uris.add(root + "/" + write.base().versionId() + "-" + name));
      }
    }
    return uris;
  }

  /** Omits the reads that have observed no Lineal commit, and those that a commit leads to. */
  private static List<String> listOwnReaderDirectories(TransactionRecord record) {
    List<String> targetLocations =
        record.updates().stream().map(update -> update.target().location()).toList();
    List<String> uris = new ArrayList<>();
    streamReads(record)
        .filter(scan -> scan.findMetadataTransactions() != null)
        .filter(scan -> !targetLocations.contains(scan.getTableLocation()))
        .forEach(
            scan ->
                uris.add(
                    formatReaderDirectory(
                        JobLayout.getAnnouncementArchive(scan.getTableLocation()),
                        Objects.requireNonNull(scan.findSequenceNumber()))));
    for (TableScan scan : record.inputs()) {
      scan.options()
          .forEach(
              (key, epoch) -> {
                if (key.startsWith(ExportScanOptions.EPOCH_PREFIX) && !epoch.equals("0")) {
                  String stagingUri = key.substring(ExportScanOptions.EPOCH_PREFIX.length());
                  uris.add(
                      formatReaderDirectory(getEpochArchive(stagingUri), Long.parseLong(epoch)));
                }
              });
    }
    for (ViewRead read : record.views().reads()) {
      if (read.announcementRoot() != null && read.version().versionId() > 1) {
        uris.add(formatReaderDirectory(read.announcementRoot(), read.version().versionId()));
      }
    }
    return uris.stream().distinct().toList();
  }

  private static String formatReaderDirectory(String rootUri, long number) {
    return String.join(
        "/", rootUri, READERS_PREFIX + number / VERSIONS_PER_DIRECTORY, READERS_PREFIX + number);
  }

  static String getEpochArchive(String stagingUri) {
    return JobLayout.getAnnouncementArchive(stagingUri) + "/epochs";
  }

  private static Stream<TableScan> streamReads(TransactionRecord record) {
    return record.inputs().stream().flatMap(TableScan::streamReads);
  }

  /** Returns the directories of the readers of version {@code minNumber} and later versions. */
  static List<String> listReaderDirectories(
      Function<String, Store.DirectoryListing> lister, String rootUri, long minNumber) {
    return selectReaderDirectories(lister.apply(rootUri), minNumber / VERSIONS_PER_DIRECTORY)
        .stream()
        .flatMap(uri -> selectReaderDirectories(lister.apply(uri), minNumber).stream())
        .toList();
  }

  private static List<String> selectReaderDirectories(
      Store.DirectoryListing listing, long minNumber) {
    return listing.directoryUris().stream()
        .filter(uri -> Uris.getFileName(uri).startsWith(READERS_PREFIX))
        .filter(
            uri ->
                parseNumber(Uris.getFileName(uri).substring(READERS_PREFIX.length())) >= minNumber)
        .toList();
  }

  /** Returns the URIs of the objects whose names start with {@code minNumber} or a greater one. */
  static List<String> selectWriters(Store.DirectoryListing listing, long minNumber) {
    return listing.objects().stream()
        .map(Store.ObjectInfo::uri)
        .filter(uri -> parseNumber(Uris.getFileName(uri)) >= minNumber)
        .toList();
  }

  private static long parseNumber(String name) {
    Long number = Longs.tryParse(name.split("-", 2)[0]);
    return number == null ? Long.MIN_VALUE : number;
  }

  static List<String> listAnnouncements(Store store, String directoryUri) {
    return store.listObjects(directoryUri).stream()
        .map(Store.ObjectInfo::uri)
        .filter(uri -> !AtomicFiles.isTemporaryFile(uri))
        .toList();
  }

  static void writeAnnouncement(Store store, String uri, String transactionUri) {
    store.putObject(uri, List.of(ByteBuffer.wrap(transactionUri.getBytes(StandardCharsets.UTF_8))));
  }

  static @Nullable String readTransactionUri(Store store, String uri) {
    byte[] content = store.readObject(uri);
    return content == null ? null : new String(content, StandardCharsets.UTF_8);
  }

  /** Deletes the announcements in the inputs of a transaction, if it is aborted. */
  public static void removeAbortedReads(Store store, String transactionUri) {
    TransactionDirectory directory = new TransactionDirectory(store, transactionUri);
    TransactionRecord record = directory.findRecord();
    if (record == null
        || !isAnnounced(record)
        || !Outcome.ABORTED.equals(directory.findOutcome())) {
      return;
    }
    for (String directoryUri : listOwnReaderDirectories(record)) {
      OptionalAccess.tryRun(
          () -> {
            store.deleteObjects(
                listAnnouncements(store, directoryUri).stream()
                    .filter(uri -> Uris.getFileName(uri).startsWith(record.getId() + "-"))
                    .toList());
            store.deleteEmptyDirectories(directoryUri);
          });
    }
  }

  /** Archives the announcements of an ended job in {@code target}, if it has {@code commits}. */
  public static void removeWrites(
      Store store, String jobId, TableTarget target, List<TableCommit> commits) {
    List<String> uris =
        store.listObjects(JobLayout.getAnnouncementDirectory(target, jobId)).stream()
            .map(Store.ObjectInfo::uri)
            .toList();
    String archiveUri =
        JobLayout.getAnnouncementArchive(target.location())
            + (commits.stream().allMatch(TableCommit::addsSnapshot) ? WRITES_DIRECTORY : "");
    long number = commits.stream().mapToLong(TableCommit::sequenceNumber).max().orElse(0);
    for (String uri : commits.isEmpty() ? List.<String>of() : uris) {
      String content = AtomicFiles.isTemporaryFile(uri) ? null : readTransactionUri(store, uri);
      if (content != null) {
        writeAnnouncement(store, archiveUri + "/" + number + "-" + Uris.getFileName(uri), content);
      }
    }
    if (!uris.isEmpty()) {
      deleteTemporaryFiles(store, archiveUri);
      store.deleteObjects(uris);
    }
    store.deleteEmptyDirectories(JobLayout.getAnnouncementRoot(target.location()));
  }

  /** A pass that is killed while it archives leaves one, but only in a file system. */
  private static void deleteTemporaryFiles(Store store, String directoryUri) {
    if (Uris.isLocal(directoryUri)) {
      store.deleteObjects(
          store.listDirectory(directoryUri).objects().stream()
              .map(Store.ObjectInfo::uri)
              .filter(AtomicFiles::isTemporaryFile)
              .toList());
    }
  }
}
