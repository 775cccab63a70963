package io.lineal.table.catalog.directory;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.PropertyChange;
import io.lineal.core.table.Volume;
import io.lineal.storage.ConditionalWrites;
import io.lineal.storage.RestoreMarkers;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.file.VolumeGuard;
import io.lineal.table.catalog.CatalogCapability;
import io.lineal.table.catalog.CatalogClient;
import io.lineal.table.catalog.CatalogNames;
import io.lineal.table.catalog.ChangeContext;
import io.lineal.table.catalog.CounterMarks;
import io.lineal.table.catalog.IcebergViews;
import io.lineal.table.catalog.PendingCreations;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.location.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.view.ViewMetadata;
import org.apache.iceberg.view.ViewMetadataParser;
import org.jspecify.annotations.Nullable;

/**
 * A warehouse directory with the layout of Iceberg's hadoop catalog, in which a namespace is a
 * directory. That catalog has no views or namespace properties, so they are files in that
 * directory, which it ignores: {@code _view-NAME.vN.json} and {@code _namespace.vN.json}.
 */
public final class DirectoryCatalogClient implements CatalogClient {
  private static final Pattern HIDDEN_NAME =
      Pattern.compile("[._].*|" + JobLayout.JOB_DIRECTORY_PREFIX + JobLayout.GENERATED_JOB_ID);
  private static final String VIEW_PREFIX = "_view-";
  private static final Pattern FIRST_VIEW_VERSION =
      Pattern.compile(VIEW_PREFIX + "(.+)\\.v1\\.json");

  static final Set<CatalogCapability> CAPABILITIES =
      Set.of(
          CatalogCapability.VIEWS,
          CatalogCapability.IMPLICIT_NAMESPACES,
          CatalogCapability.COMPARE_AND_SWAP);

  private final Store store;
  private final String rootUri;
  private final DirectoryNames names;
  private final DefaultNamespace defaultNamespace = new DefaultNamespace(this::hasRelation);

  public DirectoryCatalogClient(Store store, String rootUri) {
    this.store = store;
    this.rootUri = rootUri;
    this.names = new DirectoryNames(store, rootUri);
  }

  @Override
  public boolean hasCapability(CatalogCapability capability) {
    return CAPABILITIES.contains(capability);
  }

  @Override
  public String getUri() {
    return rootUri;
  }

  @Override
  public CounterMarks openCounterMarks() {
    return new DirectoryCounterMarks(store, getUri());
  }

  @Override
  public List<String> getDefaultNamespace() {
    return List.of();
  }

  @Override
  public List<String> resolveNamespace(List<String> levels) {
    return names.resolveNamespace(levels);
  }

  @Override
  public TableDefinition defineTable(String name) {
    return names.defineTable(name);
  }

  @Override
  public boolean hasTable(String name) {
    return names.hasTable(name);
  }

  @Override
  public List<String> resolveAlias(List<String> parts) {
    return defaultNamespace.resolveAlias(parts);
  }

  @Override
  public @Nullable List<String> findNamespaceAlias(List<String> levels) {
    List<String> alias = DefaultNamespace.findNamespaceAlias(levels);
    return alias == null
        ? null
        : streamNamespaces(alias)
            .findFirst()
            .map(namespace -> List.of(namespace.levels()))
            .orElse(null);
  }

  @Override
  public @Nullable String findClashingTable(String name, String address, boolean includesPending) {
    return names.findClashingTable(name, address, includesPending);
  }

  @Override
  public Optional<String> findRecentTable(String name) {
    return Optional.of(Uris.resolveUri(rootUri, name.replace('.', '/')))
        .filter(uri -> RecentVersions.findVersion(uri) != null);
  }

  @Override
  public Optional<String> findListedTable(String name) {
    return names.findExistingTable(name);
  }

  /** The restored files are the table, so there is nothing to add. */
  @Override
  public void registerTable(TableIdentifier identifier, String metadataLocation) {}

