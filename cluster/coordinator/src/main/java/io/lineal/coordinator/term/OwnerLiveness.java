package io.lineal.coordinator.term;

import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.common.CoordinatorConfig;
import io.lineal.coordinator.common.RunLock;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.storage.StoreErrors;
import io.lineal.storage.Uris;
import io.lineal.storage.file.VolumeGuard;
import io.lineal.table.commit.IcebergCatalog;
import io.lineal.table.maintenance.DecidedExports;
import io.lineal.transaction.JobIdentity;
import io.lineal.transaction.TransactionContext;
import io.lineal.transaction.TransactionDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** Estimates whether the cluster or standalone run of another state directory is alive. */
public final class OwnerLiveness {
  private static final Duration MAX_RUN_HEARTBEAT_AGE = Duration.ofSeconds(45);
  private static final Duration MAX_PRESENCE_AGE = Duration.ofSeconds(15);

  /** As long as a writer waits for a live owner. */
  private static final Duration MAX_CLUSTER_TRANSACTION_AGE = Duration.ofMinutes(5);

  private OwnerLiveness() {}

  /** Returns the context for one command of a process that runs no job itself. */
  public static TransactionContext createContext(Store store) {
    return createContext(
        new VolumeGuard(store).guardVolumes(List.of()),
        job -> isOwnerAlive(store, job, CoordinatorClock.SYSTEM),
        CoordinatorClock.SYSTEM);
  }

  public static TransactionContext createContext(
      Store tableStore, Predicate<JobIdentity> isOwnerAlive, CoordinatorClock clock) {
    return new TransactionContext(
        tableStore,
        new IcebergCatalog(tableStore),
        isOwnerAlive,
        clock::readMillis,
        new DecidedExports(tableStore)::publishLoggingFailure);
  }

  /**
   * A local state directory that is missing may be on another machine, so only the age of the job's
   * last transaction tells about its owner.
   */
  public static boolean isOwnerAlive(Store store, JobIdentity job, CoordinatorClock clock) {
    String stateUri = job.stateUri();
    int runIndex = stateUri.lastIndexOf(CoordinatorConfig.RUN_DIRECTORY);
    // A run deletes its own directory when it ends.
    String lastingUri = runIndex < 0 ? stateUri : stateUri.substring(0, runIndex);
    if (Uris.isRemote(stateUri) || !Files.notExists(Uris.convertToPath(lastingUri))) {
      return isAlive(store, stateUri, clock);
    }
    long minTimeMillis =
        clock.readMillis()
            - (runIndex < 0 ? MAX_CLUSTER_TRANSACTION_AGE : MAX_RUN_HEARTBEAT_AGE).toMillis();
    return job.transactionUris().stream()
        .map(uri -> new TransactionDirectory(store, uri).findRecord())
        .anyMatch(record -> record != null && record.startTimeMillis() > minTimeMillis);
  }

  /** A run that is paused keeps its lock. One of another machine has only its heartbeat. */
  public static boolean isAlive(Store store, String stateUri, CoordinatorClock clock) {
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
          ? isRecent(heartbeat, MAX_RUN_HEARTBEAT_AGE, clock)
          : store.listObjects(layout.getPresenceDirectory()).stream()
              .anyMatch(presence -> isRecent(presence, MAX_PRESENCE_AGE, clock));
    } catch (LinealException e) {
      // The state is private to another user, or is in a store that this process cannot reach.
      return !StoreErrors.isMissingBucket(e);
    }
  }

  private static boolean isRecent(
      Store.ObjectInfo object, Duration maxAge, CoordinatorClock clock) {
    return clock.readMillis() - object.modifiedTimeMillis() < maxAge.toMillis();
  }
}
