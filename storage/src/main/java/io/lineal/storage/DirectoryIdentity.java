package io.lineal.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The inodes of a directory and its ancestors, which tell an unmount from a deletion. After an
 * unmount the mount point is another directory, whereas a deletion only removes directories.
 */
public final class DirectoryIdentity {
  private final Map<Path, Object> fileKeysByPath = new HashMap<>();
  private final @Nullable Path directory;
  private final @Nullable Object device;

  /** The directory need not exist. One in an object store has no identity. */
  public DirectoryIdentity(String directoryUri) {
    directory = directoryUri.startsWith(Uris.FILE_PREFIX) ? Uris.convertToPath(directoryUri) : null;
    device = directory == null ? null : findDevice(directory);
    for (Path path = directory; path != null; path = path.getParent()) {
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

  /**
   * Returns whether the directory is now another one on the same device that has entries. An
   * unmount changes the device or, after a bind mount, leaves the directory empty or missing.
   */
  public boolean isReplaced() {
    if (directory == null || device == null || !device.equals(findDevice(directory))) {
      return false;
    }
    try (Stream<Path> entries = Files.list(directory)) {
      return !Objects.equals(findFileKey(directory), fileKeysByPath.get(directory))
          && entries.findAny().isPresent();
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }

  /**
   * Returns whether a directory that this process has never seen may be on a missing mount: the
   * nearest existing path is a link without a target, or an empty directory that has no file system
   * mounted on it.
   */
  public static boolean mayBeUnmounted(String directoryUri) {
    Path path = directoryUri.startsWith(Uris.FILE_PREFIX) ? Uris.convertToPath(directoryUri) : null;
    while (path != null && !Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
      path = path.getParent();
    }
    if (path == null) {
      return false;
    }
    try (Stream<Path> entries = Files.list(path)) {
      return entries.findAny().isEmpty()
          && Objects.equals(findDevice(path), findDevice(path.resolve("..")));
    } catch (IOException | UncheckedIOException _) {
      return Files.notExists(path);
    }
  }

  private static @Nullable Object findDevice(Path path) {
    try {
      return Files.getAttribute(path, "unix:dev");
    } catch (IOException _) {
      return null;
    }
  }

  private static @Nullable Object findFileKey(Path path) {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    } catch (IOException _) {
      return null;
    }
  }
}
