package io.lineal.table.catalog;

import io.lineal.core.error.LinealException;
import io.lineal.table.iceberg.DroppedTables;
import io.lineal.table.iceberg.RestClient.Meaning;
import io.lineal.table.iceberg.RestClient.Response;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.Endpoint;
import org.apache.iceberg.view.ViewMetadata;
import org.jspecify.annotations.Nullable;

/** The empty tables and views that keep a {@link TransitName} occupied in a REST catalog. */
record Placeholders(RestCatalogClient client) {
  private static final System.Logger LOGGER = System.getLogger(Placeholders.class.getName());
  private static final String PROPERTY = "lineal.placeholder";
  private static final String EXPIRY_PROPERTY = "lineal.placeholder.expires-at-ms";

  /** Far longer than a gateway keeps the copy of a request that it has answered. */
  private static final Duration RETENTION = Duration.ofHours(1);

  private static final int MAX_DELETION_COUNT = 8;
  private static final int MAX_CREATION_ATTEMPT_COUNT = 3;
  private static final Map<String, Object> SCHEMA =
      Map.of(
          "type",
          "struct",
          "schema-id",
          0,
          "fields",
          List.of(Map.of("id", 1, "name", "unused", "type", "int", "required", false)));

  static boolean isPlaceholder(@Nullable TableMetadata table) {
    return table != null && table.properties().containsKey(PROPERTY);
  }

  boolean hasPlaceholderView(TableIdentifier identifier) {
    ViewMetadata view = client.loadView(identifier);
    return view != null && view.properties().containsKey(PROPERTY);
  }

  /**
   * Occupies the name that a table has left with a view, and conversely. Tables and views share
   * names but no endpoint, so no copy of the change's requests can drop or move the placeholder.
   *
   * @param formerKind "tables" or "views"
   * @return false if the name is occupied already, or the catalog or the token allows no such
   *     object
   */
  boolean tryOccupyName(TableIdentifier identifier, String formerKind) {
    Namespace namespace = identifier.namespace();
    Map<String, String> properties =
        Map.of(EXPIRY_PROPERTY, Long.toString(System.currentTimeMillis() + RETENTION.toMillis()));
    deleteExpired(namespace, "tables", this::loadTableProperties);
    deleteExpired(namespace, "views", this::loadViewProperties);
    if (formerKind.equals("views")) {
      return tryCreate(() -> createTable(identifier, properties));
    }
    return client.advertisesEndpoint(Endpoint.V1_CREATE_VIEW)
        && tryCreate(() -> createView(identifier, properties));
  }

  /**
   * A catalog that keeps failing this request must not stop a swap halfway. A gateway's error says
   * nothing about the catalog, and an expired token fails the caller's next request too.
   */
  private static boolean tryCreate(Supplier<Response> creation) {
    for (int attempt = 1; ; attempt++) {
      Response response = creation.get();
      if ((response.status() != 401 && response.status() != 500) || !response.hasErrorBody()) {
        return isCreated(response);
      }
      if (attempt == MAX_CREATION_ATTEMPT_COUNT) {
        LOGGER.log(
            System.Logger.Level.WARNING, "Omitting a placeholder: " + response.describeReply());
        return false;
      }
    }
  }

  /** Returns false if the catalog or the token forbids it, and throws after any other failure. */
  static boolean isCreated(Response response) {
    if (response.status() == 403 || response.getMeaning() == Meaning.REFUSAL) {
      return false;
    }
    RestCatalogClient.checkApplied(response);
    return true;
  }

  Response createTable(TableIdentifier identifier, Map<String, String> extraProperties) {
    Map<String, String> properties = addMarker(extraProperties);
    properties.put(DroppedTables.PROPERTY, "true");
    return RestCatalogClient.postJson(
        client.formatUrl(identifier.namespace()) + "/tables",
        Map.of("name", identifier.name(), "schema", SCHEMA, "properties", properties));
  }

  private Response createView(TableIdentifier identifier, Map<String, String> extraProperties) {
    Map<String, String> query =
        Map.of("type", "sql", "dialect", "spark", "sql", "SELECT 0 AS unused");
    Map<String, Object> version =
        Map.of(
            "version-id", 1,
            "timestamp-ms", System.currentTimeMillis(),
            "schema-id", 0,
            "summary", Map.of(),
            "default-namespace", identifier.namespace().levels(),
            "representations", List.of(query));
    return RestCatalogClient.postJson(
        client.formatUrl(identifier.namespace()) + "/views",
        Map.of(
            "name",
            identifier.name(),
            "schema",
            SCHEMA,
            "view-version",
            version,
            "properties",
            addMarker(extraProperties)));
  }

  private static Map<String, String> addMarker(Map<String, String> extraProperties) {
    Map<String, String> properties = new HashMap<>(extraProperties);
    properties.put(PROPERTY, "true");
    return properties;
  }

  /** Job ids start with their time, so the oldest names come first. A later change continues. */
  private void deleteExpired(
      Namespace namespace, String kind, Function<TableIdentifier, Map<String, String>> loader) {
    try {
      int deletionCount = 0;
      for (String name :
          client.listNames(namespace, kind).stream()
              .filter(TransitName::matchesName)
              .sorted()
              .toList()) {
        TableIdentifier identifier = TableIdentifier.of(namespace, name);
        String expiry = loader.apply(identifier).getOrDefault(EXPIRY_PROPERTY, "");
        if (!expiry.matches("\\d{1,18}")) {
          continue;
        }
        if (Long.parseLong(expiry) > System.currentTimeMillis()
            || ++deletionCount > MAX_DELETION_COUNT) {
          return;
        }
        RestCatalogClient.deleteResource(client.formatUrl(identifier, kind));
      }
    } catch (LinealException e) {
      LOGGER.log(System.Logger.Level.WARNING, "Keeping expired placeholders: " + e.getMessage());
    }
  }

  private Map<String, String> loadTableProperties(TableIdentifier identifier) {
    TableMetadata table = client.openTable(identifier).loadMetadata();
    return table == null ? Map.of() : table.properties();
  }

  private Map<String, String> loadViewProperties(TableIdentifier identifier) {
    ViewMetadata view = client.loadView(identifier);
    return view == null ? Map.of() : view.properties();
  }
}
