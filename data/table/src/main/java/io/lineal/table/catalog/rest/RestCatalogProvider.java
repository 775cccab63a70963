package io.lineal.table.catalog.rest;

import io.lineal.storage.Store;
import io.lineal.table.catalog.CatalogClient;
import io.lineal.table.catalog.CatalogProvider;
import io.lineal.table.catalog.CatalogTable;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Opens the catalogs that implement the Iceberg REST specification. */
public final class RestCatalogProvider implements CatalogProvider {
  @Override
  public Set<String> getSchemes() {
    return Set.of("http", "https");
  }

  @Override
  public CatalogClient openCatalog(Store store, String uri) {
    return new RestCatalogClient(uri);
  }

  @Override
  public CatalogTable openTable(Store store, String address) {
    return new RestTable(address);
  }

  @Override
  public void registerCredentials(String tableUrl, String location, @Nullable String dataLocation) {
    VendedCredentials.registerTable(tableUrl, location, dataLocation);
  }

  @Override
  public @Nullable String findCredentialsUrl(String location) {
    return VendedCredentials.findTableUrl(location);
  }
}
