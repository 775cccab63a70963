package io.lineal.table.commit;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogCapability;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.catalog.ExpiryIntents;
import io.lineal.table.catalog.PendingCreations;
import io.lineal.table.catalog.TableCreation;
import io.lineal.table.conflict.Announcements;
import io.lineal.table.conflict.ConflictChecker;
import io.lineal.table.conflict.WriteSkewCheck;
import io.lineal.table.export.ExportPaths;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.table.iceberg.TableChanges;
import io.lineal.table.scan.TableResolver;
import io.lineal.table.write.CommitRequest;
import io.lineal.table.write.ConsistencyRecord;
import io.lineal.table.write.SnapshotWriter;
import io.lineal.table.write.StagingState;
import io.lineal.table.write.StagingStore;
import io.lineal.transaction.CommitBlockedException;
import io.lineal.transaction.LoadedTable;
import io.lineal.transaction.Marker;
import io.lineal.transaction.StagedUpdate;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionErrors;
import io.lineal.transaction.TransactionRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;

/** One version of an Iceberg table, on which a transaction bases its next commit. */
final class IcebergVersion implements LoadedTable {
  private final Store store;
  private final StagingStore stagingStore;
  private final TableTarget target;
  private final CatalogTable catalog;
  private final @Nullable TableMetadata base;

  IcebergVersion(
      Store store, TableTarget target, CatalogTable catalog, @Nullable TableMetadata base) {
    this.store = store;
    this.stagingStore = new StagingStore(store);
    this.target = target;
    this.catalog = catalog;
    this.base = base;
  }

  @Override
  public boolean exists() {
    return base != null;
  }

  @Override
  public @Nullable String findUuid() {
    return base == null ? null : base.uuid();
  }

  @Override
  public boolean isRenamable() {
    return catalog.hasCapability(CatalogCapability.RENAME_TABLES);
  }

  @Override
  public List<Marker> listMarkers() {
    return base == null ? List.of() : MarkerProperties.listMarkers(base);
  }

  @Override
  public @Nullable TableCommit findCommit(String transactionId) {
    if (base == null) {
      return null;
    }
    Marker marker = findMarker(transactionId);
    TableCommit commit =
        marker != null && marker.commit() != null
            ? marker.commit()
            : findSnapshot(base, transactionId);
    if (commit != null) {
      catalog.confirmVersion(base);
    }
    return commit;
  }

  private @Nullable TableCommit findSnapshot(TableMetadata table, String transactionId) {
    for (Snapshot snapshot : table.snapshots()) {
      Map<String, String> summary = Objects.requireNonNullElse(snapshot.summary(), Map.of());
      if (transactionId.equals(summary.get(MarkerProperties.SUMMARY_PROPERTY))) {
        return new TableCommit(
            target.name(),
            snapshot.snapshotId(),
            Long.parseLong(summary.getOrDefault(ConsistencyRecord.ROW_COUNT_PROPERTY, "0")),
            summary.getOrDefault(ConsistencyRecord.URI_PROPERTY, ""),
            !target.existedAtSubmit() && snapshot.sequenceNumber() == 1,
            table.uuid(),
            snapshot.sequenceNumber(),
            false);
      }
    }
    return null;
  }

  @Override
  public boolean isRemovedAfter(TableCommit commit) {
    String uuid = commit.tableUuid();
    if (uuid == null || uuid.equals(findUuid())) {
      return false;
    }
    if (catalog.findCatalogUrl() != null) {
      // A restore of the catalog also removes a table, but only one that the backup precedes.
      return !commit.createsTable()
          || (target.change() != null && target.change().dropsTable())
          || catalog.findRenamedTable(uuid) != null;
    }
    // A drop deletes the commit's record, so one that has left it is that of an earlier table.
    return catalog.hasRecordedDrop()
        && (!commit.addsSnapshot() || store.findObject(commit.recordUri()) == null);
  }

  @Override
  public boolean hasLostCommit(TableCommit commit) {
    if (base == null) {
      // A moved directory takes the record along. A catalog service may have renamed the table.
      if (catalog.findCatalogUrl() != null
          || !commit.addsSnapshot()
          || store.findObject(commit.recordUri()) == null) {
        throw CommitBlockedException.createForMissingTable(catalog.getAddress());
      }
      return true;
    }
    // A log before version 3 has no UUID. An expired snapshot keeps its sequence number.
    if (commit.tableUuid() == null
        || (commit.addsSnapshot() && base.snapshot(commit.snapshotId()) != null)) {
      return false;
    }
    if (!commit.tableUuid().equals(base.uuid())) {
      throw CommitBlockedException.createForMissingTable(catalog.getAddress());
    }
    return base.lastSequenceNumber() < commit.sequenceNumber()
        || (commit.addsSnapshot()
            && base.snapshots().stream()
                .anyMatch(other -> other.sequenceNumber() == commit.sequenceNumber()));
  }

