package io.lineal.testing.faults.commit;

import io.lineal.testing.faults.cluster.Disks;
import io.lineal.testing.faults.cluster.LogFaults;
import io.lineal.testing.process.LinealCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Standalone runs keep their logs in the warehouse, where the next run takes them over. */
public record StandaloneLogFaults(Path warehouse, LinealCommand lineal) implements LogFaults {
  private static final String RUN_DIRECTORY = "_lineal/runs";

  @Override
  public void copyLog(Path backup) throws IOException {
    Disks.copyFiles(warehouse.resolve(RUN_DIRECTORY), backup.resolve(RUN_DIRECTORY));
  }

  /** Restores the logs of the runs that have ended since, each with one rename. */
  @Override
  public void restoreLog(Path backup) throws IOException {
    for (Path run : Disks.listEntries(backup.resolve(RUN_DIRECTORY))) {
      Path original = warehouse.resolve(backup.relativize(run));
      if (Files.notExists(original)) {
        Files.createDirectories(original.getParent());
        Files.move(run, original);
      }
    }
  }

  @Override
  public void runCopy(Path backup) throws IOException {
    Path script =
        Files.writeString(
            Files.createDirectories(backup).resolve("copy.sql"),
            "INSERT OVERWRITE in_copy SELECT 1 AS n");
    var _ = lineal.runCommand("run", script.toString(), "--warehouse=" + backup).getCheckedOutput();
  }
}
