package io.lineal.transaction;

import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.storage.Store;
import io.lineal.storage.StoreErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * What the transactions of an ended job allow one cleanup pass to delete. The job's log cannot
 * tell, because it may be a copy or a restored backup.
 */
public final class JobTransactions {
  private record UndecidedUpdate(String transactionId, TableUpdate update) {}

  private static final System.Logger LOGGER = System.getLogger(JobTransactions.class.getName());

  private final Store store;
  private final List<String> uris;
  private final boolean isLogComplete;
  private final List<TableCommit> commits;
  private final List<UndecidedUpdate> undecidedUpdates = new ArrayList<>();
  private boolean isClosed;

  /** {@code isLogComplete} tells that only a live copy of the log can have made other commits. */
  public JobTransactions(
      Store store, List<String> uris, List<TableCommit> loggedCommits, boolean isLogComplete) {
    this.store = store;
    this.uris = uris;
    this.commits = new ArrayList<>(loggedCommits);
    this.isLogComplete = isLogComplete;
  }

  /**
   * Deletes what is no longer needed of the aborted transactions, after the job's files.
   *
   * @param hasNoOtherLeader whether no process that has led the job can merely be paused
   */
  public void deleteAbortedTransactions(boolean hasNoOtherLeader) {
    for (String uri : uris) {
      TransactionDirectory directory = new TransactionDirectory(store, uri);
      try {
        if (hasNoOtherLeader) {
          directory.deleteIfAborted();
        } else {
          directory.deleteClosure();
        }
      } catch (LinealException e) {
        if (!StoreErrors.isMissingBucket(e)) {
          throw e;
        }
      }
    }
  }

  /** Reads the decided transactions, and prevents the commit of the others. */
  public void closeTransactions() {
    if (isClosed) {
      return;
    }
    try {
      for (String uri : uris) {
        if (!readOrClose(new TransactionDirectory(store, uri))) {
          break;
        }
      }
    } catch (LinealException e) {
      // One unreachable table must not keep the files of the others.
      if (Thread.currentThread().isInterrupted()
          || (!isLogComplete && !StoreErrors.isMissingBucket(e))) {
        throw e;
      }
      LOGGER.log(System.Logger.Level.WARNING, "Cleaning by the job log alone: " + e.getMessage());
    }
    isClosed = true;
  }

  /** Returns whether the transaction was decided to commit, so that the next may have started. */
  private boolean readOrClose(TransactionDirectory directory) {
    try {
      if (directory.tryClose()) {
        return false;
      }
    } catch (LinealException e) {
      // A full quota looks like an outage, and only cleanup can free it.
      if (directory.hasRecord()) {
        throw e;
      }
      return false;
    }
    Outcome outcome = directory.findOutcome();
    if (outcome != null) {
      commits.addAll(outcome.commits());
    }
    if (outcome == null || !outcome.undecidedTableNames().isEmpty()) {
      TransactionRecord record = directory.getRecord();
      record.updates().stream()
          .filter(
              update ->
                  outcome == null || outcome.undecidedTableNames().contains(update.target().name()))
          .forEach(update -> undecidedUpdates.add(new UndecidedUpdate(record.getId(), update)));
    }
    return outcome == null || outcome.isCommitted();
  }

  /**
   * Counts the undecided updates that their tables have as commits. A delayed request can apply
   * after its job has ended, and only a later job on that table would write the outcome. Once one
   * request has applied, no other one of the transaction can.
   */
  public void adoptPublishedUpdates(TableCatalog catalog) {
    for (UndecidedUpdate undecided : List.copyOf(undecidedUpdates)) {
      try {
        TableTarget target = undecided.update().target();
        LoadedTable table = catalog.loadTable(target);
        Marker marker = table.findMarker(undecided.transactionId());
        TableCommit commit = marker == null ? null : table.findCommit(undecided.transactionId());
        // After renames, the name can denote another table of the same transaction.
        if (marker != null
            && commit != null
            && commit.equals(marker.commit())
            && commit.isTo(target)
            && Objects.equals(marker.tableUuid(), table.findUuid())) {
          commits.add(commit);
          undecidedUpdates.remove(undecided);
        }
      } catch (LinealException e) {
        LOGGER.log(
            System.Logger.Level.WARNING,
            "Keeping the files of an undecided update: " + e.getMessage());
      }
    }
  }

  public List<TableCommit> listCommits(TableTarget target) {
    return commits.stream().filter(commit -> commit.isTo(target)).distinct().toList();
  }

  /** Returns the updates of {@code target} that may have applied, or still can. */
  public List<TableUpdate> listUndecidedUpdates(TableTarget target) {
    return undecidedUpdates.stream()
        .map(UndecidedUpdate::update)
        .filter(update -> update.target().name().equalsIgnoreCase(target.name()))
        .toList();
  }
}
