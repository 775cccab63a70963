package io.lineal.cli.launch;

import io.lineal.core.Digests;
import io.lineal.storage.file.Directories;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A private local directory that is deleted at close or, after a kill, by the next run. A job log
 * in it stays until it is replayed, because nothing else names the files that its job staged in a
 * table.
 */
public final class ScratchDirectory implements Closeable {
  private static final String PREFIX = "lineal-scratch-";

  /** A process id would not do, since the first process of every container has the same. */
  private static final String OWN_PREFIX = PREFIX + UUID.randomUUID() + "-";

  private static final String LOCK_FILE = "lock";
  private static final String LOGS_DIRECTORY = "job-logs";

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
    deleteAbandonedSiblings(path, _ -> {});
    return new ScratchDirectory(path, lock);
  }

  public Path getPath() {
    return path;
  }

  /** Returns the root of the job logs of one {@code scope}, which is any text. */
  Path getLogRoot(String scope) {
    return path.resolve(LOGS_DIRECTORY).resolve(Digests.computeDigest(scope));
  }

  /** Passes each log root of {@code scope} that an ended process has left to {@code cleaner}. */
  void cleanAbandonedLogs(String scope, Consumer<Path> cleaner) throws IOException {
    Path relativeRoot = path.relativize(getLogRoot(scope));
    deleteAbandonedSiblings(
        path,
        sibling -> {
          if (Files.isDirectory(sibling.resolve(relativeRoot))) {
            cleaner.accept(sibling.resolve(relativeRoot).normalize());
          }
        });
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      deleteAllButLogs(path);
    }
  }

  private static void deleteAllButLogs(Path directory) throws IOException {
    Path logs = directory.resolve(LOGS_DIRECTORY);
    if (!containsFile(logs)) {
      Directories.deleteRecursively(directory);
      return;
    }
    try (DirectoryStream<Path> children = Files.newDirectoryStream(directory)) {
      for (Path child : children) {
        if (!child.equals(logs) && !child.endsWith(LOCK_FILE)) {
          Directories.deleteRecursively(child);
        }
      }
    }
  }

  private static boolean containsFile(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return false;
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.anyMatch(Files::isRegularFile);
    }
  }

  private static void deleteAbandonedSiblings(Path path, Consumer<Path> beforeDeletion)
      throws IOException {
    try (DirectoryStream<Path> siblings =
        Files.newDirectoryStream(path.resolveSibling("."), PREFIX + "*")) {
      for (Path sibling : siblings) {
        // Closing a second channel on one of this process's lock files would release the lock.
        if (!sibling.getFileName().toString().startsWith(OWN_PREFIX)) {
          deleteIfAbandoned(sibling, path, beforeDeletion);
        }
      }
    }
  }

  private static void deleteIfAbandoned(
      Path directory, Path ownDirectory, Consumer<Path> beforeDeletion) {
    try (FileChannel channel =
        FileChannel.open(directory.resolve(LOCK_FILE), StandardOpenOption.WRITE)) {
      if (Files.getOwner(directory, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(ownDirectory))
          && channel.tryLock() != null) {
        beforeDeletion.accept(directory);
        deleteAllButLogs(directory);
      }
    } catch (IOException _) {
      // It belongs to another user, or another run is creating or deleting it.
    }
  }
}
