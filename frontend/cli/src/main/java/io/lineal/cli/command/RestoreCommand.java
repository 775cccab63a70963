package io.lineal.cli.command;

import io.lineal.backup.Backup;
import io.lineal.backup.Restore;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.storage.file.VolumeGuard;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = "Checks a backup, and writes its directories to their empty original locations.")
@SuppressWarnings("NullAway.Init")
public final class RestoreCommand implements Runnable {
  @Parameters(paramLabel = "BACKUP")
  String backup;

  @Option(
      names = "--only",
      paramLabel = "NAME",
      description =
          "Restores only state, checkpoint-directory, warehouse or include-N; repeatable.")
  List<String> selectedNames = new ArrayList<>();

  @Option(
      names = "--relocate",
      paramLabel = "NAME=DIR",
      description = "Restores one of those directories to another location; repeatable.")
  Map<String, String> locations = new LinkedHashMap<>();

  @Option(names = "--check", description = "Only checks the backup.")
  boolean isCheckOnly;

  @Override
  public void run() {
    try (Stores store = Stores.create()) {
      Restore restore = new Restore(store, Uris.normalizeUri(backup));
      Map<String, String> roots = new LinkedHashMap<>(restore.getRoots());
      for (String name :
          Stream.concat(selectedNames.stream(), locations.keySet().stream()).toList()) {
        if (!roots.containsKey(name)) {
          throw new LinealException(
              ErrorCode.INVALID_ARGUMENT,
              "The backup has no directory '%s', but %s".formatted(name, roots));
        }
      }
      locations.forEach((name, location) -> BackupCommand.putRoot(roots, name, location));
      if (!selectedNames.isEmpty()) {
        roots.keySet().retainAll(selectedNames);
      }
      String stateUri = roots.getOrDefault(Backup.STATE, "");
      if (!isCheckOnly && Uris.isLocal(stateUri)) {
        new VolumeGuard(Stores.create())
            .checkStateDirectory(stateUri, new StateLayout(stateUri).getLogDirectory());
      }
      Backup.Summary summary =
          isCheckOnly ? restore.verifyFiles(roots) : restore.restoreFiles(roots);
      BackupCommand.printSummary(isCheckOnly ? "Checked" : "Restored", summary);
    }
  }
}
