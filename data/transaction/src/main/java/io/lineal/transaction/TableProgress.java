package io.lineal.transaction;

import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import java.util.Objects;
import java.util.function.Function;

/** How far a decided transaction has come in one of its tables. */
sealed interface TableProgress {
  record Published(TableCommit commit) implements TableProgress {}

  /**
   * The update is in no version up to {@code table}, so a commit after that version applies it
   * once.
   *
   * @param wasLost whether it had been published before the table was restored
   */
  record Unpublished(LoadedTable table, boolean wasLost) implements TableProgress {}

  /** The transaction has ended without the update. */
  record Ended(Outcome outcome) implements TableProgress {}

  /**
   * A marker is removed only after the outcome is written. A table without the marker therefore
   * lacks the update if there is no outcome after the table was loaded.
   */
  static TableProgress readProgress(
      Function<TableTarget, LoadedTable> loader,
      TransactionDirectory directory,
      TransactionRecord record,
      TableTarget target) {
    Outcome earlierOutcome = null;
    while (true) {
      LoadedTable table = loader.apply(target);
      TableCommit markedCommit = table.findCommit(record.getId());
      if (markedCommit != null && !isOtherTable(directory, record, target, table)) {
        return new Published(markedCommit);
      }
      Outcome outcome = directory.findStoredOutcome();
      if (outcome == null) {
        return new Unpublished(table, false);
      }
      TableCommit commit = outcome.findCommit(target);
      if (commit == null) {
        return new Ended(outcome);
      }
      // A backup can have the outcome with an older table. Only a table that was loaded after the
      // outcome was written can show that.
      if (outcome.equals(earlierOutcome)) {
        return !table.isRemovedAfter(commit) && table.hasLostCommit(commit)
            ? new Unpublished(table, true)
            : new Published(commit);
      }
      earlierOutcome = outcome;
    }
  }

  /** After the outcome, renames can give a name to another table with the transaction's marker. */
  private static boolean isOtherTable(
      TransactionDirectory directory,
      TransactionRecord record,
      TableTarget target,
      LoadedTable table) {
    if (!record.hasSeveralTables()
        || !table.isRenamable()
        || (target.base() != null && Objects.equals(target.base().uuid(), table.findUuid()))) {
      return false;
    }
    Outcome outcome = directory.findStoredOutcome();
    TableCommit commit = outcome == null ? null : outcome.findCommit(target);
    return commit != null
        && commit.tableUuid() != null
        && !commit.tableUuid().equals(table.findUuid());
  }
}
