package io.lineal.table.commit;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.lineal.core.table.DefinitionChange;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.file.AtomicFiles;
import io.lineal.table.iceberg.DirectoryCatalog;
import io.lineal.table.iceberg.DroppedTables;
import io.lineal.table.iceberg.MetadataCatalog;
import io.lineal.table.iceberg.RestCatalog;
import io.lineal.transaction.TransactionRecord;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of any process that write one table and have read another. Each has an
 * announcement in the table until its job's cleanup, and then its snapshot. A drop or a procedure
 * adds no snapshot, so cleanup archives its announcement.
 */
public final class InputWriters {
  /**
   * One transaction.
   *
   * @param readSet equal for transactions that have read the same tables
   * @param uri returns null if the transaction's announcement has been withdrawn
   */
  record Writer(String readSet, Supplier<@Nullable String> uri) {}

  /** Hashes of table locations. They spare a request for each commit to a busy table. */
  private static final String READS_PROPERTY = "lineal.read-tables";

  /** An archived announcement has the name SEQUENCE_NUMBER-READ_SET-HANDLE_ID. */
  private static final String SEPARATOR = "-";

  private record Archived(long sequenceNumber, Writer writer) {}

  private final Store store;
  private final List<Writer> announced;
  private final @Nullable TableMetadata table;
  private final Supplier<List<Archived>> archived;

  /** An announcement is deleted after its commit and its archiving, so it is read first. */
  InputWriters(Store store, TableScan scan) {
    this.store = store;
    this.announced =
        listFiles(store, JobLayout.getAnnouncementRoot(scan.location()))
            .flatMap(object -> Stream.ofNullable(readText(object.uri())))
            .map(uri -> new Writer(uri, () -> uri))
            .toList();
    String catalogUrl = scan.options().get(TableScan.CATALOG_URL);
    MetadataCatalog catalog =
        catalogUrl == null
            ? new DirectoryCatalog(store, scan.location())
            : new RestCatalog(catalogUrl);
    this.table = catalog.loadMetadata();
    this.archived =
        Suppliers.memoize(
            () ->
                listFiles(store, JobLayout.getAnnouncementArchive(scan.location()))
                    .flatMap(object -> Stream.ofNullable(parseArchived(object)))
                    .toList());
  }

  /** Returns the properties that lead from a snapshot of {@code target} to its transaction. */
  static Map<String, String> describeReads(TransactionRecord record, TableTarget target) {
    String hashes = hashReads(record, target);
    return hashes.isEmpty()
        ? Map.of()
        : Map.of(MarkerProperties.URI_PROPERTY, record.getUri(), READS_PROPERTY, hashes);
  }

  static String formatAnnouncementUri(
      TransactionRecord record, TableTarget target, String handleId) {
    return JobLayout.getAnnouncementDirectory(target, record.job().jobId())
        + "/"
        + hashText(hashReads(record, target))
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
    boolean archives =
        jobTargets.stream()
            .filter(other -> other.location().equals(target.location()))
            .flatMap(other -> Stream.ofNullable(other.change()))
            .anyMatch(change -> commits.stream().anyMatch(commit -> movesBranch(change, commit)));
    List<String> uris =
        store.listObjects(JobLayout.getAnnouncementDirectory(target, jobId)).stream()
            .map(Store.ObjectInfo::uri)
            .toList();
    for (String uri : archives ? uris : List.<String>of()) {
      byte[] content = AtomicFiles.isTemporaryFile(uri) ? null : store.readObject(uri);
      if (content != null) {
        long sequenceNumber =
            commits.stream().mapToLong(TableCommit::sequenceNumber).max().orElse(0);
        store.putObject(
            Uris.resolveUri(
                JobLayout.getAnnouncementArchive(target.location()),
                sequenceNumber + SEPARATOR + Uris.getFileName(uri)),
            List.of(ByteBuffer.wrap(content)));
      }
    }
    if (!uris.isEmpty()) {
      store.deleteObjects(uris);
    }
    store.deleteEmptyDirectories(JobLayout.getAnnouncementRoot(target.location()));
  }

  private static boolean movesBranch(DefinitionChange change, TableCommit commit) {
    return change.dropsTable()
        || change.discardsHistory()
        || commit.getChangedRefs().keySet().stream().anyMatch(change::changesRows);
  }

  /** Returns the writers of all branches that the table still names. */
  List<Writer> listAllWriters() {
    List<Writer> writers = new ArrayList<>(announced);
    archived.get().forEach(entry -> writers.add(entry.writer()));
    if (table != null) {
      table.snapshots().forEach(snapshot -> addWriter(snapshot, writers));
    }
    return writers;
  }

  /** Returns the writers that are committing, and those that {@code scan} may have missed. */
  List<Writer> listLaterWriters(TableScan scan) {
    List<Writer> writers = new ArrayList<>(announced);
    Snapshot latest =
        table == null ? null : TableChanges.findLatestSnapshot(table, scan.getBranch());
    Long readId = scan.snapshotId();
    if (table != null
        && !DroppedTables.isDropped(table)
        && Objects.equals(latest == null ? null : latest.snapshotId(), readId)) {
      return writers;
    }
    Snapshot read = table == null || readId == null ? null : table.snapshot(readId);
    archived.get().stream()
        .filter(entry -> read == null || entry.sequenceNumber() >= read.sequenceNumber())
        .forEach(entry -> writers.add(entry.writer()));
    if (table != null && latest != null) {
      for (Snapshot snapshot : SnapshotUtil.ancestorsOf(latest.snapshotId(), table::snapshot)) {
        if (Objects.equals(snapshot.snapshotId(), readId)) {
          break;
        }
        addWriter(snapshot, writers);
      }
    }
    return writers;
  }

  private static void addWriter(Snapshot snapshot, List<Writer> writers) {
    Map<String, String> summary = Objects.requireNonNullElse(snapshot.summary(), Map.of());
    String uri = summary.get(MarkerProperties.URI_PROPERTY);
    String hashes = summary.get(READS_PROPERTY);
    if (uri != null && hashes != null) {
      writers.add(new Writer(hashes, () -> uri));
    }
  }

  private @Nullable Archived parseArchived(Store.ObjectInfo object) {
    String[] parts = Uris.getFileName(object.uri()).split(SEPARATOR, 3);
    Long sequenceNumber = parts.length < 3 ? null : Longs.tryParse(parts[0]);
    return sequenceNumber == null
        ? null
        : new Archived(
            sequenceNumber, new Writer(parts[1], Suppliers.memoize(() -> readText(object.uri()))));
  }

  private static Stream<Store.ObjectInfo> listFiles(Store store, String directoryUri) {
    return store.listObjects(directoryUri).stream()
        .filter(object -> !AtomicFiles.isTemporaryFile(object.uri()));
  }

  private @Nullable String readText(String uri) {
    byte[] content = store.readObject(uri);
    return content == null ? null : new String(content, StandardCharsets.UTF_8);
  }

  private static String hashReads(TransactionRecord record, TableTarget target) {
    return record.inputs().stream()
        .filter(TableScan::dependsOnSnapshot)
        .map(TableScan::location)
        .filter(location -> !location.equals(target.location()))
        .distinct()
        .map(InputWriters::hashText)
        .collect(Collectors.joining(","));
  }

  private static String hashText(String text) {
    return Hashing.murmur3_32_fixed().hashString(text, StandardCharsets.UTF_8).toString();
  }
}
