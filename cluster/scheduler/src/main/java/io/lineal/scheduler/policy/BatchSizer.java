package io.lineal.scheduler.policy;

import io.lineal.core.message.BatchMetrics;
import io.lineal.core.task.TaskRange;

/**
 * Chooses the batch weights of one stage attempt by guided self-scheduling: each batch takes a
 * fixed share of the pending work, so batches shrink toward the end and all slots finish together.
 * See journal/batch-size.md.
 */
public final class BatchSizer {
  // These two bound the work that one lost batch costs, where fragmentation permits.
  private static final long MAX_SCAN_BYTES = 1L << 30;
  private static final double MAX_BATCH_NANOS = 20e9;

  /** Workers buffer fetched input in a tenth of their memory, prefetched batches included. */
  private static final int FETCH_MEMORY_DIVISOR = 16;

  /** The CPU time that makes the fixed cost of reading one slice negligible, whatever its size. */
  private static final double MIN_SLICE_NANOS = 2.5e6;

  /** Few bytes can still be much CPU time, so a small cluster always gets several waves. */
  private static final int MIN_WAVE_COUNT = 4;

  private static final int SMALL_BATCH_COUNT = 128;

  /**
   * A batch costs several milliseconds for its operators, file, checkpoint and log records. Below
   * both of these sizes, that matters more than equal ends, if each slot still gets two batches.
   */
  private static final long SHORT_BATCH_BYTES = 4 << 20;

  private static final double SHORT_BATCH_NANOS = 100e6;

  /** The planner's least input of a task, applied here to measured sizes. */
  private static final long MERGED_BATCH_BYTES = 1 << 20;

  /** Each batch that writes a table adds a file. */
  private static final long MERGED_WRITE_BYTES = 32 << 20;

  /** Each success raises the limit that full disks have set, because space may have returned. */
  private static final double DISK_LIMIT_GROWTH_FACTOR = 1.1;

  /** The slots of the cluster, with the mean memory of one. {@code count} is at least 1. */
  public record Slots(int count, int freeCount, long memoryBytes) {}

  private final long totalWeight;
  private final long minSliceBytes;
  private final double shuffleShare;
  private final boolean writesTable;
  private double maxDiskWeight = Double.POSITIVE_INFINITY;
  private long mergedWeight;
  private long measuredWeight;
  private double measuredNanos;
  private double measuredCpuNanos;

  /** {@code shuffleShare} of the weight is shuffle input, which a batch fetches whole at first. */
  public BatchSizer(
      long totalWeight, long minSliceBytes, double shuffleShare, boolean writesTable) {
    this.writesTable = writesTable;
    this.totalWeight = totalWeight;
    this.minSliceBytes = minSliceBytes;
    this.shuffleShare = shuffleShare;
  }

  /**
   * Keeps the batches, and so the output files, of a stage with spare tasks as few as its {@code
   * estimatedTaskCount}, unless the measured input is larger than that count suggests.
   */
  public void mergeSpareTasks(int estimatedTaskCount) {
    mergedWeight =
        Math.min(
            Math.ceilDiv(totalWeight, estimatedTaskCount),
            writesTable ? MERGED_WRITE_BYTES : MERGED_BATCH_BYTES);
  }

  public void addMeasurement(long weight, BatchMetrics metrics) {
    measuredWeight += weight;
    measuredNanos += (double) metrics.wallNanos();
    measuredCpuNanos += (double) metrics.cpuNanos();
    maxDiskWeight *= DISK_LIMIT_GROWTH_FACTOR;
  }

  /** Limits the next batches to half of {@code weight}, whose segment did not fit on the disks. */
  public void recordOversizedBatch(long weight) {
    maxDiskWeight = Math.min(maxDiskWeight, Math.max(1, weight / 2.0));
  }

  /** Returns 0 until a batch has finished. */
  public double getNanosPerWeight() {
    return measuredNanos / Math.max(1, measuredWeight);
  }

