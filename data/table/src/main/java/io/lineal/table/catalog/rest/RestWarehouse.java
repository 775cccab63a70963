package io.lineal.table.catalog.rest;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.table.catalog.CatalogClient;
import io.lineal.table.catalog.CatalogNames;
import io.lineal.table.catalog.MetadataCatalog;
import io.lineal.table.catalog.Warehouse;
import io.lineal.table.location.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A REST catalog, given as {@code URL[?namespace=DEFAULT&warehouse=NAME]}. */
public final class RestWarehouse implements Warehouse {

  private final String uri;
  private final TableDefinition catalog;
  private @Nullable CatalogClient client;

  public RestWarehouse(String uri) {

    this.uri = uri;
    this.catalog = TableDefinition.parseDefinition(uri);
  }

  @Override
  public String getUri() {
    return uri;
  }

  /** A job that names no table of the catalog sends it no request. */
  @Override
  public CatalogClient getClient() {
    if (client == null) {
      client = catalog.openCatalog();
    }
    return client;
  }

  @Override
  public List<String> getDefaultNamespace() {
    return CatalogNames.splitName(catalog.options().getOrDefault("namespace", "default"));
  }

  @Override
  public List<String> resolveNamespace(List<String> levels) {
    return List.of(new CatalogNames(getClient()).findNamespace(levels).levels());
  }

  @Override
  public TableDefinition defineTable(String name) {
    Map<String, String> options = new TreeMap<>(catalog.options());
    options.remove("namespace");
    options.put("table", qualifyName(name));
    return new TableDefinition(catalog.path(), options);
  }

  @Override
  public boolean hasTable(String name) {
    return openTable(getClient(), qualifyName(name), false).loadMetadata() != null;
  }

  /** {@code identifier} is NAMESPACE.TABLE. */
  public static MetadataCatalog openTable(
      CatalogClient client, String identifier, boolean isExact) {
    List<String> parts = CatalogNames.splitName(identifier);
    if (parts.size() < 2 || parts.contains("")) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Table %s needs a definition like https://HOST/PATH?table=NAMESPACE.TABLE"
              .formatted(identifier));
    }
    return client.openTable(
        isExact ? CatalogNames.createIdentifier(parts) : new CatalogNames(client).findTable(parts));
  }

  private String qualifyName(String name) {
    return name.contains(".") ? name : String.join(".", getDefaultNamespace()) + "." + name;
  }
}
