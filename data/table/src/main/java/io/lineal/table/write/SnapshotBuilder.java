package io.lineal.table.write;

import io.lineal.core.concurrent.InlineExecutor;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.OutputManifest;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableTarget.WriteMode;
import io.lineal.storage.Store;
import io.lineal.table.iceberg.Manifests;
import io.lineal.table.iceberg.OutputManifests;
import io.lineal.table.iceberg.TableChanges;
import io.lineal.transaction.TransactionErrors;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.util.StructLikeSet;
import org.apache.iceberg.util.StructLikeUtil;
import org.jspecify.annotations.Nullable;

/**
 * Derives an update's snapshot from successive versions of its table. Each derivation after the
 * first reads and rewrites only the manifests that other writers have added since.
 */
public final class SnapshotBuilder {
  private static final int MAX_INLINE_MANIFEST_COUNT = 4;

  private final Store store;
  private final TableTarget target;
  private final TableMetadata firstTable;
  private final ConsistencyRecord.Output output;
  private final StagingOperations operations;
  private final ManifestUpdate update;
  private @Nullable FileRewrite rewrite;
  private @Nullable Set<StructLike> replacedPartitions;

  SnapshotBuilder(Store store, CommitRequest request, TableMetadata table, long snapshotId) {
    this.store = store;
    this.target = request.target();
    this.firstTable = table;
    String metadataDirectory = JobLayout.getMetadataDirectory(target, request.jobId());
    // Another writer can take the ids that were planned for a new partition spec.
    List<OutputManifest> manifests =
        StagedFiles.readManifests(
            target,
            () ->
                OutputManifests.applySpec(
                    store, request.files().manifests(), table.spec(), metadataDirectory));
    output = ConsistencyRecord.Output.create(store, request, manifests);
    operations =
        new StagingOperations(store, addWriterDefaults(table), metadataDirectory, snapshotId);
    update = new ManifestUpdate(operations, manifests, target.mode() == WriteMode.COMPACT);
    update.toBranch(target.branch().name());
    boolean replacesPartitions =
        target.mode() == WriteMode.OVERWRITE_PARTITIONS
            && !(manifests.isEmpty() && target.clearedPartitions().isEmpty());
    if (target.mode() == WriteMode.COMPACT || !request.files().removedFileKeys().isEmpty()) {
      rewrite = new FileRewrite(store, request, update);
    } else if (target.mode() == WriteMode.OVERWRITE
        || target.mode() == WriteMode.REPLACE
        || (replacesPartitions && table.spec().isUnpartitioned())) {
      update.removeAllFiles();
    } else if (replacesPartitions) {
      replacedPartitions = StagedFiles.readManifests(target, this::readPartitions);
      replacePartitions(replacedPartitions);
    }
  }

  /** Iceberg's update keeps the definition of the table from which it was created. */
  boolean fitsTable(TableMetadata table) {
    return table.defaultSpecId() == firstTable.defaultSpecId()
        && table.specs().equals(firstTable.specs())
        && table.schema().sameSchema(firstTable.schema())
        && table.location().equals(firstTable.location());
  }

  public ConsistencyRecord.Output getOutput() {
    return output;
  }

  Snapshot buildSnapshot(TableMetadata table) {
    operations.setMetadata(addWriterDefaults(table));
    if (rewrite != null) {
      rewrite.removeFiles(table);
    } else if (replacedPartitions != null) {
      ReplacedPartitions.checkEarlierSpecs(store, table, target, replacedPartitions);
    }
    int manifestCount =
        new Manifests(store, table)
            .listLiveManifests(TableChanges.findLatestSnapshot(table, target))
            .size();
    // Iceberg polls its thread pool every 10 ms, which would dominate a small commit.
    if (target.mode() == WriteMode.APPEND || manifestCount <= MAX_INLINE_MANIFEST_COUNT) {
      update.scanManifestsWith(new InlineExecutor());
      update.writeManifestsWith(new InlineExecutor(), 1);
    }
    try {
      return update.apply();
    } catch (ValidationException e) {
      if (target.mode() != WriteMode.REWRITE && target.mode() != WriteMode.COMPACT) {
        throw e;
      }
      throw TransactionErrors.createConflictError(target, String.valueOf(e.getMessage()));
    }
  }

  private TableMetadata addWriterDefaults(TableMetadata table) {
    // Merging would rewrite the manifests that an overwrite has just written.
    return TableChanges.addWriterDefaults(table, target.mode().keepsRows());
  }

  private void replacePartitions(Set<StructLike> written) {
    if (!target.clearedPartitions().isEmpty()) {
      update.overwriteByRowFilter(ReplacedPartitions.createFilter(target));
    }
    update.replacePartitions(written);
    if (ReplacedPartitions.areAllWritten(firstTable.spec(), target, written)) {
      // This permits a cherry-pick, which validates only the partitions that have new files.
      update.set(SnapshotSummary.REPLACE_PARTITIONS_PROP, "true");
    }
  }

  private Set<StructLike> readPartitions() {
    return OutputManifests.mapFiles(
            store, output.manifests(), file -> StructLikeUtil.copy(file.partition()))
        .collect(
            Collectors.toCollection(() -> StructLikeSet.create(firstTable.spec().partitionType())));
  }
}
