package io.lineal.table.iceberg;

import io.lineal.core.concurrent.ParallelTasks;
import io.lineal.core.file.FileList;
import io.lineal.core.file.InputFile;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.PropertyUtil;
import org.jspecify.annotations.Nullable;

/** Reads the manifests of one table, several at a time. */
public final class Manifests {
  private static final int CONCURRENT_READ_COUNT = 16;

  /** Small manifests are read with more concurrency, up to this many stored bytes. */
  private static final long CONCURRENT_READ_BYTES = 32 << 20;

  private static final int MAX_CONCURRENT_READ_COUNT = 64;
  private static final int MAX_FORMAT_VERSION = 3;

  /** An estimate of the heap that the URI of one file takes. */
  private static final int LOCATION_BYTES = 256;

  private static final List<String> FILE_COLUMNS =
      List.of(
          "content",
          "file_path",
          "file_format",
          "partition",
          "record_count",
          "file_size_in_bytes",
          "key_metadata");
  private static final List<String> METRIC_COLUMNS =
      List.of("null_value_counts", "nan_value_counts", "lower_bounds", "upper_bounds");

  private final Relocation relocation;
  private final StoreFileIO io;
  private final TableMetadata metadata;
  private final Map<Integer, PartitionSpec> specsById = new HashMap<>();

  public Manifests(Store store, TableMetadata metadata) {
    this(store, metadata, metadata.schema(), false);
  }

  /** Partition values get their types from {@code schema}, which may be an earlier one. */
  public Manifests(Store store, TableMetadata metadata, Schema schema, boolean usesCache) {
    if (metadata.formatVersion() > MAX_FORMAT_VERSION) {
      throw IcebergErrors.createUnsupportedException(
          metadata.location(),
          "has format version %d, but only versions 1 to %d can be read"
              .formatted(metadata.formatVersion(), MAX_FORMAT_VERSION));
    }
    this.relocation = Relocation.create(metadata);
    this.io = new StoreFileIO(store, relocation, usesCache);
    this.metadata = metadata;
    metadata.specs().forEach(spec -> specsById.put(spec.specId(), bindSpec(spec, schema)));
  }

  /** The values of a dropped source column still tell partitions apart, which scopes deletes. */
  private PartitionSpec bindSpec(PartitionSpec spec, Schema schema) {
    List<Types.NestedField> columns = new ArrayList<>();
    for (int id : spec.fields().stream().map(PartitionField::sourceId).distinct().toList()) {
      Schema source =
          schema.findField(id) != null ? schema : IcebergSchemas.findLatestSchema(metadata, id);
      if (source != null) {
        columns.add(DroppedSources.createColumn(source, id));
      }
    }
    return spec.toUnbound().bind(new Schema(columns), true);
  }

  public Relocation getRelocation() {
    return relocation;
  }

  public Map<Integer, PartitionSpec> getSpecsById() {
    return specsById;
  }

  /** Returns the manifests of one kind that hold a live file. */
  public List<ManifestFile> listLiveManifests(
      @Nullable Snapshot snapshot, ManifestContent content) {
    return listLiveManifests(snapshot).stream()
        .filter(manifest -> manifest.content() == content)
        .toList();
  }

  /** Returns the data and delete manifests that hold a live file. */
  public List<ManifestFile> listLiveManifests(@Nullable Snapshot snapshot) {
    return snapshot == null
        ? List.of()
        : listManifests(snapshot).stream()
            .filter(manifest -> manifest.hasAddedFiles() || manifest.hasExistingFiles())
            .toList();
  }

  public List<ManifestFile> listManifests(Snapshot snapshot) {
    return IcebergErrors.translateErrors(
        metadata.location(),
        () -> {
          List<ManifestFile> manifests = snapshot.allManifests(io);
          checkFileCount(snapshot, manifests);
          return manifests;
        });
  }

