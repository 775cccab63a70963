package io.lineal.table.catalog.rest;

import com.google.common.base.Suppliers;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.PropertyChange;
import io.lineal.storage.StoreCapability;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogCapability;
import io.lineal.table.catalog.CatalogNames;
import io.lineal.table.catalog.ChangeContext;
import io.lineal.table.catalog.CounterMarks;
import io.lineal.table.catalog.IcebergViews;
import io.lineal.table.catalog.ServiceCatalogClient;
import io.lineal.table.catalog.ViewOrigin;
import io.lineal.table.catalog.rest.RestClient.Meaning;
import io.lineal.table.catalog.rest.RestClient.Response;
import io.lineal.table.iceberg.DefinitionChanges;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.location.TableDefinition;
import io.lineal.transaction.CreationAttempts;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.Endpoint;
import org.apache.iceberg.rest.responses.LoadViewResponseParser;
import org.apache.iceberg.view.ViewMetadata;
import org.jspecify.annotations.Nullable;

/** An Iceberg REST catalog. */
public final class RestCatalogClient extends ServiceCatalogClient {
  static final Set<CatalogCapability> CAPABILITIES =
      Set.of(
          CatalogCapability.RENAME_TABLES,
          CatalogCapability.VIEWS,
          CatalogCapability.UNIQUE_NAMES,
          CatalogCapability.MULTI_TABLE_COMMIT);

  /** Fetched on first use, so a job that names no table of the catalog sends it no request. */
  private final Supplier<RestConfig> config;

  public RestCatalogClient(String uri) {
    super(uri);
    config = Suppliers.memoize(() -> RestConfig.fetchConfig(TableDefinition.parseDefinition(uri)));
  }

  @Override
  public boolean hasCapability(CatalogCapability capability) {
    return CAPABILITIES.contains(capability);
  }

  @Override
  public CounterMarks openCounterMarks() {
    return new RestCounterMarks(
        formatUrl(Namespace.of(getDefaultNamespace().toArray(String[]::new))));
  }

  @Override
  public @Nullable Map<String, String> loadNamespace(Namespace namespace) {
    if (namespace.isEmpty()) {
      return Map.of();
    }
    Response response = RestClient.fetchResource(formatUrl(namespace));
    if (response.isCatalogError(404)) {
      return null;
    }
    Map<String, String> properties = new TreeMap<>();
    RestPages.parsePage(response)
        .path("properties")
        .properties()
        .forEach(entry -> properties.put(entry.getKey(), entry.getValue().asText()));
    properties
        .keySet()
        .removeIf(
            key ->
                key.startsWith(NameTombstones.PROPERTY_PREFIX)
                    || key.startsWith(RestCounterMarks.PROPERTY_PREFIX));
    return properties;
  }

  @Override
  public List<String> listNamespaces(Namespace parent) {
    String query = parent.isEmpty() ? "" : "?parent=" + encodeNamespace(parent);
    return config
        .get()
        .listEntries(
            config.get().prefixUrl() + "namespaces" + query,
            "namespaces",
            Endpoint.V1_LIST_NAMESPACES)
        .stream()
        .map(levels -> levels.path(levels.size() - 1).asText())
        .toList();
  }

  @Override
  public void createNamespace(
      Namespace namespace, Map<String, String> properties, ChangeContext context) {
    BooleanSupplier isMissing =
        () -> {
          Map<String, String> existing = loadNamespace(namespace);
          return existing == null || !existing.entrySet().containsAll(properties.entrySet());
        };
    Supplier<Response> request =
        () ->
            RestClient.postJson(
                config.get().prefixUrl() + "namespaces",
                Map.of("namespace", namespace.levels(), "properties", properties));
    new RequestRecords(context)
        .sendAtMostOnce(isMissing, request)
        .filter(response -> !response.isCatalogError(409) || isMissing.getAsBoolean())
        .ifPresent(RestCatalogClient::checkApplied);
  }

  @Override
  public void updateNamespace(
      Namespace namespace, PropertyChange properties, boolean mustExist, ChangeContext context) {
    new RequestRecords(context)
        .sendAtMostOnce(
            () -> {
              Map<String, String> existing = loadNamespace(namespace);
              return existing == null || !existing.equals(properties.applyTo(existing));
            },
            () ->
                RestClient.postJson(
                    formatUrl(namespace) + "/properties",
                    Map.of("updates", properties.updates(), "removals", properties.removals())))
        .ifPresent(RestCatalogClient::checkApplied);
  }

  @Override
  public void dropNamespace(Namespace namespace, ChangeContext context) {
    for (String name : listNames(namespace, "tables")) {
      if (isHidden(namespace, name)) {
        context.leadershipCheck().run();
        deleteResource(formatUrl(TableIdentifier.of(namespace, name), "tables"));
      }
    }
    for (String name :
        readViewsIfRouted(namespace, () -> listNames(namespace, "views"), List.<String>of())) {
      if (isHiddenView(namespace, name)) {
        context.leadershipCheck().run();
        deleteView(TableIdentifier.of(namespace, name));
      }
    }
    new RequestRecords(context)
        .sendAtMostOnce(
            () -> loadNamespace(namespace) != null,
            () -> RestClient.deleteResource(formatUrl(namespace)))
        .filter(response -> !response.isCatalogError(404))
        .ifPresent(RestCatalogClient::checkApplied);
  }

