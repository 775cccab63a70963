package io.lineal.cli.launch;

import io.lineal.storage.file.Directories;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** A private local directory that is deleted at close or, after a kill, by the next run. */
public final class ScratchDirectory implements Closeable {
  private static final String PREFIX = "lineal-scratch-";
  private static final String OWN_PREFIX = PREFIX + ProcessHandle.current().pid() + "-";
  private static final String LOCK_FILE = "lock";

  private final Path path;
  private final FileChannel lock;

  private ScratchDirectory(Path path, FileChannel lock) {
    this.path = path;
    this.lock = lock;
  }

  /** Creates a directory in {@code root}, or in the system's temporary directory if it is null. */
  public static ScratchDirectory create(@Nullable Path root) throws IOException {
    Path parent =
        root != null
            ? root
            : Path.of(System.getenv().getOrDefault("TMPDIR", System.getProperty("java.io.tmpdir")));
    Path path =
        Files.createTempDirectory(Files.createDirectories(parent.toAbsolutePath()), OWN_PREFIX);
    // The file gets its name only once it is locked, so no other run takes this one for abandoned.
    Path newLockFile = path.resolve(LOCK_FILE + ".new");
    FileChannel lock =
        FileChannel.open(newLockFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    lock.lock();
    Files.move(newLockFile, path.resolve(LOCK_FILE));
    deleteAbandonedSiblings(path);
    return new ScratchDirectory(path, lock);
  }

  public Path getPath() {
    return path;
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      Directories.deleteRecursively(path);
    }
  }

  private static void deleteAbandonedSiblings(Path path) throws IOException {
    try (DirectoryStream<Path> siblings =
        Files.newDirectoryStream(path.resolveSibling("."), PREFIX + "*")) {
      for (Path sibling : siblings) {
        // Closing a second channel on one of this process's lock files would release the lock.
        if (!sibling.getFileName().toString().startsWith(OWN_PREFIX)) {
          deleteIfAbandoned(sibling, path);
        }
      }
    }
  }

  private static void deleteIfAbandoned(Path directory, Path ownDirectory) {
    try (FileChannel channel =
        FileChannel.open(directory.resolve(LOCK_FILE), StandardOpenOption.WRITE)) {
      if (Files.getOwner(directory, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(ownDirectory))
          && channel.tryLock() != null) {
        Directories.deleteRecursively(directory);
      }
    } catch (IOException _) {
      // It belongs to another user, or another run is creating or deleting it.
    }
  }
}
