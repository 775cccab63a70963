package io.lineal.table.catalog.rest;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.TableCreation;
import io.lineal.transaction.CommitBlockedException;
import io.lineal.transaction.CreationAttempts;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** Where the {@link CreationAttempts} of one job for one REST table are stored. */
public final class CreationRecords implements TableCreation, CreationAttempts.Names {
  private static final System.Logger LOGGER = System.getLogger(CreationRecords.class.getName());

  private final Store store;
  private final RestTable catalogTable;
  private final String location;
  private final @Nullable TableMetadata current;
  private final String directoryUri;

  /** {@code current} is the table that has the name, which another job may have located. */
  CreationRecords(
      Store store,
      RestTable catalogTable,
      TableTarget target,
      String jobId,
      @Nullable TableMetadata current) {
    this.store = store;
    this.catalogTable = catalogTable;
    this.location = target.location();
    this.current = current;
    // REST tables can share a location.
    directoryUri =
        JobLayout.getMetadataDirectory(target, jobId)
            + "/_creation-"
            + UUID.nameUUIDFromBytes(catalogTable.getAddress().getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public Attempt startAttempt(BooleanSupplier hasOutcome) {
    return new RestCreation(catalogTable, openAttempts(), hasOutcome);
  }

  @Override
  public void checkUnreserved() {
    NameReservations.checkUnreserved(catalogTable);
  }

  @Override
  public void revokeAttempts() {
    openAttempts().revokeAttempts();
  }

  @Override
  public boolean cleanAttempts(Set<String> jobUris) {
    dropTransitTables(jobUris);
    return hasOtherAttempt(jobUris);
  }

  private CreationAttempts openAttempts() {
    return new CreationAttempts(store, directoryUri, this);
  }

  /** Throws if a delayed request could create {@code table} again once its name is free. */
  public static void checkNameIsUnreserved(Store store, TableMetadata table) {
    // The location of a table that Lineal has never written may be inaccessible.
    if (table.properties().keySet().stream().noneMatch(key -> key.startsWith("lineal."))) {
      return;
    }
    String uri = formatReservationUri(table.location());
    if (store.findObject(uri) != null) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "a request that creates the table was not answered, and would restore it. Once no request can be in flight, delete %s and repeat the statement"
              .formatted(uri));
    }
  }

  /** Drops the transit tables of an ended job, whose files are {@code jobUris}. */
  private void dropTransitTables(Set<String> jobUris) {
    try {
      listNames(jobUris)
          .filter(CreationAttempts::isTransitName)
          .forEach(openAttempts()::revokeAttempt);
    } catch (CommitBlockedException e) {
      LOGGER.log(System.Logger.Level.WARNING, "Keeping a transit table: " + e.getMessage());
    }
  }

  private boolean hasOtherAttempt(Set<String> jobUris) {
    return CreationAttempts.mayHaveAppliedTwice(listNames(jobUris))
        || (listNames(jobUris).anyMatch(CreationAttempts::isDirectName)
            && store.findObject(formatReservationUri(location)) != null);
  }

  @Override
  public boolean dropTransitTable(String transitName) {
    return new TransitTable(catalogTable, transitName).dropTable();
  }

  @Override
  public void reserveName() {
    Stream.of(location, current == null ? location : current.location())
        .map(CreationRecords::formatReservationUri)
        .distinct()
        .forEach(uri -> store.putObject(uri, List.of()));
  }

  private Stream<String> listNames(Set<String> jobUris) {
    return jobUris.stream()
        .filter(uri -> uri.startsWith(directoryUri + "/"))
        .map(Uris::getFileName);
  }

  private static String formatReservationUri(String tableLocation) {
    return Uris.normalizeUri(tableLocation) + "/metadata/_lineal-unanswered-creation";
  }
}
