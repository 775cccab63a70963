package io.lineal.table.planning;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.ExportFormat;
import io.lineal.core.table.Metastore;
import io.lineal.core.table.PartitionField;
import io.lineal.core.table.TableDeclaration;
import io.lineal.core.table.TableLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUris;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.iceberg.Manifests;
import io.lineal.table.iceberg.Relocation;
import io.lineal.table.iceberg.WritePlanner;
import io.lineal.table.location.ExportDirectory;
import io.lineal.table.location.Globs;
import io.lineal.table.location.TableDefinition;
import io.lineal.table.location.TableLocations;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;

/** Plans one job's INSERT OVERWRITE DIRECTORY statements. */
final class PlannedExports implements Metastore.Exports {
  private final Store store;
  private final PinnedTables pinnedTables;
  private final Consumer<String> writeCheck;
  private final Consumer<String> locationCheck;

  /** In the job's log, the names of tables ignore letter case. */
  private final Set<String> exportUris = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  /** The plain files that the job reads, and the tables that it writes. */
  private final List<String> usedUris = new ArrayList<>();

  PlannedExports(
      Store store,
      PinnedTables pinnedTables,
      Consumer<String> writeCheck,
      Consumer<String> locationCheck) {
    this.locationCheck = locationCheck;
    this.store = store;
    this.pinnedTables = pinnedTables;
    this.writeCheck = writeCheck;
  }

  /** Ends the planning, after which the job has pinned all of its tables. */
  List<String> listUris() {
    if (!exportUris.isEmpty()) {
      pinnedTables.getTables().stream()
          .flatMap(table -> Stream.ofNullable(table.metadata))
          .forEach(this::checkImportedFiles);
    }
    return List.copyOf(exportUris);
  }

  /** A table with a name mapping can have data files in any directory. */
  private void checkImportedFiles(TableMetadata table) {
    if (table.properties().containsKey(TableProperties.DEFAULT_NAME_MAPPING)) {
      Manifests manifests = new Manifests(store, table);
      Set<String> directoryUris =
          Set.copyOf(
              manifests.mapDataFiles(
                  manifests.listLiveManifests(table.currentSnapshot(), ManifestContent.DATA),
                  file -> Uris.normalizeUri(file.location()).replaceFirst("[^/]*$", "")));
      for (String exportUri : exportUris) {
        checkSeparate(
            exportUri,
            directoryUris.stream()
                .filter(uri -> (TableLocations.resolveLinks(uri) + "/").startsWith(exportUri + "/"))
                .map(Uris::normalizeUri)
                .toList());
      }
    }
  }

  /** {@code uris} may be globs. */
  void addUses(List<String> uris) {
    usedUris.addAll(uris);
    exportUris.forEach(exportUri -> checkSeparate(exportUri, uris));
  }

  @Override
  public boolean hasFiles(String directory) {
    Store.DirectoryListing listing = store.listDirectory(resolveUri(directory));
    return !listing.objects().isEmpty() || !listing.directoryUris().isEmpty();
  }

