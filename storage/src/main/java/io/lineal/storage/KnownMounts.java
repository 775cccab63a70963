package io.lineal.storage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The mount points that this process has seen at and above some directories. Without them, an empty
 * mount point looks like a warehouse that has no table yet. Thread-safe.
 */
public final class KnownMounts {
  private final Path mountTable;
  private final Map<Path, Set<String>> mountPointsByDirectory = new ConcurrentHashMap<>();

  public KnownMounts() {
    this(MountSnapshot.PROCESS_MOUNT_TABLE);
  }

  KnownMounts(Path mountTable) {
    this.mountTable = mountTable;
  }

  public void recordMounts(String directoryUri) {
    if (directoryUri.startsWith(Uris.FILE_PREFIX)) {
      Path directory = Uris.convertToPath(directoryUri);
      for (String mountPoint : new MountSnapshot(directory, mountTable).readMountPoints()) {
        mountPointsByDirectory
            .computeIfAbsent(directory, _ -> ConcurrentHashMap.newKeySet())
            .add(mountPoint);
      }
    }
  }

  /** Throws STORE_UNAVAILABLE if a recorded directory at or above {@code uri} has lost a mount. */
  public void checkMounted(String uri) {
    Path path = uri.startsWith(Uris.FILE_PREFIX) ? Uris.convertToPath(uri) : null;
    for (; path != null; path = path.getParent()) {
      Set<String> expected = mountPointsByDirectory.get(path);
      if (expected != null) {
        List<String> actual = new MountSnapshot(path, mountTable).readMountPoints();
        if (!actual.containsAll(expected)) {
          throw new LinealException(
              ErrorCode.STORE_UNAVAILABLE,
              "%s is below the mount points %s, expected %s. Mount it, or restart the coordinators if it was moved"
                  .formatted(path, actual, expected));
        }
      }
    }
  }
}
