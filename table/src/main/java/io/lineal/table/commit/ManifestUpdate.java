package io.lineal.table.commit;

import io.lineal.core.table.OutputManifest;
import io.lineal.table.iceberg.TableLocations;
import io.lineal.table.manifest.StagedManifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.BaseOverwriteFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.util.PropertyUtil;

/**
 * An update that adds whole manifests without reading them. Iceberg's API offers that only for
 * appends, and there omits the file sizes from the summary. Iceberg removes files, merges the small
 * manifests of earlier commits and writes the manifest list.
 */
final class ManifestUpdate extends BaseOverwriteFiles {
  private static final int CONCURRENT_MANIFEST_COUNT = 4;

  private final List<OutputManifest> manifests;
  private final Map<String, Long> removalCounts = new ConcurrentHashMap<>();
  private final boolean keepsAllRows;
  private boolean removesAllFiles;

  ManifestUpdate(TableOperations operations, List<OutputManifest> manifests, boolean keepsAllRows) {
    super(operations.current().location(), operations);
    this.manifests = manifests;
    this.keepsAllRows = keepsAllRows;
  }

  void removeAllFiles() {
    removesAllFiles = true;
    overwriteByRowFilter(Expressions.alwaysTrue());
  }

  void replacePartitions(Collection<StructLike> partitions) {
    partitions.forEach(partition -> dropPartition(current().defaultSpecId(), partition));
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
                        base.defaultSpecId()));
    // Iceberg would hold every removed file, which it needs only to find obsolete delete files.
    Stream<ManifestFile> earlier =
        removesAllFiles && parent != null && parent.deleteManifests(ops().io()).isEmpty()
            ? parent.dataManifests(ops().io()).stream()
                .filter(manifest -> manifest.hasAddedFiles() || manifest.hasExistingFiles())
                .gather(
                    Gatherers.mapConcurrent(
                        countConcurrentManifests(parent),
                        manifest -> writeRemovals(base, manifest)))
            : super.apply(base, parent).stream();
    return Stream.concat(added, earlier).toList();
  }

  /** Small manifests are bound by the store's latency, and large ones by the heap. */
  private int countConcurrentManifests(Snapshot parent) {
    return parent.dataManifests(ops().io()).stream()
            .allMatch(manifest -> manifest.length() < 1 << 20)
        ? 8 * CONCURRENT_MANIFEST_COUNT
        : CONCURRENT_MANIFEST_COUNT;
  }

  private ManifestFile writeRemovals(TableMetadata base, ManifestFile manifest) {
    ManifestWriter<DataFile> writer = newManifestWriter(base.spec(manifest.partitionSpecId()));
    try (writer;
        ManifestReader<DataFile> reader = newManifestReader(manifest)) {
      for (DataFile file : reader) {
        writer.delete(
            file.copyWithoutStats(), file.dataSequenceNumber(), file.fileSequenceNumber());
        removalCounts.merge(SnapshotSummary.DELETED_FILES_PROP, 1L, Long::sum);
        removalCounts.merge(SnapshotSummary.DELETED_RECORDS_PROP, file.recordCount(), Long::sum);
        removalCounts.merge(
            SnapshotSummary.REMOVED_FILE_SIZE_PROP, file.fileSizeInBytes(), Long::sum);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    removalCounts.merge(SnapshotSummary.CREATED_MANIFESTS_COUNT, 1L, Long::sum);
    return writer.toManifestFile();
  }

  @Override
  protected String operation() {
    if (keepsAllRows) {
      return DataOperations.REPLACE;
    }
    if (!deletesDataFiles()) {
      return DataOperations.APPEND;
    }
    return manifests.isEmpty() ? DataOperations.DELETE : DataOperations.OVERWRITE;
  }

  /** Iceberg derives the table's totals from these counts. */
  @Override
  protected Map<String, String> summary() {
    Map<String, String> summary = new LinkedHashMap<>(super.summary());
    removalCounts.forEach((key, count) -> summary.put(key, count.toString()));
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
