package io.lineal.table.catalog.directory;

import io.lineal.storage.Store;
import io.lineal.table.catalog.CatalogClient;
import io.lineal.table.catalog.CatalogProvider;
import io.lineal.table.catalog.CatalogTable;
import java.util.Set;

/** Opens the warehouses and tables that are directories, as in Iceberg's hadoop catalog. */
public final class DirectoryCatalogProvider implements CatalogProvider {
  @Override
  public Set<String> getSchemes() {
    return Set.of();
  }

  @Override
  public CatalogClient openCatalog(Store store, String uri) {
    return new DirectoryCatalogClient(store, uri);
  }

  @Override
  public CatalogTable openTable(Store store, String address) {
    return new DirectoryTable(store, address);
  }
}
