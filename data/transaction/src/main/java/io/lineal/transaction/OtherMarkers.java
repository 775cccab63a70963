package io.lineal.transaction;

import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Handles the markers of other transactions in a table to which one transaction commits. */
final class OtherMarkers {
  private static final int MAX_ORPHANED_MARKER_COUNT = 3;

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
      } else if (isOutOfOrder(record, target)
          && isWaitingForRecord(record, table, marker, new HashSet<>())) {
        keptMarkers.add(marker);
      } else if (!finishedUris.contains(marker.uri())) {
        finishTransaction(record, target, marker);
        finishedUris.add(marker.uri());
        return null;
      }
    }
    removeOrphanedMarkers(keptMarkers);
    return keptMarkers;
  }

  /**
   * Nobody can finish a transaction whose directory is deleted, so its marker never becomes
   * obsolete. The latest ones stay, in case their directories are only unmounted. Ids sort by time.
   */
  private void removeOrphanedMarkers(List<Marker> markers) {
    if (markers.size() > MAX_ORPHANED_MARKER_COUNT) {
      markers.removeAll(
          markers.stream()
              .filter(marker -> marker.state() != Marker.State.PREPARED && isOrphaned(marker))
              .sorted(Comparator.comparing(Marker::transactionId).reversed())
              .skip(MAX_ORPHANED_MARKER_COUNT)
              .toList());
    }
  }

  private boolean isOrphaned(Marker marker) {
    try {
      return !new TransactionDirectory(context.store(), marker.uri()).hasRecord();
    } catch (LinealException _) {
      return false;
    }
  }

  /** Returns all markers of {@code table} but that of {@code record}. */
  static List<Marker> listMarkers(TransactionRecord record, LoadedTable table) {
    return table.listMarkers().stream()
        .filter(marker -> !marker.transactionId().equals(record.getId()))
        .toList();
  }

  /**
   * Tables are marked in the order of their UUIDs, except for one that was created after {@code
   * record} had passed it. Only a wait for such a table can close a cycle.
   */
  private static boolean isOutOfOrder(TransactionRecord record, TableTarget target) {
    return record.hasSeveralTables() && record.isNewTable(target);
  }

  /**
   * Returns whether the transaction that has prepared {@code table} with {@code marker} cannot be
   * decided before {@code record} has ended: it has yet to mark a table that {@code record} holds,
   * or one whose holder waits in the same way. To end that deadlock, {@code record} goes first.
   */
  private boolean isWaitingForRecord(
      TransactionRecord record, LoadedTable table, Marker marker, Set<String> visitedUris) {
    TransactionDirectory directory = new TransactionDirectory(context.store(), marker.uri());
    TransactionRecord other = visitedUris.add(marker.uri()) ? directory.findRecord() : null;
    if (other == null) {
      return false;
    }
    for (TableUpdate update : other.updates()) {
      LoadedTable later = context.catalog().loadTable(update.target());
      if (String.valueOf(later.findUuid()).compareTo(String.valueOf(table.findUuid())) > 0
          && later.findMarker(marker.transactionId()) == null
          && later.listMarkers().stream()
              .filter(holder -> holder.state() == Marker.State.PREPARED)
              .anyMatch(
                  holder ->
                      holder.transactionId().equals(record.getId())
                          || isWaitingForRecord(record, later, holder, visitedUris))) {
        // A decided transaction marks no further table.
        return !directory.isDecided();
      }
    }
    return false;
  }

  /** The tables of a catalog service can share a location, and with it their creation markers. */
  boolean isCreating(Marker marker, TableTarget target) {
    TransactionRecord other = new TransactionDirectory(context.store(), marker.uri()).findRecord();
    return other != null
        && other.updates().stream()
            .map(TableUpdate::target)
            .anyMatch(created -> Objects.equals(created.catalogUrl(), target.catalogUrl()));
  }

  /** Throws {@link TableBusyException} while the owner of that transaction is active. */
  void finishTransaction(TransactionRecord record, TableTarget target, Marker marker) {
    if (waitingUris.contains(marker.uri())) {
      throw TransactionErrors.createConflictError(
          target,
          "transaction %s has prepared it, and waits for this one"
              .formatted(marker.transactionId()));
    }
    Transaction other = new Transaction(context, marker.uri(), waitingUris);
    TransactionRecord otherRecord = other.findRecord();
    // A leader knows that its own jobs are alive, and their progress timeout ends them.
    boolean mayAbort =
        otherRecord == null
            || !otherRecord.job().stateUri().equals(record.job().stateUri())
            || isOutOfOrder(record, target);
    if (other.recover(marker, mayAbort).isPending()) {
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
