package io.lineal.table.scan;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.FileDeletes;
import io.lineal.core.file.FileFormat;
import io.lineal.core.file.FileList;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.Cancellation;
import io.lineal.core.type.Field;
import io.lineal.format.FileSample;
import io.lineal.format.schema.Samples;
import io.lineal.storage.BackgroundRequest;
import io.lineal.storage.Store;
import io.lineal.table.catalog.TableCredentials;
import io.lineal.table.files.ReadableSample;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.iceberg.IcebergSchemas;
import io.lineal.table.iceberg.Manifests;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.table.iceberg.NameMappings;
import io.lineal.table.iceberg.RetypedFields;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** One snapshot of an Iceberg table. */
public final class IcebergTable implements Catalog.Table {
  private static final FileSample EMPTY_SAMPLE = new FileSample(List.of(), Map.of(), 0, List.of());

  private static final int MAX_SAMPLED_MANIFEST_COUNT = 16;
  private static final int SAMPLED_MANIFEST_BYTES = 256 << 10;

  private final Store store;
  private final String name;
  private final TableMetadata metadata;
  private final @Nullable Snapshot snapshot;
  private final List<String> branches;
  private final Schema visibleSchema;
  private final List<Field> schema;
  private final Map<String, Integer> fieldIds;
  private final Map<String, String> scanOptions;
  private final Manifests manifests;
  private final List<ManifestFile> liveManifests;
  private final List<ManifestFile> deleteManifests;
  private final FilePruner pruner;
  private final ColumnOrderHistory columnHistory;

  /** The planner compares several plans, whose scans would each read the manifests again. */
  private final Map<@Nullable Expression, FileList> filesByPredicate = new HashMap<>();

  /** The paths of the listed files as the manifests spell them, where that is not their URI. */
  private final Map<String, String> locationsByUri = new ConcurrentHashMap<>();

  private @Nullable Long rowCount;
  private @Nullable BackgroundRequest<FileSample> sample;

  /**
   * Pins a snapshot.
   *
   * @param excludedIds the field ids of top-level columns that the table does not show
   */
  public IcebergTable(
      Store store,
      String name,
      TableMetadata metadata,
      PinnedSnapshot pinned,
      Set<Integer> excludedIds,
      @Nullable String catalogUrl) {
    this.store = store;
    this.name = name;
    this.metadata = metadata;
    this.snapshot = pinned.snapshot();
    this.branches = pinned.branches();
    Schema fullSchema = pinned.schema();
    this.visibleSchema =
        new Schema(
            fullSchema.columns().stream()
                .filter(column -> !excludedIds.contains(column.fieldId()))
                .toList());
    this.schema = IcebergSchemas.convertSchema(name, visibleSchema);
    this.fieldIds = IcebergSchemas.getFieldIds(visibleSchema);
    this.scanOptions =
        TableCredentials.addScanOptions(
            createScanOptions(metadata, visibleSchema, catalogUrl), metadata);
    this.manifests = new Manifests(store, metadata, fullSchema, true);
    this.liveManifests = manifests.listLiveManifests(snapshot, ManifestContent.DATA);
    this.deleteManifests = manifests.listLiveManifests(snapshot, ManifestContent.DELETES);
    this.pruner = new FilePruner(schema, visibleSchema.columns(), metadata);
    this.columnHistory = new ColumnOrderHistory(store, metadata, excludedIds);
    NameMappings.checkReadable(name, metadata, visibleSchema);
    RetypedFields.checkReadable(name, metadata, visibleSchema, liveManifests);
  }

  public static Snapshot getSnapshot(String name, TableMetadata metadata, long snapshotId) {
    Snapshot snapshot = metadata.snapshot(snapshotId);
    if (snapshot == null) {
      throw new LinealException(
          ErrorCode.TABLE_NOT_FOUND,
          "Table %s has no snapshot %d; its history lists the snapshots that have not expired"
              .formatted(name, snapshotId));
    }
    return snapshot;
  }

  @Override
  public List<Field> getSchema() {
    return schema;
  }

  @Override
  public List<List<String>> listPastColumnNames() {
    return columnHistory.listPastNames();
  }

  @Override
  public @Nullable List<String> findColumnNames(long timeMillis) {
    return columnHistory.findNames(timeMillis);
  }

