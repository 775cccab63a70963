package io.lineal.format.parquet.write;

import io.lineal.core.task.MemoryBudget;

/** One dictionary's part of the budget that the chunks of a row group share. */
final class DictionaryReservation {
  private final MemoryBudget budget;
  private long reservedBytes;

  DictionaryReservation(MemoryBudget budget) {
    this.budget = budget;
  }

  /** Returns whether at least {@code byteCount} bytes are now reserved. */
  boolean tryGrow(long byteCount) {
    if (byteCount > reservedBytes && budget.tryReserve(byteCount - reservedBytes)) {
      reservedBytes = byteCount;
    }
    return byteCount <= reservedBytes;
  }

  void shrinkTo(long byteCount) {
    long releasedBytes = Math.max(reservedBytes - byteCount, 0);
    budget.release(releasedBytes);
    reservedBytes -= releasedBytes;
  }
}
