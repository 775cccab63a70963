package io.lineal.table.catalog.rest;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.CatalogChange;
import io.lineal.table.catalog.CatalogErrors;
import io.lineal.table.catalog.CatalogNames;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * Holds {@link NameReservations} from a job's change that frees a name to the one that fills it.
 */
record NameSwaps(RestCatalogClient client, String jobId) {
  private static final System.Logger LOGGER = System.getLogger(NameSwaps.class.getName());

  /** Runs {@code action}, which applies {@code change}. */
  void applyChange(CatalogChange change, List<CatalogChange> laterChanges, Runnable action) {
    TableIdentifier source = findFreedName(client, change);
    if (source == null || change instanceof CatalogChange.DropView) {
      action.run();
      return;
    }
    TableIdentifier destination = findDestination(change);
    // Listed first, because a swap that starts after this change needs its reservation.
    List<TableIdentifier> obsoleteReservations =
        listReservations(Stream.concat(Stream.of(source), Stream.ofNullable(destination)));
    TableIdentifier reservation = formatReservation(source);
    boolean isSwap = isFilled(source, laterChanges);
    if (isSwap) {
      var _ =
          OptionalRequests.sendRequest(
              client.formatUrl(source.namespace()),
              () -> client.createPlaceholderTable(reservation));
    }
    try {
      action.run();
    } catch (LinealException e) {
      if (isSwap
          && !CatalogErrors.isRepeatable(e)
          && e.getCode() != ErrorCode.OUTCOME_UNKNOWN
          && e.getCode() != ErrorCode.NOT_LEADER) {
        deleteReservation(reservation);
      }
      throw e;
    }
    // A later change of this job can reserve the name again.
    if (destination != null
        && obsoleteReservations.contains(formatReservation(destination))
        && !isFilled(destination, laterChanges)) {
      client
          .openTombstones(destination.namespace())
          .recordRelease(formatReservation(destination).name());
    }
    obsoleteReservations.stream()
        .filter(obsolete -> !isSwap || !obsolete.equals(reservation))
        .forEach(this::deleteReservation);
  }

  /** Returns the name of the table or view that {@code change} drops or renames. */
  static @Nullable TableIdentifier findFreedName(RestCatalogClient client, CatalogChange change) {
    return switch (change) {
      case CatalogChange.RemoveTable removal -> client.parseAddress(removal.address());
      case CatalogChange.RenameTable rename -> CatalogNames.createIdentifier(rename.source());
      case CatalogChange.DropView drop -> CatalogNames.createIdentifier(drop.identifier());
      default -> null;
    };
  }

  private static boolean isFilled(TableIdentifier name, List<CatalogChange> changes) {
    return changes.stream().anyMatch(change -> name.equals(findDestination(change)));
  }

  private static @Nullable TableIdentifier findDestination(CatalogChange change) {
    return change instanceof CatalogChange.RenameTable rename
        ? CatalogNames.createIdentifier(rename.destination())
        : null;
  }

  private List<TableIdentifier> listReservations(Stream<TableIdentifier> tables) {
    Map<Namespace, List<String>> namesByNamespace = new HashMap<>();
    return tables
        .flatMap(
            table ->
                namesByNamespace
                    .computeIfAbsent(
                        table.namespace(), _ -> client.openTable(table).listSiblingNames())
                    .stream()
                    .filter(name -> NameReservations.isReservation(name, table.name()))
                    .map(name -> TableIdentifier.of(table.namespace(), name)))
        .toList();
  }

  private TableIdentifier formatReservation(TableIdentifier table) {
    return TableIdentifier.of(table.namespace(), NameReservations.formatName(table.name(), jobId));
  }

  /** One that remains has no effect until the name is free, and whoever frees it tries again. */
  private void deleteReservation(TableIdentifier reservation) {
    try {
      RestCatalogClient.deleteResource(client.formatUrl(reservation, "tables"));
    } catch (LinealException e) {
      if (CatalogErrors.isRepeatable(e)) {
        throw e;
      }
      // A token that may not drop tables has just renamed one.
      TableIdentifier released =
          TableIdentifier.of(
              reservation.namespace(), NameReservations.formatReleasedName(reservation.name()));
      if (!OptionalRequests.sendRequest(
              client.formatUrl(reservation.namespace()),
              () -> client.sendRename("tables", reservation, released))
          .isSuccess()) {
        LOGGER.log(System.Logger.Level.WARNING, "Keeping a name's reservation: " + e.getMessage());
      }
    }
  }
}
