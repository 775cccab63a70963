package io.lineal.table.catalog.rest;

import io.lineal.core.table.DefinitionChange;
import io.lineal.table.catalog.rest.RestClient.Meaning;
import io.lineal.table.catalog.rest.RestClient.Response;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** The empty tables and views that keep a name occupied in one namespace of a REST catalog. */
public record Placeholders(String namespaceUrl) {
  static final String PROPERTY = "lineal.placeholder";

  private static final String EXPIRY_PROPERTY = "lineal.placeholder.expires-at-ms";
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

  public Response createTable(String name, Map<String, String> extraProperties) {
    Map<String, String> properties = addMarker(extraProperties);
    properties.put(DefinitionChange.DROPPED_PROPERTY, "true");
    return RestClient.postJson(
        namespaceUrl + "/tables", Map.of("name", name, "schema", SCHEMA, "properties", properties));
  }

  /**
   * Creates a placeholder that expires, unless the name is occupied, or the catalog or the token
   * does not allow both its creation and its deletion.
   *
   * @param kind "tables" or "views"
   */
  void createExpiring(String kind, String name, long expiryMillis) {
    // No object has this name, so a copy of the request is harmless.
    Response probe = sendRequest(() -> RestClient.deleteResource(formatUrl(kind, name + "_probe")));
    if (probe.isSuccess() || probe.getMeaning() == Meaning.REFUSAL) {
      Map<String, String> properties = Map.of(EXPIRY_PROPERTY, Long.toString(expiryMillis));
      var _ =
          sendRequest(
              () ->
                  kind.equals("tables")
                      ? createTable(name, properties)
                      : createView(name, properties));
    }
  }

  /** Returns null unless the object is a placeholder that expires. */
  @Nullable Long loadExpiryMillis(String kind, String name) {
    String expiry =
        RestClient.fetchResource(formatUrl(kind, name))
            .findText("/metadata/properties/" + EXPIRY_PROPERTY);
    return expiry != null && expiry.matches("\\d{1,18}") ? Long.valueOf(expiry) : null;
  }

  /** Returns whether the name is free. */
  boolean tryDelete(String kind, String name) {
    Response response = RestClient.deleteResource(formatUrl(kind, name));
    return response.isSuccess() || response.isCatalogError(404);
  }

  private Response sendRequest(Supplier<Response> request) {
    return OptionalRequests.sendRequest(namespaceUrl, request);
  }

  private String formatUrl(String kind, String name) {
    return namespaceUrl + "/" + kind + "/" + RestPages.encodeText(name);
  }

  private Response createView(String name, Map<String, String> extraProperties) {
    Map<String, String> query =
        Map.of("type", "sql", "dialect", "spark", "sql", "SELECT 0 AS unused");
    Map<String, Object> version =
        Map.of(
            "version-id", 1,
            "timestamp-ms", System.currentTimeMillis(),
            "schema-id", 0,
            "summary", Map.of(),
            "default-namespace", List.of(),
            "representations", List.of(query));
    return RestClient.postJson(
        namespaceUrl + "/views",
        Map.of(
            "name",
            name,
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
}
