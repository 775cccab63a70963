package io.lineal.execution.runtime;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.task.Cancellation;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A value that the first batch to need it computes while the others wait. A failure is not kept.
 */
public final class SharedValue<T> {
  private static final long POLL_MILLIS = 50;

  private volatile @Nullable T value;
  private volatile @Nullable Thread computingThread;

  /** Returns the thread that computes the value that {@code waiter} waits for, if any. */
  public static @Nullable Thread findAwaitedThread(Thread waiter) {
    return LockSupport.getBlocker(waiter) instanceof SharedValue<?> shared
        ? shared.computingThread
        : null;
  }

  public T getValue(Supplier<T> compute) {
    T result = value;
    if (result != null) {
      return result;
    }
    acquireComputation();
    try {
      result = value;
      if (result == null) {
        result = compute.get();
        value = result;
      }
      return result;
    } finally {
      releaseComputation();
    }
  }

  private synchronized void acquireComputation() {
    LockSupport.setCurrentBlocker(this);
    try {
      while (computingThread != null) {
        Cancellation.checkCancelled();
        wait(POLL_MILLIS);
      }
      computingThread = Thread.currentThread();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LinealException(ErrorCode.CANCELLED, "Interrupted while awaiting another batch", e);
    } finally {
      LockSupport.setCurrentBlocker(null);
    }
  }

  private synchronized void releaseComputation() {
    computingThread = null;
    notifyAll();
  }
}
