package io.lineal.table.conflict;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.lineal.core.table.DefinitionChange;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableRead;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.file.AtomicFiles;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.iceberg.DefinitionChanges;
import io.lineal.table.iceberg.IcebergSchemas;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.table.iceberg.TableChanges;
import io.lineal.transaction.TransactionRecord;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of any process that write one table and have read another, or a view. Each has
 * an announcement in the table, which its job's cleanup archives. Its snapshot leads to it faster,
 * but a drop or a procedure adds none, and an expiry can remove it.
 */
public final class InputWriters {
  /**
   * One transaction.
   *
   * @param readSet equal for transactions that have read the same tables
   * @param uri returns null if the transaction's announcement has been withdrawn
   * @param isOrdered whether the table shows if the transaction's write has preceded the scan
   */
  record Writer(String readSet, Supplier<@Nullable String> uri, boolean isOrdered) {}

  /** Hashes of table locations and views. They spare a request for each commit to a busy table. */
  private static final String READS_PROPERTY = "lineal.read-tables";

  /** An archived announcement has the name SEQUENCE_NUMBER-READ_SET-HANDLE_ID. */
  private static final String SEPARATOR = "-";

  /** The large part of the archive, which a job lists for its own input only after an expiry. */
  private static final String WRITES_DIRECTORY = "/writes";

  private record Archived(long sequenceNumber, long endMillis, Writer writer) {}

  private final Store store;
  private final List<String> announcedUris;
  private final @Nullable TableMetadata table;
  private final Supplier<List<Archived>> archivedChanges;
  private final Supplier<List<Archived>> archivedWrites;

  /** An announcement is deleted after its commit and its archiving, so it is read first. */
  InputWriters(Store store, TableRead read) {
    this.store = store;
    this.announcedUris =
        selectFiles(store.listObjects(JobLayout.getAnnouncementRoot(read.location())))
            .flatMap(object -> Stream.ofNullable(readText(store, object.uri())))
            .toList();
    CatalogTable catalog =
        CatalogRegistry.openTable(
            store, Objects.requireNonNullElse(read.catalogUrl(), read.location()));
    this.table = catalog.loadMetadata();
    String archiveUri = JobLayout.getAnnouncementArchive(read.location());
    this.archivedChanges = Suppliers.memoize(() -> listArchive(archiveUri));
    this.archivedWrites = Suppliers.memoize(() -> listArchive(archiveUri + WRITES_DIRECTORY));
  }

  /** Returns the properties that lead from a snapshot of {@code target} to its transaction. */
  public static Map<String, String> describeReads(TransactionRecord record, TableTarget target) {
    String hashes = hashReads(record, target.location());
    return hashes.isEmpty()
        ? Map.of()
        : Map.of(MarkerProperties.URI_PROPERTY, record.getUri(), READS_PROPERTY, hashes);
  }

  static String formatAnnouncementUri(
      TransactionRecord record, TableTarget target, String handleId) {
    return JobLayout.getAnnouncementDirectory(target, record.job().jobId())
        + "/"
        + hashReadSet(record, target.location())
        + SEPARATOR
        + handleId;
  }

