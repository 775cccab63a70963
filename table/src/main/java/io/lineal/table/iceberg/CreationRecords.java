package io.lineal.table.iceberg;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.transaction.CommitBlockedException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * Has an object for each attempt of a job to create a REST table whose request may still arrive.
 * The object of a {@link TransitTable} has its name, and is empty until it is revoked.
 */
public final class CreationRecords {
  private static final System.Logger LOGGER = System.getLogger(CreationRecords.class.getName());
  private static final byte REVOKED = 'r';

  private final Store store;
  private final RestCatalog catalog;
  private final String directoryUri;

  public CreationRecords(Store store, RestCatalog catalog, TableTarget target, String jobId) {
    this.store = store;
    this.catalog = catalog;
    // REST tables can share a location.
    directoryUri =
        JobLayout.getMetadataDirectory(target, jobId)
            + "/_creation-"
            + UUID.nameUUIDFromBytes(catalog.getAddress().getBytes(StandardCharsets.UTF_8));
  }

  /**
   * After the return, no recorded attempt can create the table.
   *
   * @param isForced whether to ignore a request that has no transit name, and so cannot be revoked
   */
  public void revokeAttempts(boolean isForced) {
    revokeOtherAttempts("", isForced);
  }

  /** Drops the transit tables of an ended job, whose files are {@code jobUris}. */
  public void dropTransitTables(Set<String> jobUris) {
    try {
      jobUris.stream()
          .filter(uri -> uri.startsWith(directoryUri + "/"))
          .map(Uris::getFileName)
          .filter(TransitTable::matchesName)
          .forEach(this::revokeAttempt);
    } catch (CommitBlockedException e) {
      LOGGER.log(System.Logger.Level.WARNING, "Keeping a transit table: " + e.getMessage());
    }
  }

  void revokeOtherAttempts(String ownName, boolean isForced) {
    for (Store.ObjectInfo object : store.listObjects(directoryUri)) {
      String name = Uris.getFileName(object.uri());
      if (name.equals(ownName)) {
        continue;
      }
      if (TransitTable.matchesName(name)) {
        revokeAttempt(name);
      } else if (name.startsWith(RestCreation.DIRECT_PREFIX) && !isForced) {
        throw createUnansweredException();
      }
    }
  }

  /**
   * The sender reads its record between its creation and its rename, so one of the two stops it.
   */
  void revokeAttempt(String name) {
    store.putObject(getUri(name), List.of(ByteBuffer.wrap(new byte[] {REVOKED})));
    new TransitTable(catalog, name).dropTable();
  }

  /** Returns false if the record exists. */
  boolean addRecord(String name) {
    return store.putIfAbsent(getUri(name), new byte[0]);
  }

  /** Cleanup deletes the records, so a missing one counts as revoked. */
  boolean isRevoked(String name) {
    byte[] content = store.readObject(getUri(name));
    return content == null || content.length > 0;
  }

  void deleteRecord(String name) {
    store.deleteObjects(List.of(getUri(name)));
  }

  LinealException createUnansweredException() {
    return new CommitBlockedException(
        ErrorCode.OUTCOME_UNKNOWN,
        "The request that creates %s may still apply. It is not repeated, because the catalog does not let Lineal rename a new table"
            .formatted(catalog.getAddress()));
  }

  private String getUri(String name) {
    return directoryUri + "/" + name;
  }
}