  @Override
  public boolean provesCommit(String transactionId, TableCommit commit) {
    if (hasLostCommit(commit) || base == null) {
      return false;
    }
    Marker marker = findMarker(transactionId);
    return !commit.addsSnapshot()
        || base.snapshot(commit.snapshotId()) != null
        || (marker == null
            ? transactionId.equals(MarkerProperties.findLastTransactionId(base))
            : marker.commit() != null);
  }

  @Override
  public void checkConflicts(TransactionRecord record, TableUpdate update) {
    checkExists(record);
    ConflictChecker.checkConflicts(store, base, createRequest(record, update, false));
  }

  @Override
  public void recheckWriteSkew(TransactionRecord record) {
    if (base != null) {
      WriteSkewCheck.recheckTransaction(store, record, target, base);
    }
  }

  @Override
  public void prefetchFiles(TransactionRecord record, TableUpdate update) {
    if (!(update instanceof TableUpdate.DataChange change)
        || change.files().manifests().isEmpty()) {
      return;
    }
    Snapshot current = TableChanges.findLatestSnapshot(base, target);
    if (current != null && current.manifestListLocation() != null) {
      stagingStore.prefetchObject(Uris.normalizeUri(current.manifestListLocation()), 0);
    }
    stagingStore.prefetchListing(JobLayout.getDataDirectory(target, record.job().jobId()));
    change
        .files()
        .manifests()
        .forEach(manifest -> stagingStore.prefetchObject(manifest.uri(), manifest.length()));
  }

  @Override
  public StagedUpdate stageUpdate(
      TransactionRecord record, TableUpdate update, List<Marker> otherMarkers, boolean isForced) {
    CommitRequest request = createRequest(record, update, isForced);
    return stageVersion(
        record,
        update,
        otherMarkers,
        stagingStore,
        new StagingState(
            stagingStore, request, () -> ExportPaths.checkPaths(stagingStore, request)));
  }

  @Override
  public StagedUpdate restageUpdate(
      TransactionRecord record,
      TableUpdate update,
      List<Marker> otherMarkers,
      boolean isForced,
      StagedUpdate previous) {
    if (base == null || !(previous instanceof StagedVersion lost) || !lost.isBasedOnTable(base)) {
      return stageUpdate(record, update, otherMarkers, isForced);
    }
    return stageVersion(record, update, otherMarkers, lost.getStagingStore(), lost.startRetry());
  }

  private StagedUpdate stageVersion(
      TransactionRecord record,
      TableUpdate update,
      List<Marker> otherMarkers,
      StagingStore files,
      StagingState state) {
    try {
      return writeVersion(record, update, otherMarkers, files, state);
    } catch (RuntimeException e) {
      files.drainWrites();
      throw e;
    }
  }

  private StagedUpdate writeVersion(
      TransactionRecord record,
      TableUpdate update,
      List<Marker> otherMarkers,
      StagingStore files,
      StagingState state) {
    checkExists(record);
    // Some catalogs refuse a table at the location of an earlier attempt.
    revokeCreations(record);
    TableCreation.Attempt creation =
        base == null
            ? openCreation(record)
                .startAttempt(
                    () -> new TransactionDirectory(store, record.getUri()).findOutcome() != null)
            : null;
    SnapshotWriter writer = new SnapshotWriter(state, creation);
    SnapshotWriter.Change change =
        readSnapshots(
            () -> {
              ConflictChecker.checkConflicts(files, base, state.request);
              return switch (update) {
                case TableUpdate.DataChange _ ->
                    writer.writeSnapshot(catalog, base, createSummary(record));
                case TableUpdate.MetadataChange _ -> writer.changeDefinition(catalog, base);
              };
            });
    if (base == null) {
      announceCreation(record);
    } else if (target.change() != null
        && target.change().discardsHistory()
        && base.propertyAsBoolean(TableProperties.GC_ENABLED, TableProperties.GC_ENABLED_DEFAULT)) {
      // Running jobs may still read the dropped table's files, so the next expiry deletes them.
      // With gc.enabled=false, which the new table lacks, other tables may share them.
      ExpiryIntents.writeDropIntent(store, base);
    }
    Marker marker =
        record.createMarker(Marker.State.PUBLISHED, change.table().uuid(), change.commit());
    List<Marker> markers = Stream.concat(otherMarkers.stream(), Stream.of(marker)).toList();
    TableMetadata updated =
        !change.commit().addsSnapshot() && Announcements.isAnnounced(record)
            ? MarkerProperties.addMetadataTransaction(change.table(), record.getId())
            : change.table();
    return new StagedVersion(
        catalog,
        base,
        MarkerProperties.replaceMarkers(updated, markers),
        marker,
        files,
        state,
        creation);
  }

