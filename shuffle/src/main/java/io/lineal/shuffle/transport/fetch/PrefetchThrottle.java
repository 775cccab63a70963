package io.lineal.shuffle.transport.fetch;

import io.lineal.core.task.MemoryBudget;
import io.lineal.shuffle.routing.TransferCost;
import java.time.Duration;

/**
 * Limits one worker's prefetch requests, so that the fetches of its batches, which run at least 16
 * at a time, get most of its link. Thread-safe.
 */
public final class PrefetchThrottle {
  /** What else the worker is doing. */
  public enum Load {
    /** A slot is free. */
    IDLE(16),
    BUSY(4),
    /** A repair or a small query runs beside the slots. */
    URGENT(1);

    private final int maxRequestCount;

    Load(int maxRequestCount) {
      this.maxRequestCount = maxRequestCount;
    }
  }

  /** A slot that is free for a shorter time only waits for the leader's next message. */
  private static final Duration MIN_IDLE_TIME = Duration.ofMillis(20);

  private static final long SAMPLE_BYTES = 4 << 20;

  /** Bounds the prefetched pages of all stages. */
  final MemoryBudget budget;

  private final TransferCost transferCost;
  private Load load = Load.IDLE;
  private long loadChangeNanos = System.nanoTime() - MIN_IDLE_TIME.toNanos();
  private int requestCount;
  private long requestChangeNanos;
  private long sampleNanos;
  private long sampleBytes;

  public PrefetchThrottle(MemoryBudget budget, TransferCost transferCost) {
    this.budget = budget;
    this.transferCost = transferCost;
  }

  public synchronized void setLoad(Load newLoad) {
    if (load != newLoad) {
      load = newLoad;
      loadChangeNanos = System.nanoTime();
      notifyAll();
    }
  }

  synchronized boolean isIdle() {
    return load == Load.IDLE && System.nanoTime() - loadChangeNanos >= MIN_IDLE_TIME.toNanos();
  }

  /** Waits until a background request may start. Every request has a timeout, so this ends. */
  synchronized void awaitCapacity() throws InterruptedException {
    while (requestCount >= load.maxRequestCount) {
      wait();
    }
  }

  synchronized void beginRequest() {
    changeRequestCount(1);
  }

  /** Requests overlap, so the link's speed follows from the time in which any was running. */
  synchronized void endRequest(long byteCount) {
    changeRequestCount(-1);
    sampleBytes += byteCount;
    if (sampleBytes >= SAMPLE_BYTES) {
      transferCost.recordFetch(sampleBytes, sampleNanos);
      sampleBytes = 0;
      sampleNanos = 0;
    }
    notifyAll();
  }

  private void changeRequestCount(int change) {
    long nowNanos = System.nanoTime();
    sampleNanos += requestCount > 0 ? nowNanos - requestChangeNanos : 0;
    requestChangeNanos = nowNanos;
    requestCount += change;
  }
}
