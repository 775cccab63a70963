package io.lineal.table.commit;

import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableCommit;
import io.lineal.table.CommitRequest;
import io.lineal.table.iceberg.MetadataCatalog;
import io.lineal.table.iceberg.RestCreation;
import io.lineal.transaction.CommitRejectedException;
import io.lineal.transaction.Marker;
import io.lineal.transaction.StagedUpdate;
import java.util.Objects;
import java.util.function.Predicate;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The version {@code updated}, which has the PUBLISHED {@code marker}, and follows {@code base}.
 */
record StagedVersion(
    MetadataCatalog catalog,
    @Nullable TableMetadata base,
    TableMetadata updated,
    Marker marker,
    StagingStore files,
    CommitRequest request,
    @Nullable RestCreation creation)
    implements StagedUpdate {
  @Override
  public TableCommit getCommit() {
    return Objects.requireNonNull(marker.commit());
  }

  @Override
  public void awaitFiles() {
    files.awaitWrites();
  }

  @Override
  public void checkFiles() {
    StagedFiles.checkFilesExist(files, request);
  }

  @Override
  public boolean tryCommit() {
    try {
      awaitFiles();
    } catch (LinealException e) {
      throw new CommitRejectedException(e);
    }
    Predicate<TableMetadata> hasChange =
        current -> MarkerProperties.listMarkers(current).contains(marker) || hasSnapshot(current);
    return creation == null
        ? catalog.tryCommit(base, updated, hasChange)
        : creation.tryCommit(updated, hasChange);
  }

  /** The snapshot of another attempt has the same id, but another record and sequence number. */
  private boolean hasSnapshot(TableMetadata table) {
    Snapshot snapshot = table.snapshot(getCommit().snapshotId());
    return getCommit().addsSnapshot()
        && snapshot != null
        && getCommit().recordUri().equals(snapshot.summary().get(ConsistencyRecord.URI_PROPERTY));
  }
}