  @Override
  public void revokeCreations(TransactionRecord record) {
    if (record.isNewTable(target)) {
      openCreation(record).revokeAttempts();
    }
  }

  @Override
  public void preventCreation(TransactionRecord record) {
    revokeCreations(record);
    if (base == null) {
      openCreation(record).preventCreation();
    }
  }

  @Override
  public List<Marker> listCreationMarkers() {
    return PendingCreations.listMarkers(store, target.location());
  }

  @Override
  public void deleteCreationMarker(TransactionRecord record) {
    PendingCreations.deleteMarker(store, record, target);
  }

  @Override
  public boolean tryCommitMarkers(List<Marker> markers) {
    List<Marker> oldMarkers = listMarkers();
    List<Marker> addedMarkers =
        markers.stream().filter(marker -> !oldMarkers.contains(marker)).toList();
    return catalog.tryCommit(
        base,
        MarkerProperties.replaceMarkers(Objects.requireNonNull(base), markers),
        current -> MarkerProperties.listMarkers(current).containsAll(addedMarkers));
  }

  /**
   * Of two jobs that create one name in two letter cases, at least one finds the other's marker.
   */
  private void announceCreation(TransactionRecord record) {
    PendingCreations.writeMarker(store, record, target);
    openCreation(record).checkUnreserved();
    if (!catalog.hasCapability(CatalogCapability.UNIQUE_NAMES) && target.warehouse() != null) {
      String view = new TableResolver(store, Map.of(), target.warehouse()).findView(target.name());
      // A job drops its views after its commits.
      if (view != null
          && !record.job().catalogChanges().contains(CatalogChange.DropView.describeDrop(view))) {
        throw TransactionErrors.createConflictError(
            target, "another job has created the view " + view);
      }
      String other =
          CatalogRegistry.openCatalog(store, target.warehouse())
              .findClashingTable(target.name(), catalog.getAddress(), true);
      if (other != null) {
        throw new CommitBlockedException(
            ErrorCode.COMMIT_CONFLICT,
            "Cannot commit to table %s: another job is creating the table %s, which has its name or that of its namespace"
                .formatted(target.name(), other));
      }
    }
  }

  private TableCreation openCreation(TransactionRecord record) {
    return catalog.openCreation(store, target, record.job().jobId(), base);
  }

  private Map<String, String> createSummary(TransactionRecord record) {
    Map<String, String> summary = new HashMap<>(MarkerProperties.createSummary(record));
    summary.putAll(Announcements.createSummary(record, target));
    return summary;
  }

  private void checkExists(TransactionRecord record) {
    if (base == null && !record.isNewTable(target)) {
      throw CommitBlockedException.createForMissingTable(catalog.getAddress());
    }
  }

  /** A file that expiry has deleted since this version was loaded is a lost race, so transient. */
  private <T> T readSnapshots(Callable<T> reader) {
    try {
      return IcebergErrors.translateErrors(catalog.getAddress(), reader);
    } catch (ObjectChangedException e) {
      TableMetadata current = catalog.loadMetadata();
      if (current == null && base != null) {
        throw CommitBlockedException.createForMissingTable(catalog.getAddress());
      }
      if (base == null
          || current == null
          || base.snapshots().stream()
              .allMatch(old -> current.snapshot(old.snapshotId()) != null)) {
        throw e;
      }
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE,
          "A snapshot of %s has expired while a commit read it".formatted(catalog.getAddress()),
          e);
    }
  }

  private static CommitRequest createRequest(
      TransactionRecord record, TableUpdate update, boolean isForced) {
    return CommitRequest.describeUpdate(
        record.job().jobId(), update, record.inputs(), record.earlierCommits(), isForced);
  }
}