  /**
   * Finds a manifest list that was truncated between blocks. Some engines write wrong totals, so a
   * list that visibly has its last block is accepted.
   */
  private void checkFileCount(Snapshot snapshot, List<ManifestFile> manifests) throws IOException {
    if (snapshot.summary() == null || snapshot.manifestListLocation() == null) {
      return;
    }
    long fileCount = 0;
    for (ManifestFile manifest : manifests) {
      if (manifest.addedFilesCount() == null || manifest.existingFilesCount() == null) {
        return;
      }
      fileCount += manifest.addedFilesCount() + manifest.existingFilesCount();
    }
    long expectedCount =
        PropertyUtil.propertyAsLong(snapshot.summary(), SnapshotSummary.TOTAL_DATA_FILES_PROP, 0)
            + PropertyUtil.propertyAsLong(
                snapshot.summary(), SnapshotSummary.TOTAL_DELETE_FILES_PROP, 0);
    if (fileCount < expectedCount
        && !AvroContainer.endsWithPartialBlock(io.readFile(snapshot.manifestListLocation()))) {
      throw AvroContainer.createDamageException(
          relocation.resolveUri(snapshot.manifestListLocation()),
          "lists %d files, but snapshot %d has %d"
              .formatted(fileCount, snapshot.snapshotId(), expectedCount));
    }
  }

  /**
   * Maps the live files of data manifests, in order.
   *
   * @param mapper returns null to omit a file, and must not keep its argument, which is reused
   */
  public <T> List<T> mapDataFiles(
      List<ManifestFile> manifests, Function<DataFile, @Nullable T> mapper) {
    return mapManifests(
        manifests,
        manifest -> {
          List<T> results = new ArrayList<>();
          try (ManifestReader<DataFile> reader = ManifestFiles.read(manifest, io, specsById)) {
            for (DataFile file : reader) {
              T result = mapper.apply(file);
              if (result != null) {
                results.add(result);
              }
            }
          }
          return results;
        });
  }

  /**
   * Like {@link #mapDataFiles}, but encodes the files of each manifest as it is read.
   *
   * @param needsMetrics false omits the files' bounds and null counts
   */
  public FileList listDataFiles(
      List<ManifestFile> manifests,
      boolean needsMetrics,
      Function<DataFile, @Nullable InputFile> mapper) {
    List<String> columns =
        needsMetrics
            ? Stream.concat(FILE_COLUMNS.stream(), METRIC_COLUMNS.stream()).toList()
            : FILE_COLUMNS;
    FileList.Builder allFiles = new FileList.Builder();
    mapManifests(
            manifests,
            manifest -> {
              FileList.Builder files = new FileList.Builder();
              try (ManifestReader<DataFile> reader =
                  ManifestFiles.read(manifest, io, specsById).select(columns)) {
                for (DataFile file : reader) {
                  InputFile converted = mapper.apply(file);
                  if (converted != null) {
                    files.addFile(converted);
                  }
                }
              }
              return List.of(files.buildList());
            })
        .forEach(allFiles::addFiles);
    return allFiles.buildList();
  }

  /** Returns the table's schema at the time when {@code manifest} was written. */
  public Schema readWriteSchema(ManifestFile manifest) {
    return IcebergErrors.translateErrors(
        manifest.path(),
        () -> SchemaParser.fromJson(AvroContainer.readTableSchema(io.readFile(manifest.path()))));
  }

  public List<DeleteFile> readDeleteFiles(List<ManifestFile> manifests) {
    return mapManifests(
        manifests,
        manifest -> {
          List<DeleteFile> files = new ArrayList<>();
          try (ManifestReader<DeleteFile> reader =
              ManifestFiles.readDeleteManifest(manifest, io, specsById)) {
            reader.forEach(files::add);
          }
          return files;
        });
  }

  /** Returns the URIs of the manifest lists, manifests, data and delete files of snapshots. */
  public Set<String> collectReachableUris(Collection<Snapshot> snapshots) {
    return collectReachableUris(snapshots, _ -> true);
  }

  /** Omits the manifests that {@code filter} rejects, and their files. */
  public Set<String> collectReachableUris(
      Collection<Snapshot> snapshots, Predicate<ManifestFile> filter) {
    List<ManifestFile> manifests = collectManifests(snapshots, filter, false);
    Set<String> uris = new HashSet<>();
    visitFiles(manifests, false, () -> {}, (uri, _) -> uris.add(uri));
    Stream.concat(
            manifests.stream().map(ManifestFile::path),
            snapshots.stream().map(Snapshot::manifestListLocation).filter(Objects::nonNull))
        .map(Uris::normalizeUri)
        .forEach(uris::add);
    return uris;
  }

