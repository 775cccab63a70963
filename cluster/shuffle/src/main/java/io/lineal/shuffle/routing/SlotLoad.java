package io.lineal.shuffle.routing;

import java.util.function.BooleanSupplier;

/**
 * What a worker's slots are doing, which decides how much it may prefetch beside them.
 *
 * @param hasQueuedBatch false in the last wave of a stage, for which the whole job waits
 * @param hasImmediateBatch whether a repair or a small query runs beside the slots
 * @param hasWaitingBatch whether a batch is waiting for the store at this instant
 */
public record SlotLoad(
    boolean hasFreeSlot,
    boolean hasQueuedBatch,
    boolean hasImmediateBatch,
    BooleanSupplier hasWaitingBatch) {
  public static final SlotLoad IDLE = new SlotLoad(true, false, false, () -> false);

  /** At this size, the fixed cost of a request is about a tenth of its time. */
  public static final long MIN_WAITING_BYTES = 512 << 10;

  /** A smaller transfer is better left to the idle time at the stage's end. */
  private static final long MIN_COMPUTING_BYTES = 4 << 20;

  /**
   * Returns the size from which a request may start now. See journal/owner-prefetch.md.
   *
   * @param sealed whether the stage has ended, so that no request can grow
   */
  public long getMinRequestBytes(boolean sealed) {
    boolean waiting = hasWaitingBatch.getAsBoolean();
    if (hasImmediateBatch || !(hasFreeSlot || waiting || hasQueuedBatch)) {
      return Long.MAX_VALUE;
    }
    if (hasFreeSlot || sealed) {
      return 0;
    }
    return waiting ? MIN_WAITING_BYTES : MIN_COMPUTING_BYTES;
  }

  /** Returns the least that {@link #getMinRequestBytes} can become before this load is replaced. */
  public long getMinWaitingBytes(boolean sealed) {
    return new SlotLoad(hasFreeSlot, hasQueuedBatch, hasImmediateBatch, () -> true)
        .getMinRequestBytes(sealed);
  }

  /** A batch sends at least 16 requests at a time, and so gets most of the link. */
  public int getMaxRequestCount() {
    return hasFreeSlot ? 16 : 4;
  }
}
