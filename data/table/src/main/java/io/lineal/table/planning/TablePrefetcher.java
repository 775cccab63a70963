package io.lineal.table.planning;

import io.lineal.core.task.Cancellation;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogClient;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.iceberg.Manifests;
import io.lineal.table.location.TableDefinition;
import io.lineal.table.scan.TableResolver;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.apache.iceberg.TableMetadata;

/**
 * Loads the remote tables that a script seems to name, all at once. The analyzer would reach them
 * one after another, with four round trips each. A wrong guess only wastes requests, because a
 * table is pinned when the analyzer asks for it. See journal/critical-path.md. Local tables are
 * left out: a request to a file is fast, and a hung one would keep a carrier thread.
 */
record TablePrefetcher(
    Store store, TableResolver resolver, PinnedTables pinnedTables, PlainTables plainTables) {
  private static final System.Logger LOG = System.getLogger(TablePrefetcher.class.getName());

  /**
   * A name where a table can be. Most of those after a comma are columns, which match no table. The
   * lookahead rejects most characters at once.
   */
  private static final Pattern CANDIDATE =
      Pattern.compile(
          "(?i)(?=[FJIOU,])(?:\\b(?:FROM|JOIN|INTO|OVERWRITE|USING|UPDATE)\\s++(?:TABLE\\s++)?|,\\s*+)([a-z_][\\w.]*+)");

  private static final int MAX_CANDIDATE_COUNT = 1000;
  private static final int MAX_TABLE_COUNT = 32;

  /** Returns at once. The loads end with the caller's {@link Cancellation}. */
  void startLoads(String sql) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    CANDIDATE
        .matcher(sql)
        .results()
        .limit(MAX_CANDIDATE_COUNT)
        .forEach(match -> names.add(match.group(1)));
    names.stream()
        .filter(resolver::isDeclared)
        .limit(MAX_TABLE_COUNT)
        .forEach(name -> startLoad(name, resolver.getDefinition(name)));
    List<String> otherNames = names.stream().filter(name -> !resolver.isDeclared(name)).toList();
    CatalogClient warehouse = resolver.findWarehouse();
    if (warehouse != null && Uris.isRemote(warehouse.getUri())) {
      // A table that this process knows need not wait for the listing of the warehouse.
      otherNames.stream()
          .flatMap(name -> warehouse.findRecentTable(name).stream())
          .limit(MAX_TABLE_COUNT)
          .forEach(uri -> startTask(() -> loadIcebergTable(uri)));
      startTask(
          () ->
              otherNames.stream()
                  .flatMap(name -> warehouse.findListedTable(name).stream())
                  .limit(MAX_TABLE_COUNT)
                  .forEach(uri -> startTask(() -> loadIcebergTable(uri))));
    }
  }

  private void startLoad(String name, TableDefinition definition) {
    if (CatalogRegistry.isCatalogUrl(definition.path())
        || !definition.getUris().stream().allMatch(Uris::isRemote)) {
      return;
    }
    CatalogTable catalog = resolver.findCatalog(name, definition);
    startTask(
        () -> {
          if (catalog == null || !loadIcebergTable(catalog.getAddress())) {
            var _ = plainTables.openTable(name, definition, catalog != null, null);
          }
        });
  }

  /** Returns whether the directory has one. A snapshot keeps the list of its manifests. */
  private boolean loadIcebergTable(String uri) {
    return pinnedTables.loadMetadata(
            uri,
            () -> {
              TableMetadata metadata = CatalogRegistry.openTable(store, uri).loadMetadata();
              if (metadata != null) {
                runOptionalTask(
                    () ->
                        new Manifests(store, metadata)
                            .listLiveManifests(metadata.currentSnapshot()));
              }
              return metadata;
            })
        != null;
  }

  private static void startTask(Runnable task) {
    Runnable check = Cancellation.getCheck();
    Thread.startVirtualThread(
        () ->
            Cancellation.runWithCheck(
                check,
                () -> {
                  runOptionalTask(task);
                  return task;
                }));
  }

  private static void runOptionalTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      LOG.log(Level.DEBUG, "The analyzer will report this failure if it needs the table", e);
    }
  }
}
