package io.lineal.table.planning;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.DefinitionChange;
import io.lineal.core.table.Metastore;
import io.lineal.core.table.TableAlteration;
import io.lineal.core.table.TableBase;
import io.lineal.core.table.TableDescription;
import io.lineal.core.table.TableTarget;
import io.lineal.table.catalog.CatalogCapability;
import io.lineal.table.catalog.CatalogClient;
import io.lineal.table.catalog.CatalogNames;
import io.lineal.table.iceberg.TableChanges;
import io.lineal.table.iceberg.TableDescriber;
import io.lineal.table.location.TableLocations;
import io.lineal.table.scan.TableResolver;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** The warehouse's table names and definitions after a script's statements so far. */
final class PlannedTables implements Metastore.Tables {
  private final WarehouseCatalog catalog;
  private final TableResolver resolver;
  private final PlannedNames names;
  private final PlannedViews views;

  /** The ALTER target of each table that the commit group alters or drops. */
  private final Map<String, TableTarget> targetsByName =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /** The tables that the script creates, renames or drops. */
  private final Set<String> changedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  private final List<CatalogChange> changes = new ArrayList<>();

  PlannedTables(
      WarehouseCatalog catalog, TableResolver resolver, PlannedNames names, PlannedViews views) {
    this.catalog = catalog;
    this.resolver = resolver;
    this.names = names;
    this.views = views;
  }

  @Override
  public boolean isIcebergTable(String name) {
    return findDefinition(name) != null;
  }

  @Override
  public @Nullable TableDescription describeTable(String name) {
    TableMetadata table = findDefinition(name);
    return table == null ? null : TableDescriber.describeTable(name, table);
  }

  @Override
  public List<String> listTables(List<String> levels) {
    CatalogClient warehouse = resolver.findWarehouse();
    Set<String> tableNames =
        new TreeSet<>(
            warehouse == null
                ? List.of()
                : warehouse.listTables(CatalogNames.createNamespace(levels)));
    tableNames.removeIf(name -> names.isRenamed(PlannedNames.appendPart(levels, name)));
    Set<String> addedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (String name :
        Stream.concat(changedNames.stream(), resolver.getDeclaredNames().stream()).toList()) {
      String lastPart = names.qualifyName(name).getLast();
      if (!names.isInNamespace(name, levels)) {
        continue;
      }
      if (resolver.isDeclared(name) || isIcebergTable(name)) {
        addedNames.add(lastPart);
      } else {
        tableNames.removeIf(lastPart::equalsIgnoreCase);
      }
    }
    tableNames.forEach(addedNames::remove);
    tableNames.addAll(addedNames);
    return List.copyOf(tableNames);
  }

  @Override
  public void alterTable(String name, TableAlteration alteration) {
    addTarget(name).applyAlteration(name, alteration);
  }

  /** Gives the table a commit in this group, even if the group does not write it. */
  PlannedDefinition addTarget(String name) {
    targetsByName.computeIfAbsent(name, catalog::planAlteration);
    return getPinnedTable(name).planned;
  }

  /** Also finishes the drop of a job whose log was lost after its commit. */
  @Override
  public void dropTable(String name, boolean purges) {
    PinnedTables.PinnedTable table = catalog.findPinnedTable(name);
    if (table == null
        || table.planned.findWriteBase() == null
        || changes.stream().anyMatch(change -> isRemoval(change, name))) {
      return;
    }
    TableTarget target = targetsByName.computeIfAbsent(name, catalog::planAlteration);
    changedNames.add(name);
    if (!table.planned.applyDrop(name)) {
      changes.removeIf(change -> isRename(change, name));
      names.removeRenames(name);
    } else if (!resolver.isDeclared(name)) {
      boolean isRenamed = changes.stream().anyMatch(change -> isRename(change, name));
      String address =
          isRenamed
              ? resolver
                  .getWarehouse()
                  .openTable(CatalogNames.createIdentifier(names.qualifyName(name)))
                  .getAddress()
              : target.getAddress();
      changes.add(new CatalogChange.RemoveTable(name, address, purges));
    }
  }

