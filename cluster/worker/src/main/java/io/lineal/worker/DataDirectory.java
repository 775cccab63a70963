package io.lineal.worker;

import io.lineal.core.concurrent.DelayedTasks;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.file.Deletions;
import io.lineal.storage.file.LockedDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;

/**
 * A worker's own subdirectory of the configured data directory. A worker deletes what dead workers
 * left, and nothing of live workers or of the user.
 */
final class DataDirectory implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(DataDirectory.class.getName());
  private static final String PREFIX = "lineal-worker-";

  private static final Duration CLEANUP_INTERVAL = Duration.ofMinutes(1);

  private final LockedDirectory directory;
  private volatile boolean isClosed;

  DataDirectory(Path parent) {
    this(parent, CLEANUP_INTERVAL);
  }

  DataDirectory(Path parent, Duration cleanupInterval) {
    try {
      directory = LockedDirectory.createDirectory(parent, PREFIX);
      directory.cleanOrphanedSiblings(DataDirectory::deleteDirectory);
      directory.cleanSiblingsWithoutLock(DataDirectory::deleteDirectory);
    } catch (IOException e) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT, "Cannot use data directory %s: %s".formatted(parent, e), e);
    }
    scheduleCleanup(cleanupInterval);
  }

  private void scheduleCleanup(Duration interval) {
    DelayedTasks.scheduleTask(
        interval,
        () -> {
          if (isClosed) {
            return;
          }
          try {
            directory.cleanOrphanedSiblings(LockedDirectory::deleteDirectory);
          } catch (IOException | UncheckedIOException e) {
            LOG.log(Level.WARNING, "Cannot look for dead workers beside " + getPath() + ": " + e);
          }
          scheduleCleanup(interval);
        });
  }

  Path getPath() {
    return directory.getPath();
  }

  /** Without its lock file, the next worker would take the directory for abandoned. */
  void restoreLock() {
    try {
      directory.restoreLock();
    } catch (IOException e) {
      LOG.log(Level.WARNING, "Cannot lock " + getPath() + ": " + e);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    try {
      directory.close();
    } catch (IOException e) {
      LOG.log(Level.WARNING, "Cannot unlock " + getPath() + ": " + e);
    }
    deleteDirectory(getPath());
  }

  private static void deleteDirectory(Path path) {
    Deletions.deleteWithRetries(path, LockedDirectory::deleteDirectory);
  }
}
