package io.lineal.worker;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.Volume;
import io.lineal.storage.ConditionalWrites;
import io.lineal.storage.KnownMounts;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.Volumes;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Checks that this worker sees the coordinator's file store. Without the mount its writes would
 * succeed on its own disk, and it would report intact checkpoints as missing.
 *
 * <p>A mount that the worker once had is an outage, for which jobs wait. One that it never had is a
 * misconfiguration, which fails them.
 */
final class MountCheck {
  private final Store store;
  private final String rootUri;
  private final MountHistory history;
  private final Set<Volume> checkedVolumes = ConcurrentHashMap.newKeySet();

  /** Shared by all jobs of a worker, because a job's first batch may start during an outage. */
  record MountHistory(KnownMounts mounts, Set<String> probedRootUris) {
    MountHistory() {
      this(new KnownMounts(), ConcurrentHashMap.newKeySet());
    }
  }

  MountCheck(Store store, String rootUri, MountHistory history) {
    this.store = store;
    this.rootUri = rootUri;
    this.history = history;
  }

  void checkMount() {
    if (Uris.isRemote(rootUri)) {
      return;
    }
    if (ConditionalWrites.hasProbe(store, rootUri)) {
      history.probedRootUris().add(rootUri);
    } else if (history.probedRootUris().contains(rootUri)) {
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE,
          "The worker no longer sees the coordinator's files in %s. Mount that file system again"
              .formatted(rootUri));
    } else {
      history.mounts().checkMounted(rootUri);
      throw createFailure(rootUri);
    }
  }

  /** A table may be on another file system than the coordinator's state. */
  void checkVolume(Volume volume) {
    boolean isPresent = new Volumes(store).isPresent(volume);
    // The first check records a mount that is newer than the worker.
    if (checkedVolumes.add(volume) || !isPresent) {
      history.mounts().checkMounted(volume.rootUri());
    }
    if (!isPresent) {
      // The leader decides whether this is an outage, a deletion or this worker's fault.
      throw createFailure(volume.rootUri());
    }
  }

  private static LinealException createFailure(String directoryUri) {
    return new LinealException(
        ErrorCode.ACCESS_DENIED,
        Volume.WORKER_ERROR_PREFIX
            + directoryUri
            + ". Mount that file system at the same path on every node");
  }
}
