package io.lineal.table.planning;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Settings;
import io.lineal.core.settings.SqlSettings;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableVersion;
import io.lineal.format.scan.ReadOptions;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.files.FileLister.ListedFile;
import io.lineal.table.files.FileTable;
import io.lineal.table.files.ReadableSample;
import io.lineal.table.files.StoredListing;
import io.lineal.table.files.TableListing;
import io.lineal.table.iceberg.MetadataFiles;
import io.lineal.table.location.ExportVersions;
import io.lineal.table.location.SharedLoads;
import io.lineal.table.location.TableDefinition;
import io.lineal.table.scan.TableResolver;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens the tables that consist of plain files. */
final class PlainTables {
  private final Store store;
  private final TableResolver resolver;
  private final Settings settings;
  private final @Nullable Consumer<String> fileCheck;
  private final SharedLoads<Catalog.@Nullable Table> tables = new SharedLoads<>();

  private @Nullable InputVersions pinnedVersions;
  private SharedInputs inputs = new SharedInputs(null);

  PlainTables(
      Store store,
      TableResolver resolver,
      Settings settings,
      @Nullable Consumer<String> fileCheck) {
    this.fileCheck = fileCheck;
    this.store = store;
    this.resolver = resolver;
    this.settings = settings;
  }

  void restoreVersions(InputVersions versions) {
    pinnedVersions = versions;
  }

  void shareInputs(SharedInputs sharedInputs) {
    inputs = sharedInputs;
  }

  /**
   * Returns null if there is no file. {@code isDirectory} tells whether an Iceberg table could be
   * at the path. Any thread may call this.
   */
  Catalog.@Nullable Table openTable(
      String name,
      TableDefinition definition,
      boolean isDirectory,
      @Nullable TableVersion version) {
    return version == null
        ? tables.loadOnce(name, () -> readTable(name, definition, isDirectory, null))
        : readTable(name, definition, isDirectory, version);
  }

  private Catalog.@Nullable Table readTable(
      String name,
      TableDefinition definition,
      boolean isDirectory,
      @Nullable TableVersion version) {
    Map<String, String> options = new TreeMap<>(definition.options());
    options.remove(SharedInputs.READER_OPTION);
    TableDefinition plain = new TableDefinition(definition.path(), options);
    // A job's commit uses the versions of its first plan.
    ExportVersions exports =
        pinnedVersions == null ? new ExportVersions(store, plain.getUris()) : null;
    Supplier<TableListing> lister = () -> listFiles(name, plain);
    StoredListing stored =
        inputs.loadReaderListing(
            definition,
            () -> {
              TableListing all = lister.get();
              all.loadAllFiles();
              FileTable first = openFiles(name, plain, isDirectory, version, all, null);
              return StoredListing.encodeListing(all, first == null ? null : first.getSample());
            });
    TableListing files =
        stored != null
            ? stored.restoreFiles()
            : resolver.isDeclared(name) || pinnedVersions != null
                ? inputs.listFiles(definition, lister)
                : lister.get();
    FileTable table =
        openFiles(
            name, plain, isDirectory, version, files, stored == null ? null : stored.sample());
    if (table != null && exports != null) {
      table.pinExports(exports);
    }
    if (table != null
        && "json".equals(options.get("format"))
        && new ReadOptions(options).infersSparkTypes()
        && inputs.registerSampledPath(definition.path())) {
      // A program can act on df.columns, so any of its results may depend on a missing key.
      table.requireAllColumns();
    }
    return table;
  }

  private @Nullable FileTable openFiles(
      String name,
      TableDefinition definition,
      boolean isDirectory,
      @Nullable TableVersion version,
      TableListing files,
      @Nullable ReadableSample knownSample) {
    if (fileCheck != null) {
      files.restrictFiles(fileCheck);
    }
    List<ListedFile> metadataFiles = files.findFiles(".metadata.json");
    if (files.isEmpty()
        || (isDirectory && metadataFiles.stream().anyMatch(PlainTables::isOwnMetadata))) {
      // Such metadata is of a first commit that came after the table was pinned as missing.
      return null;
    }
    if (isDirectory
        && files.findFiles(MetadataFiles.HINT_NAME).stream()
            .anyMatch(file -> file.relativePath().equals("metadata/" + MetadataFiles.HINT_NAME))) {
      // A delayed request has written it after DROP TABLE.
      return null;
    }
    checkPlainFiles(name, metadataFiles);
    if (version != null) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "Table %s consists of plain files, so it has no snapshots to read with AS OF"
              .formatted(name));
    }
    ZoneId zone = settings.getValue(SqlSettings.TIME_ZONE);
    return new FileTable(store, name, definition, files, zone, knownSample);
  }

  private static boolean isOwnMetadata(ListedFile file) {
    return file.relativePath().startsWith("metadata/") && isIcebergMetadata(file);
  }

  private static boolean isIcebergMetadata(ListedFile file) {
    return file.relativePath().endsWith(".metadata.json")
        && file.object().uri().endsWith("/metadata/" + Uris.getFileName(file.relativePath()));
  }

  private static void checkPlainFiles(String name, List<ListedFile> files) {
    for (ListedFile file : files) {
      if (isIcebergMetadata(file)) {
        throw new LinealException(
            ErrorCode.TABLE_UNSUPPORTED,
            "Table %s includes %s, the metadata of an Iceberg table; give each Iceberg table its own name and directory, without a glob or list"
                .formatted(name, file.object().uri()));
      }
    }
  }

  private TableListing listFiles(String name, TableDefinition definition) {
    return TableListing.listPatterns(
        pinnedVersions == null ? store : pinnedVersions.hideLaterFiles(store),
        definition,
        uri -> {
          if (resolver.isDeclared(name)) {
            throw new LinealException(
                ErrorCode.TABLE_NOT_FOUND,
                "Table %s: no data file or Iceberg table is at %s; names that start with . or _ are skipped"
                    .formatted(name, uri));
          }
        });
  }
}