  @Override
  public void renameTable(String name, List<String> levels, String newName) {
    catalog.checkWritable("table " + name);
    if (resolver.isDeclared(name)
        || !resolver.getWarehouse().hasCapability(CatalogCapability.RENAME_TABLES)) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "RENAME TO needs a table of a warehouse that can rename tables, such as a REST catalog; as in Iceberg's hadoop catalog, the name of %s is its location"
              .formatted(name));
    }
    List<String> destination =
        PlannedNames.appendPart(
            resolver.getWarehouse().resolveNamespace(levels),
            CatalogNames.checkName(newName).toLowerCase(Locale.ROOT));
    if (isIcebergTable(names.resolveName(destination, null)) || views.hasView(destination)) {
      throw new LinealException(
          ErrorCode.SQL_INVALID,
          "A table or view with the name %s exists".formatted(String.join(".", destination)));
    }
    List<String> source =
        CatalogNames.listParts(
            new CatalogNames(resolver.getWarehouse()).findTable(names.qualifyName(name)));
    TableBase base = getPinnedTable(name).describeBase();
    changes.add(
        new CatalogChange.RenameTable(
            name,
            base == null ? null : base.uuid(),
            source,
            destination,
            base == null ? null : base.removeReads()));
    changedNames.add(name);
    names.addRename(name, destination);
  }

  /** The rename repeats the check. It is the only one for a table that Lineal cannot write. */
  @Override
  public void validateReads(String name) {
    if (isWritable(getPinnedTable(name))) {
      addTarget(name).validateReads();
    }
    TableBase base = getPinnedTable(name).describeBase();
    changes.replaceAll(
        change ->
            change instanceof CatalogChange.RenameTable rename && isRename(rename, name)
                ? rename.withBase(base)
                : change);
  }

  @Override
  public void addRenameTarget(String name) {
    PinnedTables.PinnedTable table = getPinnedTable(name);
    if (isWritable(table)
        && !table.planned.isDropped()
        && catalog.getPinnedTables().stream()
            .anyMatch(
                other ->
                    !other.equals(table) && other.metadata != null && !other.readNames.isEmpty())) {
      addTarget(name).markRenamed();
    }
  }

  private static boolean isWritable(PinnedTables.PinnedTable table) {
    return table.metadata != null
        && table.metadata.formatVersion() == TableChanges.FORMAT_VERSION
        && TableLocations.isSupported(table.metadata.location());
  }

  @Override
  public List<TableTarget> finishGroup() {
    List<TableTarget> targets = new ArrayList<>();
    for (PinnedTables.PinnedTable table : catalog.getWrittenTables()) {
      // Rows that arrive after the script has copied a table must not be dropped with it.
      boolean readByJob =
          table.planned.validatesReads()
              || (table.planned.isDropped() && !table.readNames.isEmpty());
      DefinitionChange change = table.planned.finishGroup();
      if (change != null) {
        TableTarget target = Objects.requireNonNull(targetsByName.get(table.writtenName));
        if (table.planned.isDropped() && resolver.isDeclared(target.name())) {
          throw new LinealException(
              ErrorCode.SQL_UNSUPPORTED,
              "Table %s is defined by --table, so DROP TABLE must be followed by its creation; name it in its --warehouse to remove it"
                  .formatted(target.name()));
        }
        TableTarget changed = target.withChange(change).withMode(target.mode(), readByJob);
        List<String> resetBranches = change.listResetBranches();
        table.readRefNames.addAll(resetBranches);
        targets.add(
            readByJob || !resetBranches.isEmpty()
                ? changed.withBase(table.describeBase())
                : changed);
      }
    }
    return targets;
  }

  /** Notes a write that creates the table, or keeps one that the commit group has dropped. */
  void addCreation(String name) {
    changedNames.add(name);
    changes.removeIf(change -> isRemoval(change, name));
  }

  /** Returns the removals and renames in the script's order. */
  List<CatalogChange> listChanges() {
    checkRenames();
    return changes;
  }

  /** All commits precede the renames, so a table that a later statement creates can block one. */
  private void checkRenames() {
    Map<String, String> keysByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    changedNames.stream()
        .filter(
            name ->
                getPinnedTable(name).planned.findWriteBase() != null && !resolver.isDeclared(name))
        .forEach(
            name -> keysByName.put(name, CatalogNames.createKey(names.getFirstIdentifier(name))));
    for (CatalogChange change : changes) {
      if (change instanceof CatalogChange.RemoveTable removal) {
        keysByName.remove(removal.name());
      } else if (change instanceof CatalogChange.RenameTable rename) {
        String key = CatalogNames.createKey(rename.destination());
        if (keysByName.containsValue(key)) {
          throw new LinealException(
              ErrorCode.SQL_UNSUPPORTED,
              "%s follows the job's commits, after which another table of the script has that name; use two jobs"
                  .formatted(rename.describeChange()));
        }
        keysByName.put(rename.name(), key);
      }
    }
  }

  private static boolean isRename(CatalogChange change, String name) {
    return change instanceof CatalogChange.RenameTable rename
        && rename.name().equalsIgnoreCase(name);
  }

  private static boolean isRemoval(CatalogChange change, String name) {
    return change instanceof CatalogChange.RemoveTable removal
        && removal.name().equalsIgnoreCase(name);
  }

  private @Nullable TableMetadata findDefinition(String name) {
    PinnedTables.PinnedTable table = catalog.findPinnedTable(name);
    return table == null ? null : table.planned.findDefinition();
  }

  private PinnedTables.PinnedTable getPinnedTable(String name) {
    return Objects.requireNonNull(catalog.findPinnedTable(name));
  }
}
