package io.lineal.core.table;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change of a table's branches, tags or snapshots that writes no data file. It is applied to the
 * table as the commit finds it.
 */
public sealed interface SnapshotOperation {
  /** What {@link SetRef} does if the name is taken, and if it is not. */
  enum Mode {
    CREATE,
    CREATE_IF_NOT_EXISTS,
    CREATE_OR_REPLACE,
    REPLACE
  }

  /** A null value keeps the reference's setting. */
  record Retention(
      @Nullable Long maxRefAgeMillis,
      @Nullable Integer minSnapshotCount,
      @Nullable Long maxSnapshotAgeMillis) {}

  /** A null {@code snapshotId} is the current snapshot. */
  record SetRef(
      String name, boolean isBranch, Mode mode, @Nullable Long snapshotId, Retention retention)
      implements SnapshotOperation {}

  record RemoveRef(String name, boolean isBranch, boolean ifExists) implements SnapshotOperation {}

  record RollbackToSnapshot(long snapshotId) implements SnapshotOperation {}

  record RollbackToTime(long timeMillis) implements SnapshotOperation {}

  /** Unlike a rollback, it accepts a snapshot that is no ancestor. One component is null. */
  record SetCurrentSnapshot(@Nullable Long snapshotId, @Nullable String ref)
      implements SnapshotOperation {}

  record FastForward(String branch, String to) implements SnapshotOperation {}

  /** Applies a snapshot, or else the one that was staged with {@code wapId}, to the main branch. */
  record CherryPick(@Nullable Long snapshotId, @Nullable String wapId)
      implements SnapshotOperation {}

  /** A null {@code specId} is that of the table's current partitioning. */
  record RewriteManifests(@Nullable Integer specId) implements SnapshotOperation {}

  /** A null value leaves the choice to the table's properties. The job deletes the files last. */
  record ExpireSnapshots(
      @Nullable Long cutoffMillis,
      @Nullable Integer retainedCount,
      List<Long> snapshotIds,
      boolean cleansMetadata)
      implements SnapshotOperation {}
}
