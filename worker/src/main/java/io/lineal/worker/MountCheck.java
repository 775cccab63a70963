package io.lineal.worker;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.ConditionalWrites;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.util.List;

/**
 * Checks that this worker sees the coordinator's file store. Without the mount its writes would
 * succeed on its own disk, and it would report intact checkpoints as missing.
 */
record MountCheck(Store store, String rootUri) {
  void checkMount() {
    if (rootUri.startsWith(Uris.FILE_PREFIX) && !ConditionalWrites.hasProbe(store, rootUri)) {
      throw createFailure(rootUri);
    }
  }

  /** A table may be on another file system than the coordinator's state. */
  void checkTableMount(TableTarget target, String jobId) {
    if (!target.dataLocation().startsWith(Uris.FILE_PREFIX)) {
      return;
    }
    Store.ObjectInfo probe = store.findObject(JobLayout.getMountProbeUri(target, jobId));
    if (probe == null) {
      throw createFailure(target.dataLocation());
    }
    if (probe.size() > 0) {
      // A new leader asks for the confirmation that it has the workers' mount.
      store.putObject(probe.uri(), List.of());
    }
  }

  private static LinealException createFailure(String directoryUri) {
    return new LinealException(
        ErrorCode.ACCESS_DENIED,
        "The worker does not see the coordinator's files in %s. Mount that file system at the same path on every node"
            .formatted(directoryUri));
  }
}
