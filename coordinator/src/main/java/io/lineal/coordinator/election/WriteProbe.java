package io.lineal.coordinator.election;

import io.lineal.coordinator.leader.Leader;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells a leader that cannot write a table from a table that no coordinator can write. The leader
 * names a directory in which its own probe fails, and each standby probes it too. One thread
 * probes.
 */
final class WriteProbe {
  record UnwritableDirectory(String uri, boolean mayBeEmpty) {}

  private enum Result {
    WRITTEN,
    FAILED,
    SKIPPED
  }

  /** Longer than a store's delay between retries, so a common outage that ends is no reason. */
  private static final int MIN_SUCCESS_COUNT = 10;

  private static final int PROBE_BYTES = 1024;

  private final Store store;
  private final String fileName;
  private volatile @Nullable UnwritableDirectory unwritableDirectory;
  private volatile int successCount;

  WriteProbe(Store store, String coordinatorId) {
    this.store = store;
    this.fileName = ".lineal-write-probe-" + coordinatorId;
  }

  void probeAsLeader(Leader.@Nullable WriteFailure failure) {
    successCount = 0;
    unwritableDirectory =
        failure == null
            ? null
            : failure.tableUris().stream()
                .map(uri -> new UnwritableDirectory(selectDirectory(uri), failure.isFirstWrite()))
                .filter(directory -> writeProbe(directory) == Result.FAILED)
                .findFirst()
                .orElse(null);
  }

  void probeAsStandby(@Nullable UnwritableDirectory leadersDirectory) {
    unwritableDirectory = null;
    boolean isWritten = leadersDirectory != null && writeProbe(leadersDirectory) == Result.WRITTEN;
    successCount = isWritten ? successCount + 1 : 0;
  }

  @Nullable UnwritableDirectory findUnwritableDirectory() {
    return unwritableDirectory;
  }

  boolean isBetterThanLeader() {
    return successCount >= MIN_SUCCESS_COUNT;
  }

  /** A local table that a job creates may have no directory yet. */
  private static String selectDirectory(String tableUri) {
    return tableUri.startsWith(Uris.FILE_PREFIX) && Files.notExists(Uris.convertToPath(tableUri))
        ? tableUri.substring(0, tableUri.lastIndexOf('/'))
        : tableUri;
  }

  private Result writeProbe(UnwritableDirectory directory) {
    String uri = Uris.resolveUri(directory.uri(), fileName);
    try {
      // A missing or empty directory may be a mount point, below which nothing must be written.
      if (!directory.mayBeEmpty()
          && directory.uri().startsWith(Uris.FILE_PREFIX)
          && store.listDirectory(directory.uri()).directoryUris().isEmpty()) {
        return Result.FAILED;
      }
      store.putObject(uri, List.of(ByteBuffer.allocate(PROBE_BYTES)));
      store.deleteObjects(List.of(uri));
      return Result.WRITTEN;
    } catch (LinealException e) {
      return e.getCode() == ErrorCode.STORE_UNAVAILABLE || e.getCode() == ErrorCode.ACCESS_DENIED
          ? Result.FAILED
          : Result.SKIPPED;
    }
  }
}
