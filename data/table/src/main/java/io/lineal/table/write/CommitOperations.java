package io.lineal.table.write;

import io.lineal.core.table.BranchWrite;
import io.lineal.core.table.DefinitionChange;
import io.lineal.core.table.SnapshotEffects;
import io.lineal.core.table.SnapshotOperation;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.table.catalog.ExpiryIntents;
import io.lineal.table.iceberg.DeclaredTypes;
import io.lineal.table.iceberg.DefinitionChanges;
import io.lineal.table.iceberg.TableChanges;
import io.lineal.table.iceberg.WritePlanner;
import io.lineal.transaction.TransactionErrors;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.ValidationException;
import org.jspecify.annotations.Nullable;

/** Applies the {@link SnapshotOperation}s of one attempt to commit, and collects their effects. */
public final class CommitOperations {
  private final Store store;
  private final TableTarget target;
  private final @Nullable TableMetadata base;
  private final SnapshotOperator operator;
  private List<@Nullable String> result = List.of();

  CommitOperations(
      Store store, TableTarget target, @Nullable TableMetadata base, String metadataDirectory) {
    this.store = store;
    this.target = target;
    this.base = base;
    this.operator = new SnapshotOperator(store, metadataDirectory);
  }

  /** Returns the table after the statements that precede the write, and with its definition. */
  TableMetadata prepareTable() {
    DefinitionChange change = target.change();
    TableMetadata current = base == null ? null : DeclaredTypes.removeObsolete(base);
    if (current == null || change == null || change.earlierOperations().isEmpty()) {
      return TableChanges.applyDefinition(current, target);
    }
    if (target.mode() != TableTarget.WriteMode.REPLACE) {
      // An operation may depend on a property or a partition spec that the script has set.
      return applyOperations(
          TableChanges.applyDefinition(current, target), change.earlierOperations());
    }
    TableMetadata table =
        applyOperations(
            DefinitionChanges.applyProperties(current, change), change.earlierOperations());
    checkBranches(table, target);
    return TableChanges.applyDefinition(table, target);
  }

  /** Returns {@code table} with the branch that the write follows. */
  TableMetadata prepareBranch(TableMetadata table) {
    BranchWrite branch = target.branch();
    SnapshotRef ref = table.ref(branch.name());
    boolean mayBeMissing = branch.createsBranch() || branch.name().equals(SnapshotRef.MAIN_BRANCH);
    if (ref == null ? !mayBeMissing : !ref.isBranch()) {
      throw TransactionErrors.createConflictError(
          target, "another writer has dropped its branch " + branch.name());
    }
    return ref != null || table.currentSnapshot() == null
        ? table
        : TableChanges.startChange(table)
            .setBranchSnapshot(table.currentSnapshot().snapshotId(), branch.name())
            .build();
  }

  /** Takes the result of {@code rewrite_data_files} from its snapshot. */
  public void addCompaction(Snapshot snapshot, long compactedBytes) {
    Function<String, String> getCount = key -> snapshot.summary().getOrDefault(key, "0");
    result =
        Arrays.<@Nullable String>asList(
            getCount.apply(SnapshotSummary.DELETED_FILES_PROP),
            getCount.apply(SnapshotSummary.ADDED_FILES_PROP),
            // The summary's size of the removed files includes delete files.
            Long.toString(compactedBytes),
            "0",
            getCount.apply(SnapshotSummary.REMOVED_DELETE_FILES_PROP));
  }

  TableMetadata finishTable(TableMetadata table) {
    return target.change() == null
        ? table
        : applyOperations(table, target.change().laterOperations());
  }

  /** Adds what {@code commit} would otherwise not imply about the finished {@code table}. */
  TableCommit addEffects(TableCommit commit, TableMetadata table) {
    Map<String, Long> changedRefs = TableChanges.compareRefs(base, table);
    return result.isEmpty() && changedRefs.equals(commit.getChangedRefs())
        ? commit
        : commit.withEffects(new SnapshotEffects(changedRefs, result));
  }

  /** A branch is read with the new schema, which must neither hide nor restore its values. */
  public static void checkBranches(TableMetadata table, TableTarget target) {
    String path = TableChanges.findColumnChangedInBranch(table, target);
    if (path != null) {
      throw TransactionErrors.createConflictError(
          target,
          "after another writer's commit, the write would change the values of column %s in branch %s"
              .formatted(path, WritePlanner.findOtherBranch(table)));
    }
  }

  private TableMetadata applyOperations(TableMetadata first, List<SnapshotOperation> operations) {
    TableMetadata table = first;
    for (SnapshotOperation operation : operations) {
      SnapshotOperator.Applied applied;
      try {
        applied = operator.applyOperation(table, operation);
      } catch (ValidationException | IllegalArgumentException e) {
        throw TransactionErrors.createConflictError(target, String.valueOf(e.getMessage()));
      }
      if (operation instanceof SnapshotOperation.ExpireSnapshots) {
        writeExpiryIntent(applied.table());
      }
      table = applied.table();
      result = applied.result().isEmpty() ? result : applied.result();
    }
    return table;
  }

  /** Omits this attempt's own snapshots, which would count as expired as long as it has not won. */
  private void writeExpiryIntent(TableMetadata table) {
    if (base != null) {
      List<Snapshot> expired =
          base.snapshots().stream()
              .filter(snapshot -> table.snapshot(snapshot.snapshotId()) == null)
              .toList();
      if (!expired.isEmpty()) {
        ExpiryIntents.writeIntent(store, base, expired);
      }
    }
  }
}