  @Override
  public long estimateRowCount() {
    if (rowCount == null) {
      rowCount = liveManifests.stream().mapToLong(this::countRows).sum();
    }
    return rowCount;
  }

  @Override
  public Catalog.ColumnStatistics estimateStatistics(int column) {
    Field field = schema.get(column);
    FileSample fileSample = startSample().awaitResult();
    int index = fileSample.schema().indexOf(field);
    if (index < 0 || fileSample.rowCount() == 0) {
      return new Catalog.ColumnStatistics(estimateRowCount() * Long.BYTES, null, null, null);
    }
    Catalog.ColumnStatistics sampled = fileSample.statistics().get(index);
    double scale = (double) estimateRowCount() / fileSample.rowCount();
    return new Catalog.ColumnStatistics(
        (long) (sampled.uncompressedBytes() * scale),
        sampled.distinctCount(),
        sampled.minimum(),
        sampled.maximum());
  }

  @Override
  public Function<InputFile, String> findFileNamer() {
    return file -> locationsByUri.getOrDefault(file.uri(), file.uri());
  }

  @Override
  public TableScan planScan(List<Integer> columns, @Nullable Expression pruningPredicate) {
    FileList files =
        filesByPredicate.computeIfAbsent(
            pruningPredicate,
            _ ->
                ImportedFiles.pinVersions(
                    store, metadata, listFiles(pruningPredicate, (_, _) -> true)));
    return createScan(files, columns, pruningPredicate);
  }

  TableScan createScan(
      FileList files, List<Integer> columns, @Nullable Expression pruningPredicate) {
    return new TableScan(
            name,
            manifests.getRelocation().resolveDirectory(metadata),
            snapshot == null ? null : snapshot.snapshotId(),
            FileFormat.PARQUET,
            scanOptions,
            schema,
            fieldIds,
            files,
            columns,
            pruningPredicate,
            null,
            files.hasDeletes()
                ? EqualityColumns.describeDeletes(
                    name, metadata, visibleSchema, files.deleteGroups())
                : null,
            null)
        .withBranches(branches)
        .withVersion(
            metadata.uuid(),
            metadata.lastSequenceNumber(),
            MarkerProperties.findMetadataTransactions(metadata));
  }

  /** {@code selector} gets each file that may match, on several threads, and must not keep it. */
  public FileList listFiles(
      @Nullable Expression pruningPredicate, BiPredicate<DataFile, InputFile> selector) {
    return listFiles(pruningPredicate, _ -> true, selector);
  }

  /** Reads only the data and delete manifests that pass {@code manifestFilter}. */
  public FileList listFiles(
      @Nullable Expression pruningPredicate,
      Predicate<ManifestFile> manifestFilter,
      BiPredicate<DataFile, InputFile> selector) {
    if (pruningPredicate == null) {
      return selectFiles(manifestFilter, null, selector);
    }
    Map<Integer, TransformPruner> prunersBySpec = new ConcurrentHashMap<>();
    IntFunction<TransformPruner> getPruner =
        specId ->
            prunersBySpec.computeIfAbsent(
                specId,
                _ ->
                    new TransformPruner(
                        schema,
                        visibleSchema.columns(),
                        Objects.requireNonNull(manifests.getSpecsById().get(specId)),
                        pruningPredicate));
    return selectFiles(
        manifest ->
            manifestFilter.test(manifest)
                && pruner.mayMatchManifest(pruningPredicate, manifest)
                && getPruner.apply(manifest.partitionSpecId()).mayMatchManifest(manifest),
        file ->
            pruner.mayMatchFile(pruningPredicate, file)
                && getPruner.apply(file.specId()).mayMatchFile(file),
        selector);
  }

  /**
   * A partitioned delete file applies only to its partition, so one filter prunes both kinds of
   * manifest.
   */
  private FileList selectFiles(
      Predicate<ManifestFile> manifestFilter,
      @Nullable Predicate<DataFile> fileFilter,
      BiPredicate<DataFile, InputFile> selector) {
    DeleteIndex deleteIndex =
        new DeleteIndex(name, manifests, deleteManifests.stream().filter(manifestFilter).toList());
    FileList files =
        manifests.listDataFiles(
            liveManifests.stream().filter(manifestFilter).toList(),
            fileFilter != null,
            file -> {
              InputFile converted =
                  fileFilter == null || fileFilter.test(file)
                      ? convertFile(file, deleteIndex.findDeletes(file))
                      : null;
              return converted != null && selector.test(file, converted) ? converted : null;
            });
    return files.withDeleteGroups(deleteIndex.selectGroups(files));
  }

