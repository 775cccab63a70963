package io.lineal.table.maintenance;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * One line of a table's history.
 *
 * @param summary Iceberg's totals and, for a Lineal commit, the {@code lineal.} properties
 */
public record SnapshotInfo(
    long snapshotId,
    @Nullable Long parentId,
    long commitTimeMillis,
    @Nullable String operation,
    boolean current,
    Map<String, String> summary) {
  static SnapshotInfo create(Snapshot snapshot, @Nullable Snapshot currentSnapshot) {
    return new SnapshotInfo(
        snapshot.snapshotId(),
        snapshot.parentId(),
        snapshot.timestampMillis(),
        snapshot.operation(),
        snapshot.equals(currentSnapshot),
        new TreeMap<>(Objects.requireNonNullElse(snapshot.summary(), Map.of())));
  }
}
