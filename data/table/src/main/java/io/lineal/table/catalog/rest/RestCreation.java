package io.lineal.table.catalog.rest;

import io.lineal.core.error.LinealException;
import io.lineal.table.catalog.TableCreation;
import io.lineal.table.catalog.rest.RestClient.Response;
import io.lineal.transaction.CommitBlockedException;
import io.lineal.transaction.CommitRejectedException;
import io.lineal.transaction.CreationAttempts;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** One of the {@link CreationAttempts} of a table in a REST catalog. */
final class RestCreation implements TableCreation.Attempt {
  private final RestTable catalogTable;
  private final NameTombstones tombstones;
  private final CreationAttempts attempts;
  private final BooleanSupplier hasOutcome;
  private List<String> namespaceLevels = List.of();
  private @Nullable TransitTable transit;

  /** {@code hasOutcome} tells whether the transaction has ended. */
  RestCreation(RestTable catalogTable, CreationAttempts attempts, BooleanSupplier hasOutcome) {
    this.catalogTable = catalogTable;
    this.tombstones = new NameTombstones(catalogTable.getNamespaceUrl());
    this.attempts = attempts;
    this.hasOutcome = hasOutcome;
  }

  /** Like {@link RestTable#stageTable}. Also finds out whether a transit name is possible. */
  @Override
  public TableMetadata stageTable(TableMetadata table) {
    TableMetadata staged = catalogTable.stageTable(table);
    namespaceLevels = catalogTable.loadNamespaceLevels();
    try {
      tombstones.fenceName("tables", catalogTable.getName());
    } catch (LinealException e) {
      throw CommitBlockedException.translateReadFailure(e);
    }
    if (!TransitTable.canRename(catalogTable, namespaceLevels)) {
      return staged;
    }
    TransitTable candidate = TransitTable.createUnique(catalogTable);
    // A catalog can tie the permission to create, or the location, to the name.
    TableMetadata accepted = candidate.openCatalog().tryStageTable(table);
    transit = accepted == null ? null : candidate;
    return accepted == null ? staged : accepted;
  }

  @Override
  public boolean tryCommit(TableMetadata table, Predicate<TableMetadata> hasChange) {
    boolean isCreated =
        transit == null
            ? tryCreateDirectly(table, hasChange)
            : tryCreateAndRename(transit, table, hasChange);
    if (isCreated) {
      tombstones.renewFence("tables", catalogTable.getName());
    }
    return isCreated;
  }

  private boolean tryCreateAndRename(
      TransitTable source, TableMetadata table, Predicate<TableMetadata> hasChange) {
    if (!attempts.tryPrepareRename(
        source.name(),
        () -> source.openCatalog().tryCommit(null, table, hasChange),
        this::isNeeded)) {
      return isApplied(loadTable(), hasChange);
    }
    Response response = source.sendRename(namespaceLevels);
    if (response.isDenial()) {
      attempts.markUnapplied(source.name());
    }
    if (response.isTokenRefusal()) {
      throw new CommitRejectedException(response.createException());
    }
    if (response.isDenial()) {
      // Some catalogs authorize a rename only if its source exists.
      try {
        var _ = source.dropTable();
      } catch (CommitBlockedException _) {
        // The table stays, and no request can rename it.
      }
      attempts.endAttempt(source.name());
      return tryCreateDirectly(table, hasChange);
    }
    if (response.status() == 204) {
      attempts.endAttempt(source.name());
      return true;
    }
    return resolveRename(source, response, hasChange);
  }

  private boolean resolveRename(
      TransitTable source, Response response, Predicate<TableMetadata> hasChange) {
    // Afterwards the table shows the final effect of the rename.
    attempts.revokeAttempt(source.name());
    return response.isCatalogError(404)
        ? isApplied(loadTable(), hasChange)
        : catalogTable.resolveCreation(response, hasChange);
  }

  private boolean tryCreateDirectly(TableMetadata table, Predicate<TableMetadata> hasChange) {
    String name = CreationAttempts.formatDirectName(UUID.randomUUID());
    if (!attempts.tryPrepareDirectCreation(name, this::isNeeded)) {
      return isApplied(loadTable(), hasChange);
    }
    boolean isUnanswered = true;
    try {
      Response response = catalogTable.sendCreation(table);
      boolean hasReplied = catalogTable.hasReplied(response, hasChange);
      isUnanswered =
          !hasReplied
              && (response.isSuccess() || response.getMeaning() == RestClient.Meaning.NO_EVIDENCE);
      if (response.isDenial() || response.getMeaning() == RestClient.Meaning.REFUSAL) {
        attempts.markUnapplied(name);
      }
      return hasReplied || catalogTable.resolveCreation(response, hasChange);
    } catch (CommitRejectedException e) {
      isUnanswered = false;
      throw e;
    } finally {
      if (!isUnanswered) {
        attempts.endAttempt(name);
      }
    }
  }

  private boolean isNeeded() {
    return loadTable() == null && !hasOutcome.getAsBoolean();
  }

  private static boolean isApplied(
      @Nullable TableMetadata table, Predicate<TableMetadata> hasChange) {
    return table != null && hasChange.test(table);
  }

  private @Nullable TableMetadata loadTable() {
    try {
      return catalogTable.loadMetadata();
    } catch (LinealException e) {
      throw CommitBlockedException.translateReadFailure(e);
    }
  }
}
