package io.lineal.storage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.Volume;
import io.lineal.storage.file.Directories;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Remembers, outside a volume, that it is on a mounted file system. Without that, a process that
 * starts before the mount would take the empty mount point for a new warehouse.
 */
public final class MountRecords {
  private static volatile @Nullable Path processDirectory;

  private final @Nullable Path directory;
  private final MountTable mountTable;

  MountRecords(@Nullable Path directory, MountTable mountTable) {
    this.directory = directory;
    this.mountTable = mountTable;
  }

  /** A process that has not called this keeps no records. */
  public static void setProcessDirectory(@Nullable Path directory) {
    processDirectory = directory;
  }

  public static MountRecords openForProcess() {
    return new MountRecords(processDirectory, MountTable.PROCESS_TABLE);
  }

  /** A record has the mount point and the volume's id, in one line each. */
  public void recordVolume(Volume volume) {
    if (directory == null || volume.id() == null) {
      return;
    }
    Path root = Uris.convertToPath(volume.rootUri());
    Path file = directory.resolve(formatName(root));
    String escapedRoot = MountTable.escapeDirectory(root);
    List<String> lines =
        mountTable.listMountPoints().stream()
            .filter(point -> escapedRoot.startsWith(point + "/"))
            .max(String::compareTo)
            .map(point -> List.of(point, volume.id()))
            .orElse(List.of());
    try {
      if (lines.isEmpty()) {
        // The root file system cannot be unmounted.
        Files.deleteIfExists(file);
      } else if (!lines.equals(readLines(file))) {
        Directories.createPrivateDirectory(directory);
        Files.write(file, lines);
      }
    } catch (IOException e) {
      // A coordinator needs no writable disk of its own.
      System.getLogger(MountRecords.class.getName())
          .log(System.Logger.Level.INFO, "Cannot record the mount point of " + root + ": " + e);
    }
  }

  /** Throws STORE_UNAVAILABLE if a volume above the directory is absent with its mount. */
  public void checkMounted(String directoryUri) {
    if (directory == null || Uris.isRemote(directoryUri)) {
      return;
    }
    for (Path root = Uris.convertToPath(directoryUri); root != null; root = root.getParent()) {
      Path file = directory.resolve(formatName(root));
      List<String> lines = readLines(file);
      // A volume that was copied to another file system has its id.
      if (lines.size() == 2
          && !mountTable.listMountPoints().contains(lines.getFirst())
          && !readLines(root.resolve(Volume.IDENTITY_FILE_NAME)).contains(lines.getLast())) {
        throw new LinealException(
            ErrorCode.STORE_UNAVAILABLE,
            "%s was on a file system that is not mounted at %s. Mount it, or delete %s to write there without it"
                .formatted(root, lines.getFirst(), file));
      }
    }
  }

  private static List<String> readLines(Path file) {
    try {
      return Files.readAllLines(file);
    } catch (IOException _) {
      return List.of();
    }
  }

  private static String formatName(Path root) {
    return "volume-" + UUID.nameUUIDFromBytes(root.toString().getBytes(StandardCharsets.UTF_8));
  }
}
