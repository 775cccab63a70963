package io.lineal.table.planning;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.settings.SqlSettings;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.Metastore;
import io.lineal.core.table.PropertyChange;
import io.lineal.table.catalog.CatalogCapability;
import io.lineal.table.catalog.CatalogNames;
import io.lineal.table.scan.TableResolver;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The warehouse's namespaces after a script's statements so far. */
final class PlannedNamespaces implements Metastore.Namespaces {
  /** The properties in the catalog and after the script; null if the namespace is missing. */
  private record Entry(
      List<String> levels,
      @Nullable Map<String, String> stored,
      @Nullable Map<String, String> planned) {}

  private final TableResolver resolver;
  private final Consumer<String> writeCheck;

  /** By key, so a parent precedes its children. */
  private final TreeMap<String, Entry> entries = new TreeMap<>();

  /** The missing namespaces that the directory of a new member creates. */
  private final Set<String> implicitKeys = new HashSet<>();

  private boolean needsEarlyCreation;
  private final Set<String> earlyKeys = new HashSet<>();

  /** {@code writeCheck} throws if the job may not change the object that it is given. */
  PlannedNamespaces(TableResolver resolver, Consumer<String> writeCheck) {
    this.resolver = resolver;
    this.writeCheck = writeCheck;
  }

  @Override
  public @Nullable Map<String, String> findProperties(List<String> levels) {
    return levels.isEmpty() ? Map.of() : getEntry(levels).planned();
  }

  @Override
  public List<String> listNamespaces(List<String> levels) {
    Set<String> names =
        new TreeSet<>(resolver.getWarehouse().listNamespaces(CatalogNames.createNamespace(levels)));
    for (Entry entry : entries.values()) {
      if (PlannedNames.isChild(entry.levels(), levels)) {
        var _ =
            entry.planned() == null
                ? names.remove(entry.levels().getLast())
                : names.add(entry.levels().getLast());
      }
    }
    return List.copyOf(names);
  }

  @Override
  public void createNamespace(List<String> levels, Map<String, String> properties) {
    if (levels.size() > 1 && findProperties(levels.subList(0, 1)) == null) {
      throw createUnknownPrefixException(levels);
    }
    addMember(levels);
    setProperties(levels, properties);
  }

  @Override
  public void updateNamespace(List<String> levels, PropertyChange properties) {
    setProperties(levels, properties.applyTo(Objects.requireNonNull(findProperties(levels))));
  }

  @Override
  public void dropNamespace(List<String> levels) {
    setProperties(levels, null);
  }

  /**
   * Checks that the namespace of a new table, view or namespace exists, or can be created with it.
   * A first part that is no namespace may be a catalog, whose table the statement would miss.
   */
  void addMember(List<String> identifier) {
    List<String> levels = identifier.subList(0, identifier.size() - 1);
    if (findProperties(levels) != null) {
      return;
    }
    if (!isImplicit() || (levels.size() > 1 && findProperties(levels.subList(0, 1)) == null)) {
      throw createUnknownPrefixException(identifier);
    }
    addMember(levels);
    if (getEntry(levels).stored() == null) {
      implicitKeys.add(CatalogNames.createKey(levels));
    }
    entries.put(
        CatalogNames.createKey(levels),
        new Entry(
            levels, Objects.requireNonNullElse(getEntry(levels).stored(), Map.of()), Map.of()));
  }

  /**
   * Returns whether the catalog can locate a new table in the namespace. If not, the job must be
   * planned again after {@link #listEarlyCreations}.
   */
  boolean canLocateTable(List<String> levels) {
    Entry entry = entries.get(CatalogNames.createKey(levels));
    boolean isMissing =
        entry != null
            && entry.stored() == null
            && !isImplicit()
            && !earlyKeys.contains(CatalogNames.createKey(levels));
    needsEarlyCreation |= isMissing;
    return !isMissing;
  }

  List<CatalogChange.CreateNamespace> listEarlyCreations() {
    return !needsEarlyCreation
        ? List.of()
        : entries.values().stream()
            .filter(entry -> entry.stored() == null && entry.planned() != null)
            .map(
                entry ->
                    new CatalogChange.CreateNamespace(
                        entry.levels(), Objects.requireNonNull(entry.planned())))
            .toList();
  }

  /** Lets the script's statements find missing what its first planning has created. */
  void addEarlyCreation(CatalogChange.CreateNamespace creation) {
    entries.put(
        CatalogNames.createKey(creation.levels()), new Entry(creation.levels(), null, null));
    earlyKeys.add(CatalogNames.createKey(creation.levels()));
  }

  /** Returns the creations and updates, parents first. */
  List<CatalogChange> listUpdates() {
    List<CatalogChange> changes = new ArrayList<>();
    for (Entry entry : entries.values()) {
      Map<String, String> stored = entry.stored();
      Map<String, String> planned = entry.planned();
      if (planned != null && stored == null) {
        changes.add(new CatalogChange.CreateNamespace(entry.levels(), planned));
      } else if (planned != null && stored != null && !planned.equals(stored)) {
        changes.add(
            new CatalogChange.UpdateNamespace(
                entry.levels(),
                PropertyChange.compareProperties(stored, planned),
                !implicitKeys.contains(CatalogNames.createKey(entry.levels()))));
      }
    }
    return changes;
  }

  /** Returns the drops, children first. */
  List<CatalogChange> listDrops() {
    return entries.descendingMap().values().stream()
        .filter(
            entry ->
                entry.planned() == null
                    && (entry.stored() != null
                        || earlyKeys.contains(CatalogNames.createKey(entry.levels()))))
        .<CatalogChange>map(entry -> new CatalogChange.DropNamespace(entry.levels()))
        .toList();
  }

  static LinealException createUnknownPrefixException(List<String> identifier) {
    return new LinealException(
        ErrorCode.TABLE_NOT_FOUND,
        "The namespace of %s does not exist. If %s is the catalog, pass --set %s=%2$s; otherwise create each level with CREATE NAMESPACE"
            .formatted(
                String.join(".", identifier),
                identifier.getFirst(),
                SqlSettings.CATALOG_NAME.name()));
  }

  private boolean isImplicit() {
    return resolver.getWarehouse().hasCapability(CatalogCapability.IMPLICIT_NAMESPACES);
  }

  private void setProperties(List<String> levels, @Nullable Map<String, String> properties) {
    writeCheck.accept("namespace " + String.join(".", levels));
    entries.put(
        CatalogNames.createKey(levels), new Entry(levels, getEntry(levels).stored(), properties));
  }

  private Entry getEntry(List<String> levels) {
    return entries.computeIfAbsent(
        CatalogNames.createKey(levels),
        _ -> {
          Map<String, String> stored =
              resolver.getWarehouse().loadNamespace(CatalogNames.createNamespace(levels));
          return new Entry(levels, stored, stored);
        });
  }
}
