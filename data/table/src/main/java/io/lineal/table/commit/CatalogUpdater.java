package io.lineal.table.commit;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.TableBase;
import io.lineal.core.table.TableCommit;
import io.lineal.storage.Store;
import io.lineal.table.catalog.CatalogClient;
import io.lineal.table.catalog.CatalogErrors;
import io.lineal.table.catalog.CatalogNames;
import io.lineal.table.catalog.ChangeContext;
import io.lineal.table.catalog.IcebergViews;
import io.lineal.table.catalog.ViewChange;
import io.lineal.table.iceberg.TableChanges;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.view.ViewMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Applies a job's {@link CatalogUpdate}. After an interruption it is repeated, without the changes
 * that are recorded as applied: a later job may have undone them.
 */
public final class CatalogUpdater {
  private static final String CLASHING_TABLE_CAUSE =
      "another job is creating a table with that name, or has given a view another spelling of it. If that job was killed, a query of the name ends its transaction";

  private final CatalogClient client;
  private final Store store;
  private final String requestDirectory;
  private final String jobId;
  private final List<TableCommit> commits;
  private final Runnable leadershipCheck;

  /** {@code commits} are those of the job, which identify the tables that it has created. */
  public CatalogUpdater(
      CatalogClient client,
      Store store,
      String requestDirectory,
      String jobId,
      List<TableCommit> commits,
      Runnable leadershipCheck) {
    this.client = client;
    this.store = store;
    this.requestDirectory = requestDirectory;
    this.jobId = jobId;
    this.commits = commits;
    this.leadershipCheck = leadershipCheck;
  }

  /**
   * @param progressDirectory gets one object for each applied change
   * @param isFirstAttempt whether a change that seems to have applied must be another writer's
   * @param changeListener runs after a change has applied, and before that is recorded
   */
  public void applyChanges(
      List<CatalogChange> changes,
      String progressDirectory,
      boolean isFirstAttempt,
      Runnable changeListener,
      Runnable progressListener) {
    // A job with commits was checked before them.
    if (isFirstAttempt && commits.isEmpty() && changes.size() > 1) {
      ChangePreconditions.checkChanges(client, changes, commits);
    }
    for (int i = 0; i < changes.size(); i++) {
      try {
        ChangeContext context =
            new ChangeContext(
                store, requestDirectory, jobId, i, leadershipCheck, progressDirectory + "/" + i);
        if (!context.hasStep(ChangeContext.Step.APPLIED)) {
          leadershipCheck.run();
          CatalogChange change = changes.get(i);
          List<CatalogChange> laterChanges = changes.subList(i + 1, changes.size());
          client.guardNames(
              change,
              laterChanges,
              jobId,
              () -> applyChange(change, laterChanges, isFirstAttempt, context));
          changeListener.run();
          context.recordStep(ChangeContext.Step.APPLIED);
        }
        progressListener.run();
      } catch (LinealException e) {
        List<String> applied =
            changes.subList(0, i).stream().map(CatalogChange::describeChange).toList();
        throw CatalogErrors.replaceMessage(
            e,
            "%s failed: %s.%s"
                .formatted(
                    changes.get(i).describeChange(),
                    e.getMessage(),
                    applied.isEmpty()
                        ? ""
                        : CatalogChange.APPLIED_NOTICE + String.join(", ", applied) + "."));
      }
    }
  }

  private void applyChange(
      CatalogChange change,
      List<CatalogChange> laterChanges,
      boolean isFirstAttempt,
      ChangeContext context) {
    List<String> levels = findNamespaceLevels(change);
    if (!isFirstAttempt
        && levels != null
        && client.hasNamespaceChange(CatalogNames.createNamespace(levels), context)) {
      return;
    }
    switch (change) {
      case CatalogChange.CreateNamespace creation ->
          client.createNamespace(
              CatalogNames.createNamespace(creation.levels()), creation.properties(), context);
      case CatalogChange.UpdateNamespace update ->
          client.updateNamespace(
              CatalogNames.createNamespace(update.levels()),
              update.properties(),
              update.mustExist(),
              context);
      case CatalogChange.DropNamespace drop ->
          client.dropNamespace(CatalogNames.createNamespace(drop.levels()), context);
      case CatalogChange.RemoveTable removal ->
          client.removeTable(
              removal.address(), findUuid(removal.name()), removal.purges(), context);
      case CatalogChange.RenameTable rename ->
          renameTable(rename, laterChanges, isFirstAttempt, context);
      case CatalogChange.SetView view -> setView(view, isFirstAttempt, context);
      case CatalogChange.DropView drop -> dropView(drop, isFirstAttempt, context);
    }
  }

  private static @Nullable List<String> findNamespaceLevels(CatalogChange change) {
    return switch (change) {
      case CatalogChange.CreateNamespace creation -> creation.levels();
      case CatalogChange.UpdateNamespace update -> update.levels();
      case CatalogChange.DropNamespace drop -> drop.levels();
      default -> null;
    };
  }

  private void renameTable(
      CatalogChange.RenameTable rename,
      List<CatalogChange> laterChanges,
      boolean isFirstAttempt,
      ChangeContext context) {
    String uuid = rename.uuid() != null ? rename.uuid() : findUuid(rename.name());
    if (!client.renameTable(
            CatalogNames.createIdentifier(rename.source()),
            table -> table.uuid().equals(uuid) && isUnchanged(table, rename),
            CatalogNames.createIdentifier(rename.destination()),
            context)
        && (isFirstAttempt
            || (!hasTable(rename.destination(), uuid)
                && laterChanges.stream().noneMatch(later -> movesTable(later, rename.name()))))) {
      throw createConflict(ChangePreconditions.CHANGED_TABLE_CAUSE);
    }
  }