  @Override
  public @Nullable Map<String, String> loadNamespace(Namespace namespace) {
    Map<String, String> properties = openProperties(locateDirectory(namespace)).readProperties();
    return properties == null
            && (namespace.isEmpty() || classifyDirectory(namespace) == EntryKind.NAMESPACE)
        ? Map.of()
        : properties;
  }

  @Override
  public boolean hasNamespaceChange(Namespace namespace, ChangeContext context) {
    return openProperties(locateDirectory(namespace)).hasChange(context);
  }

  @Override
  public List<String> listNamespaces(Namespace parent) {
    return listEntries(parent, EntryKind.NAMESPACE);
  }

  @Override
  public void createNamespace(
      Namespace namespace, Map<String, String> properties, ChangeContext context) {
    openProperties(locateDirectory(namespace))
        .updateProperties(
            context,
            existing -> {
              if (existing != null && !existing.entrySet().containsAll(properties.entrySet())) {
                throw createConflict("Another job has created the namespace " + namespace);
              }
              return Objects.requireNonNullElse(existing, properties);
            });
  }

  @Override
  public void updateNamespace(
      Namespace namespace, PropertyChange properties, boolean mustExist, ChangeContext context) {
    openProperties(locateDirectory(namespace))
        .updateProperties(
            context,
            existing -> {
              if (existing == null && mustExist && loadNamespace(namespace) == null) {
                throw createConflict("Another job has dropped the namespace " + namespace);
              }
              return properties.applyTo(Objects.requireNonNullElse(existing, Map.of()));
            });
  }

  @Override
  public void dropNamespace(Namespace namespace, ChangeContext context) {
    if (hasEntries(namespace)) {
      throw createConflict("The namespace %s is not empty".formatted(namespace));
    }
    openProperties(locateDirectory(namespace)).updateProperties(context, _ -> null);
    store.deleteEmptyDirectories(locateDirectory(namespace));
  }

  @Override
  public List<String> listTables(Namespace namespace) {
    return listEntries(namespace, EntryKind.TABLE);
  }

  @Override
  public DirectoryTable openTable(TableIdentifier identifier) {
    return new DirectoryTable(
        store,
        locateDirectory(CatalogNames.appendLevel(identifier.namespace(), identifier.name())));
  }

  /** Like the hadoop catalog, deletes the table's files also without {@code purges}. */
  @Override
  public void removeTable(
      String address, @Nullable String uuid, boolean purges, ChangeContext context) {
    String parentUri = address.substring(0, address.lastIndexOf('/'));
    if (!parentUri.equals(rootUri)) {
      // A namespace that its first table has created outlasts its last table.
      openProperties(parentUri).createIfMissing(context);
    }
    DroppedTables.deleteDirectory(store, address);
  }

  /** A view or namespace changes by put-if-absent, which a remote store may ignore. */
  @Override
  public void guardNames(
      CatalogChange change, List<CatalogChange> laterChanges, String jobId, Runnable action) {
    if (Uris.isRemote(rootUri) && !(change instanceof CatalogChange.RemoveTable)) {
      ConditionalWrites.verifyPutIfAbsent(store, Uris.resolveUri(rootUri, "_lineal-probes"));
    }
    action.run();
  }

  @Override
  public List<String> listViews(Namespace namespace) {
    return listNamespace(namespace).objects().stream()
        .map(object -> FIRST_VIEW_VERSION.matcher(Uris.getFileName(object.uri())))
        .filter(Matcher::matches)
        .map(matcher -> matcher.group(1))
        .filter(name -> openView(TableIdentifier.of(namespace, name)).readVersion().text() != null)
        .toList();
  }

  @Override
  public @Nullable ViewMetadata loadView(TableIdentifier identifier) {
    return parseView(identifier, openView(identifier).readVersion().text());
  }

