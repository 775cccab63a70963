package io.lineal.table.iceberg;

import io.lineal.core.error.LinealException;
import io.lineal.table.iceberg.RestClient.Response;
import io.lineal.transaction.CommitBlockedException;
import io.lineal.transaction.CommitRejectedException;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to create a table in a REST catalog.
 *
 * <p>A creation requires only a free name, so a delayed one would undo a later DROP TABLE. The
 * attempt therefore records itself, revokes the others, creates a {@link TransitTable}, checks that
 * the table is still needed, and renames it. Whoever drops the transit table has revoked the
 * rename. Without renames, a job sends at most one creation that is not answered.
 */
public final class RestCreation {
  static final String DIRECT_PREFIX = "direct-";

  private final RestCatalog catalog;
  private final CreationRecords records;
  private final BooleanSupplier hasOutcome;
  private final boolean isForced;
  private List<String> namespaceLevels = List.of();
  private @Nullable TransitTable transit;

  /** {@code hasOutcome} tells whether the transaction has ended. */
  public RestCreation(
      RestCatalog catalog, CreationRecords records, BooleanSupplier hasOutcome, boolean isForced) {
    this.catalog = catalog;
    this.records = records;
    this.hasOutcome = hasOutcome;
    this.isForced = isForced;
  }

  /** Like {@link RestCatalog#stageTable}. Also finds out whether a transit name is possible. */
  public TableMetadata stageTable(TableMetadata table) {
    TableMetadata staged = catalog.stageTable(table);
    namespaceLevels = catalog.loadNamespaceLevels();
    if (!TransitTable.canRename(catalog, namespaceLevels)) {
      return staged;
    }
    TransitTable candidate = TransitTable.createUnique(catalog);
    // A catalog can tie the permission to create, or the location, to the name.
    TableMetadata accepted = candidate.openCatalog().tryStageTable(table);
    transit = accepted == null ? null : candidate;
    return accepted == null ? staged : accepted;
  }

  /** Has the contract of {@link MetadataCatalog#tryCommit}. */
  public boolean tryCommit(TableMetadata table, Predicate<TableMetadata> hasChange) {
    return transit == null
        ? tryCreateDirectly(table, hasChange)
        : tryCreateAndRename(transit, table, hasChange);
  }

  private boolean tryCreateAndRename(
      TransitTable source, TableMetadata table, Predicate<TableMetadata> hasChange) {
    var _ = records.addRecord(source.name());
    records.revokeOtherAttempts(source.name(), isForced);
    boolean isCreated;
    try {
      isCreated = source.openCatalog().tryCommit(null, table, hasChange);
    } catch (CommitRejectedException e) {
      records.deleteRecord(source.name());
      throw e;
    }
    TableMetadata current = loadTable();
    if (!isCreated
        || current != null
        || hasOutcome.getAsBoolean()
        || records.isRevoked(source.name())) {
      records.revokeAttempt(source.name());
      return isApplied(current, hasChange);
    }
    Response response = source.sendRename(namespaceLevels);
    if (response.isTokenRefusal()) {
      throw new CommitRejectedException(response.createException());
    }
    if (response.isDenial()) {
      // Some catalogs authorize a rename only if its source exists.
      try {
        source.dropTable();
      } catch (CommitBlockedException _) {
        // The table stays, and no request can rename it.
      }
      records.deleteRecord(source.name());
      return tryCreateDirectly(table, hasChange);
    }
    if (response.status() == 204) {
      records.deleteRecord(source.name());
      return true;
    }
    return resolveRename(source, response, hasChange);
  }

  private boolean resolveRename(
      TransitTable source, Response response, Predicate<TableMetadata> hasChange) {
    // Afterwards the table shows the final effect of the rename.
    records.revokeAttempt(source.name());
    return response.isCatalogError(404)
        ? isApplied(loadTable(), hasChange)
        : catalog.resolveCreation(response, hasChange);
  }

  private boolean tryCreateDirectly(TableMetadata table, Predicate<TableMetadata> hasChange) {
    String name = DIRECT_PREFIX + UUID.randomUUID();
    var _ = records.addRecord(name);
    boolean isUnanswered = false;
    try {
      TableMetadata current = loadTable();
      if (current != null) {
        return hasChange.test(current);
      }
      records.revokeOtherAttempts(name, isForced);
      // An attempt that has deleted its record before the listing has created the table.
      if (loadTable() != null || hasOutcome.getAsBoolean()) {
        return false;
      }
      isUnanswered = true;
      Response response = catalog.sendCreation(table);
      isUnanswered = !response.isDenial() && !response.isCatalogError(response.status());
      return catalog.hasReplied(response, hasChange)
          || catalog.resolveCreation(response, hasChange);
    } catch (CommitRejectedException e) {
      isUnanswered = false;
      throw e;
    } finally {
      if (!isUnanswered) {
        records.deleteRecord(name);
      }
    }
  }

  private static boolean isApplied(
      @Nullable TableMetadata table, Predicate<TableMetadata> hasChange) {
    return table != null && hasChange.test(table);
  }

  private @Nullable TableMetadata loadTable() {
    try {
      return catalog.loadMetadata();
    } catch (LinealException e) {
      throw CommitBlockedException.translateReadFailure(e);
    }
  }
}
