package io.lineal.table.write;

import io.lineal.core.table.BranchWrite;
import io.lineal.core.table.SnapshotOperation;
import io.lineal.storage.Store;
import io.lineal.table.iceberg.Manifests;
import io.lineal.table.iceberg.TableChanges;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.util.StructLikeUtil;

/** Rewrites the data manifests of one partition spec, so that each covers a range of partitions. */
public record ManifestRewrite(Store store, String metadataDirectory) {
  public static PartitionSpec resolveSpec(
      TableMetadata table, SnapshotOperation.RewriteManifests rewrite) {
    PartitionSpec spec =
        table.spec(Objects.requireNonNullElse(rewrite.specId(), table.defaultSpecId()));
    ValidationException.check(spec != null, "Partition spec %s does not exist", rewrite.specId());
    return spec;
  }

  /** The result has the numbers of rewritten and of added manifests. */
  SnapshotOperator.Applied rewriteManifests(
      TableMetadata table, SnapshotOperation.RewriteManifests rewrite) {
    TableMetadata writable = TableChanges.addWriterDefaults(table, false);
    PartitionSpec spec = resolveSpec(writable, rewrite);
    Manifests manifests = new Manifests(store, table);
    Predicate<ManifestFile> isSelected =
        manifest ->
            manifest.content() == ManifestContent.DATA
                && manifest.partitionSpecId() == spec.specId();
    List<ManifestFile> selected =
        Stream.ofNullable(table.currentSnapshot())
            .flatMap(snapshot -> manifests.listManifests(snapshot).stream())
            .filter(isSelected)
            .toList();
    long rangeCount =
        Math.ceilDiv(
            selected.stream().mapToLong(ManifestFile::length).sum(),
            table.propertyAsLong(
                TableProperties.MANIFEST_TARGET_SIZE_BYTES,
                TableProperties.MANIFEST_TARGET_SIZE_BYTES_DEFAULT));
    if (selected.size() <= 1 && rangeCount <= 1) {
      return new SnapshotOperator.Applied(table, 0, 0);
    }
    Snapshot snapshot =
        StagingOperations.createTable(
                store, writable, metadataDirectory, StagingOperations.createRandomId())
            .rewriteManifests()
            .rewriteIf(isSelected)
            .clusterBy(
                rangeCount == 1 ? _ -> 0 : assignRanges(manifests, selected, spec, rangeCount))
            .apply();
    return new SnapshotOperator.Applied(
        TableChanges.addSnapshot(table, snapshot, BranchWrite.MAIN, Map.of()),
        selected.size(),
        snapshot.summary().get(SnapshotSummary.CREATED_MANIFESTS_COUNT));
  }

  /** Divides the sorted partitions into ranges with equal numbers of files. */
  private static Function<DataFile, Object> assignRanges(
      Manifests manifests, List<ManifestFile> selected, PartitionSpec spec, long rangeCount) {
    Map<StructLike, Long> fileCounts =
        new ConcurrentSkipListMap<>(Comparators.forType(spec.partitionType()));
    var _ =
        manifests.mapDataFiles(
            selected,
            file -> {
              fileCounts.merge(StructLikeUtil.copy(file.partition()), 1L, Long::sum);
              return null;
            });
    long totalCount = fileCounts.values().stream().mapToLong(Long::longValue).sum();
    Map<StructLike, Long> rangeIndexes = new TreeMap<>(Comparators.forType(spec.partitionType()));
    long precedingCount = 0;
    for (Map.Entry<StructLike, Long> partition : fileCounts.entrySet()) {
      rangeIndexes.put(partition.getKey(), precedingCount * rangeCount / totalCount);
      precedingCount += partition.getValue();
    }
    return file -> Objects.requireNonNull(rangeIndexes.get(file.partition()));
  }
}
