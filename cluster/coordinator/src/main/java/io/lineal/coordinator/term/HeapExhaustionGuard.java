package io.lineal.coordinator.term;

import io.lineal.coordinator.common.Futures;
import io.lineal.coordinator.common.Threads;
import io.lineal.core.Heap;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Keeps a step that has exhausted one leader's heap from ending each of its successors. A process
 * cannot write after an OutOfMemoryError, so a marker exists whenever the step runs in a nearly
 * full heap. A leader that is killed for another reason leaves none, and its job goes on.
 */
public record HeapExhaustionGuard(Store store, String markerUri, BooleanSupplier heapCheck) {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(20);

  /** A check of a full heap runs the collector. */
  private static final Duration FULL_CHECK_INTERVAL = Duration.ofSeconds(5);

  public HeapExhaustionGuard(Store store, String markerUri) {
    this(store, markerUri, () -> Heap.hasAvailableBytes(Runtime.getRuntime().maxMemory() / 5));
  }

  /** {@code description} names the step's statements. */
  public <T> T runStep(String description, Supplier<T> step) {
    if (store.findObject(markerUri) != null) {
      throw createFailure(description);
    }
    return watchStep(step);
  }

  /** Returns false also if the store fails, since that must not delay a step that can succeed. */
  public boolean hasMarker() {
    try {
      return store.findObject(markerUri) != null;
    } catch (LinealException e) {
      Threads.logFailure(e);
      return false;
    }
  }

  static LinealException createFailure(String description) {
    return new LinealException(
        ErrorCode.OUT_OF_MEMORY,
        "The previous leader ended with a full heap during %s, which is not repeated and may be incomplete. Give the coordinators a larger heap, and run that statement again"
            .formatted(description));
  }

  /** Runs the step, whatever an earlier leader has left. */
  public <T> T watchStep(Supplier<T> step) {
    CompletableFuture<Boolean> stepEnd = new CompletableFuture<>();
    CompletableFuture<Void> watcherEnd =
        CompletableFuture.runAsync(
            () -> watchHeap(stepEnd), task -> Threads.startThread("heap-guard", task));
    try {
      return step.get();
    } finally {
      stepEnd.complete(true);
      watcherEnd.join();
    }
  }

  private void watchHeap(CompletableFuture<Boolean> stepEnd) {
    while (!Futures.awaitCompletion(stepEnd, CHECK_INTERVAL)) {
      if (!heapCheck.getAsBoolean()) {
        Threads.runLoggingFailure(() -> store.putIfAbsent(markerUri, new byte[] {'{', '}'}));
        boolean isFull = true;
        while (isFull) {
          isFull =
              !Futures.awaitCompletion(stepEnd, FULL_CHECK_INTERVAL) && !heapCheck.getAsBoolean();
        }
        Threads.runLoggingFailure(() -> store.deleteObjects(List.of(markerUri)));
      }
    }
  }
}
