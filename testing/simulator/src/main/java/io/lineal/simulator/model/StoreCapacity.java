package io.lineal.simulator.model;

import io.lineal.core.error.FullStoreErrors;

/**
 * The space of the store, in tasks of checkpoints. Once they fill it, the store also refuses data
 * files, commits and perhaps the log, so that only a deletion lets the jobs continue.
 */
public final class StoreCapacity {
  static final String ERROR_MESSAGE = FullStoreErrors.formatMessage("simulated");

  private final World world;
  private int maxTaskCount = Integer.MAX_VALUE;
  private boolean includesLog;
  private boolean hasRefusedWrite;

  StoreCapacity(World world) {
    this.world = world;
  }

  public void setLimit(int maxTaskCount, boolean includesLog) {
    this.maxTaskCount = maxTaskCount;
    this.includesLog = includesLog;
  }

  boolean refusesWrite() {
    boolean isFull =
        maxTaskCount < Integer.MAX_VALUE && world.warehouse.countCheckpointTasks() >= maxTaskCount;
    if (isFull) {
      hasRefusedWrite = true;
      world.countEvent(Counter.FULL_STORE);
    }
    return isFull;
  }

  boolean hasRefusedWrite() {
    return hasRefusedWrite;
  }

  boolean refusesLogEntry() {
    return includesLog && refusesWrite();
  }
}
