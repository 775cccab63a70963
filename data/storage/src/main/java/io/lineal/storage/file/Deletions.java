package io.lineal.storage.file;

import io.lineal.core.concurrent.DelayedTasks;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Deletes temporary local files. It retries in the background after a failure, because an I/O error
 * or a lack of file descriptors is often temporary.
 */
public final class Deletions {
  /** One attempt at a deletion. */
  public interface Deleter {
    void deletePath(Path path) throws IOException;
  }

  private static final System.Logger LOG = System.getLogger(Deletions.class.getName());
  private static final Duration FIRST_RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration MAX_RETRY_DELAY = Duration.ofHours(1);

  private Deletions() {}

  /** Deletes a file, or a directory with its content. */
  public static void deleteTree(Path path) {
    deleteWithRetries(path, Directories::deleteRecursively);
  }

  public static void deleteWithRetries(Path path, Deleter deleter) {
    deleteWithRetries(path, deleter, FIRST_RETRY_DELAY);
  }

  static void deleteWithRetries(Path path, Deleter deleter, Duration retryDelay) {
    try {
      deleter.deletePath(path);
    } catch (IOException e) {
      LOG.log(Level.WARNING, "Cannot delete " + path + ": " + e);
      if (retryDelay.compareTo(MAX_RETRY_DELAY) <= 0) {
        DelayedTasks.scheduleTask(
            retryDelay, () -> deleteWithRetries(path, deleter, retryDelay.multipliedBy(2)));
      }
    }
  }
}
