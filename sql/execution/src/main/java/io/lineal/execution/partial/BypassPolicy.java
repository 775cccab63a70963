package io.lineal.execution.partial;

import io.lineal.core.column.Page;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides when rows skip a partial operator that does not reduce them. The batches of a stage share
 * one instance, because a single small batch ends before it can learn that. Thread-safe.
 */
public final class BypassPolicy {
  /** Rows are bypassed in this proportion to the rows of the attempt that failed to reduce them. */
  private static final int BYPASS_FACTOR = 64;

  private static final double MAX_OUTPUT_FRACTION = 0.8;

  private final AtomicLong bypassRowCount = new AtomicLong();

  boolean tryBypass(int rowCount) {
    return bypassRowCount.get() > 0 && bypassRowCount.getAndAdd(-rowCount) > 0;
  }

  void recordRound(long inputRowCount, long outputRowCount) {
    if (inputRowCount >= Page.TARGET_ROW_COUNT
        && outputRowCount > MAX_OUTPUT_FRACTION * inputRowCount) {
      bypassRowCount.set(BYPASS_FACTOR * inputRowCount);
    }
  }
}
