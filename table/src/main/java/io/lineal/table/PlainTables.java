package io.lineal.table;

import io.lineal.core.column.JavaValues;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Settings;
import io.lineal.core.settings.SqlSettings;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.InputFile;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableVersion;
import io.lineal.core.type.Field;
import io.lineal.format.scan.ReadOptions;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.files.FileLister.ListedFile;
import io.lineal.table.files.FileTable;
import io.lineal.table.files.TableListing;
import io.lineal.table.iceberg.VersionListing;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Opens the tables that consist of plain files. */
final class PlainTables {
  private final Store store;
  private final TableResolver resolver;
  private final Settings settings;
  private final @Nullable Consumer<String> fileCheck;
  private final SharedLoads<Catalog.@Nullable Table> tables = new SharedLoads<>();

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
    boolean hasReader = options.remove(SharedInputs.READER_OPTION) != null;
    if ("json".equals(options.get("format"))
        && new ReadOptions(options).infersSparkTypes()
        && inputs.registerSampledPath(definition.path())) {
      // A program can act on df.columns, so any of its results may depend on a missing key.
      options.putIfAbsent("check_columns", "true");
    }
    TableDefinition plain = new TableDefinition(definition.path(), options);
    TableListing files =
        resolver.isDeclared(name)
            ? inputs.listFiles(definition, () -> listFiles(name, plain))
            : listFiles(name, plain);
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
        && files.findFiles(VersionListing.HINT_NAME).stream()
            .anyMatch(file -> file.relativePath().equals("metadata/" + VersionListing.HINT_NAME))) {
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
    try {
      return new FileTable(store, name, plain, files, zone, _ -> true);
    } catch (LinealException e) {
      if (!hasReader || e.getCode() != ErrorCode.INPUT_CHANGED) {
        throw e;
      }
      // A filter may skip the changed files, and a cached DataFrame needs only the columns.
      TableListing current = listFiles(name, plain);
      Set<InputFile> unchanged = files.findCommonFiles(current);
      return unchanged.isEmpty()
          ? new OutdatedFiles(new FileTable(store, name, plain, current, zone, _ -> true), e)
          : new FileTable(store, name, plain, files, zone, unchanged::contains);
    }
  }

  /**
   * Has the schema of the current files, but cannot be scanned, because all listed ones have
   * changed.
   */
  private record OutdatedFiles(FileTable current, LinealException cause) implements Catalog.Table {
    @Override
    public List<Field> getSchema() {
      return current.getSchema();
    }

    @Override
    public long estimateRowCount() {
      return current.estimateRowCount();
    }

    @Override
    public Catalog.ColumnStatistics estimateStatistics(int column) {
      return current.estimateStatistics(column);
    }

    @Override
    public Function<InputFile, String> findFileNamer() {
      return current.findFileNamer();
    }

    @Override
    public List<String> listLocations() {
      return current.listLocations();
    }

    @Override
    public TableScan planScan(List<Integer> columns, @Nullable Expression pruningPredicate) {
      if (pruningPredicate instanceof Expression.Literal literal
          && Boolean.FALSE.equals(JavaValues.getValue(literal))) {
        // The analyzer only describes the table this way.
        return current.planScan(columns, pruningPredicate);
      }
      throw new LinealException(
          ErrorCode.INPUT_CHANGED,
          "The files of a DataFrame have changed since its first use; create it again, or call spark.catalog.refreshByPath. "
              + cause.getMessage(),
          cause);
    }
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
        store,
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
