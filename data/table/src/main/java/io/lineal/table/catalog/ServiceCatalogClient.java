package io.lineal.table.catalog;

import io.lineal.core.error.LinealException;
import io.lineal.table.location.TableDefinition;
import io.lineal.transaction.CommitBlockedException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The name resolution of a catalog that is a service, given as {@code
 * URL[?namespace=DEFAULT&warehouse=NAME]}.
 */
public abstract class ServiceCatalogClient implements CatalogClient {

  private final String uri;
  private final TableDefinition catalog;

  protected ServiceCatalogClient(String uri) {

    this.uri = uri;
    this.catalog = TableDefinition.parseDefinition(uri);
  }

  @Override
  public String getUri() {
    return uri;
  }

  @Override
  public List<String> getDefaultNamespace() {
    return CatalogNames.splitName(catalog.options().getOrDefault("namespace", "default"));
  }

  @Override
  public List<String> resolveNamespace(List<String> levels) {
    return List.of(new CatalogNames(this).findNamespace(levels).levels());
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
    return findTable(name).exists();
  }

  @Override
  public @Nullable String findClashingTable(String name, String address, boolean includesPending) {
    try {
      CatalogTable table = findTable(CatalogNames.checkName(name));
      return table.getAddress().equals(address) || !table.exists() ? null : table.getAddress();
    } catch (LinealException e) {
      throw CommitBlockedException.translateReadFailure(e);
    }
  }

  private CatalogTable findTable(String name) {
    return new CatalogNames(this).openTable(qualifyName(name), false);
  }

  private String qualifyName(String name) {
    return name.contains(".") ? name : String.join(".", getDefaultNamespace()) + "." + name;
  }
}
