package io.lineal.table.commit;

import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableCommit;
import io.lineal.storage.BackgroundRequest;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.MetadataCatalog;
import io.lineal.table.catalog.directory.DirectoryCatalog;
import io.lineal.table.catalog.rest.RestCatalog;
import io.lineal.table.catalog.rest.RestCreation;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.table.write.ConsistencyRecord;
import io.lineal.table.write.StagingStore;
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
final class StagedVersion implements StagedUpdate {
  private final MetadataCatalog catalog;
  private final @Nullable TableMetadata base;
  private final TableMetadata updated;
  private final Marker marker;
  private final StagingStore files;
  private final StagingState state;
  private final @Nullable RestCreation creation;
  private DirectoryCatalog.@Nullable CommitReads earlyReads;
  private @Nullable BackgroundRequest<Boolean> hintUpdate;

  StagedVersion(
      MetadataCatalog catalog,
      @Nullable TableMetadata base,
      TableMetadata updated,
      Marker marker,
      StagingStore files,
      StagingState state,
      @Nullable RestCreation creation) {
    this.catalog = catalog;
    this.base = base;
    this.updated = updated;
    this.marker = marker;
    this.files = files;
    this.state = state;
    this.creation = creation;
  }

  StagingStore getStagingStore() {
    return files;
  }

  /** Returns the state for the next attempt, which uses the same staging store. */
  StagingState startRetry() {
    files.awaitWrites();
    files.clearBuffers();
    state.startRetry();
    return state;
  }

  boolean isBasedOnTable(TableMetadata table) {
    return base != null && Objects.equals(base.uuid(), table.uuid());
  }

  /** Returns null unless the transaction endpoint of a REST catalog can publish this version. */
  RestCatalog.@Nullable Change findRestChange() {
    return catalog instanceof RestCatalog rest && base != null
        ? new RestCatalog.Change(rest, base, updated)
        : null;
  }

  @Override
  public TableCommit getCommit() {
    return Objects.requireNonNull(marker.commit());
  }

  @Override
  public void awaitFiles() {
    files.awaitWrites();
  }

  @Override
  public void beginCommit() {
    // After a longer check of the files, that of the base would no longer be recent.
    if (catalog instanceof DirectoryCatalog directory
        && Uris.isRemote(directory.getAddress())
        && state.files.hasFewFiles()) {
      earlyReads = directory.startCommit(base);
    }
    try {
      state.files.checkFilesExist();
    } catch (RuntimeException e) {
      files.drainWrites();
      throw e;
    }
  }

  @Override
  public void awaitCompletion() {
    if (hintUpdate != null) {
      var _ = hintUpdate.awaitResult();
    }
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
    DirectoryCatalog.CommitReads reads = earlyReads;
    earlyReads = null;
    if (reads != null) {
      return ((DirectoryCatalog) catalog)
          .tryCommit(() -> reads, updated, hasChange, this::startHintUpdate);
    }
    return creation == null
        ? catalog.tryCommit(base, updated, hasChange)
        : creation.tryCommit(updated, hasChange);
  }

  private void startHintUpdate(Runnable update) {
    hintUpdate =
        BackgroundRequest.start(
            catalog.getAddress(),
            () -> {
              update.run();
              return true;
            });
  }

  /** The snapshot of another attempt has the same id, but another record and sequence number. */
  private boolean hasSnapshot(TableMetadata table) {
    Snapshot snapshot = table.snapshot(getCommit().snapshotId());
    return getCommit().addsSnapshot()
        && snapshot != null
        && getCommit().recordUri().equals(snapshot.summary().get(ConsistencyRecord.URI_PROPERTY));
  }
}
