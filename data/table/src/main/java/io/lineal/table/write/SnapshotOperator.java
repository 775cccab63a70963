package io.lineal.table.write;

import io.lineal.core.table.BranchWrite;
import io.lineal.core.table.SnapshotOperation;
import io.lineal.storage.Store;
import io.lineal.table.iceberg.RetypedFields;
import io.lineal.table.iceberg.TableChanges;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.ManageSnapshots;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@link SnapshotOperation}s with Iceberg's rules, in transactions that are never
 * committed. Its new files are in {@code metadataDirectory}.
 */
public record SnapshotOperator(Store store, String metadataDirectory) {
  /** The table after an operation, and the result row of its procedure, if it has one. */
  public record Applied(TableMetadata table, List<@Nullable String> result) {
    Applied(TableMetadata table, @Nullable Object... values) {
      this(
          table,
          Arrays.stream(values)
              .<@Nullable String>map(value -> value == null ? null : value.toString())
              .toList());
    }
  }

  /**
   * @throws ValidationException or IllegalArgumentException if the table does not permit the
   *     operation
   */
  public Applied applyOperation(TableMetadata table, SnapshotOperation operation) {
    Applied applied = runOperation(table, operation);
    listRestoredSnapshots(table, applied.table())
        .forEach(snapshot -> RetypedFields.checkRestorable(table, snapshot));
    return applied;
  }

  /** Returns the snapshots from outside all branches to which a branch has moved. */
  public static List<Snapshot> listRestoredSnapshots(TableMetadata before, TableMetadata after) {
    return TableChanges.compareRefs(before, after).entrySet().stream()
        .filter(
            ref -> before.snapshot(ref.getValue()) != null && after.ref(ref.getKey()).isBranch())
        .map(ref -> before.snapshot(ref.getValue()))
        .filter(snapshot -> !isInBranch(before, snapshot.snapshotId()))
        .toList();
  }

  /** A replacement cuts the ancestry, so a branch's ancestor lacks only what ALTER TABLE adds. */
  private static boolean isInBranch(TableMetadata table, long snapshotId) {
    return table.refs().values().stream()
        .anyMatch(
            ref ->
                ref.isBranch()
                    && SnapshotUtil.isAncestorOf(ref.snapshotId(), snapshotId, table::snapshot));
  }

  private Applied runOperation(TableMetadata table, SnapshotOperation operation) {
    return switch (operation) {
      case SnapshotOperation.SetRef set -> new Applied(setRef(table, set));
      case SnapshotOperation.RemoveRef remove -> new Applied(removeRef(table, remove));
      case SnapshotOperation.RollbackToSnapshot(long snapshotId) ->
          moveMain(table, update -> update.rollbackTo(snapshotId));
      case SnapshotOperation.RollbackToTime(long timeMillis) ->
          moveMain(table, update -> update.rollbackToTime(timeMillis));
      case SnapshotOperation.SetCurrentSnapshot set ->
          moveMain(table, update -> update.setCurrentSnapshot(resolveSnapshotId(table, set)));
      case SnapshotOperation.FastForward(String branch, String to) -> {
        TableMetadata updated =
            manageSnapshots(table, update -> update.fastForwardBranch(branch, to));
        yield new Applied(
            updated, branch, findSnapshotId(table, branch), findSnapshotId(updated, branch));
      }
      case SnapshotOperation.CherryPick pick -> {
        long sourceId = resolveSource(table, pick);
        TableMetadata updated = pickSnapshot(table, sourceId);
        yield new Applied(updated, sourceId, findSnapshotId(updated, SnapshotRef.MAIN_BRANCH));
      }
      case SnapshotOperation.RewriteManifests rewrite ->
          new ManifestRewrite(store, metadataDirectory).rewriteManifests(table, rewrite);
      case SnapshotOperation.ExpireSnapshots expiry ->
          new Applied(expireSnapshotsAndMetadata(table, expiry));
    };
  }

  /** Returns the id of the snapshot that {@code pick} applies. */
  public static long resolveSource(TableMetadata table, SnapshotOperation.CherryPick pick) {
    long sourceId = findSourceId(table, pick);
    if (!isInBranch(table, sourceId)) {
      RetypedFields.checkRestorable(table, table.snapshot(sourceId));
    }
    return sourceId;
  }

  private TableMetadata pickSnapshot(TableMetadata table, long sourceId) {
    Snapshot picked =
        manageSnapshots(
                TableChanges.addWriterDefaults(table, true), update -> update.cherrypick(sourceId))
            .currentSnapshot();
    return picked.snapshotId() == sourceId
        ? manageSnapshots(table, update -> update.setCurrentSnapshot(sourceId))
        : TableChanges.addSnapshot(table, picked, BranchWrite.MAIN, Map.of());
  }

