package io.lineal.simulator.model;

import io.lineal.storage.Store;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The faults of the job log, the mounts, the catalog's gateway and table maintenance. */
public final class CommitFaults {
  /** Longer than a delayed request to the store. */
  private static final long RESTORE_MILLIS = 2500;

  private static final long COPY_RUN_MILLIS = 10_000;

  private final World world;
  private final Map<String, byte[]> logBackup = new HashMap<>();
  private long stateUnmountedUntilMillis;
  private long warehouseUnmountedUntilMillis;
  private long gatewayUntilMillis;
  private long lastRequestMillis;
  private int gatewayStatus;
  private int restoreCount;
  private boolean restoring;
  private boolean hasStaleLog;

  CommitFaults(World world) {
    this.world = world;
  }

  public void unmountState(long durationMillis) {
    world.countEvent(Counter.UNMOUNT);
    stateUnmountedUntilMillis = world.loop.getNowMillis() + durationMillis;
  }

  /** Affects the coordinators. A worker without the mount is denied access. */
  public void unmountWarehouse(long durationMillis) {
    world.countEvent(Counter.UNMOUNT);
    warehouseUnmountedUntilMillis = world.loop.getNowMillis() + durationMillis;
  }

  /** Makes a gateway answer every commit with {@code status}, whether it applies or not. */
  public void replaceReplies(int status, long durationMillis) {
    gatewayStatus = status;
    gatewayUntilMillis = world.loop.getNowMillis() + durationMillis;
  }

  /** The model's tables keep no snapshots, so each commit also expires all earlier ones. */
  public void maintainTable(String tableName) {
    world.warehouse.commitExternally(tableName);
  }

  /** Copies the log, unless it may lack a job, whose files no cleanup would then know. */
  public void backUpLog() {
    if (restoring || !world.clientsByJobId.values().stream().allMatch(SimulatedClient::hasJobId)) {
      return;
    }
    Store objects = world.store.getObjects();
    logBackup.clear();
    for (Store.ObjectInfo object : objects.listObjects(SimulatedStore.LOG_DIRECTORY)) {
      logBackup.put(
          object.uri().substring(SimulatedStore.LOG_DIRECTORY.length()),
          Objects.requireNonNull(objects.readObject(object.uri())));
    }
    world.clientsByJobId.values().forEach(SimulatedClient::recordBackup);
  }

  /** Stops all processes, and restores the log without the checkpoints. Tables stay as they are. */
  public void restoreLog() {
    if (logBackup.isEmpty() || restoring) {
      return;
    }
    restoring = true;
    List.copyOf(world.workers).forEach(SimulatedWorker::cutPower);
    List.copyOf(world.coordinators).forEach(SimulatedCoordinator::killProcess);
    world.loop.scheduleAction(
        RESTORE_MILLIS + Math.max(0, lastRequestMillis - world.loop.getNowMillis()),
        () -> {
          writeBackup(SimulatedStore.LOG_DIRECTORY);
          world.warehouse.damageCheckpoints(1);
          world.clientsByJobId.values().forEach(SimulatedClient::recordRestore);
          world.countEvent(Counter.RESTORED_LOG);
          restoreCount++;
          restoring = false;
        });
  }

  /**
   * Runs a coordinator without workers on the backup at another path, and cancels its jobs. The
   * original must have ended them.
   */
  public void runCopiedLog() {
    if (logBackup.isEmpty()) {
      return;
    }
    world.countEvent(Counter.COPIED_LOG);
    String directory = SimulatedStore.STATE_DIRECTORY + "/copy";
    writeBackup(directory);
    if (world.random.nextBoolean()) {
      // The copy then cannot search the tables, and is cleaned without its commits.
      unmountWarehouse(COPY_RUN_MILLIS);
    }
    SimulatedCoordinator copy = new SimulatedCoordinator(world, directory);
    copy.startTakeover();
    world.loop.runFor(world.random.nextLong(50, COPY_RUN_MILLIS));
    world.clientsByJobId.values().stream().distinct().forEach(client -> client.cancelCopy(copy));
    world.loop.runFor(COPY_RUN_MILLIS);
    copy.killProcess();
  }

  private void writeBackup(String directory) {
    Store objects = world.store.getObjects();
    objects.deleteObjects(
        objects.listObjects(directory).stream().map(Store.ObjectInfo::uri).toList());
    logBackup.forEach((name, content) -> objects.putIfAbsent(directory + name, content));
    hasStaleLog = true;
  }

  /** Delivers a commit request that the gateway has held. */
  void delayRequest(long delayMillis, Runnable delivery) {
    lastRequestMillis = Math.max(lastRequestMillis, world.loop.getNowMillis() + delayMillis);
    world.loop.scheduleAction(delayMillis, delivery);
  }

  /** Returns whether a restore or a delayed request has yet to take effect. */
  boolean isPending() {
    return restoring || world.loop.getNowMillis() < lastRequestMillis;
  }

  boolean isRestoring() {
    return restoring;
  }

  /** Returns whether a log may lack commits of its jobs. */
  boolean hasStaleLog() {
    return hasStaleLog;
  }

  int getRestoreCount() {
    return restoreCount;
  }

  boolean isStateUnmounted() {
    return world.loop.getNowMillis() < stateUnmountedUntilMillis;
  }

  boolean isWarehouseUnmounted() {
    return world.loop.getNowMillis() < warehouseUnmountedUntilMillis;
  }

  /** Returns 0 while the catalog's own replies arrive. */
  int getGatewayStatus() {
    return world.loop.getNowMillis() < gatewayUntilMillis ? gatewayStatus : 0;
  }
}
