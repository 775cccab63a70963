package io.lineal.table.scan;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableVersion;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot and the schema to read it with.
 *
 * @param snapshot null for a table without one
 * @param branches those that have decided the snapshot; empty if it was chosen by id, time or tag
 */
public record PinnedSnapshot(@Nullable Snapshot snapshot, Schema schema, List<String> branches) {
  public PinnedSnapshot(@Nullable Snapshot snapshot, Schema schema) {
    this(snapshot, schema, List.of(SnapshotRef.MAIN_BRANCH));
  }

  /** A branch has the table's current schema; any other version has that of its snapshot. */
  public static PinnedSnapshot resolveVersion(
      String name, TableMetadata table, @Nullable TableVersion version) {
    return switch (version) {
      case null -> new PinnedSnapshot(table.currentSnapshot(), table.schema());
      case TableVersion.SnapshotId(long id) -> resolveId(name, table, id);
      case TableVersion.Time(Instant time) -> {
        PinnedSnapshot pinned = resolveId(name, table, findId(name, table, time));
        // Later commits change what a time in the future selects.
        yield time.isAfter(Instant.now())
            ? new PinnedSnapshot(pinned.snapshot(), pinned.schema())
            : pinned;
      }
      case TableVersion.Reference(String refName) -> {
        SnapshotRef ref = table.ref(refName);
        if (ref == null) {
          throw new LinealException(
              ErrorCode.TABLE_NOT_FOUND,
              "Table %s has no branch or tag '%s'; it has %s"
                  .formatted(name, refName, new TreeSet<>(table.refs().keySet())));
        }
        yield ref.isBranch()
            ? new PinnedSnapshot(table.snapshot(ref.snapshotId()), table.schema(), List.of(refName))
            : resolveId(name, table, ref.snapshotId());
      }
    };
  }

  private static PinnedSnapshot resolveId(String name, TableMetadata table, long snapshotId) {
    Snapshot snapshot = IcebergTable.getSnapshot(name, table, snapshotId);
    return new PinnedSnapshot(
        snapshot,
        snapshot.schemaId() == null
            ? table.schema()
            : Objects.requireNonNull(table.schemasById().get(snapshot.schemaId())),
        List.of());
  }

  /** The log, unlike the ancestry, includes rollbacks. */
  private static long findId(String name, TableMetadata table, Instant time) {
    for (HistoryEntry entry : table.snapshotLog().reversed()) {
      if (entry.timestampMillis() <= time.toEpochMilli()) {
        return entry.snapshotId();
      }
    }
    throw new LinealException(
        ErrorCode.TABLE_NOT_FOUND,
        "Table %s has no snapshot at or before %s; its history lists the snapshots that have not expired"
            .formatted(name, time));
  }
}
