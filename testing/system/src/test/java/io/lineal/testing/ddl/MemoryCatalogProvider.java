package io.lineal.testing.ddl;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.PropertyChange;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogCapability;
import io.lineal.table.catalog.CatalogClient;
import io.lineal.table.catalog.CatalogProvider;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.catalog.ChangeContext;
import io.lineal.table.catalog.ServiceCatalogClient;
import io.lineal.table.iceberg.DefinitionChanges;
import io.lineal.table.iceberg.StoreFileIO;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * The smallest catalog service, and the example of CONTRIBUTING.md: a map from each table to its
 * metadata file. {@code memory:///PATH} has the one namespace {@code default}, and keeps its
 * tables' files below PATH.
 */
public final class MemoryCatalogProvider implements CatalogProvider {
  private static final String PREFIX = "memory://";
  private static final Map<String, String> METADATA_URIS_BY_ADDRESS = new ConcurrentHashMap<>();

  @Override
  public Set<String> getSchemes() {
    return Set.of("memory");
  }

  @Override
  public CatalogClient openCatalog(Store store, String uri) {
    return new MemoryClient(store, uri);
  }

  @Override
  public CatalogTable openTable(Store store, String address) {
    return new MemoryTable(store, address);
  }

  private record MemoryTable(Store store, String address) implements CatalogTable {
    @Override
    public String getAddress() {
      return address;
    }

    @Override
    public boolean hasCapability(CatalogCapability capability) {
      return capability == CatalogCapability.COMPARE_AND_SWAP;
    }

    @Override
    public @Nullable TableMetadata loadMetadata() {
      String uri = METADATA_URIS_BY_ADDRESS.get(address);
      return uri == null ? null : TableMetadataParser.read(new StoreFileIO(store), uri);
    }

    @Override
    public String resolveWriteLocation(@Nullable TableMetadata base) {
      return Uris.normalizeUri(address.substring(PREFIX.length()));
    }

    @Override
    public boolean tryCommit(
        @Nullable TableMetadata base, TableMetadata updated, Predicate<TableMetadata> hasChange) {
      String uri =
          "%s/metadata/%s.metadata.json".formatted(resolveWriteLocation(base), UUID.randomUUID());
      store.putObject(
          uri, List.of(StandardCharsets.UTF_8.encode(TableMetadataParser.toJson(updated))));
      return base == null
          ? METADATA_URIS_BY_ADDRESS.putIfAbsent(address, uri) == null
          : METADATA_URIS_BY_ADDRESS.replace(address, base.metadataFileLocation(), uri);
    }
  }

  private static final class MemoryClient extends ServiceCatalogClient {
    private final Store store;

    MemoryClient(Store store, String uri) {
      super(uri);
      this.store = store;
    }

    @Override
    public boolean hasCapability(CatalogCapability capability) {
      return capability == CatalogCapability.COMPARE_AND_SWAP;
    }

    @Override
    public @Nullable Map<String, String> loadNamespace(Namespace namespace) {
      return namespace.isEmpty() || namespace.equals(Namespace.of("default")) ? Map.of() : null;
    }

    @Override
    public List<String> listNamespaces(Namespace parent) {
      return parent.isEmpty() ? List.of("default") : List.of();
    }

    @Override
    public void createNamespace(
        Namespace namespace, Map<String, String> properties, ChangeContext context) {
      throw createNamespaceException();
    }

    @Override
    public void updateNamespace(
        Namespace namespace, PropertyChange properties, boolean mustExist, ChangeContext context) {
      throw createNamespaceException();
    }

    @Override
    public void dropNamespace(Namespace namespace, ChangeContext context) {
      throw createNamespaceException();
    }

    @Override
    public List<String> listTables(Namespace namespace) {
      return METADATA_URIS_BY_ADDRESS.keySet().stream()
          .filter(address -> address.startsWith(formatPrefix(namespace)))
          .map(Uris::getFileName)
          .toList();
    }

    @Override
    public CatalogTable openTable(TableIdentifier identifier) {
      return new MemoryTable(store, formatPrefix(identifier.namespace()) + identifier.name());
    }

    @Override
    public void registerTable(TableIdentifier identifier, String metadataLocation) {
      METADATA_URIS_BY_ADDRESS.putIfAbsent(openTable(identifier).getAddress(), metadataLocation);
    }

    @Override
    public void removeTable(
        String address, @Nullable String uuid, boolean purges, ChangeContext context) {
      TableMetadata table = new MemoryTable(store, address).loadMetadata();
      if (table != null && DefinitionChanges.isDropped(table)) {
        METADATA_URIS_BY_ADDRESS.remove(address, table.metadataFileLocation());
      }
    }

    private String formatPrefix(Namespace namespace) {
      return "%s/namespaces/%s/tables/".formatted(getUri(), namespace);
    }

    private static LinealException createNamespaceException() {
      return new LinealException(ErrorCode.SQL_UNSUPPORTED, "The catalog has one fixed namespace");
    }
  }
}