  @Override
  public String findAnnouncementRoot(ViewMetadata view) {
    return JobLayout.getViewAnnouncementRoot(rootUri, view.uuid());
  }

  @Override
  public Stream<ViewMetadata> streamViewHistory(TableIdentifier identifier) {
    return openView(identifier)
        .streamVersions()
        .flatMap(version -> Stream.ofNullable(parseView(identifier, version.text())));
  }

  @Override
  public void commitView(
      TableIdentifier identifier,
      @Nullable ViewMetadata base,
      ViewMetadata updated,
      ChangeContext context) {
    ViewMetadata located =
        ViewMetadata.buildFrom(updated).setLocation(openView(identifier).prefixUri()).build();
    replaceView(identifier, base, ViewMetadataParser.toJson(located), context);
  }

  @Override
  public boolean hasClashingRelation(TableIdentifier view) {
    List<String> alias = DefaultNamespace.findAlias(CatalogNames.listParts(view));
    // The listings of this instance may be older than the view.
    return hasTableOrCreation(view)
        || (alias != null
            && new DirectoryNames(store, rootUri)
                .listSpellings(alias.subList(0, alias.size() - 1)).stream()
                    .map(
                        levels ->
                            TableIdentifier.of(CatalogNames.createNamespace(levels), view.name()))
                    .anyMatch(
                        other ->
                            hasTableOrCreation(other) || hasView(other.namespace(), other.name())));
  }

  private boolean hasView(Namespace namespace, String name) {
    return listViews(namespace).stream().anyMatch(name::equalsIgnoreCase);
  }

  /** A creation's marker counts until its table exists, so the markers are read first. */
  private boolean hasTableOrCreation(TableIdentifier view) {
    return listChildNames(view.namespace()).stream()
        .filter(view.name()::equalsIgnoreCase)
        .map(name -> locateDirectory(CatalogNames.appendLevel(view.namespace(), name)))
        .anyMatch(
            uri ->
                PendingCreations.isPending(store, uri)
                    || VersionListing.listVersions(store, uri + "/metadata").hasTable());
  }

  @Override
  public void dropView(
      TableIdentifier identifier, CatalogChange.ViewVersion base, ChangeContext context) {
    ViewMetadata current = loadView(identifier);
    if (base.equals(IcebergViews.findVersion(current))) {
      replaceView(identifier, current, null, context);
    }
  }

  private void replaceView(
      TableIdentifier identifier,
      @Nullable ViewMetadata base,
      @Nullable String json,
      ChangeContext context) {
    openView(identifier)
        .updateText(
            context,
            text -> {
              if (!Objects.equals(
                  IcebergViews.findVersion(parseView(identifier, text)),
                  IcebergViews.findVersion(base))) {
                throw createConflict("Another job has changed the view " + identifier);
              }
              return json;
            });
  }

  /**
   * EMPTY is what remains of a dropped table or namespace, or of a table that was never committed.
   */
  private enum EntryKind {
    TABLE,
    NAMESPACE,
    EMPTY
  }

  private EntryKind classifyDirectory(Namespace path) {
    String uri = locateDirectory(path);
    Store.DirectoryListing listing = store.listDirectory(uri);
    List<String> childNames = listVisibleNames(listing.directoryUris().stream());
    if (!listVisibleNames(listing.objects().stream().map(Store.ObjectInfo::uri)).isEmpty()
        || childNames.stream().anyMatch(name -> name.contains("="))) {
      return EntryKind.TABLE;
    }
    if (childNames.contains("metadata")) {
      VersionListing metadata = VersionListing.listVersions(store, uri + "/metadata");
      if (metadata.hasTable()) {
        return EntryKind.TABLE;
      }
      if (metadata.lastDroppedVersion() > 0) {
        return EntryKind.EMPTY;
      }
    }
    if (listing.directoryUris().isEmpty()
        && listing.objects().stream()
            .allMatch(object -> Volume.isMarker(Uris.getFileName(object.uri())))) {
      // Spark's CREATE NAMESPACE makes an empty directory.
      String parentUri = uri.substring(0, uri.lastIndexOf('/'));
      return store.listDirectory(parentUri).directoryUris().contains(uri)
          ? EntryKind.NAMESPACE
          : EntryKind.EMPTY;
    }
    return openProperties(uri).readProperties() != null || hasEntries(path)
        ? EntryKind.NAMESPACE
        : EntryKind.EMPTY;
  }

