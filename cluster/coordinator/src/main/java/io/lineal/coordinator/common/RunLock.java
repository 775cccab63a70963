package io.lineal.coordinator.common;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Uris;
import io.lineal.storage.file.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * An operating system lock that a run holds for its lifetime. A paused process keeps it and a dead
 * one does not, which no timeout can tell apart.
 */
public final class RunLock implements AutoCloseable {
  public static final String SUFFIX = ".lock";

  /** Closing any channel of a file drops this process's lock on it, so none is opened twice. */
  private static final Set<Path> OPEN_PATHS = ConcurrentHashMap.newKeySet();

  private static final int MAX_ATTEMPT_COUNT = 100;

  private final Path path;
  private final FileChannel channel;

  private RunLock(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  /** A run on S3 has its lock on its own machine, where only runs of that machine see it. */
  public static Path getLockPath(String runUri) {
    String name = "lineal-run-" + Uris.getFileName(runUri) + SUFFIX;
    return Uris.isLocal(runUri)
        ? Uris.convertToPath(runUri).resolve(name)
        : Path.of(System.getProperty("java.io.tmpdir"), name);
  }

  /** Locks a new run. It retries, because others delete empty directories and unheld locks. */
  public static RunLock createLock(String runUri) {
    Path path = getLockPath(runUri);
    OPEN_PATHS.add(path.getFileName());
    for (int attempt = 1; ; attempt++) {
      try {
        Directories.createPrivateDirectory(Objects.requireNonNull(path.getParent()));
        FileChannel channel =
            FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        channel.lock();
        if (Files.exists(path)) {
          return new RunLock(path, channel);
        }
        channel.close();
      } catch (IOException e) {
        if (attempt >= MAX_ATTEMPT_COUNT) {
          throw new LinealException(
              ErrorCode.ACCESS_DENIED,
              "Cannot create and lock %s (%s); the warehouse must be a writable directory"
                  .formatted(path, e),
              e);
        }
      }
    }
  }

  /** Returns null if a live process holds the lock, or if this user may not take it. */
  public static @Nullable RunLock tryLock(Path path) {
    if (!OPEN_PATHS.add(path.getFileName())) {
      return null;
    }
    try {
      Object fileKey = readFileKey(path);
      FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE);
      if (tryLockCurrentFile(channel, path, fileKey)) {
        return new RunLock(path, channel);
      }
      channel.close();
    } catch (IOException e) {
      System.getLogger(RunLock.class.getName())
          .log(System.Logger.Level.DEBUG, "Cannot lock " + path, e);
    }
    OPEN_PATHS.remove(path.getFileName());
    return null;
  }

  /** A starting run replaces a file that another has deleted, whose lock then proves nothing. */
  static boolean tryLockCurrentFile(FileChannel channel, Path path, Object fileKey)
      throws IOException {
    try {
      return channel.tryLock() != null && fileKey.equals(readFileKey(path));
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  static Object readFileKey(Path path) throws IOException {
    return Files.getAttribute(path, "fileKey");
  }

  public void deleteFile() {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      OPEN_PATHS.remove(path.getFileName());
    }
  }
}
