package io.lineal.cli.launch;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.core.Digests;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Uris;
import io.lineal.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Remembers the mount point of each state directory outside that directory. An empty mount point
 * looks like a new directory, and a new cluster there would run used submission keys again.
 */
public final class StateMounts {
  private StateMounts() {}

  /** Refuses a directory without a log that was on another file system at the previous start. */
  public static void checkMount(String stateUri) {
    checkMount(stateUri, getRecordDirectory());
  }

  public static Path getRecordDirectory() {
    return UserSecrets.getDirectory().resolve("mounts");
  }

  public static void checkMount(String stateUri, Path recordDirectory) {
    Path recordFile = recordDirectory.resolve(Digests.computeDigest(stateUri));
    try {
      String mountPoint = findMountPoint(Uris.convertToPath(stateUri)).toString();
      String previous = Files.exists(recordFile) ? Files.readString(recordFile) : "";
      if (previous.equals(mountPoint)) {
        return;
      }
      if (!previous.isEmpty()
          && Files.notExists(Uris.convertToPath(new StateLayout(stateUri).getLogDirectory()))) {
        throw new LinealException(
            ErrorCode.STORE_UNAVAILABLE,
            "--state %s has no job log, and is on the file system at %s instead of %s. Mount that again, or delete %s to use the directory without it"
                .formatted(stateUri, mountPoint, previous, recordFile));
      }
      // The root file system cannot be unmounted.
      if (mountPoint.equals("/")) {
        Files.deleteIfExists(recordFile);
      } else {
        Directories.createPrivateDirectory(recordDirectory);
        Files.writeString(recordFile, mountPoint);
      }
    } catch (IOException e) {
      // A coordinator needs no writable disk of its own.
      System.getLogger(StateMounts.class.getName())
          .log(System.Logger.Level.INFO, "Cannot record the mount point of --state: " + e);
    }
  }

  private static Path findMountPoint(Path path) throws IOException {
    Path existing = path;
    while (!Files.exists(existing) && existing.getParent() != null) {
      existing = existing.getParent();
    }
    Path directory = existing.toRealPath();
    Object device = Files.getAttribute(directory, "unix:dev");
    while (directory.getParent() != null
        && Files.getAttribute(directory.getParent(), "unix:dev").equals(device)) {
      directory = directory.getParent();
    }
    return directory;
  }
}
