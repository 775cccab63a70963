package io.lineal.scheduler.batching;

import io.lineal.scheduler.cluster.WorkerPool;

/**
 * Chooses batch weights by guided self-scheduling: each batch takes a fixed share of the pending
 * work, so batches shrink toward the end of a stage and all slots finish together. See
 * journal/batch-size.md.
 *
 * @param fetchesInput whether a batch reads a shuffle, which it fetches whole before it computes
 */
public record BatchSizer(long totalWeight, long minSliceBytes, boolean fetchesInput) {
  /** Bounds the work that one lost scan batch costs, where fragmentation permits. */
  private static final long MAX_SCAN_BYTES = 1L << 30;

  /** Workers buffer fetched input in a tenth of their memory, prefetched batches included. */
  private static final int FETCH_MEMORY_DIVISOR = 16;

  /** Few bytes can still be much CPU time, so a small cluster always gets several waves. */
  private static final int MIN_WAVE_COUNT = 4;

  private static final int SMALL_BATCH_COUNT = 128;

  /**
   * Returns the weight below which batches would fragment reads: with n batches on both sides of a
   * shuffle, each reads 1/n² of it from each segment. The stage is a whole number of waves of it.
   */
  public long getMinWeight(int slotCount) {
    double batchCount =
        Math.max(
            Math.sqrt((double) totalWeight / minSliceBytes),
            Math.min(MIN_WAVE_COUNT * slotCount, SMALL_BATCH_COUNT));
    long waveCount = Math.max(1, (long) batchCount / slotCount);
    return Math.ceilDiv(totalWeight, waveCount * slotCount);
  }

  /**
   * Returns the weight of the next batch. A small remainder is spread over the idle slots.
   *
   * @param repair whether consumers wait for this work, so that it is spread over all slots
   * @param warmingUp whether the worker may be several times slower than the others
   */
  public long getTargetWeight(
      long pendingWeight, WorkerPool workers, boolean repair, boolean warmingUp) {
    int slotCount = Math.max(1, workers.getSlotCount());
    long minWeight = getMinWeight(slotCount);
    long maxWeight =
        fetchesInput ? workers.getSlotMemoryBytes() / FETCH_MEMORY_DIVISOR : MAX_SCAN_BYTES;
    long shareWeight = pendingWeight / (2L * slotCount);
    long guidedWeight =
        warmingUp
            ? Math.max(minWeight / 2, Math.min(shareWeight / 4, maxWeight))
            : Math.max(minWeight, Math.min(shareWeight, maxWeight));
    long spreadWeight =
        pendingWeight / (repair ? slotCount : Math.max(1, workers.getFreeSlotCount()));
    return Math.min(guidedWeight, Math.max(spreadWeight, minWeight / 4));
  }
}
