package io.lineal.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Lets any machine tell that it lacks the mount of a directory. The inode alone would mistake a
 * restored directory for that, and the count alone the machine that exports the file system.
 *
 * @param mountCount the number of mounts at and above {@code path}, other than the root
 */
public record ExpectedMount(String path, long inode, int mountCount) {
  /**
   * Describes the directory or its nearest existing ancestor. Returns null if it needs no mount.
   */
  public static @Nullable ExpectedMount findMount(String directoryUri) {
    Path path = directoryUri.startsWith(Uris.FILE_PREFIX) ? Uris.convertToPath(directoryUri) : null;
    for (; path != null; path = path.getParent()) {
      Long inode = findInode(path);
      if (inode != null) {
        int mountCount = countMounts(path);
        return mountCount == 0 ? null : new ExpectedMount(path.toString(), inode, mountCount);
      }
    }
    return null;
  }

  public boolean isMissing() {
    return !Objects.equals(findInode(Path.of(path)), inode)
        && countMounts(Path.of(path)) < mountCount;
  }

  private static int countMounts(Path directory) {
    String path = MountTable.escapeDirectory(directory);
    return (int)
        MountTable.PROCESS_TABLE.listMountPoints().stream()
            .filter(point -> path.startsWith(point + "/"))
            .count();
  }

  private static @Nullable Long findInode(Path directory) {
    try {
      return (Long) Files.getAttribute(directory, "unix:ino");
    } catch (IOException _) {
      return null;
    }
  }
}