  @Override
  public List<String> listTables(Namespace namespace) {
    return listNames(namespace, "tables").stream()
        .filter(name -> !isHidden(namespace, name))
        .toList();
  }

  @Override
  public List<String> listTablesAndPlaceholders(Namespace namespace) {
    return listNames(namespace, "tables");
  }

  private boolean isHidden(Namespace namespace, String name) {
    return CreationAttempts.isTransitName(name)
        || (TransitName.matchesName(name)
            && Placeholders.isPlaceholder(
                openTable(TableIdentifier.of(namespace, name)).loadMetadata()));
  }

  /** A name with a job's id needs no request, and a namespace can have hundreds of those. */
  private boolean isHiddenView(Namespace namespace, String name) {
    return TransitName.hasJobId(name)
        || (TransitName.matchesName(name)
            && hasPlaceholderView(TableIdentifier.of(namespace, name)));
  }

  boolean hasPlaceholderView(TableIdentifier identifier) {
    ViewMetadata view = loadView(identifier);
    return view != null && view.properties().containsKey(Placeholders.PROPERTY);
  }

  @Override
  public RestTable openTable(TableIdentifier identifier) {
    return new RestTable(formatUrl(identifier, "tables"));
  }

  @Override
  public void removeTable(
      String address, @Nullable String uuid, boolean purges, ChangeContext context) {
    TableIdentifier source = parseAddress(address);
    if (isHidden(source.namespace(), source.name())) {
      // No later table has such a name.
      deleteResource(address);
      return;
    }
    Predicate<TableMetadata> isExpected =
        table -> DefinitionChanges.isDropped(table) && (uuid == null || uuid.equals(table.uuid()));
    checkNameIsUnreserved(source, isExpected, context);
    var _ =
        new TransitName(this, context, source)
            .moveTable(
                isExpected,
                name -> deleteResource(formatUrl(name, "tables") + "?purgeRequested=" + purges));
  }

  @Override
  public boolean renameTable(
      TableIdentifier source,
      Predicate<TableMetadata> isExpected,
      TableIdentifier destination,
      ChangeContext context) {

    checkNameIsUnreserved(source, isExpected, context);
    TransitName transit = new TransitName(this, context, source);
    transit.checkNotUndone(
        () -> Optional.ofNullable(openTable(source).loadMetadata()).filter(isExpected).isPresent());
    NameTombstones tombstones = openTombstones(destination.namespace());
    tombstones.fenceName("tables", destination.name());
    boolean isMoved =
        transit.moveTable(isExpected, name -> renameObject("tables", name, destination));
    tombstones.renewFence("tables", destination.name());
    return isMoved;
  }

  @Override
  public void guardNames(
      CatalogChange change, List<CatalogChange> laterChanges, String jobId, Runnable action) {
    new NameSwaps(this, jobId).applyChange(change, laterChanges, action);
  }

  @Override
  public void deleteExpiredPlaceholders(List<CatalogChange> changes) {
    changes.stream()
        .flatMap(change -> Stream.ofNullable(NameSwaps.findFreedName(this, change)))
        .map(TableIdentifier::namespace)
        .distinct()
        .forEach(namespace -> openTombstones(namespace).deleteExpired());
  }

  NameTombstones openTombstones(Namespace namespace) {
    return new NameTombstones(formatUrl(namespace));
  }

  Response createPlaceholderTable(TableIdentifier identifier) {
    return new Placeholders(formatUrl(identifier.namespace()))
        .createTable(identifier.name(), Map.of());
  }

  TableIdentifier parseAddress(String tableUrl) {
    return new RestTable(tableUrl).parseIdentifier(config.get().levelSeparator());
  }

  private void checkNameIsUnreserved(
      TableIdentifier identifier, Predicate<TableMetadata> isExpected, ChangeContext context) {
    TableMetadata table = openTable(identifier).loadMetadata();
    if (table != null && isExpected.test(table)) {
      CreationRecords.checkNameIsUnreserved(context.store(), table);
    }
  }

  /** {@code kind} is "tables" or "views". */
  void renameObject(String kind, TableIdentifier source, TableIdentifier destination) {
    checkApplied(sendRename(kind, source, destination));
  }

  Response sendRename(String kind, TableIdentifier source, TableIdentifier destination) {
    return RestClient.postJson(
        config.get().prefixUrl() + kind + "/rename",
        Map.of(
            "source", describeIdentifier(source), "destination", describeIdentifier(destination)));
  }

