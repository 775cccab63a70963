package io.lineal.execution.runtime;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;

/**
 * Checks state that exceeds its budget and cannot spill against the heap itself. Exhausting the
 * heap would end the worker, with the segments of all its jobs.
 */
public final class HeapGuard {
  private HeapGuard() {}

  /** Throws {@code OUT_OF_MEMORY} unless state of {@code stateBytes} can be doubled or copied. */
  public static void checkGrowth(String stateName, long stateBytes) {
    if (getFreeBytes() < 2 * stateBytes) {
      // Garbage counts as used until it is collected.
      System.gc();
      long freeBytes = getFreeBytes();
      if (freeBytes < 2 * stateBytes) {
        throw new LinealException(
            ErrorCode.OUT_OF_MEMORY,
            "%s has %d MiB and cannot spill, and %d MiB of the heap are free"
                .formatted(stateName, stateBytes >> 20, freeBytes >> 20));
      }
    }
  }

  private static long getFreeBytes() {
    Runtime runtime = Runtime.getRuntime();
    return runtime.maxMemory() - runtime.totalMemory() + runtime.freeMemory();
  }
}
