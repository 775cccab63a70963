package io.lineal.table.planning;

import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Settings;
import io.lineal.core.settings.SqlSettings;
import io.lineal.core.table.BranchWrite;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableBase;
import io.lineal.core.table.TableDeclaration;
import io.lineal.core.table.TableLayout;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUris;
import io.lineal.core.table.TableVersion;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.format.RangeSampler;
import io.lineal.storage.Store;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.catalog.TableDefinitions;
import io.lineal.table.files.ExcludedColumns;
import io.lineal.table.iceberg.TableChanges;
import io.lineal.table.iceberg.WritePlanner;
import io.lineal.table.location.LocationChecks;
import io.lineal.table.location.TableDefinition;
import io.lineal.table.location.TableSuffix;
import io.lineal.table.planning.PinnedTables.PinnedTable;
import io.lineal.table.scan.IcebergTable;
import io.lineal.table.scan.MetadataTable;
import io.lineal.table.scan.PinnedSnapshot;
import io.lineal.table.scan.TableResolver;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.apache.iceberg.MetadataTableType;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** The tables of one job. Each is pinned on first use, under all of its names. Not thread-safe. */
public final class WarehouseCatalog implements Catalog {
  /** {@code metadata} changes with each ALTER or DROP statement, and the count with each CALL. */
  private record TableKey(
      String name,
      @Nullable TableVersion version,
      @Nullable TableMetadata metadata,
      @Nullable Schema branchSchema,
      int operationCount) {}

  private static final Set<String> ICEBERG_OPTIONS =
      new TreeSet<>(Set.of("data_directory", "exclude_columns", "snapshot", "table", "warehouse"));

  private final Store store;
  private final TableResolver resolver;
  private final Settings settings;
  private final LocationChecks checks;
  private final WarehouseMetastore metastore;

  /** The job's commits are later. */
  private final Instant creationTime = Instant.now().truncatedTo(ChronoUnit.MILLIS);

  private final Map<TableKey, Table> tables = new HashMap<>();
  private final PinnedTables pinnedTables;

  /** By the name in lower case. */
  private final Map<String, PinnedTable> writtenTables = new LinkedHashMap<>();

  private final PlainTables plainTables;
  private final TargetLocator locator;
  private final PlannedExports exports;

  /** Creates the catalog of one job; {@code definitions} maps NAME to PATH[?options]. */
  public WarehouseCatalog(
      Store store, Map<String, String> definitions, @Nullable String warehouse, Settings settings) {
    this(store, definitions, warehouse, settings, LocationChecks.NONE);
  }

  public WarehouseCatalog(
      Store store,
      Map<String, String> definitions,
      @Nullable String warehouse,
      Settings settings,
      LocationChecks checks) {
    this.checks = checks;
    this.pinnedTables = new PinnedTables(checks.entryCheck());
    TableDefinitions.checkAbsolute(definitions.values(), warehouse);
    this.store = store;
    this.resolver = new TableResolver(store, definitions, warehouse);
    this.locator = new TargetLocator(store, resolver);
    this.settings = settings;
    this.plainTables = new PlainTables(store, resolver, settings, checks.entryCheck());
    this.exports =
        new PlannedExports(store, pinnedTables, this::checkWritable, checks.exportCheck());
    this.metastore =
        new WarehouseMetastore(
            this, resolver, exports, settings.getValue(SqlSettings.CATALOG_NAME));
  }

  /** Makes the job pin these versions instead of the current ones. Must precede all other calls. */
  public void presetVersions(LoadedVersions preset) {
    pinnedTables.presetVersions(preset);
  }

  /** Pins the tables and views as an earlier planning of the job has. Must precede all loads. */
  public void restoreVersions(InputVersions versions) {
    pinnedTables.restoreVersions(versions, store);
    plainTables.restoreVersions(versions);
    metastore.restoreVersions(versions);
  }

  /** Takes the listings of files from {@code inputs}. Must precede all loads. */
  public void shareListings(SharedInputs inputs) {
    plainTables.shareInputs(inputs);
  }

  /** Starts to load the tables that {@code sql} probably names. */
  public void prefetchTables(String sql) {
    new TablePrefetcher(store, resolver, pinnedTables, plainTables).startLoads(sql);
  }

