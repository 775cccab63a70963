package io.lineal.table.iceberg;

import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Reads the manifests of one table, several at a time. */
public final class Manifests {
  private static final int CONCURRENT_READ_COUNT = 16;
  private static final int MAX_FORMAT_VERSION = 3;

  private final FileIO io;
  private final TableMetadata metadata;
  private final Map<Integer, PartitionSpec> specsById = new HashMap<>();

  public Manifests(Store store, TableMetadata metadata) {
    this(store, metadata, metadata.schema());
  }

  /** Partition values get their types from {@code schema}, which may be an earlier one. */
  Manifests(Store store, TableMetadata metadata, Schema schema) {
    if (metadata.formatVersion() > MAX_FORMAT_VERSION) {
      throw IcebergErrors.createUnsupportedException(
          metadata.location(),
          "has format version %d, but only versions 1 to %d can be read"
              .formatted(metadata.formatVersion(), MAX_FORMAT_VERSION));
    }
    this.io = new StoreFileIO(store);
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
        // A column's own name could clash with a partition field of another source.
        columns.add(Types.NestedField.optional(id, "<field " + id + ">", source.findType(id)));
      }
    }
    return spec.toUnbound().bind(new Schema(columns), true);
  }

  Map<Integer, PartitionSpec> getSpecsById() {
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
    return IcebergErrors.translateErrors(metadata.location(), () -> snapshot.allManifests(io));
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

  List<DeleteFile> readDeleteFiles(List<ManifestFile> manifests) {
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
    Set<String> locations = new HashSet<>();
    List<ManifestFile> manifests = new ArrayList<>();
    for (Snapshot snapshot : snapshots) {
      if (snapshot.manifestListLocation() != null) {
        locations.add(snapshot.manifestListLocation());
      }
      listManifests(snapshot).stream()
          .filter(manifest -> locations.add(manifest.path()))
          .forEach(manifests::add);
    }
    locations.addAll(mapManifests(manifests, this::readLocations));
    return locations.stream().map(Uris::normalizeUri).collect(Collectors.toSet());
  }

  private List<String> readLocations(ManifestFile manifest) throws IOException {
    List<String> locations = new ArrayList<>();
    try (CloseableIterable<String> paths =
        manifest.content() == ManifestContent.DATA
            ? ManifestFiles.readPaths(manifest, io, specsById)
            : CloseableIterable.transform(
                ManifestFiles.readDeleteManifest(manifest, io, specsById),
                file -> file.location())) {
      paths.forEach(locations::add);
    }
    return locations;
  }

  private static <T> List<T> mapManifests(List<ManifestFile> manifests, ManifestMapper<T> mapper) {
    Function<ManifestFile, List<T>> read =
        manifest ->
            IcebergErrors.translateErrors(manifest.path(), () -> mapper.mapManifest(manifest));
    return manifests.stream()
        .gather(Gatherers.mapConcurrent(CONCURRENT_READ_COUNT, read))
        .flatMap(List::stream)
        .toList();
  }

  private interface ManifestMapper<T> {
    List<T> mapManifest(ManifestFile manifest) throws IOException;
  }
}
