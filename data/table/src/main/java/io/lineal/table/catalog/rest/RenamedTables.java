package io.lineal.table.catalog.rest;

import io.lineal.table.catalog.rest.RestClient.Response;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds a table of a REST catalog by its UUID, for which the protocol has no request. */
final class RenamedTables {
  private static final int MAX_LOAD_COUNT = 200;

  private RenamedTables() {}

  /**
   * Returns null unless exactly one readable table in the namespace of {@code formerName} has
   * {@code uuid}; registering a metadata file duplicates it. A large namespace is not searched.
   */
  static @Nullable RestTable findTable(RestTable formerName, String uuid) {
    List<String> names = formerName.listSiblingNames();
    if (names.size() > MAX_LOAD_COUNT) {
      return null;
    }
    List<RestTable> matches =
        names.stream()
            .map(name -> formerName.openSibling(RestPages.encodeText(name)))
            .filter(
                table -> {
                  Response response = RestClient.fetchResource(table.getAddress());
                  return uuid.equals(response.findText("/metadata/table-uuid"));
                })
            .toList();
    return matches.size() == 1 ? matches.getFirst() : null;
  }
}
