package io.lineal.table.catalog;

import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/** Recognizes a change that has no marker by the snapshots that it adds and removes. */
public final class SnapshotChanges {
  private SnapshotChanges() {}

  /** Returns false for a change that adds and removes none. */
  public static boolean hasChanges(
      TableMetadata current, TableMetadata base, TableMetadata updated) {
    List<Long> changedIds =
        Stream.concat(base.snapshots().stream(), updated.snapshots().stream())
            .map(Snapshot::snapshotId)
            .filter(id -> base.snapshot(id) == null || updated.snapshot(id) == null)
            .toList();
    return !changedIds.isEmpty()
        && changedIds.stream()
            .allMatch(id -> (current.snapshot(id) == null) == (updated.snapshot(id) == null));
  }
}
