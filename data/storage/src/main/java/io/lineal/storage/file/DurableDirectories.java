package io.lineal.storage.file;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Creates directories whose paths survive a power loss. An existing directory may not: its creator
 * may have paused or died before it synced the parent. So each is synced once by this process.
 */
final class DurableDirectories {
  interface Syncer {
    void syncDirectory(Path directory) throws IOException;
  }

  /** Tells a directory from an earlier one with its path, whose inode it may reuse. */
  private record Identity(@Nullable Object fileKey, FileTime creationTime) {}

  private static final int MAX_CACHED_COUNT = 4096;

  private final Syncer syncer;
  private final Map<Path, Identity> syncedIdentities = new ConcurrentHashMap<>();

  DurableDirectories(Syncer syncer) {
    this.syncer = syncer;
  }

  /** A new directory follows the umask unless {@code isPrivate} accepts it. */
  void createDirectories(Path directory, Predicate<Path> isPrivate) throws IOException {
    Path parent = directory.getParent();
    Identity identity = findIdentity(directory);
    if (parent == null || (identity != null && identity.equals(syncedIdentities.get(directory)))) {
      return;
    }
    // No writer like this one has created the path above another parent, which may refuse a sync.
    boolean needsSync = identity == null || isSyncable(parent, directory);
    if (needsSync) {
      createDirectories(parent, isPrivate);
    }
    if (identity == null) {
      try {
        Files.createDirectory(
            directory, AtomicFiles.getAttributes(isPrivate.test(directory), "rwx------"));
      } catch (FileAlreadyExistsException e) {
        if (Files.isRegularFile(directory)) {
          throw e;
        }
      }
    }
    Identity syncedIdentity = identity == null ? findIdentity(directory) : identity;
    if (needsSync) {
      syncer.syncDirectory(parent);
    }
    if (syncedIdentities.size() >= MAX_CACHED_COUNT) {
      syncedIdentities.clear();
    }
    if (syncedIdentity != null) {
      syncedIdentities.put(directory, syncedIdentity);
    }
  }

  private static boolean isSyncable(Path parent, Path directory) throws IOException {
    return Files.isReadable(parent)
        && Files.isWritable(parent)
        && Files.getAttribute(parent, "unix:dev").equals(Files.getAttribute(directory, "unix:dev"));
  }

  private static @Nullable Identity findIdentity(Path directory) throws IOException {
    try {
      BasicFileAttributes attributes = Files.readAttributes(directory, BasicFileAttributes.class);
      return attributes.isDirectory()
          ? new Identity(attributes.fileKey(), attributes.creationTime())
          : null;
    } catch (IOException e) {
      if (FileErrors.isMissing(e)) {
        return null;
      }
      throw e;
    }
  }
}
