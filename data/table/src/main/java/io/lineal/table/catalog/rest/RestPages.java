package io.lineal.table.catalog.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lineal.core.Serialization;
import io.lineal.table.catalog.rest.RestClient.Response;
import io.lineal.table.iceberg.IcebergErrors;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Reads the JSON replies of a REST catalog, of which a listing can have several. */
final class RestPages {
  private RestPages() {}

  /** Returns the elements of the array {@code field} in {@code firstPage} and all later pages. */
  static List<JsonNode> readEntries(Response firstPage, String field) {
    String url = firstPage.url();
    List<JsonNode> entries = new ArrayList<>();
    for (JsonNode page = parsePage(firstPage); ; ) {
      page.path(field).forEach(entries::add);
      String token = page.path("next-page-token").asText("");
      if (token.isEmpty()) {
        return entries;
      }
      page =
          parsePage(
              RestClient.fetchResource(
                  url + (url.contains("?") ? "&" : "?") + "pageToken=" + encodeText(token)));
    }
  }

  /** Returns the names in a listing of tables or views. */
  static List<String> readNames(Response firstPage) {
    return readEntries(firstPage, "identifiers").stream()
        .map(identifier -> identifier.path("name").asText())
        .toList();
  }

  /** Throws unless {@code response} is a success with a JSON object. */
  static JsonNode parsePage(Response response) {
    String body = response.getSuccessBody();
    return IcebergErrors.translateErrors(
        response.url(), () -> Serialization.JSON.readValue(body, ObjectNode.class));
  }

  static String encodeText(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }
}
