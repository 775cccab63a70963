package io.lineal.testsupport.runner;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Hands out shards in order, while their cores and memory fit the limits. Thread-safe. */
final class ShardQueue {
  private final List<Shard> pendingShards;
  private final int coreLimit;
  private final long memoryLimitGib;
  private double usedCoreCount;
  private int usedMemoryGib;
  private boolean allowsProcessTests;

  ShardQueue(List<Shard> shards, int coreLimit, long memoryLimitGib) {
    this.pendingShards = new ArrayList<>(shards);
    this.coreLimit = coreLimit;
    this.memoryLimitGib = memoryLimitGib;
  }

  /** Waits until the next shard can start, and reserves its resources. Returns null at the end. */
  synchronized @Nullable Shard takeShard() throws InterruptedException {
    while (!pendingShards.isEmpty()) {
      Shard shard =
          pendingShards.stream()
              .filter(pending -> allowsProcessTests || !pending.hasProcessTests())
              .findFirst()
              .orElse(null);
      if (shard != null && fitsLimits(shard)) {
        pendingShards.remove(shard);
        usedCoreCount += shard.getCoreCount();
        usedMemoryGib += shard.getMemoryGib();
        return shard;
      }
      wait();
    }
    return null;
  }

  synchronized void releaseShard(Shard shard) {
    usedCoreCount -= shard.getCoreCount();
    usedMemoryGib -= shard.getMemoryGib();
    notifyAll();
  }

  /** Process tests wait for this call, so that their timeouts exclude the build of bin/lineal. */
  synchronized void allowProcessTests() {
    allowsProcessTests = true;
    notifyAll();
  }

  /** A shard that exceeds the limits runs alone. */
  private boolean fitsLimits(Shard shard) {
    return usedCoreCount == 0
        || (usedCoreCount + shard.getCoreCount() <= coreLimit
            && usedMemoryGib + shard.getMemoryGib() <= memoryLimitGib);
  }
}
