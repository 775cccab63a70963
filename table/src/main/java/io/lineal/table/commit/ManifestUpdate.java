package io.lineal.table.commit;

import io.lineal.core.table.OutputManifest;
import io.lineal.table.iceberg.TableLocations;
import io.lineal.table.manifest.StagedManifest;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.iceberg.BaseOverwriteFiles;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.util.PropertyUtil;

/**
 * An update that adds whole manifests without reading them. Iceberg's API offers that only for
 * appends, and there omits the file sizes from the summary. Iceberg removes files, merges the small
 * manifests of earlier commits and writes the manifest list.
 */
final class ManifestUpdate extends BaseOverwriteFiles {
  private final List<OutputManifest> manifests;

  ManifestUpdate(TableOperations operations, List<OutputManifest> manifests) {
    super(operations.current().location(), operations);
    this.manifests = manifests;
  }

  void replacePartitions(Collection<StructLike> partitions) {
    partitions.forEach(partition -> dropPartition(current().defaultSpecId(), partition));
    set(SnapshotSummary.REPLACE_PARTITIONS_PROP, "true");
  }

  @Override
  public List<ManifestFile> apply(TableMetadata base, Snapshot parent) {
    Stream<ManifestFile> added =
        manifests.stream()
            .map(
                manifest ->
                    new StagedManifest(
                        manifest,
                        TableLocations.applyScheme(manifest.uri(), base.location()),
                        base.defaultSpecId(),
                        snapshotId()));
    return Stream.concat(added, super.apply(base, parent).stream()).toList();
  }

  @Override
  protected String operation() {
    if (!deletesDataFiles()) {
      return DataOperations.APPEND;
    }
    return manifests.isEmpty() ? DataOperations.DELETE : DataOperations.OVERWRITE;
  }

  /** Iceberg derives the table's totals from these counts. */
  @Override
  protected Map<String, String> summary() {
    Map<String, String> summary = new LinkedHashMap<>(super.summary());
    if (!manifests.isEmpty()) {
      addCount(summary, SnapshotSummary.ADDED_FILES_PROP, OutputManifest::fileCount);
      addCount(summary, SnapshotSummary.ADDED_RECORDS_PROP, OutputManifest::rowCount);
      addCount(summary, SnapshotSummary.ADDED_FILE_SIZE_PROP, OutputManifest::fileBytes);
      addCount(summary, SnapshotSummary.CREATED_MANIFESTS_COUNT, _ -> 1);
      // These optional properties would cover only the removed files.
      summary.remove(SnapshotSummary.CHANGED_PARTITION_COUNT_PROP);
      summary.remove(SnapshotSummary.PARTITION_SUMMARY_PROP);
      summary.keySet().removeIf(key -> key.startsWith(SnapshotSummary.CHANGED_PARTITION_PREFIX));
    }
    return summary;
  }

  private void addCount(
      Map<String, String> summary, String key, ToLongFunction<OutputManifest> count) {
    summary.put(
        key,
        Long.toString(
            PropertyUtil.propertyAsLong(summary, key, 0)
                + manifests.stream().mapToLong(count).sum()));
  }
}
