package io.lineal.execution.runtime;

import io.lineal.core.task.MemoryBudget;
import java.util.function.LongSupplier;

/** One holder's share of a {@link MemoryBudget}. Not thread-safe. */
public final class MemoryReservation {
  /** Keeps every array of a holder below the 2 GiB limit, even after it doubles once more. */
  private static final long MAX_BYTES = 1L << 30;

  private final MemoryBudget budget;
  private final LongSupplier guaranteedBytes;
  private long reservedBytes;

  /**
   * @param guaranteedBytes the size that is granted even if the budget is exhausted, so that one
   *     holder cannot make another spill every page
   */
  public MemoryReservation(MemoryBudget budget, LongSupplier guaranteedBytes) {
    this.budget = budget;
    this.guaranteedBytes = guaranteedBytes;
  }

  /** Sets the reserved size and returns true, or returns false: the holder then spills. */
  public boolean tryResize(long byteCount) {
    if (byteCount > MAX_BYTES) {
      return false;
    }
    if (byteCount <= reservedBytes || byteCount <= guaranteedBytes.getAsLong()) {
      forceResize(byteCount);
      return true;
    }
    if (!budget.tryReserve(byteCount - reservedBytes)) {
      return false;
    }
    reservedBytes = byteCount;
    return true;
  }

  /**
   * Like {@link #tryResize}, for buffers that are idle until the next task: they may be kept only
   * within the guaranteed size. A refusal releases the reservation.
   */
  public boolean tryRetain(long byteCount) {
    boolean isRetained = byteCount <= guaranteedBytes.getAsLong();
    forceResize(isRetained ? byteCount : 0);
    return isRetained;
  }

  /** Sets the reserved size for memory that the holder cannot work without. */
  public void forceResize(long byteCount) {
    budget.forceReserve(byteCount - reservedBytes);
    reservedBytes = byteCount;
  }

  public void release() {
    forceResize(0);
  }
}
