package io.lineal.table.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.table.iceberg.RestClient.Response;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** Finds a table in any letter case in a REST catalog, which may compare names exactly. */
public final class RestNames {
  private static final String NAMESPACES = "/namespaces/";
  private static final String TABLES = "/tables";

  private final Function<String, RestCatalog> connect;

  /** {@code connect} opens the table with an identifier NAMESPACE.TABLE. */
  public RestNames(Function<String, RestCatalog> connect) {
    this.connect = connect;
  }

  /**
   * A table that does not exist gets its name in lower case, in the namespace that exists. Two jobs
   * that create it in different spellings thus send one name, and the catalog accepts only one.
   */
  public RestCatalog findTable(String identifier) {
    RestCatalog exact = connect.apply(identifier);
    if (exact.loadMetadata() != null) {
      return exact;
    }
    List<String> parts = List.of(identifier.split("\\.", -1));
    String tableName = parts.getLast();
    String url = exact.getAddress();
    String rootUrl =
        url.substring(
            0, url.lastIndexOf(NAMESPACES, url.lastIndexOf(TABLES + "/") - NAMESPACES.length()));
    List<String> namespaces = List.of("");
    for (String part : parts.subList(0, parts.size() - 1)) {
      namespaces =
          namespaces.stream()
              .flatMap(parent -> findNamespaces(rootUrl, parent, part).stream())
              .toList();
    }
    String givenNamespace = identifier.substring(0, identifier.lastIndexOf('.'));
    List<String> identifiers = new ArrayList<>();
    // A token may be permitted to list tables but not namespaces.
    for (String namespace : namespaces.isEmpty() ? List.of(givenNamespace) : namespaces) {
      listEntries(
              rootUrl + NAMESPACES + encodeNamespace(rootUrl, namespace) + TABLES, "identifiers")
          .stream()
          .map(entry -> entry.path("name").asText())
          .filter(tableName::equalsIgnoreCase)
          .forEach(name -> identifiers.add(namespace + "." + name));
    }
    if (identifiers.isEmpty()) {
      (namespaces.isEmpty() || namespaces.contains(givenNamespace)
              ? List.of(givenNamespace)
              : namespaces)
          .forEach(
              namespace -> identifiers.add(namespace + "." + tableName.toLowerCase(Locale.ROOT)));
    }
    if (identifiers.contains(identifier)) {
      return exact;
    }
    if (identifiers.size() > 1) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Table name %s matches %s; choose one with --table".formatted(identifier, identifiers));
    }
    return connect.apply(identifiers.getFirst());
  }

  /** Returns the dotted names of the children of {@code parent} that match {@code name}. */
  private List<String> findNamespaces(String rootUrl, String parent, String name) {
    String query = parent.isEmpty() ? "" : "?parent=" + encodeNamespace(rootUrl, parent);
    return listEntries(rootUrl + "/namespaces" + query, "namespaces").stream()
        .map(levels -> levels.path(levels.size() - 1).asText())
        .filter(name::equalsIgnoreCase)
        .map(child -> parent.isEmpty() ? child : parent + "." + child)
        .toList();
  }

  /** The catalog's configuration defines the separator of the levels. */
  private String encodeNamespace(String rootUrl, String namespace) {
    String url = connect.apply(namespace + ".t").getAddress();
    return url.substring(rootUrl.length() + NAMESPACES.length(), url.lastIndexOf(TABLES + "/"));
  }

  /** Returns no entry if the namespace is missing, or listing is denied or not implemented. */
  private static List<JsonNode> listEntries(String url, String field) {
    List<JsonNode> entries = new ArrayList<>();
    String pageUrl = url;
    while (true) {
      Response response = RestClient.fetchResource(pageUrl);
      if (List.of(400, 403, 404, 405, 406, 501).contains(response.status())) {
        return entries;
      }
      String body = response.getSuccessBody();
      JsonNode page =
          IcebergErrors.translateErrors(
              url, () -> Serialization.JSON.readValue(body, ObjectNode.class));
      page.path(field).forEach(entries::add);
      String token = page.path("next-page-token").asText("");
      if (token.isEmpty()) {
        return entries;
      }
      pageUrl =
          url
              + (url.contains("?") ? "&" : "?")
              + "pageToken="
              + URLEncoder.encode(token, StandardCharsets.UTF_8);
    }
  }
}
