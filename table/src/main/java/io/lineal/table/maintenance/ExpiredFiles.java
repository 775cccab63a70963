package io.lineal.table.maintenance;

import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.iceberg.Manifests;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/** Finds the files that only expired snapshots name. A running job's files are in no snapshot. */
final class ExpiredFiles {
  private ExpiredFiles() {}

  /** {@code updated} is {@code base} without the {@code expired} snapshots. */
  static List<String> findExpiredUris(
      Store store, TableMetadata base, TableMetadata updated, List<Snapshot> expired) {
    Manifests manifests = new Manifests(store, base);
    Set<String> retainedUris = manifests.collectReachableUris(updated.snapshots());
    // Compared by name, so that another spelling of a retained file's directory is safe (F34).
    Set<String> retainedNames =
        retainedUris.stream().map(ExpiredFiles::getShortName).collect(Collectors.toSet());
    Set<String> expiredUris =
        manifests.collectReachableUris(expired).stream()
            .filter(uri -> !retainedNames.contains(getShortName(uri)))
            .collect(Collectors.toSet());
    // A file that was imported from elsewhere, even from another Lineal table, is not this table's.
    String tablePrefix = Uris.normalizeUri(base.location()) + "/";
    Set<String> uris = new TreeSet<>();
    expiredUris.stream().filter(uri -> uri.startsWith(tablePrefix)).forEach(uris::add);
    JobRecords.readRecords(store, base, expiredUris)
        .forEach(
            (recordUri, record) -> {
              List<String> recordedUris =
                  record.listUris().stream().filter(expiredUris::contains).toList();
              uris.addAll(recordedUris);
              // A record that names no expired file may belong to a commit in progress.
              if (!recordedUris.isEmpty()
                  && record.listUris().stream()
                      .map(ExpiredFiles::getShortName)
                      .noneMatch(retainedNames::contains)) {
                uris.add(recordUri);
              }
            });
    return List.copyOf(uris);
  }

  private static String getShortName(String uri) {
    return Uris.getFileName(JobRecords.getDirectoryUri(uri)) + "/" + Uris.getFileName(uri);
  }
}
