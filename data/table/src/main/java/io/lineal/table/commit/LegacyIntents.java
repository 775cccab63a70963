package io.lineal.table.commit;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.CommitIntent;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.write.ConsistencyRecord;
import io.lineal.transaction.CommitBlockedException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** Resolves a commit that a release up to 0.3.0 has logged, and that has no marker or record. */
public final class LegacyIntents {
  private LegacyIntents() {}

  /**
   * Sends the intent if the table is still at its base, and returns whether the table has it.
   *
   * @throws CommitBlockedException if the table does not show that it has applied or never can
   */
  public static boolean publishIntent(Store store, TableTarget target, CommitIntent intent) {
    TableCommit commit = intent.commit();
    if (commit.adopted()) {
      return true;
    }
    CatalogTable catalogTable = CatalogRegistry.openTable(store, target);
    TableMetadata table = catalogTable.loadMetadata();
    if (isBase(table, commit) && hasFiles(store, commit)) {
      catalogTable.sendIntent(intent);
      table = catalogTable.loadMetadata();
    }
    if (table != null && table.snapshot(commit.snapshotId()) != null) {
      catalogTable.confirmVersion(table);
      return true;
    }
    if (table != null
        && Objects.equals(commit.tableUuid(), table.uuid())
        && table.snapshots().stream()
            .anyMatch(other -> other.sequenceNumber() == commit.sequenceNumber())) {
      return false;
    }
    throw new CommitBlockedException(
        ErrorCode.OUTCOME_UNKNOWN,
        "%s does not show whether snapshot %d, which an earlier release prepared, has applied or still can"
            .formatted(catalogTable.getAddress(), commit.snapshotId()));
  }

  /** A log before version 3 has no UUID and no sequence number, so the catalog decides. */
  private static boolean isBase(@Nullable TableMetadata table, TableCommit commit) {
    return commit.tableUuid() == null
        || (table == null
            ? commit.createsTable()
            : commit.tableUuid().equals(table.uuid())
                && table.nextSequenceNumber() == commit.sequenceNumber());
  }

  private static boolean hasFiles(Store store, TableCommit commit) {
    byte[] content = store.readObject(commit.recordUri());
    if (content == null) {
      return false;
    }
    List<String> uris = ConsistencyRecord.decodeRecord(commit.recordUri(), content).listUris();
    return uris.stream()
        .map(uri -> uri.substring(0, uri.lastIndexOf('/')))
        .distinct()
        .flatMap(directoryUri -> store.listObjects(directoryUri).stream())
        .map(Store.ObjectInfo::uri)
        .collect(Collectors.toSet())
        .containsAll(uris);
  }
}
