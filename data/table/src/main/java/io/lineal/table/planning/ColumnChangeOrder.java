package io.lineal.table.planning;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.SnapshotOperation;
import io.lineal.table.iceberg.IcebergSchemas;
import io.lineal.table.iceberg.RetypedFields;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.ValidationException;

/**
 * A commit changes a table's columns before its write and its operations, wherever the script has
 * the ALTER statement. This class refuses the scripts in which that order would show: a tag is read
 * with the columns of its snapshot, and a restored snapshot must fit the table's columns.
 */
final class ColumnChangeOrder {
  /** The snapshots that the group's operations give to a branch. */
  private final List<Snapshot> restoredSnapshots = new ArrayList<>();

  /** Whether the group adds a snapshot to the main branch, and whether a tag has followed one. */
  private boolean hasNewSnapshot;

  private boolean hasNewTag;

  /** Whether the main branch's snapshot gets columns that are later than its statement. */
  private boolean hasLaterColumns;

  void addSnapshot() {
    hasNewSnapshot = true;
    hasLaterColumns = false;
  }

  void addRestoredSnapshot(Snapshot snapshot) {
    restoredSnapshots.add(snapshot);
  }

  void addOperation(String name, SnapshotOperation operation) {
    switch (operation) {
      case SnapshotOperation.CherryPick _, SnapshotOperation.RewriteManifests _ -> addSnapshot();
      case SnapshotOperation.SetRef set when !set.isBranch() && set.snapshotId() == null -> {
        if (hasLaterColumns) {
          throw createException(name, "between a new snapshot and its tag " + set.name());
        }
        hasNewTag |= hasNewSnapshot;
      }
      default -> {}
    }
  }

  void addAlteration(String name, TableMetadata before, TableMetadata after) {
    if (hasNewSnapshot && !hasSameColumns(name, before.schema(), after.schema())) {
      if (hasNewTag) {
        throw createException(name, "after the tag of a new snapshot");
      }
      hasLaterColumns = true;
    }
    for (Snapshot snapshot : restoredSnapshots) {
      try {
        RetypedFields.checkRestorable(after, snapshot);
      } catch (ValidationException _) {
        throw createException(name, "after a branch gets snapshot " + snapshot.snapshotId());
      }
    }
  }

  void finishGroup() {
    restoredSnapshots.clear();
    hasNewSnapshot = false;
    hasNewTag = false;
  }

  private static boolean hasSameColumns(String name, Schema first, Schema second) {
    return IcebergSchemas.getFieldIds(first).equals(IcebergSchemas.getFieldIds(second))
        && IcebergSchemas.convertSchema(name, first)
            .equals(IcebergSchemas.convertSchema(name, second));
  }

  private static LinealException createException(String name, String position) {
    return new LinealException(
        ErrorCode.SQL_UNSUPPORTED,
        "The columns of table %s change %s, but a transaction changes them first; add COMMIT before the ALTER TABLE that changes them"
            .formatted(name, position));
  }
}
