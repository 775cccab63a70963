package io.lineal.table.catalog;

import io.lineal.storage.Store;
import io.lineal.table.catalog.directory.DirectoryWarehouse;
import io.lineal.table.catalog.rest.RestWarehouse;
import io.lineal.table.location.TableDefinition;
import java.util.List;

/** Where one job finds the names that have no {@code --table} definition, in any letter case. */
public interface Warehouse {
  /** {@code location} is the value of {@code --warehouse}. */
  static Warehouse open(Store store, String location) {
    String uri = TableDefinition.normalizeWarehouse(location);
    return TableDefinition.isCatalogUrl(uri)
        ? new RestWarehouse(uri)
        : new DirectoryWarehouse(store, uri);
  }

  String getUri();

  CatalogClient getClient();

  /** Returns the namespace of an unqualified name. */
  List<String> getDefaultNamespace();

  /** Returns the spelling that a namespace has, or would get. */
  List<String> resolveNamespace(List<String> levels);

  /** Returns the definition that {@code name} has, whether or not the table exists. */
  TableDefinition defineTable(String name);

  boolean hasTable(String name);
}
