package io.lineal.transaction;

import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Handles the markers of other transactions in a table to which one transaction commits. */
final class OtherMarkers {
  private final TransactionContext context;

  /** The directories of this transaction, and of those that wait for it in this thread. */
  private final List<String> waitingUris;

  private final Set<String> finishedUris = ConcurrentHashMap.newKeySet();

  OtherMarkers(TransactionContext context, List<String> waitingUris) {
    this.context = context;
    this.waitingUris = waitingUris;
  }

  /**
   * Returns the markers of other transactions that the next version must keep. Returns null after
   * finishing one that had prepared the table, which the caller must then load again.
   *
   * @throws TableBusyException while the owner of such a transaction is active
   */
  @Nullable List<Marker> resolveMarkers(
      TransactionRecord record, TableTarget target, LoadedTable table) {
    List<Marker> keptMarkers = new ArrayList<>();
    for (Marker marker : listMarkers(record, table)) {
      if (marker.state() != Marker.State.PREPARED) {
        if (!isObsolete(marker)) {
          keptMarkers.add(marker);
        }
      } else if (isWaitingForRecord(record, target, table, marker)) {
        keptMarkers.add(marker);
      } else if (!finishedUris.contains(marker.uri())) {
        finishTransaction(target, marker);
        finishedUris.add(marker.uri());
        return null;
      }
    }
    return keptMarkers;
  }

  /** Returns all markers of {@code table} but that of {@code record}. */
  static List<Marker> listMarkers(TransactionRecord record, LoadedTable table) {
    return table.listMarkers().stream()
        .filter(marker -> !marker.transactionId().equals(record.getId()))
        .toList();
  }

  /**
   * Returns whether the transaction of {@code marker} cannot be decided before {@code record} has
   * ended. Tables are marked in the order of their UUIDs, except for one that was created after
   * {@code record} had passed it. Waiting there would be a deadlock, so {@code record} goes first.
   */
  private boolean isWaitingForRecord(
      TransactionRecord record, TableTarget target, LoadedTable table, Marker marker) {
    TransactionRecord other =
        record.hasSeveralTables() && record.isNewTable(target)
            ? new TransactionDirectory(context.store(), marker.uri()).findRecord()
            : null;
    return other != null
        && record.updates().stream()
            .map(TableUpdate::target)
            .filter(
                own ->
                    other.updates().stream()
                        .anyMatch(update -> update.target().getAddress().equals(own.getAddress())))
            .map(context.catalog()::loadTable)
            .anyMatch(
                later ->
                    String.valueOf(later.findUuid()).compareTo(String.valueOf(table.findUuid())) > 0
                        && later.findMarker(marker.transactionId()) == null
                        && isPrepared(later.findMarker(record.getId())));
  }

  private static boolean isPrepared(@Nullable Marker marker) {
    return marker != null && marker.state() == Marker.State.PREPARED;
  }

  private void finishTransaction(TableTarget target, Marker marker) {
    if (waitingUris.contains(marker.uri())) {
      throw TransactionErrors.createConflictError(
          target,
          "transaction %s has prepared it, and waits for this one"
              .formatted(marker.transactionId()));
    }
    if (new Transaction(context, marker.uri(), waitingUris).recover(marker, true).isPending()) {
      throw new TableBusyException(marker, target);
    }
  }

  /** A marker is the only evidence of a commit or revocation until the outcome repeats it. */
  private boolean isObsolete(Marker marker) {
    TransactionDirectory directory = new TransactionDirectory(context.store(), marker.uri());
    try {
      Outcome outcome = directory.findStoredOutcome();
      if (marker.commit() != null) {
        return outcome != null && outcome.commits().contains(marker.commit());
      }
      return outcome == null ? marker.wholeJob() && !directory.hasRecord() : !outcome.isCommitted();
    } catch (LinealException _) {
      // The directory may be in another store, and keeping a marker is always safe.
      return false;
    }
  }
}
