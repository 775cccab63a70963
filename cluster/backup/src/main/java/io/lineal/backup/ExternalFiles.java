package io.lineal.backup;

import com.google.common.collect.Sets;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The files that the tables of one part of a backup have in another part, such as those below a
 * {@code write.data.path}. An expiry or a drop may have deleted them there since the backup.
 */
final class ExternalFiles {
  private final Sources sources;

  /** The current metadata files of the tables of a catalog service. */
  private final Set<String> metadataUris;

  private final NavigableMap<String, Store.ObjectInfo> objects = new TreeMap<>();
  private final Map<String, String> copyUris = new HashMap<>();
  private final TableFiles tableFiles;

  /** {@code targets} has the backup's entries at their original locations. */
  ExternalFiles(Store store, String backupUri, BackupIndex index, List<Restore.Target> targets) {
    this.sources = new Sources(index.roots());
    this.metadataUris =
        Stream.ofNullable(index.catalog())
            .flatMap(catalog -> catalog.namespaces().stream())
            .flatMap(namespace -> namespace.metadataLocations().values().stream())
            .map(Uris::normalizeUri)
            .collect(Collectors.toSet());
    for (Restore.Target target : targets) {
      BackupIndex.Entry entry = target.entry();
      if (!entry.describesDirectory()) {
        objects.put(target.uri(), new Store.ObjectInfo(target.uri(), entry.size(), "", 0));
        copyUris.put(target.uri(), BackupIndex.getCopyUri(backupUri, target.root(), entry.path()));
      }
    }
    this.tableFiles = new TableFiles(new CopiedObjects(store, objects, copyUris::get));
  }

  /** Returns those of the tables of each directory or catalog whose name is selected. */
  Set<String> listUris(Predicate<String> isSelected) {
    Set<String> uris = ConcurrentHashMap.newKeySet();
    for (String tableUri : sources.listTableUris(objects.keySet())) {
      String root = sources.findRoot(tableUri);
      if (root != null && isSelected.test(root)) {
        addFiles(tableFiles.loadTable(tableUri), root, uris);
      }
    }
    if (isSelected.test(Backup.WAREHOUSE)) {
      for (String uri : Sets.intersection(metadataUris, objects.keySet())) {
        uris.add(uri);
        addFiles(tableFiles.loadTable(uri), Backup.WAREHOUSE, uris);
      }
    }
    return uris;
  }

  /** Returns those of the restored tables whose catalog keeps the metadata files to itself. */
  Set<String> listCatalogUris(Collection<TableMetadata> tables) {
    Set<String> uris = ConcurrentHashMap.newKeySet();
    for (TableMetadata table : tables) {
      String uri = Uris.normalizeUri(table.metadataFileLocation());
      if (metadataUris.contains(uri) && !objects.containsKey(uri)) {
        addFiles(table, Backup.WAREHOUSE, uris);
      }
    }
    return uris;
  }

  private void addFiles(@Nullable TableMetadata table, String root, Set<String> uris) {
    if (table == null) {
      return;
    }
    try {
      tableFiles.visitFiles(
          table.location(),
          table,
          uri -> {
            if (!root.equals(sources.findRoot(uri))) {
              uris.add(uri);
            }
          });
    } catch (ObjectChangedException e) {
      // The backup has the manifest by a linked path, or release 0.4.0 has not checked for it.
      System.getLogger(ExternalFiles.class.getName())
          .log(
              System.Logger.Level.WARNING,
              "Cannot list the files of table %s: %s".formatted(table.location(), e.getMessage()));
    }
  }
}
