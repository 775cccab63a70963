package io.lineal.transaction;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ends a decided transaction that cannot be published. A REVOKED marker competes with the
 * publication for the same table version, so exactly one of the two applies.
 */
final class Revoker {
  private static final System.Logger LOGGER = System.getLogger(Revoker.class.getName());

  private final TableCatalog catalog;
  private final TransactionDirectory directory;
  private final TransactionRecord record;

  Revoker(TableCatalog catalog, TransactionDirectory directory, TransactionRecord record) {
    this.catalog = catalog;
    this.directory = directory;
    this.record = record;
  }

  /**
   * Aborts the transaction, or returns null if a table is published, so that the others must
   * follow.
   *
   * @throws LinealException OUTCOME_UNKNOWN if the first table cannot show that it is unpublished
   */
  @Nullable Outcome revokeTables() {
    List<TableUpdate> updates = record.listInPublicationOrder();
    // An endpoint that is not atomic can publish any of the tables first.
    if (record.hasSeveralTables() && !listCommits().isEmpty()) {
      return null;
    }
    List<String> undecidedNames = new ArrayList<>();
    for (TableUpdate update : updates) {
      TableTarget target = update.target();
      switch (revokeTable(target, false)) {
        case TableProgress.Published _ -> {
          return null;
        }
        case TableProgress.Ended(Outcome outcome) -> {
          return outcome;
        }
        case TableProgress.Unpublished unpublished -> {
          boolean isFirst = update.equals(updates.getFirst());
          if (isFirst && !isConclusive(target, unpublished)) {
            throw new LinealException(
                ErrorCode.OUTCOME_UNKNOWN,
                "Table %s does not show whether an earlier request has applied or still can"
                    .formatted(target.name()));
          }
          // Only the endpoint of a catalog publishes a later table before the first.
          if (isFirst
              ? isUndecided(target, unpublished)
              : !record.isNewTable(target) && !isConclusive(target, unpublished)) {
            undecidedNames.add(target.name());
          }
        }
      }
    }
    return directory.writeOutcome(new Outcome(Outcome.State.ABORTED, List.of(), undecidedNames));
  }

  /**
   * Keeps the published tables, and gives up the others. A missing table takes no marker, so the
   * outcome stops later attempts to create it, and those in flight are fenced afterwards.
   */
  Outcome abandonTables() {
    // A stored outcome is that of tables which have been restored since.
    boolean isRestored = directory.findStoredOutcome() != null;
    Outcome outcome = revokeRemainingTables();
    Outcome stored = isRestored ? directory.writeOutcome(outcome) : directory.claimOutcome(outcome);
    if (stored.state() != Outcome.State.ABANDONED) {
      return stored;
    }
    List<TableCommit> commits = new ArrayList<>();
    for (TableUpdate update : record.updates()) {
      TableCommit commit = stored.findCommit(update.target());
      if (commit == null && record.isNewTable(update.target())) {
        catalog.loadTable(update.target()).preventCreation(record);
        commit = catalog.loadTable(update.target()).findCommit(record.getId());
      }
      Optional.ofNullable(commit).ifPresent(commits::add);
    }
    return commits.equals(stored.commits())
        ? stored
        : directory.writeOutcome(createOutcome(commits, stored.undecidedTableNames()));
  }

  private Outcome revokeRemainingTables() {
    List<TableCommit> commits = new ArrayList<>();
    List<String> undecidedNames = new ArrayList<>();
    for (TableUpdate update : record.updates()) {
      switch (revokeTable(update.target(), true)) {
        case TableProgress.Published(TableCommit commit) -> commits.add(commit);
        case TableProgress.Ended(Outcome outcome) -> {
          return outcome;
        }
        case TableProgress.Unpublished unpublished -> {
          if (isUndecided(update.target(), unpublished)) {
            undecidedNames.add(update.target().name());
          }
        }
      }
    }
    return createOutcome(commits, undecidedNames);
  }

  private Outcome createOutcome(List<TableCommit> commits, List<String> undecidedNames) {
    Outcome.State state =
        commits.size() == record.updates().size()
            ? Outcome.State.COMMITTED
            : Outcome.State.ABANDONED;
    return new Outcome(state, commits, undecidedNames);
  }

  /** Returns the commits that the readable tables show. */
  List<TableCommit> listCommits() {
    List<TableCommit> commits = new ArrayList<>();
    forEachReadableTable(
        table -> Optional.ofNullable(table.findCommit(record.getId())).ifPresent(commits::add));
    return commits;
  }

  /** Removes the markers of an aborted transaction. The next commit removes one that stays. */
  void releaseTables() {
    if (record.hasSeveralTables()) {
      forEachReadableTable(
          table -> {
            if (table.findMarker(record.getId()) != null) {
              var _ = table.tryCommitMarkers(OtherMarkers.listMarkers(record, table));
            }
          });
    }
  }

  private void forEachReadableTable(Consumer<LoadedTable> action) {
    for (TableUpdate update : record.updates()) {
      try {
        action.accept(catalog.loadRenamedTable(update.target()));
      } catch (LinealException e) {
        LOGGER.log(System.Logger.Level.DEBUG, "Skipping table " + update.target().name(), e);
      }
    }
  }

  /** Returns the progress that the table had when it was revoked, or found to be irrevocable. */
  private TableProgress revokeTable(TableTarget target, boolean isForced) {
    for (int attempt = 0; attempt < TransactionErrors.MAX_ATTEMPT_COUNT; attempt++) {
      TableProgress progress =
          TableProgress.readProgress(catalog::loadRenamedTable, directory, record, target);
      if (!(progress instanceof TableProgress.Unpublished unpublished)
          || !record.isExpectedTable(target, unpublished.table())
          || !(isForced || isConclusive(target, unpublished))) {
        return progress;
      }
      LoadedTable table = unpublished.table();
      table.revokeCreations(record);
      Marker marker = record.createMarker(Marker.State.REVOKED, table.findUuid(), null);
      if (table.listMarkers().contains(marker)
          || table.tryCommitMarkers(
              Stream.concat(OtherMarkers.listMarkers(record, table).stream(), Stream.of(marker))
                  .toList())) {
        return progress;
      }
    }
    throw TransactionErrors.createContentionError(target);
  }

  /** A table proves nothing if it is missing or replaced, or has lost its PREPARED marker. */
  private boolean isConclusive(TableTarget target, TableProgress.Unpublished progress) {
    return record.isExpectedTable(target, progress.table())
        && (progress.wasLost()
            || !record.hasSeveralTables()
            || record.isNewTable(target)
            || progress.table().findMarker(record.getId()) != null);
  }

  /** The catalog may have created and renamed a table, whose files then keep their paths. */
  private boolean isUndecided(TableTarget target, TableProgress.Unpublished progress) {
    return !isConclusive(target, progress)
        || (progress.table().isRenamable() && record.isNewTable(target));
  }
}
