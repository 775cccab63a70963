package io.lineal.transaction;

import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds every reason for which a transaction could not commit, before it is decided. */
final class Preparer {
  private final TableCatalog catalog;
  private final TransactionDirectory directory;
  private final OtherMarkers otherMarkers;
  private final TransactionRecord record;

  Preparer(
      TableCatalog catalog,
      TransactionDirectory directory,
      OtherMarkers otherMarkers,
      TransactionRecord record) {
    this.catalog = catalog;
    this.directory = directory;
    this.otherMarkers = otherMarkers;
    this.record = record;
  }

  /** Stages an update of the only table, which needs no marker. */
  StagedUpdate stageUpdate(TableUpdate update, LoadedTable loadedTable) {
    LoadedTable table = loadedTable;
    table.prefetchFiles(record, update);
    for (int attempt = 0; attempt < TransactionErrors.MAX_ATTEMPT_COUNT; attempt++) {
      List<Marker> markers = otherMarkers.resolveMarkers(record, update.target(), table);
      if (markers != null) {
        return table.stageUpdate(record, update, markers, false);
      }
      table = catalog.loadTable(update.target());
    }
    throw TransactionErrors.createContentionError(update.target());
  }

  /** Stages each update as a test. {@code tables} has one element for each. */
  void checkUpdates(List<LoadedTable> tables) {
    for (int index = 0; index < tables.size(); index++) {
      tables
          .get(index)
          .stageUpdate(record, record.updates().get(index), List.of(), false)
          .awaitFiles();
    }
  }

  /**
   * Waits for the other transactions that create one of the missing {@code tables}, whose updates
   * are staged. Otherwise two could interleave their tables, or one could lose a name after it has
   * published another table. Returns false if the tables must be loaded again.
   */
  boolean tryClaimMissingTables(List<LoadedTable> tables) {
    // A transaction with a marker has passed this step, and a wait now could be a deadlock.
    if (tables.stream().anyMatch(table -> table.findMarker(record.getId()) != null)) {
      return true;
    }
    for (int index = 0; index < tables.size(); index++) {
      TableTarget target = record.updates().get(index).target();
      if (tables.get(index).exists()) {
        continue;
      }
      for (Marker other : tables.get(index).listCreationMarkers()) {
        // The creation itself decides between two transactions that have no other table.
        if (!other.transactionId().equals(record.getId())
            && (record.hasSeveralTables() || !other.wholeJob())
            && otherMarkers.isCreating(other, target)) {
          if (other.transactionId().compareTo(record.getId()) < 0 && !directory.isDecided()) {
            // Each may have found the other, so the later one gives way.
            tables.stream()
                .filter(table -> !table.exists())
                .forEach(table -> table.deleteCreationMarker(record));
          }
          otherMarkers.finishTransaction(record, target, other);
          return false;
        }
      }
      if (record.hasSeveralTables() && catalog.loadTable(target).exists()) {
        return false;
      }
    }
    return true;
  }

  /** The order of UUIDs excludes deadlocks, whichever paths two jobs use for a table. */
  void markTables(List<LoadedTable> tables) {
    IntStream.range(0, tables.size())
        .boxed()
        .filter(index -> tables.get(index).exists())
        .sorted(
            Comparator.comparing((Integer index) -> String.valueOf(tables.get(index).findUuid()))
                .thenComparing(index -> record.updates().get(index).target().getAddress()))
        .forEachOrdered(index -> markTable(record.updates().get(index)));
  }

  private void markTable(TableUpdate update) {
    for (int attempt = 0; attempt < TransactionErrors.MAX_ATTEMPT_COUNT; attempt++) {
      LoadedTable table = catalog.loadTable(update.target());
      // The decision is read after the table. Otherwise a paused process could mark a table again
      // whose publication has finished, and whose marker a later commit has removed.
      if (table.findMarker(record.getId()) != null || directory.isDecided()) {
        return;
      }
      List<Marker> markers = otherMarkers.resolveMarkers(record, update.target(), table);
      if (markers != null) {
        table.checkConflicts(record, update);
        table.recheckWriteSkew(record);
        Marker marker = record.createMarker(Marker.State.PREPARED, table.findUuid(), null);
        // With two PREPARED markers in a table, each transaction would wait for the other.
        if (!table.exists()
            || markers.stream().anyMatch(other -> other.state() == Marker.State.PREPARED)
            || table.tryCommitMarkers(
                Stream.concat(markers.stream(), Stream.of(marker)).toList())) {
          return;
        }
      }
    }
    throw TransactionErrors.createContentionError(update.target());
  }
}
