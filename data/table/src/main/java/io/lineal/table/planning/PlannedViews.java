package io.lineal.table.planning;

import com.google.common.collect.Maps;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.Metastore;
import io.lineal.core.table.ViewAccess;
import io.lineal.core.table.ViewDefinition;
import io.lineal.core.table.ViewRead;
import io.lineal.core.table.ViewWrite;
import io.lineal.table.catalog.CatalogCapability;
import io.lineal.table.catalog.CatalogClient;
import io.lineal.table.catalog.CatalogNames;
import io.lineal.table.catalog.IcebergViews;
import io.lineal.table.iceberg.IcebergColumns;
import io.lineal.table.scan.TableResolver;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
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

  private @Nullable InputVersions pinnedVersions;
  private final Set<String> requiredKeys = new HashSet<>();
  private final Set<ViewRead> reads = new LinkedHashSet<>();
  private final Map<TableIdentifier, ViewMetadata> readVersions = new HashMap<>();

  /** The original name of each renamed view. */
  private final Map<String, String> sourceKeysByKey = new TreeMap<>();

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
  public void recordRead(String name) {
    Entry entry = getEntry(names.qualifyName(name));
    CatalogChange.ViewVersion version = IcebergViews.findVersion(entry.stored());
    if (version != null && !entry.isChanged()) {
      readVersions.put(
          CatalogNames.createIdentifier(entry.identifier()),
          Objects.requireNonNull(entry.stored()));
      reads.add(
          new ViewRead(
              version,
              Objects.requireNonNull(findView(name)).digestQuery(),
              findAnnouncementRoot(entry)));
    }
  }

  void restoreVersions(InputVersions versions) {
    pinnedVersions = versions;
  }

  PinnedViews describePinnedViews() {
    return new PinnedViews(
        Map.copyOf(readVersions), name -> resolver.getWarehouse().loadView(name));
  }

  @Override
  public ViewAccess describeAccess() {
    List<ViewWrite> writes = new ArrayList<>();
    for (Entry entry : entriesByKey.values()) {
      CatalogChange.ViewVersion base = IcebergViews.findVersion(entry.stored());
      if (base != null && entry.isChanged()) {
        writes.add(
            new ViewWrite(
                String.join(".", entry.identifier()),
                base,
                entry.planned() == null ? null : entry.planned().digestQuery(),
                findAnnouncementRoot(entry),
                null));
      }
    }
    return new ViewAccess(List.copyOf(reads), List.copyOf(writes));
  }

  private @Nullable String findAnnouncementRoot(Entry entry) {
    return resolver.getWarehouse().findAnnouncementRoot(Objects.requireNonNull(entry.stored()));
  }

  @Override
  public boolean isView(String name) {
    return names.isInWarehouse(name) && getEntry(names.qualifyName(name)).exists();
  }

  @Override
  public List<String> listViews(List<String> levels) {
    CatalogClient warehouse = resolver.findWarehouse();
    Set<String> viewNames =
        new TreeSet<>(
            warehouse == null
                ? List.of()
                : warehouse.listViews(CatalogNames.createNamespace(levels)));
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
      if (!resolver.getWarehouse().hasCapability(CatalogCapability.VIEWS)) {
        throw new LinealException(
            ErrorCode.SQL_UNSUPPORTED,
            "Cannot create view %s: the catalog cannot store views; use a temporary view"
                .formatted(name));
      }
      namespaces.addMember(entry.identifier());
      // Refuses the types that Iceberg lacks.
      var _ = IcebergColumns.createSchema(definition.columns());
      if (entry.stored() != null) {
        IcebergViews.checkKeepsDialects(name, entry.stored(), definition);
      }
    }
    entriesByKey.put(
        CatalogNames.createKey(entry.identifier()),
        new Entry(entry.identifier(), entry.stored(), true, definition));
  }

  @Override
  public void requireView(String name) {
    Entry entry = getEntry(names.qualifyName(name));
    if (!entry.isChanged()) {
      requiredKeys.add(CatalogNames.createKey(entry.identifier()));
    }
  }

  @Override
  public void renameView(String name, String newName) {
    requireView(name);
    setView(newName, Objects.requireNonNull(findView(name)));
    setView(name, null);
    String key = CatalogNames.createKey(names.qualifyName(name));
    sourceKeysByKey.put(
        CatalogNames.createKey(names.qualifyName(newName)),
        Objects.requireNonNullElse(sourceKeysByKey.remove(key), key));
  }

  /** Returns whether a view has the name to which a table is to be renamed. */
  boolean hasView(List<String> identifier) {
    return readIfRouted(
        identifier.subList(0, identifier.size() - 1), () -> getEntry(identifier).exists(), false);
  }

  @Override
  public List<String> listViewsToDrop(List<String> levels) {
    return readIfRouted(levels, () -> listViews(levels), List.of());
  }

  private <T> T readIfRouted(List<String> levels, Supplier<T> reader, T fallback) {
    return resolver
        .getWarehouse()
        .readViewsIfRouted(CatalogNames.createNamespace(levels), reader, fallback);
  }

  /** Throws if a view would have the name of a new table at that table's commit. */
  void checkNewTable(String name) {
    boolean hasUniqueNames = resolver.getWarehouse().hasCapability(CatalogCapability.UNIQUE_NAMES);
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

  /**
   * Returns the changes of views around {@code tableChanges}. A view and a table can take each
   * other's names, so views are dropped before those, and set after them. But a renamed view is
   * dropped or replaced only after its copy exists, unless both of its names are those of tables.
   */
  List<CatalogChange> surroundChanges(List<CatalogChange> tableChanges) {
    List<Entry> dropped =
        entriesByKey.values().stream()
            .filter(entry -> entry.stored() != null && !entry.exists())
            .toList();
    List<Entry> updated =
        entriesByKey.values().stream()
            .filter(entry -> entry.planned() != null)
            .sorted(Comparator.comparingInt(this::countDisplacedViews))
            .toList();
    Set<String> takenKeys = new HashSet<>();
    Set<String> freedKeys = new HashSet<>();
    for (CatalogChange change : tableChanges) {
      if (change instanceof CatalogChange.RenameTable rename) {

        takenKeys.add(CatalogNames.createKey(rename.destination()));
      } else if (change instanceof CatalogChange.RemoveTable removal) {
        freedKeys.add(CatalogNames.createKey(names.qualifyName(removal.name())));
      }
    }
    Predicate<Entry> isTaken =
        entry -> takenKeys.contains(CatalogNames.createKey(entry.identifier()));
    Predicate<Entry> isDroppedLast =
        isTaken.negate().and(source -> updated.stream().anyMatch(copy -> isCopy(copy, source)));
    Predicate<Entry> isSetFirst =
        copy ->
            !freedKeys.contains(CatalogNames.createKey(copy.identifier()))
                && dropped.stream().filter(isTaken).anyMatch(source -> isCopy(copy, source));
    List<CatalogChange.SetView> backups = listBackups(updated);
    return Stream.<Stream<? extends CatalogChange>>of(
            backups.stream(),
            updated.stream().filter(isSetFirst).map(this::createChange),
            dropped.stream().filter(isDroppedLast.negate()).map(this::createChange),
            tableChanges.stream(),
            updated.stream().filter(isSetFirst.negate()).map(this::createChange),
            dropped.stream().filter(isDroppedLast).map(this::createChange),
            backups.stream()
                .map(backup -> new CatalogChange.DropView(backup.identifier(), null, false)))
        .<CatalogChange>flatMap(changes -> changes)
        .toList();
  }

  /**
   * A swap of v and w replaces v before w has its definition. If the catalog then refuses the
   * replacement of w, that definition remains as {@code v_before_swap}.
   */
  private List<CatalogChange.SetView> listBackups(List<Entry> updated) {
    List<CatalogChange.SetView> backups = new ArrayList<>();
    for (int index = 0; index < updated.size(); index++) {
      Entry source = updated.get(index);
      if (source.stored() != null
          && updated.stream().skip(index + 1).anyMatch(copy -> isCopy(copy, source))) {
        backups.add(
            new CatalogChange.SetView(
                chooseBackupName(source.identifier()),
                null,
                IcebergViews.readDefinition(source.identifier().getLast(), source.stored()),
                false));
      }
    }
    return backups;
  }

  /** An earlier swap may have left its backup. */
  private List<String> chooseBackupName(List<String> identifier) {
    List<String> name =
        PlannedNames.appendPart(
            identifier.subList(0, identifier.size() - 1), identifier.getLast() + "_before_swap");
    Entry entry = getEntry(name);
    return entry.stored() == null && !entry.exists() ? name : chooseBackupName(name);
  }

  /** Returns 2 for {@code a} after the renames b to c and a to b. A cycle has no safe order. */
  private int countDisplacedViews(Entry entry) {
    Set<String> visitedKeys = new HashSet<>();
    Set<String> keys = Set.of(CatalogNames.createKey(entry.identifier()));
    while (visitedKeys.addAll(keys)) {
      keys = Set.copyOf(Maps.filterValues(sourceKeysByKey, keys::contains).keySet());
    }
    return visitedKeys.size() - 1;
  }

  private boolean isCopy(Entry copy, Entry source) {
    return CatalogNames.createKey(source.identifier())
        .equals(sourceKeysByKey.get(CatalogNames.createKey(copy.identifier())));
  }

  private CatalogChange createChange(Entry entry) {
    CatalogChange.ViewVersion base = IcebergViews.findVersion(entry.stored());
    return entry.planned() == null
        ? new CatalogChange.DropView(
            entry.identifier(),
            Objects.requireNonNull(base),
            requiredKeys.contains(CatalogNames.createKey(entry.identifier())))
        : new CatalogChange.SetView(
            entry.identifier(),
            base,
            entry.planned(),
            !sourceKeysByKey.containsKey(CatalogNames.createKey(entry.identifier())));
  }

  private Entry getEntry(List<String> parts) {
    return entriesByKey.computeIfAbsent(CatalogNames.createKey(parts), _ -> loadEntry(parts));
  }

  private Entry loadEntry(List<String> parts) {
    CatalogClient warehouse = resolver.getWarehouse();
    Namespace namespace =
        CatalogNames.createNamespace(
            warehouse.resolveNamespace(parts.subList(0, parts.size() - 1)));
    TableIdentifier identifier = new CatalogNames(warehouse).findView(namespace, parts.getLast());
    ViewMetadata pinned = pinnedVersions == null ? null : pinnedVersions.findView(identifier);
    return new Entry(
        CatalogNames.listParts(identifier),
        pinned != null ? pinned : warehouse.loadView(identifier),
        false,
        null);
  }
}
