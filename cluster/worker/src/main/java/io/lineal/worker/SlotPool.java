package io.lineal.worker;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.task.MemoryBudget;
import io.lineal.shuffle.api.Exchange;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Starts batches in arrival order as slots become free. Its owner serializes all calls, and calls
 * {@link #finishBatch} for each outcome.
 */
final class SlotPool {
  private final int slotCount;
  private final MemoryBudget fetchBudget;
  private final Consumer<BatchExecution> slotReleaseListener;
  private final BiConsumer<BatchExecution, BatchOutcome> outcomeListener;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("slot-", 0).daemon().factory());

  /** Running and queued batches, in arrival order. */
  private final Map<BatchId, BatchExecution> batches = new LinkedHashMap<>();

  private final Deque<BatchExecution> queue = new ArrayDeque<>();
  private final Set<BatchExecution> slotHolders = new HashSet<>();

  SlotPool(
      int slotCount,
      MemoryBudget fetchBudget,
      Consumer<BatchExecution> slotReleaseListener,
      BiConsumer<BatchExecution, BatchOutcome> outcomeListener) {
    this.slotReleaseListener = slotReleaseListener;
    this.slotCount = slotCount;
    this.fetchBudget = fetchBudget;
    this.outcomeListener = outcomeListener;
  }

  List<BatchId> listBatches() {
    return List.copyOf(batches.keySet());
  }

  void reportLoad(Exchange exchange) {
    List<BatchExecution> running = List.copyOf(slotHolders);
    exchange.setLoad(
        running.size() < slotCount,
        !queue.isEmpty(),
        batches.values().stream().anyMatch(BatchExecution::isImmediate),
        () -> running.stream().anyMatch(BatchExecution::isWaiting));
  }

  boolean hasBatch(BatchId id) {
    return batches.containsKey(id);
  }

  List<BatchProgress> listProgress(Duration heartbeatInterval) {
    return batches.values().stream()
        .map(batch -> batch.findProgress(heartbeatInterval, batches.values()))
        .filter(Objects::nonNull)
        .toList();
  }

  void addBatch(BatchExecution batch) {
    batches.put(batch.getId(), batch);
    if (batch.isImmediate()) {
      startBatch(batch);
    } else {
      queue.add(batch);
      fillSlots();
    }
  }

  void finishBatch(BatchExecution batch) {
    batches.remove(batch.getId());
    releaseSlot(batch);
  }

  /** Lets the next batch start, while this one may still wait for its uploads. */
  void releaseSlot(BatchExecution batch) {
    slotHolders.remove(batch);
    fillSlots();
  }

  /** A queued batch is started without a slot, and then only releases its resources and reports. */
  void cancelBatches(Predicate<BatchId> filter) {
    for (BatchExecution batch : batches.values()) {
      if (filter.test(batch.getId())) {
        batch.cancelBatch();
        if (queue.remove(batch)) {
          startBatch(batch);
        }
      }
    }
  }

  /** Accepts no more batches; all must have been cancelled. */
  void shutDown() {
    threads.shutdown();
  }

  /** Waits for the threads to end. The owner's lock must not be held. */
  void awaitThreads(Duration timeout) throws InterruptedException {
    var _ = threads.awaitTermination(timeout.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void fillSlots() {
    while (slotHolders.size() < slotCount && !queue.isEmpty()) {
      BatchExecution batch = queue.remove();
      slotHolders.add(batch);
      startBatch(batch);
    }
    // Prefetched input must not push the input of running batches to disk.
    if (!queue.isEmpty() && fetchBudget.getReservedBytes() < fetchBudget.getLimitBytes() / 2) {
      queue.element().prefetchInputs();
    }
  }

  private void startBatch(BatchExecution batch) {
    threads.execute(
        () ->
            batch.runBatch(
                () -> slotReleaseListener.accept(batch),
                outcome -> outcomeListener.accept(batch, outcome)));
  }
}
