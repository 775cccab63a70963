package io.lineal.table.write;

import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableTarget.WriteMode;
import io.lineal.storage.ConditionalWrites;
import io.lineal.storage.ObjectPlacement;
import io.lineal.storage.Store;
import io.lineal.storage.StoreErrors;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.catalog.TableCreation;
import io.lineal.table.iceberg.Manifests;
import io.lineal.table.iceberg.TableChanges;
import io.lineal.transaction.TransactionErrors;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Stages one snapshot in the job's own metadata directory. The caller must have checked that the
 * request has no conflict with the base version.
 */
public final class SnapshotWriter {
  private final Store store;
  private final CommitRequest request;
  private final StagingState state;
  private final TableTarget target;
  private final String metadataDirectory;
  private final TableCreation.@Nullable Attempt creation;

  /** For a trial whose result is not committed. */
  public SnapshotWriter(Store store, CommitRequest request) {
    this(new StagingState(store, request, () -> {}), null);
  }

  public SnapshotWriter(StagingState state, TableCreation.@Nullable Attempt creation) {
    this.creation = creation;
    this.state = state;
    this.store = state.store;
    this.request = state.request;
    this.target = request.target();
    this.metadataDirectory = JobLayout.getMetadataDirectory(target, request.jobId());
  }

  /** A commit, and the table version that has it. */
  public record Change(TableCommit commit, TableMetadata table) {}

  /** Like {@link #writeSnapshot}, for a change without a write. */
  public Change changeDefinition(CatalogTable catalog, @Nullable TableMetadata base) {
    checkPreconditions(catalog, base);
    CommitOperations operations = new CommitOperations(store, target, base, metadataDirectory);
    TableMetadata table = operations.finishTable(stageNewTable(operations.prepareTable()));
    long snapshotId = table.currentSnapshot() == null ? 0 : table.currentSnapshot().snapshotId();
    TableCommit commit =
        new TableCommit(
            target.name(),
            snapshotId,
            0,
            "",
            base == null,
            table.uuid(),
            table.lastSequenceNumber(),
            false);
    return new Change(operations.addEffects(commit, table), table);
  }

  /** Returns the version after {@code base}, the current metadata of {@code catalog}. */
  public Change writeSnapshot(
      CatalogTable catalog, @Nullable TableMetadata base, Map<String, String> transactionSummary) {
    checkPreconditions(catalog, base);
    long snapshotId =
        request.files().manifests().isEmpty()
            ? StagingOperations.createRandomId()
            : request.files().manifests().getFirst().snapshotId();
    if (base != null && base.snapshot(snapshotId) != null) {
      // The transaction is then decided, and reports its outcome instead.
      throw TransactionErrors.createConflictError(
          target, "it has the job's snapshot %d already".formatted(snapshotId));
    }
    CommitOperations operations = new CommitOperations(store, target, base, metadataDirectory);
    TableMetadata table = operations.prepareBranch(stageNewTable(operations.prepareTable()));
    SnapshotBuilder builder = state.getBuilder(table, snapshotId);
    Snapshot snapshot = builder.buildSnapshot(table);

    String recordUri = chooseRecordUri(catalog, base);
    ConsistencyRecord record =
        ConsistencyRecord.create(
            request,
            snapshot.snapshotId(),
            builder.getOutput(),
            listOwnMetadataUris(table, snapshot),
            new ConsistencyRecord.Publication(
                table.uuid(),
                snapshot.sequenceNumber(),
                RecordCopies.formatCopyUri(
                    target, request.jobId(), recordUri, !request.files().manifests().isEmpty()),
                base == null ? target.warehouse() : null));

    byte[] recordContent = record.encodeRecord(recordUri);
    StoreErrors.runRequest(recordUri, () -> putRecord(catalog, recordUri, recordContent));
    String copyUri = Objects.requireNonNull(record.publication()).copyUri();
    StoreErrors.runRequest(
        copyUri, () -> store.putObject(copyUri, List.of(ByteBuffer.wrap(recordContent))));
    Map<String, String> summary =
        new LinkedHashMap<>(record.createSummary(recordUri, recordContent));
    summary.putAll(transactionSummary);
    if (target.mode() == WriteMode.COMPACT) {
      operations.addCompaction(
          snapshot, FileRewrite.getCompactionScan(request).splits().byteCount());
    }
    TableMetadata noted =
        request.refutedSpeculation()
            ? RefutedSpeculations.addRefutation(table, snapshot.timestampMillis())
            : table;
    TableMetadata updated =
        operations.finishTable(TableChanges.addSnapshot(noted, snapshot, target.branch(), summary));
    TableCommit commit =
        new TableCommit(
            target.name(),
            snapshot.snapshotId(),
            record.rowCount(),
            recordUri,
            base == null,
            updated.uuid(),
            snapshot.sequenceNumber(),
            false);
    return new Change(operations.addEffects(commit, updated), updated);
  }

  private TableMetadata stageNewTable(TableMetadata table) {
    return creation == null ? table : creation.stageTable(table);
  }

  private void checkPreconditions(CatalogTable catalog, @Nullable TableMetadata base) {

    if (base == null) {
      checkNewTable(catalog);
    }
    state.checkFiles();
  }

  /** Repeats the checks of the table's name and directory that planning made. */
  private void checkNewTable(CatalogTable catalog) {
    String other =
        target.warehouse() == null
            ? null
            : CatalogRegistry.openCatalog(store, target.warehouse())
                .findClashingTable(target.name(), catalog.getAddress(), false);
    if (other != null) {
      throw TransactionErrors.createConflictError(
          target, "the table %s has its name, or that of its namespace".formatted(other));
    }
    if (catalog.findCatalogUrl() == null && !hasOwnDataDirectory()) {
      catalog.resolveWriteLocation(null);
    }
  }

  /** Returns whether the job has put its files elsewhere in the table than in {@code data}. */
  private boolean hasOwnDataDirectory() {
    return (target.dataLocation() + "/").startsWith(target.location() + "/")
        && !target.dataLocation().equals(target.location() + "/data");
  }

  private void putRecord(CatalogTable catalog, String uri, byte[] content) {
    store.putObject(uri, List.of(ByteBuffer.wrap(content)));
    if (catalog.findCatalogUrl() == null) {
      // The commit keeps this object. A delayed duplicate would recreate a deleted probe.
      ConditionalWrites.verifyRefusal(store, uri, content);
    }
  }

  /**
   * The attempts to publish a snapshot share its id, so each has a record of its own. That tests
   * put-if-absent, and so must be on the commit's server.
   */
  private String chooseRecordUri(CatalogTable catalog, @Nullable TableMetadata base) {
    long firstId = StagingOperations.createRandomId();
    IntFunction<String> formatUri =
        index -> ConsistencyRecord.formatUri(metadataDirectory, firstId + index);
    String commitUri = catalog.findCommitUri(base);
    return formatUri.apply(
        commitUri == null
            ? 0
            : ObjectPlacement.selectIndex(
                store, store.locateObject(commitUri).getServerIndex(), formatUri));
  }

  private List<String> listOwnMetadataUris(TableMetadata table, Snapshot snapshot) {
    Stream<String> manifestUris =
        new Manifests(store, table).listManifests(snapshot).stream().map(ManifestFile::path);
    return Stream.concat(
            Stream.of(Uris.normalizeUri(snapshot.manifestListLocation())),
            manifestUris
                .map(Uris::normalizeUri)
                .filter(uri -> uri.startsWith(metadataDirectory + "/")))
        .toList();
  }
}
