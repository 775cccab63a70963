package io.lineal.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The inodes of a directory and its ancestors, which tell an unmount from a deletion. After an
 * unmount the mount point is another directory, whereas a deletion only removes directories.
 */
public final class DirectoryIdentity {
  private final Map<Path, Object> fileKeysByPath = new HashMap<>();

  /** The directory need not exist. One in an object store has no identity. */
  public DirectoryIdentity(String directoryUri) {
    Path path = directoryUri.startsWith(Uris.FILE_PREFIX) ? Uris.convertToPath(directoryUri) : null;
    for (; path != null; path = path.getParent()) {
      Object fileKey = findFileKey(path);
      if (fileKey != null) {
        fileKeysByPath.put(path, fileKey);
      }
    }
  }

  /** Returns whether one of the paths is now another directory, or a link without a target. */
  public boolean isUnmounted() {
    return fileKeysByPath.entrySet().stream()
        .anyMatch(
            entry -> {
              Object fileKey = findFileKey(entry.getKey());
              return fileKey == null
                  ? Files.isSymbolicLink(entry.getKey())
                  : !fileKey.equals(entry.getValue());
            });
  }

  private static @Nullable Object findFileKey(Path path) {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    } catch (IOException _) {
      return null;
    }
  }
}
