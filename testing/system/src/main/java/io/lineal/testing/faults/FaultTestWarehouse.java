package io.lineal.testing.faults;

import io.lineal.fixtures.RestCatalogServer;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.catalog.directory.DirectoryTable;
import io.lineal.table.catalog.rest.RestCatalogClient;
import io.lineal.table.iceberg.StoreFileIO;
import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * The tables of a run, in a REST catalog or, if {@code catalogUrl} is null, in the directory's own.
 */
record FaultTestWarehouse(String directoryUri, @Nullable String catalogUrl) {
  static final Pattern VERSION_FILE = Pattern.compile(".*/metadata/v(\\d+)\\.metadata\\.json");

  /** Returns the warehouse parameter of a job. */
  String getAddress() {
    return catalogUrl == null
        ? directoryUri
        : catalogUrl + "?namespace=" + RestCatalogServer.NAMESPACE;
  }

  CatalogTable openCatalog(Store store, String name) {
    return catalogUrl == null
        ? new DirectoryTable(store, Uris.resolveUri(directoryUri, name))
        : new RestCatalogClient(catalogUrl)
            .openTable(TableIdentifier.parse(RestCatalogServer.NAMESPACE + "." + name));
  }

  /** Returns the latest version, or null if the table does not exist. */
  @Nullable Table loadTable(Store store, String name) {
    StoreFileIO files = new StoreFileIO(store);
    if (catalogUrl != null) {
      TableMetadata metadata = openCatalog(store, name).loadMetadata();
      return metadata == null
          ? null
          : new BaseTable(new StaticTableOperations(metadata, files, null), name);
    }
    return store.listDirectory(Uris.resolveUri(directoryUri, name + "/metadata")).objects().stream()
        .map(object -> VERSION_FILE.matcher(object.uri()))
        .filter(Matcher::matches)
        .max(Comparator.comparingLong(matcher -> Long.parseLong(matcher.group(1))))
        .map(matcher -> new BaseTable(new StaticTableOperations(matcher.group(), files), name))
        .orElse(null);
  }
}
