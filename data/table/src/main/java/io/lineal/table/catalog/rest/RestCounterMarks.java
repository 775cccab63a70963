package io.lineal.table.catalog.rest;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.table.catalog.CounterMarks;
import io.lineal.table.catalog.rest.RestClient.Response;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Stores each mark as a property of the catalog's default namespace. */
record RestCounterMarks(String namespaceUrl) implements CounterMarks {
  static final String PROPERTY_PREFIX = "lineal.counter.";

  @Override
  public @Nullable Set<String> listNames() {
    Response response = RestClient.fetchResource(namespaceUrl);
    if (response.isCatalogError(404)) {
      return null;
    }
    return RestPages.parsePage(response)
        .path("properties")
        .propertyStream()
        .map(Map.Entry::getKey)
        .filter(key -> key.startsWith(PROPERTY_PREFIX))
        .map(key -> key.substring(PROPERTY_PREFIX.length()))
        .collect(Collectors.toSet());
  }

  /**
   * Properties are optional for a catalog, which may answer the request and ignore them. It may
   * also read and replace all of them without a lock, so that one of two concurrent updates is
   * lost.
   */
  @Override
  public synchronized void updateNames(
      Collection<String> addedNames, Collection<String> removedNames) {
    var _ =
        OptionalRequests.sendRequest(
            namespaceUrl,
            () ->
                RestClient.postJson(
                    namespaceUrl + "/properties",
                    Map.of(
                        "updates",
                        addedNames.stream()
                            .collect(Collectors.toMap(name -> PROPERTY_PREFIX + name, _ -> "1")),
                        "removals",
                        removedNames.stream().map(name -> PROPERTY_PREFIX + name).toList())));
    if (!addedNames.isEmpty()
        && !Objects.requireNonNullElse(listNames(), Set.<String>of()).containsAll(addedNames)) {
      throw new LinealException(
          ErrorCode.ACCESS_DENIED, "The catalog has not stored a property of " + namespaceUrl);
    }
  }

  /** Other engines show these properties, so there are few. */
  @Override
  public int getRetainedCount() {
    return 4;
  }
}
