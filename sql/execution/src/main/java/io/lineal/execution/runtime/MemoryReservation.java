package io.lineal.execution.runtime;

import io.lineal.core.Heap;
import io.lineal.core.task.MemoryBudget;
import java.util.function.LongSupplier;

/** One holder's share of a {@link MemoryBudget}. Not thread-safe. */
public final class MemoryReservation {
  /** Keeps every array of a holder below the size limit of arrays. */
  private static final long MAX_BYTES = Integer.MAX_VALUE;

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

  /**
   * Sets the reserved size and returns true, or returns false: the holder then spills. Holders
   * reserve twice their size before they grow, so the heap must have room for half of {@code
   * byteCount}.
   */
  public boolean tryResize(long byteCount) {
    if (byteCount > MAX_BYTES) {
      return false;
    }
    if (byteCount <= reservedBytes || byteCount <= guaranteedBytes.getAsLong()) {
      forceResize(byteCount);
      return true;
    }
    long growthBytes = byteCount - reservedBytes;
    if (!budget.tryReserve(growthBytes)) {
      return false;
    }
    // Plans, user functions and large rows fill the heap outside all budgets.
    if (growthBytes >= Heap.LARGE_BYTES && !Heap.hasAvailableBytes(byteCount / 2)) {
      budget.release(growthBytes);
      return false;
    }
    reservedBytes = byteCount;
    return true;
  }

  /**
   * Reserves the size of arrays that may double with the next page, and room for that. On a refusal
   * it reserves just their present size.
   */
  public boolean tryReserveGrowth(long byteCount) {
    boolean hasRoom = tryResize(2 * byteCount);
    if (!hasRoom) {
      forceResize(byteCount);
    }
    return hasRoom;
  }

  /**
   * Like {@link #tryResize}, for buffers that are idle until the next task: they may be kept only
   * if they can still double within the guaranteed size. A refusal releases the reservation.
   */
  public boolean tryRetain(long byteCount) {
    boolean isRetained = 2 * byteCount <= guaranteedBytes.getAsLong();
    forceResize(isRetained ? byteCount : 0);
    return isRetained;
  }

  /** Sets the reserved size for memory that the holder cannot work without. */
  public void forceResize(long byteCount) {
    budget.forceReserve(byteCount - reservedBytes);
    reservedBytes = byteCount;
  }

  public long getReservedBytes() {
    return reservedBytes;
  }

  public void release() {
    forceResize(0);
  }
}
