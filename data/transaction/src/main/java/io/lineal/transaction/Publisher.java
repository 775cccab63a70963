package io.lineal.transaction;

import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Publishes a decided transaction. Any number of processes may do so at once. */
final class Publisher {
  private static final int MAX_ENDPOINT_ATTEMPT_COUNT = 5;

  private final TableCatalog catalog;
  private final TransactionDirectory directory;
  private final OtherMarkers otherMarkers;
  private final SentCommits sentCommits;
  private final TransactionRecord record;
  private final boolean isForced;
  private final Map<String, TableCommit> commitsByTableName = new HashMap<>();
  private final Map<String, StagedUpdate> lastStagedByTableName = new HashMap<>();
  private @Nullable Outcome earlyOutcome;

  Publisher(
      TableCatalog catalog,
      TransactionDirectory directory,
      OtherMarkers otherMarkers,
      SentCommits sentCommits,
      TransactionRecord record,
      boolean isForced) {
    this.catalog = catalog;
    this.directory = directory;
    this.otherMarkers = otherMarkers;
    this.sentCommits = sentCommits;
    this.record = record;
    this.isForced = isForced;
  }

  /** Publishes the only table, first with an update that was staged before the decision. */
  Outcome publishStaged(StagedUpdate staged) {
    staged.beginCommit();
    lastStagedByTableName.put(record.updates().getFirst().target().name(), staged);
    try {
      publishTable(record.updates().getFirst(), staged);
      return finishPublication();
    } finally {
      staged.awaitCompletion();
    }
  }

  /** Stages all tables before it sends the first, so that a conflict can still abort them all. */
  Outcome publishTables() {
    SequencedMap<TableUpdate, StagedUpdate> staged = stageRemainingTables();
    if (record.hasSeveralTables() && !staged.isEmpty() && !directory.claimStart(true)) {
      return directory.writeOutcome(Outcome.ABORTED);
    }
    for (int attempt = 0;
        attempt < MAX_ENDPOINT_ATTEMPT_COUNT && staged.size() > 1 && sendTogether(staged.values());
        attempt++) {
      staged = stageRemainingTables();
    }
    staged.forEach(this::publishTable);
    return finishPublication();
  }

  private boolean sendTogether(Collection<StagedUpdate> updates) {
    // A revocation takes the first table, and relies on it that no later one is created before.
    if (earlyOutcome != null
        || record.updates().stream().anyMatch(update -> !catalog.canSendTogether(update.target()))
        || updates.stream().anyMatch(update -> update.getCommit().createsTable())) {
      return false;
    }
    updates.forEach(StagedUpdate::awaitFiles);
    // Whatever the reply, a part of the request may have applied.
    return sentCommits.sendCommit(record, () -> true) && catalog.sendTogether(List.copyOf(updates));
  }

  private SequencedMap<TableUpdate, StagedUpdate> stageRemainingTables() {
    SequencedMap<TableUpdate, StagedUpdate> stagedUpdates = new LinkedHashMap<>();
    for (TableUpdate update : record.listInPublicationOrder()) {
      StagedUpdate staged = stageIfUnpublished(update);
      if (staged != null) {
        stagedUpdates.put(update, staged);
      }
    }
    return stagedUpdates;
  }

  private void publishTable(TableUpdate update, StagedUpdate firstStaged) {
    StagedUpdate staged = firstStaged;
    for (int attempt = 0; staged != null && earlyOutcome == null; attempt++) {
      if (attempt == TransactionErrors.MAX_ATTEMPT_COUNT) {
        throw TransactionErrors.createContentionError(update.target());
      }
      if (sentCommits.sendCommit(record, staged::tryCommit)) {
        commitsByTableName.put(update.target().name(), staged.getCommit());
        return;
      }
      staged = stageIfUnpublished(update);
    }
  }

  /** Returns null if the table has the update, or if the transaction has ended without it. */
  private @Nullable StagedUpdate stageIfUnpublished(TableUpdate update) {
    TableTarget target = update.target();
    while (earlyOutcome == null && !commitsByTableName.containsKey(target.name())) {
      switch (TableProgress.readProgress(catalog::loadTable, directory, record, target)) {
        case TableProgress.Published(TableCommit commit) ->
            commitsByTableName.put(target.name(), commit);
        case TableProgress.Ended(Outcome outcome) -> earlyOutcome = outcome;
        case TableProgress.Unpublished(LoadedTable table, boolean wasLost) -> {
          if (!isForced) {
            checkOwnMarker(target, table, wasLost);
          }
          List<Marker> markers = otherMarkers.resolveMarkers(record, target, table);
          if (markers != null) {
            if (!isForced && !record.hasSeveralTables()) {
              table.recheckWriteSkew(record);
            }
            return lastStagedByTableName.compute(
                target.name(),
                (_, previous) ->
                    previous == null
                        ? table.stageUpdate(record, update, markers, isForced)
                        : table.restageUpdate(record, update, markers, isForced, previous));
          }
        }
      }
    }
    return null;
  }

  private void checkOwnMarker(TableTarget target, LoadedTable table, boolean wasLost) {
    Marker marker = table.findMarker(record.getId());
    if (marker != null && marker.state() == Marker.State.REVOKED) {
      throw TransactionErrors.createConflictError(target, "another process has revoked the commit");
    }
    if (marker == null
        && !wasLost
        && record.hasSeveralTables()
        && !record.isNewTable(target)
        && record.isExpectedTable(target, table)) {
      throw TransactionErrors.createConflictError(
          target, "a restore or another writer has removed the transaction's table property");
    }
  }

  private Outcome finishPublication() {
    if (earlyOutcome != null) {
      return earlyOutcome;
    }
    List<TableCommit> commits =
        record.listTableNames().stream()
            .map(name -> Objects.requireNonNull(commitsByTableName.get(name)))
            .toList();
    return directory.writeOutcome(new Outcome(Outcome.State.COMMITTED, commits, List.of()));
  }
}
