package io.lineal.core;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Keeps space free on the file system of the job log. A job that filled it could not log its end,
 * which must precede the deletion of its files.
 */
public final class DiskSpace {
  public static final long RESERVED_BYTES = 32L << 20;

  private static final class ReserveException extends IOException {
    ReserveException(long minFreeBytes) {
      super(
          "No space left on device: the file system has less than %d MiB free; add space or delete files"
              .formatted(minFreeBytes >> 20));
    }
  }

  private static volatile @Nullable File stateDirectory;

  private DiskSpace() {}

  /** Sets the directory of the job log for this process; null if the log is not in files. */
  public static void setStateDirectory(@Nullable File directory) {
    stateDirectory = directory;
  }

  /** Throws if the file system of {@code directory} has less than {@code minFreeBytes} free. */
  public static void checkFreeSpace(File directory, long minFreeBytes) throws IOException {
    if (hasLessFreeSpace(directory, minFreeBytes)) {
      throw new ReserveException(minFreeBytes);
    }
  }

  private static boolean hasLessFreeSpace(File directory, long byteCount) {
    // A total size of 0 means that the file system does not report its sizes.
    return byteCount > 0 && directory.getUsableSpace() < byteCount && directory.getTotalSpace() > 0;
  }

  /** Throws if appending {@code byteCount} bytes to a worker's file would use the log's reserve. */
  public static void checkTemporaryWrite(Path file, long byteCount) throws IOException {
    File state = stateDirectory;
    if (state != null) {
      checkReserve(file.resolveSibling(".").toFile(), state, byteCount);
    }
  }

  /**
   * Compares sizes, because subvolumes and overlays share a disk under different device numbers. A
   * state that this process cannot see may be on the same disk.
   */
  static void checkReserve(File directory, File state, long byteCount) throws IOException {
    long minFreeBytes = getReservedBytes(directory) + byteCount;
    if (hasLessFreeSpace(directory, minFreeBytes)
        && (state.getTotalSpace() == 0
            || (state.getTotalSpace() == directory.getTotalSpace()
                && state.getUsableSpace() < minFreeBytes))) {
      throw new ReserveException(minFreeBytes);
    }
  }

  private static long getReservedBytes(File directory) {
    return Math.min(RESERVED_BYTES, directory.getTotalSpace() / 2);
  }

  /** Returns the failure of a batch that cannot write to its worker's disk. */
  public static LinealException createWriteFailure(Path path, IOException cause) {
    return createWriteFailure(path, path.resolveSibling(".").toFile(), cause);
  }

  /** The JDK reports no error number, so the free space tells a full disk from other causes. */
  static LinealException createWriteFailure(Path path, File directory, IOException cause) {
    String remedy =
        cause instanceof ReserveException
                || hasLessFreeSpace(directory, getReservedBytes(directory))
            ? "Add space to the worker's data directory"
            : "Check the worker's data directory, its quota and its limit of open files";
    return new LinealException(
        ErrorCode.DISK_FULL, "Cannot write %s: %s. %s".formatted(path, cause, remedy), cause);
  }
}
