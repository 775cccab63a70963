package io.lineal.worker;

import io.lineal.core.settings.ShuffleSettings;
import io.lineal.core.task.MemoryBudget;

/**
 * The division of a worker's heap. The shares add up to 72% of what the fixed overheads leave,
 * because large arrays take whole regions, and the garbage collector needs room.
 */
final class MemoryPlan {
  private static final int OPERATOR_PERCENT = 34;
  private static final int BROADCAST_PERCENT = 14;
  private static final int OUTPUT_PERCENT = 12;
  private static final int FETCH_PERCENT = 10;
  private static final int INDEX_PERCENT = 2;

  /** Longer runs and row groups gain nothing more. */
  private static final long MAX_OUTPUT_BYTES = 2L << 30;

  /** Classes, jar indexes and pooled network buffers. */
  private static final long PROCESS_OVERHEAD_BYTES = 16 << 20;

  /** Pages in flight, and the minimum buffers of spilling operators and writers. */
  private static final long SLOT_OVERHEAD_BYTES = 16 << 20;

  private final long memoryBytes;
  private final int slotCount;
  private final MemoryBudget broadcastBudget;
  private final MemoryBudget fetchBudget;
  private final MemoryBudget prefetchBudget;

  MemoryPlan(long memoryBytes, int slotCount) {
    this.memoryBytes =
        Math.max(
            memoryBytes / 2,
            memoryBytes - PROCESS_OVERHEAD_BYTES - slotCount * SLOT_OVERHEAD_BYTES);
    this.slotCount = slotCount;
    broadcastBudget = new MemoryBudget(getShare(BROADCAST_PERCENT));
    fetchBudget = new MemoryBudget(getShare(FETCH_PERCENT));
    prefetchBudget =
        new MemoryBudget((long) ((double) memoryBytes * ShuffleSettings.PrefetchMode.MEMORY_SHARE));
  }

  int getSlotCount() {
    return slotCount;
  }

  MemoryBudget getBroadcastBudget() {
    return broadcastBudget;
  }

  MemoryBudget getFetchBudget() {
    return fetchBudget;
  }

  /** This is in addition to the shares, because the garbage collector can take it back. */
  MemoryBudget getPrefetchBudget() {
    return prefetchBudget;
  }

  long getIndexCacheBytes() {
    return getShare(INDEX_PERCENT);
  }

  long getOperatorBytes(boolean immediate) {
    return getBatchShare(OPERATOR_PERCENT, immediate);
  }

  /** Returns the memory of one batch's segment writer or file writer. */
  long getOutputBytes(boolean immediate) {
    return Math.min(getBatchShare(OUTPUT_PERCENT, immediate), MAX_OUTPUT_BYTES);
  }

  /**
   * An immediate batch runs beside the slots and uses the reserve, so it gets a third of a slot's
   * share.
   */
  private long getBatchShare(int percent, boolean immediate) {
    return getShare(percent) / slotCount / (immediate ? 3 : 1);
  }

  private long getShare(int percent) {
    return memoryBytes / 100 * percent;
  }
}