  @Override
  public WarehouseMetastore findMetastore() {
    return metastore;
  }

  @Override
  public @Nullable Table findTable(String name, @Nullable TableVersion version) {
    TableSuffix suffix = findSuffix(name);
    if (suffix == null) {
      return findVersion(name, name, version);
    }

    if (version != null || hasSnapshotOption(suffix.tableName())) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "Table %s cannot be read with AS OF or the option snapshot".formatted(name));
    }
    MetadataTableType metadataType = suffix.metadataType();
    if (metadataType == null) {
      return findVersion(name, suffix.tableName(), suffix.version());
    }
    CatalogTable catalog = resolver.getCatalog(suffix.tableName());
    PinnedTable pinned = pinnedTables.pinTable(catalog);
    checkUnwritten(name, pinned);
    pinned.readNames.add(name.toLowerCase(Locale.ROOT));
    pinned.readsHistory = true;
    pinned.readsAllRefs |= MetadataTable.showsAllRefs(metadataType);
    return tables.computeIfAbsent(
        new TableKey(name.toLowerCase(Locale.ROOT), null, null, null, 0),
        _ ->
            new MetadataTable(
                store,
                name,
                Objects.requireNonNull(pinned.metadata),
                metadataType,
                catalog.findCatalogUrl()));
  }

  /** Returns null unless {@code name} is an Iceberg table's name and a suffix. */
  @Nullable TableSuffix findSuffix(String name) {
    TableSuffix suffix = TableSuffix.parseName(name);
    if (suffix == null || resolver.hasTable(name)) {
      return null;
    }
    PinnedTable table = pinName(suffix.tableName());
    if (table == null || table.planned.findDefinition() == null) {
      return null;
    }
    if (table.metadata == null) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "The job creates table %s, so only a later job can use %s"
              .formatted(suffix.tableName(), name));
    }
    return suffix;
  }

  /** Returns null if the name cannot be that of an Iceberg table, existing or not. */
  @Nullable PinnedTable findPinnedTable(String name) {
    return findSuffix(name) == null ? pinName(name) : null;
  }

  private @Nullable PinnedTable pinName(String name) {
    TableDefinition definition = resolver.findDefinition(name);
    CatalogTable catalog = definition == null ? null : resolver.findCatalog(name, definition);
    return catalog == null ? null : pinnedTables.pinTable(catalog);
  }

  boolean hasSnapshotOption(String name) {
    return resolver.getDefinition(name).options().containsKey("snapshot");
  }

  Collection<PinnedTable> getPinnedTables() {
    return pinnedTables.getTables();
  }

  Collection<PinnedTable> getWrittenTables() {
    return writtenTables.values();
  }

  /** {@code queriedName} is {@code name} and any suffix. */
  private @Nullable Table findVersion(
      String queriedName, String name, @Nullable TableVersion version) {
    TableDefinition definition = resolver.findDefinition(name);
    if (definition == null) {
      return null;
    }
    CatalogTable catalog = resolver.findCatalog(name, definition);
    PinnedTable pinned = catalog == null ? null : pinnedTables.pinTable(catalog);
    if (pinned != null) {
      if (pinned.planned.isDropped()) {
        return null;
      }
      addRead(queriedName, name, pinned, version);
    }
    return tables.computeIfAbsent(
        new TableKey(
            name.toLowerCase(Locale.ROOT),
            version,
            pinned == null ? null : pinned.planned.findReadable(),
            pinned == null || !(version instanceof TableVersion.Reference)
                ? null
                : pinned.planned.findSchema(),
            pinned == null ? 0 : pinned.planned.snapshots.getOperationCount()),
        _ -> openTable(name, definition, catalog, version));
  }

  /** Refuses a read whose rows an earlier statement may have changed. */
  private void addRead(
      String queriedName, String name, PinnedTable table, @Nullable TableVersion version) {
    String refName =
        switch (version) {
          case null -> hasSnapshotOption(name) ? null : SnapshotRef.MAIN_BRANCH;
          case TableVersion.Reference reference -> reference.name();
          default -> null;
        };
    // The planner reloads a table only under the name by which the script changes it.
    boolean isAlias = !name.equalsIgnoreCase(table.writtenName);
    PlannedSnapshots snapshots = table.planned.snapshots;
    if (refName == null
        ? version instanceof TableVersion.Time(Instant time) && !time.isBefore(creationTime)
        : snapshots.isWritten(refName)
            || (isAlias
                && (refName.equals(SnapshotRef.MAIN_BRANCH)
                    || snapshots.getOperationCount() > 0))) {
      checkUnwritten(queriedName, table);
    }
    table.readNames.add(queriedName.toLowerCase(Locale.ROOT));
    table.readsHistory |= version != null && refName == null;
    if (refName != null) {
      table.readRefNames.addAll(snapshots.listDependencies(refName));
    }
  }

  /** Returns the directories of the pinned tables of catalog services. */
  public List<String> listCatalogLocations() {
    return pinnedTables.listCatalogLocations();
  }

  @Override
  public List<Page> sampleRanges(TableScan scan, int rangeCount, int maxRowCount) {
    return RangeSampler.sampleRanges(store, scan, rangeCount, maxRowCount);
  }

  public PinnedVersions describePinnedVersions() {
    return pinnedTables.describeVersions(metastore.describePinnedViews());
  }

  @Override
  public String declareTable(String definition) {
    TableDefinitions.checkAbsolute(List.of(definition), null);
    checks.definitionCheck().accept(definition);
    return resolver.declareTable(TableDefinition.parseDefinition(definition));
  }

  @Override
  public void checkSpelling(String name) {
    TableSuffix suffix = findSuffix(name);
    if (suffix == null) {
      resolver.findDefinition(name);
    } else if (suffix.version() instanceof TableVersion.Reference(String refName)) {
      Objects.requireNonNull(pinName(suffix.tableName()))
          .planned
          .snapshots
          .checkSpelling(name, refName);
    }
  }

  @Override
  public Set<String> findAliases(String name) {
    return Set.copyOf(Objects.requireNonNull(pinName(name)).readNames);
  }

  @Override
  public Set<String> getExcludedColumns(String name) {
    return ExcludedColumns.parseNames(resolver.getDefinition(name));
  }

  @Override
  public @Nullable TableBase describeBase(String name) {
    return getWrittenTable(name).describeBase();
  }

  PinnedTable getWrittenTable(String name) {
    return Objects.requireNonNull(writtenTables.get(name.toLowerCase(Locale.ROOT)), name);
  }

  private static void checkUnwritten(String name, PinnedTable table) {
    if (table.writtenName != null) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "Table %s is read after an earlier statement of this job writes it as %s; read a temporary view of the written rows, or use two jobs"
              .formatted(name, table.writtenName));
    }
  }

  @Override
  public TableTarget planWrite(
      String writtenName,
      TableTarget.WriteMode mode,
      TableDeclaration declaration,
      boolean readByJob) {
    String name = metastore.snapshots.removeBranch(writtenName);
    PinnedTable table = pinTarget(name);
    BranchWrite branch = metastore.snapshots.resolveBranch(writtenName, table, mode);
    table.readRefNames.forEach(
        refName -> PlannedSnapshots.checkSpelling(writtenName, branch.name(), refName));
    if (table.planned.isDropCommitted()) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "Table %1$s is dropped, but not yet removed, which its job does last. Create it without a COMMIT after DROP TABLE, or after that job; if that job has failed, first run DROP TABLE IF EXISTS %1$s alone"
              .formatted(name));
    }
    boolean isNew = table.planned.findDefinition() == null;
    boolean canLocate = !isNew || metastore.addTable(name, mode);
    WritePlanner planner = new WritePlanner(name, table.planned.findWriteBase());
    TableTarget.WriteMode layoutMode =
        table.planned.isDropped() ? TableTarget.WriteMode.REPLACE : mode;
    TableUris uris = locator.locateTarget(name, table, declaration.properties(), canLocate);
    Schema schema = planner.planSchema(layoutMode, declaration.schema());
    ExcludedColumns.findFieldIds(
        name,
        resolver.getDefinition(name),
        schema,
        table.metadata == null ? schema : table.metadata.schema());
    TableTarget target =
        createTarget(
                name,
                mode,
                branch,
                table,
                uris,
                planner.planLayout(layoutMode, schema, declaration))
            .withMode(mode, readByJob);
    table.planned.applyWrite(target);
    table.planned.snapshots.addWrite(writtenName, branch, mode);
    return target;
  }

  /** Describes a commit that changes only the table's definition. */
  TableTarget planAlteration(String name) {
    PinnedTable table = pinTarget(name);
    new WritePlanner(name, table.metadata).checkFormatVersion();
    TableLayout layout =
        new TableLayout(List.of(new Field("none", DataType.INT)), Map.of("none", 1), List.of());
    TableUris uris =
        locator.locateTarget(
            name, table, Map.of(), table.metadata != null || metastore.canLocateTable(name));
    return createTarget(name, TableTarget.WriteMode.ALTER, BranchWrite.MAIN, table, uris, layout);
  }

  /** {@code object} is its kind and name, such as "view v". */
  void checkWritable(String object) {
    if (settings.getValue(SqlSettings.READ_ONLY)) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "A read-only query cannot write %s; use lineal run".formatted(object));
    }
  }

  private PinnedTable pinTarget(String name) {
    checkWritable("table " + name);
    PlannedNames.checkNotRenamed(name);
    if (findSuffix(name) != null) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "Table %s is a tag, version or metadata table, which cannot be written".formatted(name));
    }
    CatalogTable catalog = resolver.getCatalog(name);
    Map<String, String> options = checkIcebergOptions(name, resolver.getDefinition(name));
    if (options.containsKey("snapshot")) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Table %s has the option snapshot, so it is read-only; write it under another name, or read it with VERSION AS OF"
              .formatted(name));
    }
    // The planner combines a table's writes by name.
    PinnedTable table = pinnedTables.pinTable(catalog);
    String firstName = Objects.requireNonNullElse(table.writtenName, name);
    if (!firstName.equalsIgnoreCase(name)) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "The job writes one table as both %s and %s; use one name".formatted(firstName, name));
    }
    return table;
  }

  private TableTarget createTarget(
      String name,
      TableTarget.WriteMode mode,
      BranchWrite branch,
      PinnedTable table,
      TableUris uris,
      TableLayout layout) {
    exports.addUses(List.of(uris.location(), uris.dataLocation()));
    table.writtenName = Objects.requireNonNullElse(table.writtenName, name);
    writtenTables.put(name.toLowerCase(Locale.ROOT), table);
    Snapshot latest = TableChanges.findLatestSnapshot(table.metadata, branch.name());
    Long snapshotId = latest == null ? null : latest.snapshotId();
    return new TableTarget(
        name, mode, uris, layout, snapshotId, table.describeBase(), false, List.of(), null, branch);
  }

  private @Nullable Table openTable(
      String name,
      TableDefinition definition,
      @Nullable CatalogTable catalog,
      @Nullable TableVersion version) {
    PlannedDefinition planned = catalog == null ? null : pinnedTables.pinTable(catalog).planned;
    TableMetadata metadata = planned == null ? null : planned.findReadable();
    if (catalog != null && planned != null && metadata != null) {
      checkIcebergOptions(name, definition);
      Long snapshotId = definition.findSnapshotId();
      PinnedSnapshot snapshot =
          planned.snapshots.resolveVersion(
              name,
              metadata,
              (version != null || snapshotId == null)
                  ? version
                  : new TableVersion.SnapshotId(snapshotId));
      return new IcebergTable(
          store,
          name,
          metadata,
          snapshot,
          ExcludedColumns.findFieldIds(name, definition, snapshot.schema(), metadata.schema()),
          catalog.findCatalogUrl());
    }
    if (catalog != null && catalog.findCatalogUrl() != null) {
      return null;
    }
    exports.addUses(definition.getUris());
    return plainTables.openTable(name, definition, catalog != null, version);
  }

  private static Map<String, String> checkIcebergOptions(String name, TableDefinition definition) {
    definition
        .options()
        .forEach(
            (option, value) -> {
              if (!ICEBERG_OPTIONS.contains(option)
                  && !(option.equals("format") && value.equalsIgnoreCase("iceberg"))) {
                throw new LinealException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Option %s does not apply to the Iceberg table %s; its options are %s"
                        .formatted(option, name, ICEBERG_OPTIONS));
              }
            });
    return definition.options();
  }
}