  /** Another job can commit between this job's last commit and the rename. */
  private boolean isUnchanged(TableMetadata table, CatalogChange.RenameTable rename) {
    TableBase base = rename.base();
    if (base == null) {
      return true;
    }
    Map<String, Long> snapshotIds = new HashMap<>(base.readRefs());
    for (TableCommit commit : commits) {
      if (commit.tableName().equalsIgnoreCase(rename.name())) {
        commit.getChangedRefs().forEach(snapshotIds::replace);
      }
    }
    return !ChangePreconditions.isRecreated(table, rename, commits)
        && snapshotIds.entrySet().stream()
            .allMatch(ref -> TableChanges.getSnapshotId(table, ref.getKey()) == ref.getValue());
  }

  private @Nullable String findUuid(String tableName) {
    return commits.stream()
        .filter(commit -> commit.tableName().equalsIgnoreCase(tableName))
        .findFirst()
        .map(TableCommit::tableUuid)
        .orElse(null);
  }

  private static boolean movesTable(CatalogChange change, String name) {
    return (change instanceof CatalogChange.RenameTable rename
            && rename.name().equalsIgnoreCase(name))
        || (change instanceof CatalogChange.RemoveTable removal
            && removal.name().equalsIgnoreCase(name));
  }

  private boolean hasTable(List<String> identifier, @Nullable String uuid) {
    TableMetadata table =
        client.openTable(CatalogNames.createIdentifier(identifier)).loadMetadata();
    return table != null && Objects.equals(table.uuid(), uuid);
  }

  private void setView(
      CatalogChange.SetView change, boolean isFirstAttempt, ChangeContext context) {
    TableIdentifier identifier = CatalogNames.createIdentifier(change.identifier());
    try {
      commitView(identifier, change, isFirstAttempt, context);
    } catch (LinealException e) {
      if (CatalogErrors.isRepeatable(e)) {
        throw e;
      }
      leadershipCheck.run();
      client.revokeViewRequests(change, context);
      // An earlier copy of the request may have applied meanwhile.
      ViewMetadata current = client.loadView(identifier);
      if (!IcebergViews.hasVersionOfJob(current, jobId)
          && !ChangePreconditions.isFulfilled(change, current)) {
        throw e;
      }
      withdrawClashingView(identifier, change, context);
      return;
    }
    client.revokeViewRequests(change, context);
    withdrawClashingView(identifier, change, context);
  }

  /**
   * A new table writes its marker and then looks for a view, and a new view does the converse, so
   * at least one finds the other.
   */
  private void withdrawClashingView(
      TableIdentifier identifier, CatalogChange.SetView change, ChangeContext context) {
    if (change.base() == null && client.hasClashingRelation(identifier)) {
      dropOwnView(identifier, client.loadView(identifier), context);
      throw createConflict(CLASHING_TABLE_CAUSE);
    }
  }

  private void dropOwnView(
      TableIdentifier identifier, @Nullable ViewMetadata view, ChangeContext context) {
    if (IcebergViews.hasVersionOfJob(view, jobId)) {
      client.dropView(identifier, Objects.requireNonNull(IcebergViews.findVersion(view)), context);
    }
  }

  private void commitView(
      TableIdentifier identifier,
      CatalogChange.SetView change,
      boolean isFirstAttempt,
      ChangeContext context) {
    ViewMetadata current = client.loadView(identifier);
    if (IcebergViews.hasVersionOfJob(current, jobId)
        || ChangePreconditions.isFulfilled(change, current)
        || (!isFirstAttempt
            && new ViewChange(change.identifier(), change.base(), false)
                .isInHistory(client, jobId))) {
      return;
    }
    checkNoConflict(ChangePreconditions.findSetConflict(change, current));
    if (current == null && client.openTable(identifier).loadMetadata() != null) {
      throw createConflict("another writer has created a table with that name");
    }
    if (current == null && client.hasClashingRelation(identifier)) {
      throw createConflict(CLASHING_TABLE_CAUSE);
    }
    client.commitView(
        identifier, current, IcebergViews.addVersion(current, change.definition(), jobId), context);
  }

  private void dropView(
      CatalogChange.DropView drop, boolean isFirstAttempt, ChangeContext context) {
    TableIdentifier identifier = CatalogNames.createIdentifier(drop.identifier());
    ViewMetadata current = client.loadView(identifier);
    CatalogChange.ViewVersion base = drop.base();
    if (base == null) {
      // An interrupted attempt may have left the view under its transit name.

      dropOwnView(
          identifier,
          current != null ? current : client.loadTransitView(identifier.namespace(), context),
          context);
      return;
    }
    checkNoConflict(ChangePreconditions.findDropConflict(drop, current, isFirstAttempt));
    client.dropView(identifier, base, context);
  }

  private static void checkNoConflict(@Nullable String cause) {
    if (cause != null) {
      throw createConflict(cause);
    }
  }

  private static LinealException createConflict(String cause) {
    return new LinealException(ErrorCode.COMMIT_CONFLICT, cause);
  }
}
