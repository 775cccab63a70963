package io.lineal.table.catalog;

import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import java.util.List;
import java.util.Locale;
import java.util.ServiceLoader;

/**
 * Selects the {@link CatalogProvider} of a warehouse or a table by the scheme of its URL. Any other
 * location, such as {@code /data/warehouse}, is a directory in a store.
 */
public final class CatalogRegistry {
  private static final List<CatalogProvider> PROVIDERS =
      ServiceLoader.load(CatalogProvider.class, CatalogProvider.class.getClassLoader()).stream()
          .map(ServiceLoader.Provider::get)
          .toList();

  private static final CatalogProvider DIRECTORY_PROVIDER =
      PROVIDERS.stream()
          .filter(provider -> provider.getSchemes().isEmpty())
          .findAny()
          .orElseThrow();

  private CatalogRegistry() {}

  /** Returns whether {@code location} is the URL of a catalog service, and not one in a store. */
  public static boolean isCatalogUrl(String location) {
    return !getProvider(location).getSchemes().isEmpty();
  }

  /** {@code warehouse} is a value of {@code --warehouse}. Sends no request. */
  public static CatalogClient openCatalog(Store store, String warehouse) {
    String uri = TableDefinitions.normalizeWarehouse(warehouse);
    return getProvider(uri).openCatalog(store, uri);
  }

  /** {@code address} is a table's URL in a catalog, its directory, or one metadata file. */
  public static CatalogTable openTable(Store store, String address) {
    return getProvider(address).openTable(store, address);
  }

  public static CatalogTable openTable(Store store, TableTarget target) {
    return openTable(store, target.getAddress());
  }

  static List<CatalogProvider> listProviders() {
    return PROVIDERS;
  }

  static CatalogProvider getProvider(String location) {
    String scheme =
        location.substring(0, Math.max(0, location.indexOf("://"))).toLowerCase(Locale.ROOT);
    return PROVIDERS.stream()
        .filter(provider -> provider.getSchemes().contains(scheme))
        .findFirst()
        .orElse(DIRECTORY_PROVIDER);
  }
}
