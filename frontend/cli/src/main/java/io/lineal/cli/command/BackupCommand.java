package io.lineal.cli.command;

import io.lineal.backup.Backup;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.TableDefinitions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    description = "Copies a warehouse and a cluster's state consistently, also while jobs run.")
@SuppressWarnings("NullAway.Init")
public final class BackupCommand implements Runnable {
  @Option(
      names = "--output",
      paramLabel = "DIR",
      required = true,
      description = "An empty directory for the backup; local or s3://.")
  String output;

  @Option(
      names = "--warehouse",
      paramLabel = "DIR",
      description =
          "The directory of the tables, or a REST catalog whose directories are included.")
  @Nullable String warehouse;

  @Option(names = "--state", paramLabel = "DIR", description = "The coordinators' --state.")
  @Nullable String state;

  @Option(
      names = "--checkpoint-directory",
      paramLabel = "DIR",
      description = "The coordinators' --checkpoint-directory.")
  @Nullable String checkpointDirectory;

  @Option(
      names = "--include",
      paramLabel = "DIR",
      description = "A further directory, such as a table's data_directory; repeatable.")
  List<String> includedDirectories = new ArrayList<>();

  @Override
  public void run() {
    Map<String, String> roots = new LinkedHashMap<>();
    putRoot(roots, Backup.STATE, state);
    putRoot(roots, Backup.CHECKPOINTS, checkpointDirectory);
    putRoot(roots, Backup.WAREHOUSE, warehouse);
    for (int index = 0; index < includedDirectories.size(); index++) {
      putRoot(roots, Backup.INCLUDE_PREFIX + (index + 1), includedDirectories.get(index));
    }
    if (roots.isEmpty()) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT, "Nothing to back up; pass --warehouse, --state or --include");
    }
    try (Stores store = Stores.create()) {
      printSummary("Copied", Backup.createBackup(store, roots, Uris.normalizeUri(output)));
    }
  }

  static void putRoot(Map<String, String> roots, String name, @Nullable String location) {
    if (location != null) {
      roots.put(
          name,
          name.equals(Backup.WAREHOUSE)
              ? TableDefinitions.normalizeWarehouse(location)
              : Uris.normalizeUri(location));
    }
  }

  static void printSummary(String verb, Backup.Summary summary) {
    System.out.printf(
        Locale.ROOT,
        "%s %,d files with %,d bytes%n",
        verb,
        summary.fileCount(),
        summary.byteCount());
  }
}
