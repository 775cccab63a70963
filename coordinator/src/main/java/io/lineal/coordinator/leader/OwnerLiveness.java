package io.lineal.coordinator.leader;

import io.lineal.coordinator.common.RunLock;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.core.error.LinealException;
import io.lineal.storage.MountedStore;
import io.lineal.storage.Store;
import io.lineal.storage.StoreErrors;
import io.lineal.table.commit.IcebergCatalog;
import io.lineal.transaction.TransactionContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Estimates whether the cluster or standalone run of another state directory is alive. */
public final class OwnerLiveness {
  private static final Duration MAX_RUN_HEARTBEAT_AGE = Duration.ofSeconds(45);
  private static final Duration MAX_PRESENCE_AGE = Duration.ofSeconds(15);

  private OwnerLiveness() {}

  /** Returns the context for one command of a process that runs no job itself. */
  public static TransactionContext createContext(Store store) {
    Store tableStore = MountedStore.guardVolumes(store, List.of());
    return new TransactionContext(
        tableStore,
        new IcebergCatalog(tableStore),
        job -> isAlive(store, job.stateUri()),
        System::currentTimeMillis);
  }

  /** A run that is paused keeps its lock. One of another machine has only its heartbeat. */
  public static boolean isAlive(Store store, String stateUri) {
    Path lockPath = RunLock.getLockPath(stateUri);
    if (Files.exists(lockPath)) {
      try (RunLock lock = RunLock.tryLock(lockPath)) {
        return lock == null;
      }
    }
    StateLayout layout = new StateLayout(stateUri);
    try {
      Store.ObjectInfo heartbeat = store.findObject(layout.getHeartbeatUri());
      return heartbeat != null
          ? isRecent(heartbeat, MAX_RUN_HEARTBEAT_AGE)
          : store.listObjects(layout.getPresenceDirectory()).stream()
              .anyMatch(presence -> isRecent(presence, MAX_PRESENCE_AGE));
    } catch (LinealException e) {
      // The state is private to another user, or is in a store that this process cannot reach.
      return !StoreErrors.isMissingBucket(e);
    }
  }

  private static boolean isRecent(Store.ObjectInfo object, Duration maxAge) {
    return System.currentTimeMillis() - object.modifiedTimeMillis() < maxAge.toMillis();
  }
}