  /** Returns the part of the finished batches' time in which they did not compute, or 0. */
  public double getWaitShare() {
    return measuredNanos == 0 ? 0 : Math.max(0, 1 - measuredCpuNanos / measuredNanos);
  }

  /** Returns the duration that the finished batches predict, or -1 if there are none. */
  public long estimateMillis(long weight) {
    return measuredWeight == 0 ? -1 : (long) (getNanosPerWeight() * weight / 1e6);
  }

  /**
   * Returns the weight below which batches would fragment reads: with n batches on both sides of a
   * shuffle, each reads 1/n² of it from each segment. The stage is a whole number of waves of it.
   */
  public long getMinWeight(int slotCount) {
    // Not wall time: fragmented fetches would raise it, and so cause more fragmentation.
    double sliceCount =
        totalWeight * Math.max(1.0 / minSliceBytes, getCpuNanosPerWeight() / MIN_SLICE_NANOS);
    double batchCount =
        Math.max(Math.sqrt(sliceCount), Math.min(MIN_WAVE_COUNT * slotCount, SMALL_BATCH_COUNT));
    long waveCount = Math.max(1, (long) batchCount / slotCount);
    return Math.max(mergedWeight, Math.ceilDiv(totalWeight, waveCount * slotCount));
  }

  /**
   * Shortens a batch, by less than half, so that it ends at a multiple of a power of two. Segments
   * start their pages at such partitions, so readers then share no page. The last waves keep their
   * size, because there equal batches matter more. See journal/shuffle-scale-out.md.
   */
  public TaskRange alignBatch(
      TaskRange tasks, long targetWeight, long pendingWeight, int slotCount) {
    int step = Integer.highestOneBit(tasks.getTaskCount()) / 2;
    return shuffleShare > 0 && step > 1 && pendingWeight > targetWeight * MIN_WAVE_COUNT * slotCount
        ? new TaskRange(tasks.start(), tasks.end() / step * step)
        : tasks;
  }

  private double getCpuNanosPerWeight() {
    return measuredCpuNanos / Math.max(1, measuredWeight);
  }

  /** Returns 0 if the stage reads or writes a table, where bytes predict the time too poorly. */
  private long getShortBatchWeight(int slotCount) {
    return shuffleShare < 1 || writesTable
        ? 0
        : Math.min(
            Math.min(Math.ceilDiv(totalWeight, 2L * slotCount), SHORT_BATCH_BYTES),
            (long) (SHORT_BATCH_NANOS / getCpuNanosPerWeight()));
  }

  private long getMaxWeight(Slots slots) {
    double maxBytes =
        Math.min(
            (double) slots.memoryBytes() / FETCH_MEMORY_DIVISOR / shuffleShare,
            MAX_SCAN_BYTES / (1 - shuffleShare));
    return (long) Math.min(maxBytes, MAX_BATCH_NANOS / getNanosPerWeight());
  }

  /**
   * Returns the weight of the next batch. A small remainder is spread over the idle slots.
   *
   * @param repair whether consumers wait for this work, so that it is spread over all slots
   * @param speed the relative speed of the slot, which gets proportionally more or less
   */
  public long getTargetWeight(long pendingWeight, Slots slots, boolean repair, double speed) {
    int slotCount = slots.count();
    long minWeight = getMinWeight(slotCount);
    long shareWeight =
        Math.max(pendingWeight / (2L * slotCount), repair ? 0 : getShortBatchWeight(slotCount));
    double maxWeight = (double) getMaxWeight(slots) / Math.max(1, speed);
    double guidedWeight = Math.max((double) minWeight, Math.min((double) shareWeight, maxWeight));
    long spreadWeight = pendingWeight / (repair ? slotCount : Math.max(1, slots.freeCount()));
    double weight = speed * Math.min(guidedWeight, (double) Math.max(spreadWeight, minWeight / 4));
    return (long) Math.min(Math.max(weight, (double) mergedWeight), maxDiskWeight);
  }
}
