package io.lineal.table.catalog;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.CatalogChange;
import io.lineal.table.iceberg.NameReservations;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * Holds {@link NameReservations} from a job's change that frees a name to the one that fills it.
 */
record NameSwaps(RestCatalogClient client, String jobId) {
  private static final System.Logger LOGGER = System.getLogger(NameSwaps.class.getName());

  /** Runs {@code action}, which applies {@code change}. */
  void applyChange(CatalogChange change, List<CatalogChange> laterChanges, Runnable action) {
    TableIdentifier source = findSource(change);
    if (source == null) {
      action.run();
      return;
    }
    // Listed first, because a swap that starts after this change needs its reservation.
    List<TableIdentifier> obsoleteReservations =
        Stream.concat(Stream.of(source), Stream.ofNullable(findDestination(change)))
            .flatMap(this::listReservations)
            .toList();
    TableIdentifier reservation =
        TableIdentifier.of(source.namespace(), NameReservations.formatName(source.name(), jobId));
    boolean isSwap = laterChanges.stream().anyMatch(later -> source.equals(findDestination(later)));
    if (isSwap) {
      var _ = Placeholders.isCreated(new Placeholders(client).createTable(reservation, Map.of()));
    }
    try {
      action.run();
    } catch (LinealException e) {
      if (isSwap
          && !CatalogUpdater.isRepeatable(e)
          && e.getCode() != ErrorCode.OUTCOME_UNKNOWN
          && e.getCode() != ErrorCode.NOT_LEADER) {
        deleteReservation(reservation);
      }
      throw e;
    }
    obsoleteReservations.stream()
        .filter(obsolete -> !isSwap || !obsolete.equals(reservation))
        .forEach(this::deleteReservation);
  }

  private @Nullable TableIdentifier findSource(CatalogChange change) {
    return switch (change) {
      case CatalogChange.RemoveTable removal -> client.parseAddress(removal.address());
      case CatalogChange.RenameTable rename -> CatalogNames.createIdentifier(rename.source());
      default -> null;
    };
  }

  private static @Nullable TableIdentifier findDestination(CatalogChange change) {
    return change instanceof CatalogChange.RenameTable rename
        ? CatalogNames.createIdentifier(rename.destination())
        : null;
  }

  private Stream<TableIdentifier> listReservations(TableIdentifier table) {
    return NameReservations.listReservations(client.openTable(table)).stream()
        .map(name -> TableIdentifier.of(table.namespace(), name));
  }

  /** One that remains has no effect until the name is free, and whoever frees it tries again. */
  private void deleteReservation(TableIdentifier reservation) {
    try {
      RestCatalogClient.deleteResource(client.formatUrl(reservation, "tables"));
    } catch (LinealException e) {
      if (CatalogUpdater.isRepeatable(e)) {
        throw e;
      }
      // A token that may not drop tables has just renamed one.
      TableIdentifier released =
          TableIdentifier.of(
              reservation.namespace(), NameReservations.formatReleasedName(reservation.name()));
      if (!Placeholders.isCreated(client.sendRename("tables", reservation, released))) {
        LOGGER.log(System.Logger.Level.WARNING, "Keeping a name's reservation: " + e.getMessage());
      }
    }
  }
}