  private static long findSourceId(TableMetadata table, SnapshotOperation.CherryPick pick) {
    if (pick.snapshotId() != null) {
      ValidationException.check(
          table.snapshot(pick.snapshotId()) != null,
          "Snapshot %s does not exist",
          pick.snapshotId());
      return pick.snapshotId();
    }
    List<Long> ids =
        table.snapshots().stream()
            .filter(
                snapshot ->
                    snapshot.summary() != null
                        && Objects.equals(
                            pick.wapId(),
                            snapshot.summary().get(SnapshotSummary.STAGED_WAP_ID_PROP)))
            .map(Snapshot::snapshotId)
            .toList();
    ValidationException.check(
        ids.size() == 1,
        "One snapshot must have the WAP id '%s', but those that have it are %s",
        pick.wapId(),
        ids);
    return ids.getFirst();
  }

  private static long resolveSnapshotId(
      TableMetadata table, SnapshotOperation.SetCurrentSnapshot set) {
    Long snapshotId = set.ref() == null ? set.snapshotId() : findSnapshotId(table, set.ref());
    ValidationException.check(snapshotId != null, "Branch or tag %s does not exist", set.ref());
    return Objects.requireNonNull(snapshotId);
  }

  private static @Nullable Long findSnapshotId(TableMetadata table, String refName) {
    SnapshotRef ref = table.ref(refName);
    return ref == null ? null : ref.snapshotId();
  }

  private Applied moveMain(TableMetadata table, Consumer<ManageSnapshots> change) {
    TableMetadata updated = manageSnapshots(table, change);
    return new Applied(
        updated,
        findSnapshotId(table, SnapshotRef.MAIN_BRANCH),
        findSnapshotId(updated, SnapshotRef.MAIN_BRANCH));
  }

  private TableMetadata setRef(TableMetadata table, SnapshotOperation.SetRef set) {
    String name = set.name();
    boolean exists = table.ref(name) != null;
    if (exists && set.mode() == SnapshotOperation.Mode.CREATE_IF_NOT_EXISTS) {
      return table;
    }
    boolean replaces =
        set.mode() == SnapshotOperation.Mode.REPLACE
            || (exists && set.mode() == SnapshotOperation.Mode.CREATE_OR_REPLACE);
    Long snapshotId =
        set.snapshotId() != null
            ? set.snapshotId()
            : findSnapshotId(table, SnapshotRef.MAIN_BRANCH);
    ValidationException.check(
        snapshotId != null || (set.isBranch() && !replaces),
        "The main branch has no snapshot for %s",
        name);
    return manageSnapshots(
        table,
        update -> {
          if (snapshotId == null) {
            update.createBranch(name);
          } else if (set.isBranch()) {
            var _ =
                replaces
                    ? update.replaceBranch(name, snapshotId)
                    : update.createBranch(name, snapshotId);
          } else {
            var _ =
                replaces ? update.replaceTag(name, snapshotId) : update.createTag(name, snapshotId);
          }
          SnapshotOperation.Retention retention = set.retention();
          Optional.ofNullable(retention.maxRefAgeMillis())
              .ifPresent(age -> update.setMaxRefAgeMs(name, age));
          Optional.ofNullable(retention.minSnapshotCount())
              .ifPresent(count -> update.setMinSnapshotsToKeep(name, count));
          Optional.ofNullable(retention.maxSnapshotAgeMillis())
              .ifPresent(age -> update.setMaxSnapshotAgeMs(name, age));
        });
  }

  private TableMetadata removeRef(TableMetadata table, SnapshotOperation.RemoveRef remove) {
    if (remove.ifExists() && table.ref(remove.name()) == null) {
      return table;
    }
    return manageSnapshots(
        table,
        remove.isBranch()
            ? update -> update.removeBranch(remove.name())
            : update -> update.removeTag(remove.name()));
  }

  private TableMetadata expireSnapshotsAndMetadata(
      TableMetadata table, SnapshotOperation.ExpireSnapshots expiry) {
    TableMetadata expired = expireSnapshots(table, expiry, false);
    return expiry.cleansMetadata()
        ? ExpiredMetadata.removeUnused(store, expired, expireSnapshots(table, expiry, true))
        : expired;
  }

  private TableMetadata expireSnapshots(
      TableMetadata table, SnapshotOperation.ExpireSnapshots expiry, boolean cleansMetadata) {
    return runTransaction(
        table,
        transaction -> {
          ExpireSnapshots update =
              transaction
                  .expireSnapshots()
                  .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                  .cleanExpiredMetadata(cleansMetadata);
          Optional.ofNullable(expiry.cutoffMillis()).ifPresent(update::expireOlderThan);
          Optional.ofNullable(expiry.retainedCount()).ifPresent(update::retainLast);
          expiry.snapshotIds().forEach(update::expireSnapshotId);
          update.commit();
        });
  }

  private TableMetadata manageSnapshots(TableMetadata table, Consumer<ManageSnapshots> change) {
    return runTransaction(
        table,
        transaction -> {
          ManageSnapshots update = transaction.manageSnapshots();
          change.accept(update);
          update.commit();
        });
  }

  private TableMetadata runTransaction(TableMetadata table, Consumer<Transaction> change) {
    return StagingOperations.previewTransaction(store, table, metadataDirectory, change);
  }
}