  @Override
  public TableTarget planExport(String directory, List<Field> schema, ExportFormat format) {
    String uri = resolveUri(directory);
    writeCheck.accept("directory " + uri);
    checkSeparate(uri, usedUris);
    checkSeparate(uri, exportUris);
    ExportDirectory destination = new ExportDirectory(store, uri);
    destination.checkReplaceable(format.mode());
    boolean keepsFiles = format.mode() != ExportFormat.Mode.REPLACE;
    if (format.isAtomic() && keepsFiles) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "An append or a dynamic partition overwrite cannot change %s atomically. Write a table, or accept with the option atomic 'false' that its files are incomplete while _SUCCESS is missing"
              .formatted(uri));
    }
    if (format.isAtomic() && !destination.isAtomicallyReplaceable()) {
      throw new LinealException(
          ErrorCode.STORE_UNSUPPORTED,
          "The store cannot replace %s atomically. Write a table, or accept with OPTIONS (atomic 'false') that its files are incomplete while _SUCCESS is missing"
              .formatted(uri));
    }
    exportUris.add(uri);
    String location = destination.getStagingUri();
    CatalogTable catalog = CatalogRegistry.openTable(store, location);
    PinnedTables.PinnedTable table = pinnedTables.pinUncheckedTable(catalog);
    TableMetadata metadata = table.metadata;
    if (metadata != null && Relocation.create(metadata).isCopy()) {
      throw IcebergErrors.createUnsupportedException(
          location, "has staged the exports of another directory; delete it");
    }
    TableUris uris =
        new TableUris(catalog.resolveWriteLocation(metadata), location + "/data", null, null);
    Snapshot current = metadata == null ? null : metadata.currentSnapshot();
    // Only the last commit is published, so this one must directly follow a published one.
    if (keepsFiles && current != null && !destination.isPublished(current.sequenceNumber())) {
      throw new LinealException(
          ErrorCode.COMMIT_CONFLICT,
          "The previous export to %s is not completely published. Wait for its job. If that has ended, replace the whole directory, or delete %s and the files part-*-%016x.*"
              .formatted(uri, location, current.snapshotId()));
    }
    return new TableTarget(
        uri,
        TableTarget.WriteMode.REPLACE,
        uris,
        planLayout(uri, metadata, renamePartitionColumns(metadata, schema, format), format),
        current == null ? null : current.snapshotId(),
        table.describeBase(),
        keepsFiles,
        List.of(),
        null);
  }

  /** Iceberg refuses a new column with the name of an earlier partition field. */
  private static List<Field> renamePartitionColumns(
      @Nullable TableMetadata metadata, List<Field> schema, ExportFormat format) {
    int partitionCount = format.partitionNames().size();
    List<Field> fields = new ArrayList<>(schema.subList(0, schema.size() - partitionCount));
    int lastColumnId = metadata == null ? 0 : metadata.lastColumnId();
    for (int index = 0; index < partitionCount; index++) {
      String name =
          metadata != null && index < metadata.spec().fields().size()
              ? metadata.spec().fields().get(index).name()
              : "_lineal_partition_%d_%d".formatted(lastColumnId, index);
      fields.add(new Field(name, DataType.STRING));
    }
    return fields;
  }

  /** Unlike a table's layout, it keeps the types that Iceberg widens, such as TINYINT. */
  private static TableLayout planLayout(
      String uri, @Nullable TableMetadata metadata, List<Field> schema, ExportFormat format) {
    Map<String, String> properties =
        new TreeMap<>(
            Map.of(
                TableProperties.PARQUET_COMPRESSION,
                format.codec(),
                TableProperties.DEFAULT_WRITE_METRICS_MODE,
                "none"));
    List<PartitionField> partitionFields =
        schema.stream()
            .skip(schema.size() - format.partitionNames().size())
            .map(field -> PartitionField.createIdentity(field.name()))
            .toList();
    WritePlanner planner = new WritePlanner(uri, metadata);
    TableTarget.WriteMode mode = TableTarget.WriteMode.REPLACE;
    TableLayout layout =
        planner.planLayout(
            mode,
            planner.planSchema(mode, schema),
            new TableDeclaration(schema, Map.of(), partitionFields, properties));
    properties.putAll(format.createProperties());
    return new TableLayout(
        schema,
        layout.fieldIds(),
        Map.of(),
        List.of(),
        layout.partitionFields(),
        layout.order(),
        layout.fileOptions(),
        properties,
        List.of(),
        null);
  }

  private String resolveUri(String directory) {
    TableDefinition.checkAbsoluteLocation(directory);
    if (directory.isBlank()) {
      throw new LinealException(ErrorCode.INVALID_ARGUMENT, "The path of the directory is empty");
    }
    String uri = Uris.normalizeUri(directory);
    locationCheck.accept(uri);
    return TableLocations.resolveLinks(uri);
  }

  /**
   * A statement would not see the export, which is published last, or would lose its files to it.
   */
  private static void checkSeparate(String exportUri, Collection<String> otherUris) {
    for (String otherUri : otherUris) {
      String prefix =
          TableLocations.resolveLinks(Globs.removeWildcardSegments(otherUri))
                  .toLowerCase(Locale.ROOT)
              + "/";
      String exportPrefix = exportUri.toLowerCase(Locale.ROOT) + "/";
      if (prefix.startsWith(exportPrefix) || exportPrefix.startsWith(prefix)) {
        throw new LinealException(
            ErrorCode.SQL_UNSUPPORTED,
            "The job cannot overwrite the directory %s, because it also reads or writes %s"
                .formatted(exportUri, otherUri));
      }
    }
  }
}
