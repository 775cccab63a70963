package io.lineal.backup;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.iceberg.DefinitionChanges;
import io.lineal.table.iceberg.Manifests;
import io.lineal.table.iceberg.Relocation;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** Finds the files that a table names. One that no job can read either is copied as it is. */
record TableFiles(Store copies) {
  /** {@code uri} is a table's directory or one of its metadata files. */
  @Nullable TableMetadata loadTable(String uri) {
    try {
      return CatalogRegistry.openTable(copies, uri).loadMetadata();
    } catch (LinealException e) {
      reportUnreadableTable(uri, e);
      return null;
    }
  }

  /** Passes the URI of each file to {@code visitor}, before it reads that file. */
  void visitFiles(String name, TableMetadata table, Consumer<String> visitor) {
    if (DefinitionChanges.isDropped(table)) {
      return;
    }
    try {
      Manifests manifests = new Manifests(copies, table);
      Relocation relocation = manifests.getRelocation();
      table.snapshots().stream()
          .flatMap(snapshot -> Stream.ofNullable(snapshot.manifestListLocation()))
          .forEach(location -> visitor.accept(relocation.resolveUri(location)));
      manifests
          .collectReachableUris(
              table.snapshots(),
              manifest -> {
                visitor.accept(relocation.resolveUri(manifest.path()));
                return true;
              })
          .forEach(uri -> visitor.accept(relocation.resolveUri(uri)));
    } catch (LinealException e) {
      reportUnreadableTable(name, e);
    }
  }

  private static void reportUnreadableTable(String name, LinealException failure) {
    if (failure.getCode() != ErrorCode.CORRUPT_INPUT
        && !failure.provesState(ErrorCode.TABLE_UNSUPPORTED)) {
      throw failure;
    }
    System.getLogger(TableFiles.class.getName())
        .log(
            System.Logger.Level.WARNING,
            "Copying the table %s without a check of its files: %s"
                .formatted(name, failure.getMessage()));
  }
}
