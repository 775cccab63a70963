package io.lineal.table.maintenance;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableCommit;
import io.lineal.storage.Store;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.catalog.PendingCreations;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.table.iceberg.Relocation;
import io.lineal.table.scan.TableResolver;
import io.lineal.transaction.Marker;
import io.lineal.transaction.Outcome;
import io.lineal.transaction.Transaction;
import io.lineal.transaction.TransactionContext;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionRecord;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** An operator's view of the unfinished transactions that have a marker in one table. */
public final class TableTransactions {
  /** {@code tables} and {@code startTime} are empty if the state is RECORD_MISSING. */
  public record Description(
      String id,
      String state,
      List<String> tables,
      List<String> publishedTables,
      String startTime,
      String directory) {}

  private final TransactionContext context;
  private final String name;
  private final CatalogTable catalog;

  /** {@code definitions} maps NAME to PATH[?options]. */
  public TableTransactions(
      TransactionContext context,
      String name,
      Map<String, String> definitions,
      @Nullable String warehouse) {
    this.context = context;
    this.name = name;
    this.catalog = new TableResolver(context.store(), definitions, warehouse).getCatalog(name);
  }

  public List<Description> listTransactions() {
    return listUnfinishedMarkers().stream().map(this::describeTransaction).toList();
  }

  /** Finishes the transactions of dead owners, as a job would. */
  public void recoverTransactions() {
    listUnfinishedMarkers()
        .forEach(marker -> new Transaction(context, marker.uri()).recover(marker, false));
  }

  public Description forceTransaction(String id) {
    Marker marker = getMarker(id);
    new Transaction(context, marker.uri()).force();
    return describeTransaction(marker);
  }

  /** Without the record, the other tables are unknown, so only this one is released. */
  public Description abandonTransaction(String id) {
    Marker marker = getMarker(id);
    if (openDirectory(marker).hasRecord()) {
      new Transaction(context, marker.uri()).abandon();
      return describeTransaction(marker);
    }
    TableMetadata table = catalog.loadMetadata();
    while (table != null && MarkerProperties.listMarkers(table).contains(marker)) {
      List<Marker> others =
          MarkerProperties.listMarkers(table).stream()
              .filter(other -> !other.equals(marker))
              .toList();
      catalog.tryCommit(
          table,
          MarkerProperties.replaceMarkers(table, others),
          current -> !MarkerProperties.listMarkers(current).contains(marker));
      table = catalog.loadMetadata();
    }
    return new Description(
        id, Outcome.State.ABANDONED.name(), List.of(name), List.of(), "", marker.uri());
  }

  private Marker getMarker(String id) {
    return listUnfinishedMarkers().stream()
        .filter(marker -> marker.transactionId().equals(id))
        .findFirst()
        .orElseThrow(
            () ->
                new LinealException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Table %s has no unfinished transaction '%s'; see: lineal transaction list"
                        .formatted(name, id)));
  }

  private List<Marker> listUnfinishedMarkers() {
    TableMetadata table = catalog.loadMetadata();
    if (table != null) {
      return Relocation.create(table).isCopy()
          ? List.of()
          : MarkerProperties.listMarkers(table).stream()
              .filter(marker -> isUnfinished(context.store(), marker))
              .toList();
    }
    List<Marker> markers = PendingCreations.listMarkers(context.store(), catalog);
    if (markers.isEmpty()) {
      throw new LinealException(
          ErrorCode.TABLE_NOT_FOUND,
          "Table %s: no Iceberg table is at %s".formatted(name, catalog.getAddress()));
    }
    return markers.stream().filter(marker -> !marker.wholeJob()).toList();
  }

  /** A restored table can be PREPARED although the outcome is COMMITTED. */
  static boolean isUnfinished(Store store, Marker marker) {
    if (marker.wholeJob()) {
      return false;
    }
    TransactionDirectory directory = new TransactionDirectory(store, marker.uri());
    Outcome outcome = directory.findOutcome();
    return marker.state() == Marker.State.PREPARED
        ? outcome == null || outcome.isCommitted()
        : outcome == null && directory.hasRecord();
  }

  private Description describeTransaction(Marker marker) {
    Transaction transaction = new Transaction(context, marker.uri());
    TransactionRecord record = transaction.findRecord();
    if (record == null) {
      return new Description(
          marker.transactionId(), "RECORD_MISSING", List.of(), List.of(), "", marker.uri());
    }
    Outcome outcome = openDirectory(marker).findOutcome();
    List<TableCommit> commits = outcome != null ? outcome.commits() : transaction.listCommits();
    return new Description(
        record.getId(),
        outcome != null
            ? outcome.state().name()
            : openDirectory(marker).isDecided() ? "DECIDED" : "UNDECIDED",
        record.listTableNames(),
        commits.stream().map(TableCommit::tableName).toList(),
        Instant.ofEpochMilli(record.startTimeMillis()).toString(),
        marker.uri());
  }

  private TransactionDirectory openDirectory(Marker marker) {
    return new TransactionDirectory(context.store(), marker.uri());
  }
}
