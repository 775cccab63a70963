package io.lineal.table.catalog;

import io.lineal.storage.Uris;
import io.lineal.table.location.TableDefinition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes the values of {@code --table} and {@code --warehouse} independent of the working directory.
 * The URL of a catalog already is, so only its options can change.
 */
public final class TableDefinitions {
  private TableDefinitions() {}

  /** Resolves relative paths against this process's working directory; a client calls it. */
  public static String normalizeDefinition(String text) {
    TableDefinition definition = TableDefinition.parseDefinition(text);
    String path =
        CatalogRegistry.isCatalogUrl(text)
            ? definition.path()
            : String.join(",", definition.getUris());
    return path + TableDefinition.normalizeOptions(text);
  }

  /** Like {@link #normalizeDefinition}, for a directory or the URL of a catalog. */
  public static String normalizeWarehouse(String warehouse) {
    return CatalogRegistry.isCatalogUrl(warehouse)
        ? normalizeDefinition(warehouse)
        : Uris.normalizeUri(warehouse);
  }

  /** Refuses relative paths, for which a coordinator would use its own working directory. */
  public static void checkAbsolute(Collection<String> definitions, @Nullable String warehouse) {
    List<String> locations = new ArrayList<>();
    List<String> texts = new ArrayList<>(definitions);
    if (warehouse != null) {
      (CatalogRegistry.isCatalogUrl(warehouse) ? texts : locations).add(warehouse);
    }
    for (String text : texts) {
      TableDefinition definition = TableDefinition.parseDefinition(text);
      locations.addAll(CatalogRegistry.isCatalogUrl(text) ? List.of() : definition.splitPath());
      locations.add(definition.options().getOrDefault("data_directory", ""));
    }
    locations.forEach(TableDefinition::checkAbsoluteLocation);
  }
}
