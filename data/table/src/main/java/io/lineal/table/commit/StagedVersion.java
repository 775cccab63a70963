package io.lineal.table.commit;

import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableCommit;
import io.lineal.storage.BackgroundRequest;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.catalog.TableCreation;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.table.write.ConsistencyRecord;
import io.lineal.table.write.StagingState;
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
  private final CatalogTable catalogTable;
  private final @Nullable TableMetadata base;
  private final TableMetadata updated;
  private final Marker marker;
  private final StagingStore files;
  private final StagingState state;
  private final TableCreation.@Nullable Attempt creation;
  private CatalogTable.@Nullable StartedCommit startedCommit;
  private @Nullable BackgroundRequest<Boolean> hintUpdate;

  StagedVersion(
      CatalogTable catalogTable,
      @Nullable TableMetadata base,
      TableMetadata updated,
      Marker marker,
      StagingStore files,
      StagingState state,
      TableCreation.@Nullable Attempt creation) {
    this.catalogTable = catalogTable;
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

  /** Returns null for a new table, which cannot be sent together with others. */
  CatalogTable.@Nullable Change findChange() {
    return base == null ? null : new CatalogTable.Change(catalogTable, base, updated);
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
    if (state.hasFewFiles()) {
      startedCommit = catalogTable.startCommit(base);
    }
    try {
      state.checkAllFiles();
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
    CatalogTable.StartedCommit started = startedCommit;
    startedCommit = null;
    if (started != null) {
      return started.tryCommit(updated, hasChange, this::startHintUpdate);
    }
    return creation == null
        ? catalogTable.tryCommit(base, updated, hasChange)
        : creation.tryCommit(updated, hasChange);
  }

  private void startHintUpdate(Runnable update) {
    hintUpdate =
        BackgroundRequest.start(
            catalogTable.getAddress(),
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
