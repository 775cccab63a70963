package io.lineal.coordinator.cleanup;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Runs few cleanup passes at once, because each can hold a table's metadata. While those are slow
 * and half of the heap is free, further ones start at a fixed rate.
 */
final class PassLimiter {
  static final int MAX_PASS_COUNT = 256;

  private static final int MIN_PASS_COUNT = 4;
  private static final long START_INTERVAL_MILLIS = 250;

  private final Lock queueHead = new ReentrantLock(true);
  private final Semaphore permits = new Semaphore(MIN_PASS_COUNT);

  void runPass(Runnable pass) throws InterruptedException {
    boolean hasPermit;
    queueHead.lockInterruptibly();
    try {
      do {
        hasPermit = permits.tryAcquire(START_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      } while (!hasPermit && !isHeapHalfFree());
    } finally {
      queueHead.unlock();
    }
    try {
      pass.run();
    } finally {
      permits.release(hasPermit ? 1 : 0);
    }
  }

  private static boolean isHeapHalfFree() {
    Runtime runtime = Runtime.getRuntime();
    return runtime.totalMemory() - runtime.freeMemory() < runtime.maxMemory() / 2;
  }
}
