package io.lineal.scheduler.batching;

/**
 * Chooses batch weights by guided self-scheduling: each batch takes a fixed share of the pending
 * work, so batches shrink toward the end of a stage and all slots finish together. See
 * journal/batch-size.md.
 */
public record BatchSizer(long totalWeight, long minSliceBytes) {
  /** Bounds the work that one lost batch costs, where fragmentation permits. */
  private static final long MAX_BATCH_BYTES = 256L << 20;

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
   * Returns the weight of the next batch.
   *
   * @param freeSlotCount the idle slots, over which a small remainder is spread
   * @param repair whether consumers wait for this work, so that it is spread over all slots
   */
  public long getTargetWeight(
      long pendingWeight, int slotCount, int freeSlotCount, boolean repair) {
    long minWeight = getMinWeight(slotCount);
    long guidedWeight =
        Math.clamp(
            pendingWeight / (2L * slotCount), minWeight, Math.max(MAX_BATCH_BYTES, minWeight));
    long spreadWeight = pendingWeight / (repair ? slotCount : Math.max(1, freeSlotCount));
    return Math.min(guidedWeight, Math.max(spreadWeight, minWeight / 4));
  }
}
