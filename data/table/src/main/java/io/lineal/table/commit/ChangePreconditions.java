package io.lineal.table.commit;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.TableCommit;
import io.lineal.table.catalog.CatalogClient;
import io.lineal.table.catalog.CatalogNames;
import io.lineal.table.catalog.IcebergViews;
import io.lineal.table.iceberg.DefinitionChanges;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.view.ViewMetadata;
import org.jspecify.annotations.Nullable;

/**
 * What a job's changes of a catalog require of it. The changes follow the job's commits, and each
 * other. So all are checked before the first effect too, while a conflict still changes nothing.
 */
public final class ChangePreconditions {
  static final String CHANGED_TABLE_CAUSE =
      "another writer has dropped or renamed the table, or changed what the job read";

  private final CatalogClient client;
  private final List<TableCommit> commits;

  /** The addresses of the names that the preceding changes free or take. */
  private final Set<String> changedAddresses = new HashSet<>();

  private ChangePreconditions(CatalogClient client, List<TableCommit> commits) {
    this.client = client;
    this.commits = commits;
  }

  /**
   * Throws COMMIT_CONFLICT if another writer has made one of {@code changes} impossible. None of
   * them may have been applied.
   *
   * @param commits those that the job has made so far
   */
  public static void checkChanges(
      CatalogClient client, List<CatalogChange> changes, List<TableCommit> commits) {
    ChangePreconditions preconditions = new ChangePreconditions(client, commits);
    for (CatalogChange change : changes) {
      String cause = preconditions.findConflict(change);
      if (cause != null) {
        throw new LinealException(
            ErrorCode.COMMIT_CONFLICT, "%s failed: %s".formatted(change.describeChange(), cause));
      }
    }
  }

  private @Nullable String findConflict(CatalogChange change) {
    switch (change) {
      case CatalogChange.CreateNamespace _, CatalogChange.DropNamespace _ -> {}
      case CatalogChange.RemoveTable removal -> changedAddresses.add(removal.address());
      case CatalogChange.UpdateNamespace update -> {
        return !update.mustExist()
                || client.loadNamespace(CatalogNames.createNamespace(update.levels())) != null
            ? null
            : "another writer has dropped the namespace";
      }
      case CatalogChange.RenameTable rename -> {
        return findRenameConflict(rename);
      }
      case CatalogChange.SetView view -> {
        return claimName(view.identifier())
            ? findSetConflict(view, loadView(view.identifier()))
            : null;
      }
      case CatalogChange.DropView drop -> {
        return claimName(drop.identifier())
            ? findDropConflict(drop, loadView(drop.identifier()), true)
            : null;
      }
    }
    return null;
  }

  /** The rows that the job has read are validated by its transaction, and again by the rename. */
  private @Nullable String findRenameConflict(CatalogChange.RenameTable rename) {
    if (claimName(rename.source()) && rename.uuid() != null) {
      TableMetadata table = loadTable(rename.source());
      if (table == null
          || !table.uuid().equals(rename.uuid())
          || isRecreated(table, rename, commits)) {
        return CHANGED_TABLE_CAUSE;
      }
    }
    return claimName(rename.destination()) && loadTable(rename.destination()) != null
        ? "another writer has created a table with the new name"
        : null;
  }

  /** Returns whether this is the first change of the name, which finds it as it is now. */
  private boolean claimName(List<String> identifier) {
    return changedAddresses.add(
        client.openTable(CatalogNames.createIdentifier(identifier)).getAddress());
  }

  private @Nullable TableMetadata loadTable(List<String> identifier) {
    return client.openTable(CatalogNames.createIdentifier(identifier)).loadMetadata();
  }

  private @Nullable ViewMetadata loadView(List<String> identifier) {
    return client.loadView(CatalogNames.createIdentifier(identifier));
  }

  static boolean isRecreated(
      TableMetadata table, CatalogChange.RenameTable rename, List<TableCommit> commits) {
    return rename.base() != null
        && DefinitionChanges.isRecreatedAfter(
            table,
            commits.stream()
                .filter(commit -> commit.tableName().equalsIgnoreCase(rename.name()))
                .mapToLong(TableCommit::sequenceNumber)
                .reduce(rename.base().lastSequenceNumber(), Math::max));
  }

  static @Nullable String findSetConflict(
      CatalogChange.SetView change, @Nullable ViewMetadata current) {
    return Objects.equals(IcebergViews.findVersion(current), change.base())
            || isFulfilled(change, current)
        ? null
        : "another writer has created, changed or dropped the view";
  }

  /** Overlapping runs of one script, such as backfills, all set the same definition. */
  static boolean isFulfilled(CatalogChange.SetView change, @Nullable ViewMetadata current) {
    if (!change.acceptsEqual()
        || current == null
        || Objects.equals(IcebergViews.findVersion(current), change.base())) {
      return false;
    }
    try {
      return IcebergViews.hasDefinition(current, change.definition());
    } catch (LinealException _) {
      // Another engine's definition can have a dialect or types that no job can set.
      return false;
    }
  }

  static @Nullable String findDropConflict(
      CatalogChange.DropView drop, @Nullable ViewMetadata current, boolean isFirstAttempt) {
    CatalogChange.ViewVersion base = drop.base();
    if (base == null) {
      return null;
    }
    CatalogChange.ViewVersion version = IcebergViews.findVersion(current);
    if (version != null && version.uuid().equals(base.uuid())) {
      return version.equals(base) ? null : "another writer has changed the view";
    }
    return isFirstAttempt && drop.mustExist()
        ? "another writer has dropped or renamed the view"
        : null;
  }
}