  private static Map<String, String> createScanOptions(
      TableMetadata table, Schema schema, @Nullable String catalogUrl) {
    String requiredIds =
        IcebergSchemas.indexFields(schema).values().stream()
            .filter(Types.NestedField::isRequired)
            .map(field -> Integer.toString(field.fieldId()))
            .collect(Collectors.joining(","));
    Map<String, String> options = new TreeMap<>();
    options.put(TableScan.REQUIRED_FIELD_IDS, requiredIds);
    options.put(
        TableScan.UNMAPPED_FIELD_IDS,
        NameMappings.listUnmappedIds(table, schema).stream()
            .map(String::valueOf)
            .collect(Collectors.joining(",")));
    NameMappings.indexAliases(table, schema)
        .forEach(
            (id, names) ->
                options.put(
                    TableScan.MAPPED_NAMES_PREFIX + id,
                    String.join(TableScan.NAME_SEPARATOR, names)));
    options.values().removeIf(String::isEmpty);
    if (catalogUrl != null) {
      options.put(TableScan.CATALOG_URL, catalogUrl);
    }
    return options;
  }

  /** Format version 1 does not require the counts of a manifest. */
  private long countRows(ManifestFile manifest) {
    if (manifest.addedRowsCount() != null && manifest.existingRowsCount() != null) {
      return manifest.addedRowsCount() + manifest.existingRowsCount();
    }
    return manifests.mapDataFiles(List.of(manifest), DataFile::recordCount).stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  @Override
  public void prefetchStatistics() {
    var _ = startSample();
  }

  private BackgroundRequest<FileSample> startSample() {
    if (sample == null) {
      Runnable check = Cancellation.getCheck();
      sample =
          BackgroundRequest.start(
              manifests.getRelocation().resolveDirectory(metadata),
              () -> Cancellation.runWithCheck(check, this::readSample));
    }
    return sample;
  }

  /** Samples footers, which unlike manifests give uncompressed sizes and distinct counts. */
  private FileSample readSample() {
    // Samples match columns by name, so after a schema change only the newest file is used.
    boolean hasOneSchema = metadata.schemas().size() == 1;
    List<ManifestFile> sampledManifests =
        hasOneSchema
            ? Samples.selectEvenly(liveManifests, countSampledManifests())
            : liveManifests.stream().limit(1).toList();
    List<InputFile> files =
        manifests.mapDataFiles(sampledManifests, file -> convertFile(file, null));
    return files.isEmpty() ? EMPTY_SAMPLE : sampleFiles(hasOneSchema ? files : files.subList(0, 1));
  }

  private int countSampledManifests() {
    double meanLength = liveManifests.stream().mapToLong(ManifestFile::length).average().orElse(1);
    return Math.clamp((long) (SAMPLED_MANIFEST_BYTES / meanLength), 2, MAX_SAMPLED_MANIFEST_COUNT);
  }

  /** A corrupt, archived or inaccessible file fails only a scan that reads it. */
  private FileSample sampleFiles(List<InputFile> files) {
    try {
      return ReadableSample.readSample(
              store,
              files,
              0,
              readable ->
                  FileSample.read(store, FileFormat.PARQUET, Map.of(), readable, ZoneOffset.UTC))
          .sample();
    } catch (LinealException e) {
      if (e.getCode() != ErrorCode.CORRUPT_INPUT && e.getCode() != ErrorCode.ACCESS_DENIED) {
        throw e;
      }
      return EMPTY_SAMPLE;
    }
  }

  private InputFile convertFile(DataFile file, @Nullable FileDeletes deletes) {
    if (file.format() != org.apache.iceberg.FileFormat.PARQUET || file.keyMetadata() != null) {
      throw IcebergErrors.createUnsupportedException(
          name,
          "has the data file %s, which is encrypted or not Parquet; rewrite it as plain Parquet"
              .formatted(file.location()));
    }
    String uri = manifests.getRelocation().resolveUri(file.location());
    if (!uri.equals(file.location())) {
      locationsByUri.put(uri, file.location());
    }
    return new InputFile(
        uri, file.fileSizeInBytes(), null, pruner.getPartitionValues(file), deletes);
  }
}