  @Override
  public void releaseTransitNames(Namespace namespace, List<String> jobIds) {
    List<String> prefixes = jobIds.stream().map(TransitName::formatPrefix).toList();
    openTombstones(namespace)
        .releaseTransitNames(name -> prefixes.stream().anyMatch(name::startsWith));
  }

  @Override
  public void registerTable(TableIdentifier identifier, String metadataLocation) {
    checkApplied(
        RestClient.postJson(
            formatUrl(identifier.namespace()) + "/register",
            Map.of("name", identifier.name(), "metadata-location", metadataLocation)));
  }

  boolean advertisesEndpoint(Endpoint endpoint) {
    return config.get().endpoints().contains(endpoint);
  }

  @Override
  public <T> T readViewsIfRouted(Namespace namespace, Supplier<T> reader, T fallback) {
    return OptionalRequests.readViewsIfRouted(formatUrl(namespace), reader, fallback);
  }

  @Override
  public List<String> listViews(Namespace namespace) {
    return listNames(namespace, "views").stream()
        .filter(name -> !isHiddenView(namespace, name))
        .toList();
  }

  /** A catalog vends no credentials for the location of a view. */
  @Override
  public @Nullable String findAnnouncementRoot(ViewMetadata view) {
    String location = view.location();
    boolean isAccessible =
        Uris.isSupportedLocation(location)
            && !(Uris.hasCapability(location, StoreCapability.DELEGATED_CREDENTIALS)
                && VendedCredentials.isUsedBy(config.get().prefixUrl()));
    return isAccessible
        ? JobLayout.getViewAnnouncementRoot(
            Uris.resolveUri(Uris.normalizeUri(location), "metadata"),
            ViewOrigin.getVersion(view).uuid())
        : null;
  }

  @Override
  public @Nullable ViewMetadata loadView(TableIdentifier identifier) {
    Response response =
        config.get().fetchIfPresent(formatUrl(identifier, "views"), Endpoint.V1_LOAD_VIEW);
    if (response == null) {
      return null;
    }
    String body = response.getSuccessBody();
    return IcebergErrors.translateErrors(
        response.url(), () -> LoadViewResponseParser.fromJson(body).metadata());
  }

  @Override
  public @Nullable ViewMetadata loadTransitView(Namespace namespace, ChangeContext context) {
    return loadView(TableIdentifier.of(namespace, TransitName.formatName(context)));
  }

  @Override
  public void commitView(
      TableIdentifier identifier,
      @Nullable ViewMetadata base,
      ViewMetadata updated,
      ChangeContext context) {
    RestViewWriter writer = new RestViewWriter(this, identifier, context);
    if (base == null) {
      NameTombstones tombstones = openTombstones(identifier.namespace());
      tombstones.fenceName("views", identifier.name());
      writer.createView(updated);
      tombstones.renewFence("views", identifier.name());
    } else {
      writer.replaceView(base, updated);
    }
  }

  @Override
  public void revokeViewRequests(CatalogChange.SetView change, ChangeContext context) {
    new RestViewWriter(this, CatalogNames.createIdentifier(change.identifier()), context)
        .revokeRequests(change);
  }

  @Override
  public void dropView(
      TableIdentifier identifier, CatalogChange.ViewVersion base, ChangeContext context) {
    var _ =
        new TransitName(this, context, identifier)
            .moveView(view -> base.equals(IcebergViews.findVersion(view)), this::deleteView);
  }

  void deleteView(TableIdentifier identifier) {
    deleteResource(formatUrl(identifier, "views"));
  }

  List<String> listNames(Namespace namespace, String kind) {
    return namespace.isEmpty()
        ? List.of()
        : config
            .get()
            .listEntries(
                formatUrl(namespace) + "/" + kind,
                "identifiers",
                kind.equals("views") ? Endpoint.V1_LIST_VIEWS : Endpoint.V1_LIST_TABLES)
            .stream()
            .map(entry -> entry.path("name").asText())
            .toList();
  }

  static void deleteResource(String url) {
    Response response = RestClient.deleteResource(url);
    if (!response.isCatalogError(404)) {
      checkApplied(response);
    }
  }

  static void checkApplied(Response response) {
    if (response.isCatalogError(409)) {
      throw new LinealException(ErrorCode.COMMIT_CONFLICT, response.describeReply());
    }
    if (response.getMeaning() != Meaning.SUCCESS) {
      throw response.createException();
    }
  }

  private static Map<String, Object> describeIdentifier(TableIdentifier identifier) {
    return Map.of("namespace", identifier.namespace().levels(), "name", identifier.name());
  }

  String formatUrl(TableIdentifier identifier, String kind) {
    return formatUrl(identifier.namespace())
        + "/"
        + kind
        + "/"
        + RestPages.encodeText(identifier.name());
  }

  String formatUrl(Namespace namespace) {
    return config.get().prefixUrl() + "namespaces/" + encodeNamespace(namespace);
  }

  private String encodeNamespace(Namespace namespace) {
    return Stream.of(namespace.levels())
        .map(RestPages::encodeText)
        .collect(Collectors.joining(config.get().levelSeparator()));
  }
}
