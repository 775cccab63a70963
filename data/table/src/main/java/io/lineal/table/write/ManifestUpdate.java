package io.lineal.table.write;

import io.lineal.core.table.OutputManifest;
import io.lineal.table.iceberg.StagedManifest;
import io.lineal.table.location.TableLocations;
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

  /** The manifest that lists the files of an earlier one as deleted, and their totals. */
  private record Removal(ManifestFile manifest, long fileCount, long rowCount, long fileBytes) {}

  private final List<OutputManifest> manifests;

  /** By the path of the earlier manifest. A retry reuses them. */
  private final Map<String, Removal> writtenRemovals = new ConcurrentHashMap<>();

  private List<Removal> appliedRemovals = List.of();
  private final boolean keepsAllRows;
  private boolean removesAllFiles;
  private boolean usesIcebergFilter;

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
    // Only Iceberg's own pass resets the counts that it has added to the summary in an earlier one.
    usesIcebergFilter |=
        !removesAllFiles || parent == null || !parent.deleteManifests(ops().io()).isEmpty();
    if (usesIcebergFilter) {
      appliedRemovals = List.of();
      return Stream.concat(added, super.apply(base, parent).stream()).toList();
    }
    appliedRemovals =
        parent.dataManifests(ops().io()).stream()
            .filter(manifest -> manifest.hasAddedFiles() || manifest.hasExistingFiles())
            .gather(
                Gatherers.mapConcurrent(
                    countConcurrentManifests(parent), manifest -> getRemoval(base, manifest)))
            .toList();
    return Stream.concat(added, appliedRemovals.stream().map(Removal::manifest)).toList();
  }

  /** Small manifests are bound by the store's latency, and large ones by the heap. */
  private int countConcurrentManifests(Snapshot parent) {
    return parent.dataManifests(ops().io()).stream()
            .allMatch(manifest -> manifest.length() < 1 << 20)
        ? 8 * CONCURRENT_MANIFEST_COUNT
        : CONCURRENT_MANIFEST_COUNT;
  }

  private Removal getRemoval(TableMetadata base, ManifestFile manifest) {
    Removal removal = writtenRemovals.get(manifest.path());
    if (removal == null) {
      removal = writeRemoval(base, manifest);
      writtenRemovals.put(manifest.path(), removal);
    }
    return removal;
  }

  private Removal writeRemoval(TableMetadata base, ManifestFile manifest) {
    ManifestWriter<DataFile> writer = newManifestWriter(base.spec(manifest.partitionSpecId()));
    long fileCount = 0;
    long rowCount = 0;
    long fileBytes = 0;
    try (writer;
        ManifestReader<DataFile> reader = newManifestReader(manifest)) {
      for (DataFile file : reader) {
        writer.delete(
            file.copyWithoutStats(), file.dataSequenceNumber(), file.fileSequenceNumber());
        fileCount++;
        rowCount += file.recordCount();
        fileBytes += file.fileSizeInBytes();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Removal(writer.toManifestFile(), fileCount, rowCount, fileBytes);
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
    if (!appliedRemovals.isEmpty()) {
      putRemovalCount(summary, SnapshotSummary.DELETED_FILES_PROP, Removal::fileCount);
      putRemovalCount(summary, SnapshotSummary.DELETED_RECORDS_PROP, Removal::rowCount);
      putRemovalCount(summary, SnapshotSummary.REMOVED_FILE_SIZE_PROP, Removal::fileBytes);
      putRemovalCount(summary, SnapshotSummary.CREATED_MANIFESTS_COUNT, _ -> 1);
    }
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

  private void putRemovalCount(
      Map<String, String> summary, String key, ToLongFunction<Removal> count) {
    summary.put(key, Long.toString(appliedRemovals.stream().mapToLong(count).sum()));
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
