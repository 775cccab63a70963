package io.lineal.table.commit;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.storage.file.AtomicFiles;
import io.lineal.table.iceberg.DirectoryCatalog;
import io.lineal.table.iceberg.MetadataCatalog;
import io.lineal.table.iceberg.RestCatalog;
import io.lineal.transaction.TransactionRecord;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.SnapshotUtil;

/** Finds the transactions of any process that write a table after a job has pinned it. */
final class InputWriters {

  /** Hashes of table locations. They spare a request for each commit to a busy table. */
  private static final String READS_PROPERTY = "lineal.read-tables";

  private InputWriters() {}

  /**
   * Returns the properties by which {@link #listTransactionUris} finds a snapshot of {@code
   * target}.
   */
  static Map<String, String> describeReads(TransactionRecord record, TableTarget target) {
    String hashes =
        record.inputs().stream()
            .filter(TableScan::dependsOnSnapshot)
            .map(TableScan::location)
            .filter(location -> !location.equals(target.location()))
            .distinct()
            .map(InputWriters::hashLocation)
            .collect(Collectors.joining(","));
    return hashes.isEmpty()
        ? Map.of()
        : Map.of(MarkerProperties.URI_PROPERTY, record.getUri(), READS_PROPERTY, hashes);
  }

  /**
   * Returns the transactions that are committing to the table of {@code scan}, and those that have
   * changed its branch and may have read one of {@code targets}.
   */
  static Set<String> listTransactionUris(Store store, TableScan scan, List<TableTarget> targets) {
    try {
      // An announcement is deleted after its commit, so the table is loaded second.
      Set<String> uris = readAnnouncements(store, scan.location());
      String catalogUrl = scan.options().get(TableScan.CATALOG_URL);
      MetadataCatalog catalog =
          catalogUrl == null
              ? new DirectoryCatalog(store, scan.location())
              : new RestCatalog(catalogUrl);
      TableMetadata table = catalog.loadMetadata();
      if (table != null) {
        addPublishedUris(table, scan, targets, uris);
      }
      return uris;
    } catch (LinealException e) {
      if (e.getCode().getCategory() == ErrorCode.Category.TRANSIENT) {
        throw e;
      }
      // For example, the credentials for an input permit no listing, or have expired.
      return Set.of();
    }
  }

  private static Set<String> readAnnouncements(Store store, String location) {
    return store.listObjects(JobLayout.getAnnouncementRoot(location)).stream()
        .map(Store.ObjectInfo::uri)
        .filter(uri -> !AtomicFiles.isTemporaryFile(uri))
        .map(store::readObject)
        .filter(Objects::nonNull)
        .map(content -> new String(content, StandardCharsets.UTF_8))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private static void addPublishedUris(
      TableMetadata table, TableScan scan, List<TableTarget> targets, Set<String> uris) {
    Snapshot latest = TableChanges.findLatestSnapshot(table, scan.getBranch());
    if (Objects.equals(latest == null ? null : latest.snapshotId(), scan.snapshotId())) {
      return;
    }
    // Only its marker shows a procedure.
    MarkerProperties.listMarkers(table).stream()
        .filter(marker -> marker.commit() != null && !marker.commit().addsSnapshot())
        .forEach(marker -> uris.add(marker.uri()));
    if (latest == null) {
      return;
    }
    List<String> hashes = targets.stream().map(target -> hashLocation(target.location())).toList();
    for (Snapshot snapshot : SnapshotUtil.ancestorsOf(latest.snapshotId(), table::snapshot)) {
      if (Objects.equals(snapshot.snapshotId(), scan.snapshotId())) {
        break;
      }
      Map<String, String> summary = Objects.requireNonNullElse(snapshot.summary(), Map.of());
      String uri = summary.get(MarkerProperties.URI_PROPERTY);
      if (uri != null
          && hashes.stream().anyMatch(summary.getOrDefault(READS_PROPERTY, "")::contains)) {
        uris.add(uri);
      }
    }
  }

  /** A collision costs only the read of a transaction's record. */
  private static String hashLocation(String location) {
    return "%08x".formatted(location.hashCode());
  }
}
