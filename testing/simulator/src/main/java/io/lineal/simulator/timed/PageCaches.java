package io.lineal.simulator.timed;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.StageAttempt;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides which fetches cost their sources one disk read per block, and not one per segment: those
 * of a small shuffle, and those whose batch continues the partitions of the previous one. The
 * second is the case that journal/owner-prefetch.md measured beyond the page cache.
 */
final class PageCaches {
  static final double BLOCK_BYTES = 256 << 10;

  /** A heap has 70% of a machine, so the page cache could hold three times as much. */
  private static final double CACHED_HEAP_SHARE = 0.125;

  private final TimedWorkload workload;
  private final double cachedBytes;
  private final Map<StageAttempt, Integer> nextTasks = new HashMap<>();
  private final Set<BatchId> consecutiveBatches = new HashSet<>();

  PageCaches(TimedWorkload workload, Hardware hardware) {
    this.workload = workload;
    this.cachedBytes =
        CACHED_HEAP_SHARE
            * TimedWorker.SLOT_MEMORY_BYTES
            * hardware.slotCount()
            * hardware.workerCount();
  }

  void recordAssignment(BatchId batch) {
    Integer nextTask = nextTasks.put(batch.stage(), batch.tasks().end());
    if (nextTask != null && nextTask == batch.tasks().start()) {
      consecutiveBatches.add(batch);
    }
  }

  boolean sharesBlocks(BatchId reader, StageAttempt input) {
    return workload.getOutputBytes(input) <= cachedBytes || consecutiveBatches.contains(reader);
  }
}
