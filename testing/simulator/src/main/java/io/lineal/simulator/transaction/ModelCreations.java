package io.lineal.simulator.transaction;

import io.lineal.storage.Store;
import io.lineal.transaction.CommitRejectedException;
import io.lineal.transaction.CreationAttempts;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionRecord;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/** The names of a REST catalog, in which the production {@link CreationAttempts} create tables. */
final class ModelCreations implements ModelCatalog.Creator, CreationAttempts.Names {
  private final Store store;
  private final ModelCatalog.Link link;
  private final ModelTables tables;
  private final String tableName;
  private final BooleanSupplier canRename;
  private final RemovedSafeguard removed;
  private final Set<String> transitNames = new HashSet<>();
  private long attemptCount;
  private boolean isReserved;

  /** {@code tableName} is the only table that jobs create. */
  ModelCreations(
      FaultyLink link,
      ModelTables tables,
      String tableName,
      BooleanSupplier canRename,
      RemovedSafeguard removed) {
    this.store = link;
    this.link = link;
    this.tables = tables;
    this.tableName = tableName;
    this.canRename = canRename;
    this.removed = removed;
  }

  /** Returns whether DROP TABLE is refused. */
  boolean isReserved() {
    return isReserved;
  }

  @Override
  public boolean tryCreate(TransactionRecord record, BooleanSupplier publication) {
    CreationAttempts attempts = openAttempts(record);
    UUID attemptId = new UUID(0, ++attemptCount);
    BooleanSupplier isNeeded =
        () -> {
          link.awaitRead();
          return tables.findVersion(tableName) == null
              && (removed == RemovedSafeguard.CREATION_OUTCOME_CHECK
                  || new TransactionDirectory(store, record.getUri()).findOutcome() == null);
        };
    if (!canRename.getAsBoolean()) {
      String name = CreationAttempts.formatDirectName(attemptId);
      return attempts.tryPrepareDirectCreation(name, isNeeded)
          && sendRequest(attempts, name, publication);
    }
    String name = CreationAttempts.formatTransitName(attemptId);
    return attempts.tryPrepareRename(
            name, () -> link.sendCommit(() -> transitNames.add(name)), isNeeded)
        && sendRename(attempts, name, publication);
  }

  private boolean sendRename(CreationAttempts attempts, String name, BooleanSupplier publication) {
    if (link.sendCommit(
        () ->
            transitNames.contains(name)
                && publication.getAsBoolean()
                && transitNames.remove(name))) {
      attempts.endAttempt(name);
      return true;
    }
    attempts.revokeAttempt(name);
    return false;
  }

  private boolean sendRequest(CreationAttempts attempts, String name, BooleanSupplier request) {
    try {
      boolean isApplied = link.sendCommit(request);
      attempts.endAttempt(name);
      return isApplied;
    } catch (CommitRejectedException e) {
      attempts.endAttempt(name);
      throw e;
    }
  }

  @Override
  public void revokeCreations(TransactionRecord record) {
    openAttempts(record).revokeAttempts();
  }

  @Override
  public boolean dropTransitTable(String transitName) {
    link.awaitRead();
    return removed != RemovedSafeguard.TRANSIT_DROP && transitNames.remove(transitName);
  }

  @Override
  public void reserveName() {
    link.awaitRead();
    isReserved = removed != RemovedSafeguard.NAME_RESERVATION;
  }

  private CreationAttempts openAttempts(TransactionRecord record) {
    return new CreationAttempts(store, "file:///creations/" + record.getId(), this);
  }
}