  /**
   * Deletes or archives the announcements of an ended job in {@code target}.
   *
   * @param jobTargets has {@code target} once for each commit group that writes it
   * @param commits those of the job to {@code target}
   */
  public static void removeAnnouncements(
      Store store,
      String jobId,
      TableTarget target,
      List<TableTarget> jobTargets,
      List<TableCommit> commits) {
    boolean isOnlyWrite =
        jobTargets.stream()
            .filter(other -> other.location().equals(target.location()))
            .flatMap(other -> Stream.ofNullable(other.change()))
            .allMatch(change -> commits.stream().allMatch(commit -> isOnlyWrite(change, commit)));
    List<String> uris =
        store.listObjects(JobLayout.getAnnouncementDirectory(target, jobId)).stream()
            .map(Store.ObjectInfo::uri)
            .toList();
    String archiveUri =
        JobLayout.getAnnouncementArchive(target.location()) + (isOnlyWrite ? WRITES_DIRECTORY : "");
    for (String uri : commits.isEmpty() ? List.<String>of() : uris) {
      byte[] content = AtomicFiles.isTemporaryFile(uri) ? null : store.readObject(uri);
      if (content != null) {
        long sequenceNumber =
            commits.stream().mapToLong(TableCommit::sequenceNumber).max().orElse(0);
        store.putObject(
            Uris.resolveUri(archiveUri, sequenceNumber + SEPARATOR + Uris.getFileName(uri)),
            List.of(ByteBuffer.wrap(content)));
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

  private static boolean isOnlyWrite(DefinitionChange change, TableCommit commit) {
    return commit.addsSnapshot()
        && !change.changesAllRows()
        && commit.getChangedRefs().keySet().stream().noneMatch(change::changesRows);
  }

  /**
   * Adds all known writers of all branches to {@link #listLaterWriters}. Another run of the job may
   * have scanned an earlier snapshot than {@code scan}, and have missed a write that has expired.
   */
  List<Writer> listAllWriters(TableScan scan) {
    List<Writer> writers = listLaterWriters(scan, () -> Long.MAX_VALUE);
    if (table != null) {
      table.snapshots().forEach(snapshot -> addWriter(snapshot, writers));
    }
    Stream.concat(archivedChanges.get().stream(), archivedWrites.get().stream())
        .forEach(entry -> writers.add(entry.writer()));
    return writers;
  }

  /** Returns the writers that are committing, and those that the job's scan may have missed. */
  List<Writer> listLaterWriters(TableScan scan, LongSupplier startMillis) {
    List<Snapshot> snapshots = new ArrayList<>();
    long readNumber = table == null ? -1 : ReadValidator.findSequenceNumber(scan, table);
    boolean isComplete = table != null && collectLaterSnapshots(table, scan, readNumber, snapshots);
    List<Writer> writers = new ArrayList<>();
    announcedUris.forEach(uri -> writers.add(new Writer(uri, () -> uri, isComplete)));
    snapshots.forEach(snapshot -> addWriter(snapshot, writers));
    if (table != null && isComplete && snapshots.isEmpty() && hasDefinition(table, scan)) {
      return writers;
    }
    Stream.concat(
            archivedChanges.get().stream(),
            isComplete ? Stream.empty() : archivedWrites.get().stream())
        .filter(entry -> entry.sequenceNumber() >= readNumber)
        .filter(entry -> startMillis.getAsLong() < entry.endMillis())
        .forEach(entry -> writers.add(entry.writer()));
    return writers;
  }

  /** Returns whether the snapshots are known to be all that have followed {@code scan}. */
  private static boolean collectLaterSnapshots(
      TableMetadata table, TableScan scan, long readNumber, List<Snapshot> snapshots) {
    if (scan.getRead().readsMetadata()) {
      table.snapshots().stream()
          .filter(snapshot -> snapshot.sequenceNumber() > readNumber)
          .forEach(snapshots::add);
      return snapshots.size() == table.lastSequenceNumber() - readNumber;
    }
    boolean isComplete = true;
    for (String branch : scan.getRead().branches()) {
      Snapshot snapshot = TableChanges.findLatestSnapshot(table, branch);
      while (snapshot != null && !Objects.equals(snapshot.snapshotId(), scan.snapshotId())) {
        snapshots.add(snapshot);
        snapshot = snapshot.parentId() == null ? null : table.snapshot(snapshot.parentId());
      }
      isComplete &= snapshot != null;
    }
    return isComplete;
  }

  private static boolean hasDefinition(TableMetadata table, TableScan scan) {
    return !scan.getRead().readsMetadata()
        && !DefinitionChanges.isDropped(table)
        && IcebergSchemas.getFieldIds(table.schema()).equals(scan.fieldIds());
  }

  private static void addWriter(Snapshot snapshot, List<Writer> writers) {
    Map<String, String> summary = Objects.requireNonNullElse(snapshot.summary(), Map.of());
    String uri = summary.get(MarkerProperties.URI_PROPERTY);
    String hashes = summary.get(READS_PROPERTY);
    if (uri != null && hashes != null) {
      writers.add(new Writer(hashes, () -> uri, true));
    }
  }

  private List<Archived> listArchive(String directoryUri) {
    return selectFiles(store.listDirectory(directoryUri).objects())
        .flatMap(object -> Stream.ofNullable(parseArchived(object)))
        .toList();
  }

  private @Nullable Archived parseArchived(Store.ObjectInfo object) {
    String[] parts = Uris.getFileName(object.uri()).split(SEPARATOR, 3);
    Long sequenceNumber = parts.length < 3 ? null : Longs.tryParse(parts[0]);
    return sequenceNumber == null
        ? null
        : new Archived(
            sequenceNumber,
            JobTimes.getEndMillis(object),
            new Writer(parts[1], Suppliers.memoize(() -> readText(store, object.uri())), false));
  }

  private static Stream<Store.ObjectInfo> selectFiles(List<Store.ObjectInfo> objects) {
    return objects.stream().filter(object -> !AtomicFiles.isTemporaryFile(object.uri()));
  }

  public static @Nullable String readText(Store store, String uri) {
    byte[] content = store.readObject(uri);
    return content == null ? null : new String(content, StandardCharsets.UTF_8);
  }

  static String hashReadSet(TransactionRecord record, String excludedLocation) {
    return hashText(hashReads(record, excludedLocation));
  }

  /** Returns whether the job has read a view, or another table than {@code excludedLocation}. */
  static boolean hasOtherReads(TransactionRecord record, String excludedLocation) {
    return !hashReads(record, excludedLocation).isEmpty();
  }

  private static String hashReads(TransactionRecord record, String excludedLocation) {
    return Stream.concat(
            record.inputs().stream()
                .filter(TableScan::hasRead)
                .map(TableScan::getTableLocation)
                .filter(location -> !location.equals(excludedLocation)),
            record.views().reads().stream().map(read -> read.version().uuid()))
        .distinct()
        .map(InputWriters::hashText)
        .collect(Collectors.joining(","));
  }

  private static String hashText(String text) {
    return Hashing.murmur3_32_fixed().hashString(text, StandardCharsets.UTF_8).toString();
  }
}
