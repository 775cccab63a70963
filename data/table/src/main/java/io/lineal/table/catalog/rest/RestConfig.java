package io.lineal.table.catalog.rest;

import com.fasterxml.jackson.databind.JsonNode;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.rest.RestClient.Meaning;
import io.lineal.table.catalog.rest.RestClient.Response;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.location.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.iceberg.rest.Endpoint;
import org.apache.iceberg.rest.responses.ConfigResponse;
import org.apache.iceberg.rest.responses.ConfigResponseParser;
import org.jspecify.annotations.Nullable;

/**
 * A REST catalog's reply to {@code GET /v1/config}, which gives the URLs of its other endpoints.
 *
 * @param levelSeparator joins the levels of a namespace in a URL; percent-encoded
 * @param endpoints empty if the catalog advertises none, as before Iceberg 1.7
 */
record RestConfig(
    String configUrl, String prefixUrl, String levelSeparator, List<Endpoint> endpoints) {
  private static final Pattern CATALOG_URL =
      Pattern.compile("(?i)https?://[\\w.:\\[\\]-]+(/[\\w.~%/-]*)?");

  /** The statuses of an endpoint that a catalog lacks. */
  private static final Set<Integer> ABSENT_STATUSES = Set.of(400, 404, 405, 406, 501);

  static RestConfig fetchConfig(TableDefinition catalog) {
    if (!CATALOG_URL.matcher(catalog.path()).matches()) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "A REST catalog needs a URL like https://HOST/PATH, without credentials in the URL");
    }
    String apiUrl = Uris.resolveUri(catalog.path(), "v1/");
    String warehouse = catalog.options().get("warehouse");
    String configUrl =
        apiUrl
            + "config"
            + (warehouse == null ? "" : "?warehouse=" + RestPages.encodeText(warehouse));
    String body = RestClient.fetchResource(configUrl).getSuccessBody();
    ConfigResponse reply =
        IcebergErrors.translateErrors(configUrl, () -> ConfigResponseParser.fromJson(body));
    Map<String, String> config = reply.merge(Map.of());
    return new RestConfig(
        configUrl,
        config.containsKey("prefix") ? Uris.resolveUri(apiUrl + config.get("prefix"), "") : apiUrl,
        config.getOrDefault("namespace-separator", RestTable.DEFAULT_LEVEL_SEPARATOR),
        reply.endpoints());
  }

  /** Returns null if the catalog lacks the object or the endpoint. */
  @Nullable Response fetchIfPresent(String url, Endpoint endpoint) {
    if (!endpoints.isEmpty() && !endpoints.contains(endpoint)) {
      return null;
    }
    Response response = RestClient.fetchResource(url);
    if (!endpoints.isEmpty()) {
      // Iceberg's JDBC catalog advertises views also if its schema has none.
      boolean lacksViews =
          endpoint.path().contains("/views")
              && (response.isCatalogError(406) || response.isCatalogError(501));
      return lacksViews || response.isCatalogError(404) ? null : response;
    }
    if (ABSENT_STATUSES.contains(response.status()) && response.getMeaning() != Meaning.REFUSAL) {
      // A missing route has no error body. Unlike an outage, it spares the other routes, and lasts.
      var _ = RestClient.fetchResource(configUrl).getSuccessBody();
      response = RestClient.fetchResource(url);
    }
    return ABSENT_STATUSES.contains(response.status()) ? null : response;
  }

  List<JsonNode> listEntries(String url, String field, Endpoint endpoint) {
    Response response = fetchIfPresent(url, endpoint);
    return response == null ? List.of() : RestPages.readEntries(response, field);
  }
}
