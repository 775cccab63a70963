package io.lineal.storage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The mount points that this process had at its start, or has seen in a check. Without them, an
 * empty mount point looks like a warehouse that has no table yet. Thread-safe.
 */
public final class KnownMounts {
  /** Shared by the planner, the listing of inputs and the file store. */
  public static final KnownMounts PROCESS_MOUNTS = new KnownMounts();

  private final MountTable mountTable;
  private final Set<String> mountPoints = ConcurrentHashMap.newKeySet();

  public KnownMounts() {
    this(MountTable.PROCESS_TABLE.file());
  }

  public KnownMounts(Path mountTableFile) {
    this.mountTable = new MountTable(mountTableFile);
    mountPoints.addAll(mountTable.listMountPoints());
  }

  /** Records all current mount points, and returns the other known ones. */
  public Set<String> findMissingMountPoints() {
    Set<String> missing = new HashSet<>(mountPoints);
    List<String> current = mountTable.listMountPoints();
    mountPoints.addAll(current);
    current.forEach(missing::remove);
    return missing;
  }

  /**
   * Reads the mount table only if the local directory is below one of {@code missingMountPoints}.
   */
  public void checkMounted(String directoryUri, Set<String> missingMountPoints) {
    String directory = MountTable.escapeDirectory(Uris.convertToPath(directoryUri));
    if (missingMountPoints.stream().anyMatch(point -> directory.startsWith(point + "/"))) {
      checkMounted(directoryUri);
    }
  }

  /** Throws STORE_UNAVAILABLE if a known mount at or above the directory is missing. */
  public void checkMounted(String directoryUri) {
    if (!directoryUri.startsWith(Uris.FILE_PREFIX)) {
      return;
    }
    String directory = MountTable.escapeDirectory(Uris.convertToPath(directoryUri));
    List<String> current =
        mountTable.listMountPoints().stream()
            .filter(point -> directory.startsWith(point + "/"))
            .toList();
    mountPoints.addAll(current);
    for (String mountPoint : mountPoints) {
      if (directory.startsWith(mountPoint + "/") && !current.contains(mountPoint)) {
        throw new LinealException(
            ErrorCode.STORE_UNAVAILABLE,
            "The file system of %s is no longer mounted at %s. Mount it, or restart the coordinators and workers if it was moved"
                .formatted(directoryUri, mountPoint));
      }
    }
  }
}
