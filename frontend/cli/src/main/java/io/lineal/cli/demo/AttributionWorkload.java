package io.lineal.cli.demo;

import io.lineal.cli.process.TextFiles;
import io.lineal.client.JobRequest;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Settings;
import io.lineal.core.table.Catalog;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.table.planning.WarehouseCatalog;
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
      Catalog catalog =
          new WarehouseCatalog(store, Map.of(), Uris.convertToUri(warehouse), Settings.DEFAULT);
      for (String table : INPUT_TABLES) {
        Path exportDirectory = Files.createDirectory(warehouse.resolve(table + "-export"));
        // The table's directory can still hold the files of failed attempts.
        List<Path> files =
            Objects.requireNonNull(catalog.findTable(table, null))
                .planScan(List.of(), null)
                .getFileList()
                .streamFiles()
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

  /** Refuses a directory in which {@link #exportTables} would replace an entry. */
  public static void checkNoTableExists(Path outputDirectory) {
    for (String table : INPUT_TABLES) {
      if (Files.exists(outputDirectory.resolve(table))) {
        throw createExistingTableException(Uris.convertToUri(outputDirectory), table);
      }
    }
  }

  /** Replaces the planner's advice for an existing input table, which applies only to SQL. */
  public static LinealException translateFailure(LinealException failure, String warehouse) {
    for (String table : INPUT_TABLES) {
      if (String.valueOf(failure.getMessage()).contains("Table " + table + " already exists")) {
        return createExistingTableException(warehouse, table);
      }
    }
    return failure;
  }

  private static LinealException createExistingTableException(String outputUri, String table) {
    return new LinealException(
        ErrorCode.INVALID_ARGUMENT,
        Uris.resolveUri(outputUri, table) + " exists; delete it or choose another --output");
  }
}
