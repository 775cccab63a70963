package io.lineal.table;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.Metastore;
import io.lineal.core.table.ViewDefinition;
import io.lineal.table.catalog.CatalogClient;
import io.lineal.table.catalog.CatalogNames;
import io.lineal.table.catalog.IcebergViews;
import io.lineal.table.iceberg.IcebergColumns;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.view.ViewMetadata;
import org.jspecify.annotations.Nullable;

/** The warehouse's views after a script's statements so far. Each is pinned on first use. */
final class PlannedViews implements Metastore.Views {
  /** {@code planned} counts only if {@code isChanged}; null then means dropped. */
  private record Entry(
      List<String> identifier,
      @Nullable ViewMetadata stored,
      boolean isChanged,
      @Nullable ViewDefinition planned) {
    boolean exists() {
      return isChanged ? planned != null : stored != null;
    }
  }

  private final TableResolver resolver;
  private final PlannedNames names;
  private final PlannedNamespaces namespaces;
  private final Consumer<String> writeCheck;
  private final Map<String, Entry> entriesByKey = new TreeMap<>();

  PlannedViews(
      TableResolver resolver,
      PlannedNames names,
      PlannedNamespaces namespaces,
      Consumer<String> writeCheck) {
    this.resolver = resolver;
    this.names = names;
    this.namespaces = namespaces;
    this.writeCheck = writeCheck;
  }

  @Override
  public @Nullable ViewDefinition findView(String name) {
    if (!names.isInWarehouse(name)) {
      return null;
    }
    Entry entry = getEntry(names.qualifyName(name));
    return entry.isChanged() || entry.stored() == null
        ? entry.planned()
        : IcebergViews.readDefinition(name, entry.stored());
  }

  @Override
  public List<String> listViews(List<String> levels) {
    Warehouse warehouse = resolver.findWarehouse();
    Set<String> viewNames =
        new TreeSet<>(
            warehouse == null
                ? List.of()
                : warehouse.getClient().listViews(CatalogNames.createNamespace(levels)));
    for (Entry entry : entriesByKey.values()) {
      if (PlannedNames.isChild(entry.identifier(), levels)) {
        var _ =
            entry.exists()
                ? viewNames.add(entry.identifier().getLast())
                : viewNames.remove(entry.identifier().getLast());
      }
    }
    return List.copyOf(viewNames);
  }

  @Override
  public void setView(String name, @Nullable ViewDefinition definition) {
    writeCheck.accept("view " + name);
    PlannedNames.checkNotRenamed(name);
    names.qualifyName(name).forEach(CatalogNames::checkName);
    Entry entry = getEntry(names.qualifyName(name));
    if (definition != null) {
      namespaces.addMember(entry.identifier());
      // Refuses the types that Iceberg lacks.
      var _ = IcebergColumns.createSchema(definition.columns());
    }
    entriesByKey.put(
        CatalogNames.createKey(entry.identifier()),
        new Entry(entry.identifier(), entry.stored(), true, definition));
  }

  boolean hasView(List<String> identifier) {
    return getEntry(identifier).exists();
  }

  /** Throws if a view would have the name of a new table at that table's commit. */
  void checkNewTable(String name) {
    boolean hasUniqueNames =
        resolver.getWarehouse().getClient().hasCapability(CatalogClient.Capability.UNIQUE_NAMES);
    List<String> identifier = names.qualifyName(name);
    Entry entry =
        hasUniqueNames
            ? entriesByKey.get(CatalogNames.createKey(identifier))
            : getEntry(identifier);
    if (entry != null && entry.exists()) {
      throw new LinealException(
          ErrorCode.SQL_INVALID, "'%s' is a view, not a table".formatted(name));
    }
    if (entry != null && entry.stored() != null && hasUniqueNames) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "A job drops the view %s after its commits, so it cannot create a table of that name; use two jobs"
              .formatted(name));
    }
  }

  List<CatalogChange> listDrops() {
    return entriesByKey.values().stream()
        .filter(entry -> entry.stored() != null && !entry.exists())
        .<CatalogChange>map(
            entry ->
                new CatalogChange.DropView(
                    entry.identifier(),
                    Objects.requireNonNull(IcebergViews.findVersion(entry.stored()))))
        .toList();
  }

  List<CatalogChange> listUpdates() {
    return entriesByKey.values().stream()
        .filter(entry -> entry.planned() != null)
        .<CatalogChange>map(
            entry ->
                new CatalogChange.SetView(
                    entry.identifier(),
                    IcebergViews.findVersion(entry.stored()),
                    Objects.requireNonNull(entry.planned())))
        .toList();
  }

  private Entry getEntry(List<String> parts) {
    return entriesByKey.computeIfAbsent(CatalogNames.createKey(parts), _ -> loadEntry(parts));
  }

  private Entry loadEntry(List<String> parts) {
    Warehouse warehouse = resolver.getWarehouse();
    Namespace namespace =
        CatalogNames.createNamespace(
            warehouse.resolveNamespace(parts.subList(0, parts.size() - 1)));
    TableIdentifier identifier =
        new CatalogNames(warehouse.getClient()).findView(namespace, parts.getLast());
    return new Entry(
        CatalogNames.listParts(identifier),
        warehouse.getClient().loadView(identifier),
        false,
        null);
  }
}
