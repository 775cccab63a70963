package io.lineal.coordinator.election;

import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.term.WriteFailure;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.Volume;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.file.VolumeGuard;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a leader that cannot write a table from a table that no coordinator can write. The leader
 * names a directory in which its own probe fails, and each standby probes it too. One thread
 * probes.
 */
final class WriteProbe {
  record UnwritableDirectory(String uri, boolean mayBeEmpty) {}

  private record RunningProbe(String tableUri, long startNanos) {}

  private enum Result {
    WRITTEN,
    FAILED,
    SKIPPED
  }

  /** Longer than a store's delay between retries, so a common outage that ends is no reason. */
  private static final int MIN_SUCCESS_COUNT = 10;

  private static final int PROBE_BYTES = 1024;
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

  private final CoordinatorClock clock;
  private final Store store;
  private final VolumeGuard volumeGuard;
  private final String fileName;
  private volatile @Nullable UnwritableDirectory unwritableDirectory;
  private volatile @Nullable RunningProbe runningProbe;
  private volatile int successCount;

  WriteProbe(Store store, String coordinatorId, CoordinatorClock clock) {
    this(store, coordinatorId, new VolumeGuard(store), clock);
  }

  WriteProbe(Store store, String coordinatorId, VolumeGuard volumeGuard, CoordinatorClock clock) {
    this.clock = clock;
    this.volumeGuard = volumeGuard;
    this.store = store;
    this.fileName = JobLayout.WRITE_PROBE_PREFIX + coordinatorId;
  }

  void probeAsLeader(@Nullable WriteFailure failure) {
    successCount = 0;
    unwritableDirectory =
        failure == null
            ? null
            : failure.tableUris().stream()
                .flatMap(uri -> Stream.ofNullable(probeTable(uri, failure.isFirstWrite())))
                .findFirst()
                .orElse(null);
  }

  void probeAsStandby(@Nullable UnwritableDirectory leadersDirectory) {
    unwritableDirectory = null;
    boolean isWritten = leadersDirectory != null && writeProbe(leadersDirectory) == Result.WRITTEN;
    successCount = isWritten ? successCount + 1 : 0;
  }

  @Nullable UnwritableDirectory findUnwritableDirectory() {
    RunningProbe probe = runningProbe;
    return probe != null && clock.readNanos() - probe.startNanos() > PROBE_TIMEOUT.toNanos()
        ? new UnwritableDirectory(probe.tableUri(), false)
        : unwritableDirectory;
  }

  boolean isBetterThanLeader() {
    return successCount >= MIN_SUCCESS_COUNT;
  }

  private @Nullable UnwritableDirectory probeTable(String tableUri, boolean mayBeEmpty) {
    runningProbe = new RunningProbe(tableUri, clock.readNanos());
    try {
      UnwritableDirectory directory =
          new UnwritableDirectory(selectDirectory(tableUri), mayBeEmpty);
      return writeProbe(directory) == Result.FAILED ? directory : null;
    } finally {
      runningProbe = null;
    }
  }

  /** A local table that a job creates may have no directory yet. */
  private static String selectDirectory(String tableUri) {
    return Uris.isLocal(tableUri) && Files.notExists(Uris.convertToPath(tableUri))
        ? tableUri.substring(0, tableUri.lastIndexOf('/'))
        : tableUri;
  }

  /** A warehouse or a namespace has no subdirectory before its first table. */
  private static boolean isInVolume(String directoryUri) {
    return !VolumeGuard.resemblesMountPoint(directoryUri)
        && Stream.iterate(Uris.convertToPath(directoryUri), Objects::nonNull, Path::getParent)
            .anyMatch(path -> Files.exists(path.resolve(Volume.IDENTITY_FILE_NAME)));
  }

  /** A directory that a probe had created would look like a mount point to the next one. */
  private static String selectExistingDirectory(String directoryUri) {
    if (Uris.isRemote(directoryUri) || !isInVolume(directoryUri)) {
      return directoryUri;
    }
    Path path = Uris.convertToPath(directoryUri);
    while (Files.notExists(path)) {
      path = Objects.requireNonNull(path.getParent());
    }
    return Uris.convertToUri(path);
  }

  private Result writeProbe(UnwritableDirectory directory) {
    try {
      volumeGuard.checkMounted(directory.uri());
      // A missing or empty directory may be a mount point, below which nothing must be written.
      if (!directory.mayBeEmpty()
          && Uris.isLocal(directory.uri())
          && store.listDirectory(directory.uri()).directoryUris().isEmpty()
          && !isInVolume(directory.uri())) {
        return Result.FAILED;
      }
      String uri = Uris.resolveUri(selectExistingDirectory(directory.uri()), fileName);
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