  /** Sends no request of its own if the warehouse lacks the namespace of {@code parts}. */
  private boolean hasRelation(List<String> parts) {
    return streamNamespaces(parts.subList(0, parts.size() - 1))
        .anyMatch(
            namespace ->
                hasChildTable(namespace, parts.getLast()) || hasView(namespace, parts.getLast()));
  }

  private Stream<Namespace> streamNamespaces(List<String> levels) {
    return names.listSpellings(levels).stream()
        .map(CatalogNames::createNamespace)
        .filter(
            namespace ->
                namespace.isEmpty() || classifyDirectory(namespace) == EntryKind.NAMESPACE);
  }

  private boolean hasChildTable(Namespace parent, String name) {
    return listChildNames(parent).stream()
        .filter(name::equalsIgnoreCase)
        .anyMatch(
            child -> classifyDirectory(CatalogNames.appendLevel(parent, child)) == EntryKind.TABLE);
  }

  private boolean hasEntries(Namespace namespace) {
    return listChildNames(namespace).stream()
            .map(name -> CatalogNames.appendLevel(namespace, name))
            .anyMatch(
                child ->
                    new VolumeGuard(store).findMissingMount(formatUri(child)) != null
                        || classifyDirectory(child) != EntryKind.EMPTY)
        || !listViews(namespace).isEmpty();
  }

  private List<String> listEntries(Namespace parent, EntryKind kind) {
    return listChildNames(parent).stream()
        .filter(name -> classifyDirectory(CatalogNames.appendLevel(parent, name)) == kind)
        .toList();
  }

  private List<String> listChildNames(Namespace parent) {
    return listVisibleNames(listNamespace(parent).directoryUris().stream());
  }

  private static List<String> listVisibleNames(Stream<String> uris) {
    return uris.filter(uri -> !Uris.isDirectoryMarker(uri))
        .map(Uris::getFileName)
        .filter(name -> !HIDDEN_NAME.matcher(name).matches())
        .toList();
  }

  private NamespaceFile openProperties(String namespaceUri) {
    return new NamespaceFile(store, namespaceUri);
  }

  private VersionedObject openView(TableIdentifier identifier) {
    return new VersionedObject(
        store,
        Uris.resolveUri(
            locateDirectory(identifier.namespace()),
            VIEW_PREFIX + CatalogNames.checkName(identifier.name())));
  }

  private static @Nullable ViewMetadata parseView(
      TableIdentifier identifier, @Nullable String json) {
    return json == null
        ? null
        : IcebergErrors.translateErrors(
            identifier.toString(), () -> ViewMetadataParser.fromJson(json));
  }

  private static LinealException createConflict(String message) {
    return new LinealException(ErrorCode.COMMIT_CONFLICT, message);
  }

  /** An empty mount point would look like a namespace without tables and views. */
  private String locateDirectory(Namespace namespace) {
    String uri = formatUri(namespace);
    VolumeGuard.checkProcessMounts(uri);
    return uri;
  }

  private String formatUri(Namespace namespace) {
    return Stream.of(namespace.levels())
        .map(CatalogNames::checkName)
        .reduce(rootUri, Uris::resolveUri);
  }

  private Store.DirectoryListing listNamespace(Namespace namespace) {
    return RestoreMarkers.checkListing(store.listDirectory(locateDirectory(namespace)));
  }
}
