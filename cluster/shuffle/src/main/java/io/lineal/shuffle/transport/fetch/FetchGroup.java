package io.lineal.shuffle.transport.fetch;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of one fetch on virtual threads, a bounded number at a time. Steps may add steps.
 * The first exception of any step fails the group (F26). Threads are never interrupted, because an
 * interrupt closes the file that they share.
 */
final class FetchGroup {
  private static final int MIN_THREAD_LIMIT = 16;
  private static final int MAX_THREAD_LIMIT = 128;

  /** Many sources mean small slices, whose time is latency, so the limit grows with the steps. */
  private static final int STEPS_PER_THREAD = 4;

  private static final long POLL_MILLIS = 50;

  private final Deque<Runnable> steps = new ArrayDeque<>();
  private final Deque<Runnable> finalSteps = new ArrayDeque<>();
  private int threadCount;
  private int addedStepCount;
  private volatile @Nullable Throwable failure;
  private @Nullable Runnable cleanup;

  synchronized void addStep(Runnable step) {
    steps.add(step);
    addedStepCount++;
    if (threadCount
        < Math.clamp(addedStepCount / STEPS_PER_THREAD, MIN_THREAD_LIMIT, MAX_THREAD_LIMIT)) {
      threadCount++;
      Thread.ofVirtual().name("fetch").start(this::runSteps);
    }
  }

  /** Adds a step that starts once all earlier ones have ended. It may add further steps. */
  synchronized void addFinalStep(Runnable step) {
    if (threadCount == 0) {
      addStep(step);
    } else {
      finalSteps.add(step);
    }
  }

  /** Called by a step. Adds one that follows all running and queued steps, but no final step. */
  synchronized void deferStep(Runnable step) {
    finalSteps.addFirst(step);
  }

  boolean hasFailed() {
    return failure != null;
  }

  /** Throws the group's failure, if any. Steps call this to stop early. */
  void checkFailure() {
    switch (failure) {
      case null -> {}
      case RuntimeException e -> throw e;
      case Error e -> throw e;
      default -> throw new IllegalStateException(failure);
    }
  }

  /** Waits until all steps have succeeded or one has failed. */
  synchronized void awaitSteps(Runnable cancellationCheck) {
    try {
      while (threadCount > 0 && failure == null) {
        cancellationCheck.run();
        wait(POLL_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LinealException(ErrorCode.CANCELLED, "Interrupted while fetching shuffle input", e);
    }
    checkFailure();
  }

  /** Stops the steps without waiting for them, and runs {@code action} once the last has ended. */
  synchronized void cancelSteps(Runnable action) {
    if (threadCount == 0) {
      action.run();
    } else {
      recordFailure(new LinealException(ErrorCode.CANCELLED, "The fetch was cancelled"));
      cleanup = action;
    }
  }

  private void runSteps() {
    for (Runnable step = pollStep(); step != null; step = pollStep()) {
      try {
        step.run();
      } catch (RuntimeException | Error e) {
        recordFailure(e);
      }
    }
  }

  private synchronized @Nullable Runnable pollStep() {
    Runnable step = failure == null ? steps.poll() : null;
    if (step == null && failure == null && threadCount == 1) {
      step = finalSteps.poll();
    }
    if (step == null && --threadCount == 0) {
      notifyAll();
      if (cleanup != null) {
        cleanup.run();
      }
    }
    return step;
  }

  private synchronized void recordFailure(Throwable cause) {
    if (failure == null) {
      failure = cause;
      notifyAll();
    }
  }
}
