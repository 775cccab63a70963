package io.lineal.cli.demo;

import io.lineal.cli.option.TextFiles;
import io.lineal.client.JobRequest;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Settings;
import io.lineal.core.table.Catalog;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.table.WarehouseCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The attribution example: the job, its check and the export of its {@link GeneratedLogs}. */
public final class AttributionWorkload {
  private static final List<String> INPUT_TABLES =
      List.of("clicks", "orders", "hot_visitors", "salts");

  private AttributionWorkload() {}

  public static JobRequest createAttributionRequest(String warehouse) {
    return new JobRequest(TextFiles.readResource("attribution.sql"), Map.of(), warehouse);
  }

  /** Returns a query for the number of wrong rows and the number of attempt tags. */
  public static JobRequest createCheckRequest(String warehouse) {
    return new JobRequest(TextFiles.readResource("attribution_check.sql"), Map.of(), warehouse);
  }

  /** Moves the committed files of each input table to a directory of {@code outputDirectory}. */
  public static void exportTables(Path warehouse, Path outputDirectory) throws IOException {
    try (Stores store = Stores.create()) {
      Catalog catalog = openCatalog(store, Uris.convertToUri(warehouse));
      for (String table : INPUT_TABLES) {
        Path exportDirectory = Files.createDirectory(warehouse.resolve(table + "-export"));
        // The table's directory can still hold the files of failed attempts.
        List<Path> files =
            Objects.requireNonNull(catalog.findTable(table, null))
                .planScan(List.of(), null)
                .files()
                .stream()
                .map(file -> Uris.convertToPath(file.uri()))
                .sorted()
                .toList();
        for (int index = 0; index < files.size(); index++) {
          Files.move(
              files.get(index), exportDirectory.resolve("part-%05d.parquet".formatted(index)));
        }
        Files.move(exportDirectory, outputDirectory.resolve(table));
      }
    }
  }

  /** Refuses an output directory in which generating would replace an input table. */
  public static void checkNoTableExists(String outputUri) {
    try (Stores store = Stores.create()) {
      for (String table : INPUT_TABLES) {
        String tableUri = Uris.resolveUri(outputUri, table);
        if (outputUri.startsWith(Uris.FILE_PREFIX)
            ? Files.exists(Uris.convertToPath(tableUri))
            : openCatalog(store, outputUri).findTable(table, null) != null) {
          throw new LinealException(
              ErrorCode.INVALID_ARGUMENT,
              tableUri + " exists; delete it or choose another --output");
        }
      }
    }
  }

  private static Catalog openCatalog(Stores store, String warehouseUri) {
    return new WarehouseCatalog(store, Map.of(), warehouseUri, Settings.DEFAULT);
  }
}
