package io.lineal.shuffle.transport.fetch;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** A listener that wakes one thread. An event before the wait is not lost. Thread-safe. */
final class Wakeup implements Runnable {
  private final Semaphore events = new Semaphore(0);

  @Override
  public void run() {
    events.release();
  }

  /** Waits until an event has occurred since the last call. */
  void awaitEvent() throws InterruptedException {
    events.acquire();
    events.drainPermits();
  }

  /** Returns whether an event has occurred since the last call, or else within {@code timeout}. */
  boolean awaitEvent(Duration timeout) throws InterruptedException {
    boolean occurred = events.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS);
    events.drainPermits();
    return occurred;
  }
}
