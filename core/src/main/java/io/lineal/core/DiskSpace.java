package io.lineal.core;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Keeps space free on every file system, because it may hold the job log. A job that filled it
 * could not log its end, which must precede the deletion of its files.
 */
public final class DiskSpace {
  public static final long RESERVED_BYTES = 32L << 20;

  private static final String NO_SPACE = "No space left on device";

  private DiskSpace() {}

  /** Throws if the file system of {@code directory} has less than {@code minFreeBytes} free. */
  public static void checkFreeSpace(File directory, long minFreeBytes) throws IOException {
    // A total size of 0 means that the file system does not report its sizes.
    if (minFreeBytes > 0
        && directory.getUsableSpace() < minFreeBytes
        && directory.getTotalSpace() > 0) {
      throw new IOException(
          "%s: the file system has less than %d MiB free; add space or delete files"
              .formatted(NO_SPACE, minFreeBytes >> 20));
    }
  }

  /**
   * Throws if appending {@code byteCount} bytes to a worker's file would use the reserved space,
   * which is at most half of a small file system.
   */
  public static void checkTemporaryWrite(Path file, long byteCount) throws IOException {
    checkReserve(file.resolveSibling(".").toFile(), byteCount);
  }

  static void checkReserve(File directory, long byteCount) throws IOException {
    checkFreeSpace(directory, Math.min(RESERVED_BYTES, directory.getTotalSpace() / 2) + byteCount);
  }

  /** Returns the failure of a batch that cannot write to its worker's disk. */
  public static LinealException createWriteFailure(Path path, IOException cause) {
    String reason = String.valueOf(cause.getMessage());
    String message = "Cannot write %s: %s. ".formatted(path, cause);
    if (reason.contains(NO_SPACE) || reason.contains("quota exceeded")) {
      return new LinealException(
          ErrorCode.DISK_FULL, message + "Add space to the worker's data directory", cause);
    }
    if (reason.contains("Too many open files")) {
      return new LinealException(
          ErrorCode.TOO_MANY_OPEN_FILES, message + "Raise the worker's limit of open files", cause);
    }
    return new LinealException(
        ErrorCode.DISK_FAILED, message + "Check the worker's data directory", cause);
  }
}
