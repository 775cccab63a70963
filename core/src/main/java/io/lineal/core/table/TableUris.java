package io.lineal.core.table;

import org.jspecify.annotations.Nullable;

/**
 * Where a written table is.
 *
 * @param dataLocation the parent of each job's data file directory
 * @param catalogUrl the table's URL in a catalog service, or null if {@code location} is the
 *     catalog
 * @param warehouse in which the name of a new table was resolved; otherwise null
 */
public record TableUris(
    String location, String dataLocation, @Nullable String catalogUrl, @Nullable String warehouse) {

  /**
   * Returns the part of {@code catalogUrl} that is the same under every host name of its catalog.
   * Each kind of catalog service addresses a table as {@code
   * CATALOG/namespaces/NAMESPACE/tables/NAME}.
   */
  public static String getIdentifier(String catalogUrl) {
    return catalogUrl.substring(catalogUrl.indexOf("/namespaces/") + 1);
  }
}