  /** Returns each manifest of {@code snapshots} that {@code filter} accepts, once. */
  public List<ManifestFile> collectManifests(
      Collection<Snapshot> snapshots, Predicate<ManifestFile> filter, boolean skipsMissing) {
    Map<String, ManifestFile> manifestsByPath = new HashMap<>();
    snapshots.stream()
        // A snapshot caches its list, and the lists of all snapshots can exceed the heap.
        .map(
            snapshot ->
                snapshot.manifestListLocation() == null
                    ? snapshot
                    : SnapshotParser.fromJson(SnapshotParser.toJson(snapshot)))
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_READ_COUNT,
                snapshot -> readUnlessMissing(skipsMissing, () -> listManifests(snapshot))))
        .flatMap(List::stream)
        .filter(filter)
        .forEach(manifest -> manifestsByPath.putIfAbsent(manifest.path(), manifest));
    return List.copyOf(manifestsByPath.values());
  }

  /**
   * Passes the URI and the kind of each live file to {@code visitor}, on the caller's thread. Only
   * the manifests that are read ahead are in the heap.
   */
  public void visitFiles(
      List<ManifestFile> manifests,
      boolean skipsMissing,
      Runnable manifestListener,
      BiConsumer<String, FileContent> visitor) {
    long maxFileCount =
        manifests.stream()
            .mapToLong(
                manifest ->
                    (long) Objects.requireNonNullElse(manifest.addedFilesCount(), 0)
                        + Objects.requireNonNullElse(manifest.existingFilesCount(), 0))
            .reduce(1, Math::max);
    long maxLength = manifests.stream().mapToLong(ManifestFile::length).reduce(1, Math::max);
    long manifestBytes = maxLength + maxFileCount * LOCATION_BYTES;
    manifests.stream()
        .gather(
            Gatherers.mapConcurrent(
                Math.clamp(CONCURRENT_READ_BYTES / manifestBytes, 2, MAX_CONCURRENT_READ_COUNT),
                manifest ->
                    readUnlessMissing(
                        skipsMissing,
                        () ->
                            IcebergErrors.translateErrors(
                                manifest.path(), () -> readLocations(manifest)))))
        .forEachOrdered(
            files -> {
              files.forEach(file -> visitor.accept(file.getKey(), file.getValue()));
              manifestListener.run();
            });
  }

  private static <T> List<T> readUnlessMissing(boolean skipsMissing, Supplier<List<T>> read) {
    try {
      return read.get();
    } catch (ObjectChangedException e) {
      if (!skipsMissing) {
        throw e;
      }
      return List.of();
    }
  }

  private List<Map.Entry<String, FileContent>> readLocations(ManifestFile manifest)
      throws IOException {
    // An expiry or DROP TABLE can have removed the manifest's spec, and paths do not depend on it.
    Map<Integer, PartitionSpec> specs =
        Map.of(
            manifest.partitionSpecId(),
            specsById.getOrDefault(manifest.partitionSpecId(), PartitionSpec.unpartitioned()));
    List<Map.Entry<String, FileContent>> locations = new ArrayList<>();
    try (CloseableIterable<Map.Entry<String, FileContent>> files =
        manifest.content() == ManifestContent.DATA
            ? CloseableIterable.transform(
                ManifestFiles.readPaths(manifest, io, specs),
                path -> Map.entry(Uris.normalizeUri(path), FileContent.DATA))
            : CloseableIterable.transform(
                ManifestFiles.readDeleteManifest(manifest, io, specs),
                file -> Map.entry(Uris.normalizeUri(file.location()), file.content()))) {
      files.forEach(locations::add);
    }
    return locations;
  }

  private static <T> List<T> mapManifests(List<ManifestFile> manifests, ManifestMapper<T> mapper) {
    Function<ManifestFile, List<T>> read =
        manifest ->
            IcebergErrors.translateErrors(manifest.path(), () -> mapper.mapManifest(manifest));
    long maxLength = manifests.stream().mapToLong(ManifestFile::length).reduce(1, Math::max);
    int concurrency =
        Math.clamp(
            CONCURRENT_READ_BYTES / maxLength, CONCURRENT_READ_COUNT, MAX_CONCURRENT_READ_COUNT);
    return ParallelTasks.mapAll(manifests, concurrency, read).stream()
        .flatMap(List::stream)
        .toList();
  }

  private interface ManifestMapper<T> {
    List<T> mapManifest(ManifestFile manifest) throws IOException;
  }
}
