package io.lineal.shuffle.transport.fetch;

import io.lineal.core.task.MemoryBudget;
import io.lineal.shuffle.routing.SlotLoad;
import io.lineal.shuffle.routing.TransferCost;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** Keeps all prefetches of one worker within its {@link SlotLoad} and its memory. Thread-safe. */
public final class PrefetchThrottle {
  /** A slot that is free for a shorter time only waits for the leader's next message. */
  private static final Duration MIN_IDLE_TIME = Duration.ofMillis(20);

  private static final long SAMPLE_BYTES = 4 << 20;

  /** Bounds the prefetched pages of all stages. */
  final MemoryBudget budget;

  private final TransferCost transferCost;
  private final Set<Runnable> loadListeners = new HashSet<>();
  private SlotLoad load = SlotLoad.IDLE;
  private SlotLoad previousLoad = SlotLoad.IDLE;
  private long loadChangeNanos = System.nanoTime();
  private int requestCount;
  private long requestChangeNanos;
  private long sampleNanos;
  private long sampleBytes;

  public PrefetchThrottle(MemoryBudget budget, TransferCost transferCost) {
    this.budget = budget;
    this.transferCost = transferCost;
  }

  public synchronized void setLoad(SlotLoad newLoad) {
    if (newLoad.hasFreeSlot() && !load.hasFreeSlot()) {
      previousLoad = load;
      loadChangeNanos = System.nanoTime();
    }
    load = newLoad;
    notifyAll();
    loadListeners.forEach(Runnable::run);
  }

  /** {@code listener} runs under this throttle's lock, so it must only wake a thread. */
  synchronized void addLoadListener(Runnable listener) {
    loadListeners.add(listener);
  }

  synchronized void removeLoadListener(Runnable listener) {
    loadListeners.remove(listener);
  }

  /** Returns the least that {@link #getMinRequestBytes} can become without a change of the load. */
  synchronized long getMinWaitingBytes(boolean sealed) {
    return load.getMinWaitingBytes(sealed);
  }

  synchronized long getMinRequestBytes(boolean sealed) {
    boolean betweenBatches =
        load.hasFreeSlot() && System.nanoTime() - loadChangeNanos < MIN_IDLE_TIME.toNanos();
    return (betweenBatches ? previousLoad : load).getMinRequestBytes(sealed);
  }

  /** Waits until a background request may start. Every request has a timeout, so this ends. */
  synchronized void awaitCapacity() throws InterruptedException {
    while (requestCount >= load.getMaxRequestCount()) {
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
