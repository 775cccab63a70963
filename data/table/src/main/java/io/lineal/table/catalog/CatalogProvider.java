package io.lineal.table.catalog;

import io.lineal.storage.Store;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One kind of catalog. {@link CatalogRegistry} loads the implementations that are listed in {@code
 * META-INF/services}. Every process does so, so a provider must not load its client library before
 * it opens a catalog.
 */
public interface CatalogProvider {
  /**
   * Returns the URL schemes of this kind's catalogs and tables, in lower case. It is empty for the
   * one provider that keeps its tables in the directories of a store.
   */
  Set<String> getSchemes();

  /** Opens the catalog {@code uri}, a normalized value of {@code --warehouse}. Sends no request. */
  CatalogClient openCatalog(Store store, String uri);

  /** Opens the table that has the given {@link CatalogTable#getAddress}. Sends no request. */
  CatalogTable openTable(Store store, String address);

  /**
   * Makes this process ask the catalog for the credentials of a table's files, if the catalog
   * provides any. Sends no request.
   */
  default void registerCredentials(
      String tableUrl, String location, @Nullable String dataLocation) {}

  /** Returns the URL of the table whose credentials this process uses for {@code location}. */
  default @Nullable String findCredentialsUrl(String location) {
    return null;
  }
}
