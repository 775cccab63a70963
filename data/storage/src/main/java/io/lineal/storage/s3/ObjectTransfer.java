package io.lineal.storage.s3;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The progress of one GET or PUT, which another thread may abort. It reaches {@link
 * PooledHttpClient} as a scoped value, because the SDK offers neither. Thread-safe.
 */
final class ObjectTransfer {
  static final ScopedValue<ObjectTransfer> CURRENT = ScopedValue.newInstance();

  private final long totalBytes;
  private final long startNanos;
  private long transferredBytes;
  private long progressNanos;
  private @Nullable Runnable abortAction;
  private boolean isAborted;

  ObjectTransfer(long totalBytes, long startNanos) {
    this.totalBytes = totalBytes;
    this.startNanos = startNanos;
    progressNanos = startNanos;
  }

  /** Calls {@link #addBytes} of this thread's transfer, if it has one. */
  static void addCurrentBytes(long byteCount) throws IOException {
    if (CURRENT.isBound()) {
      CURRENT.get().addBytes(byteCount, System.nanoTime());
    }
  }

  long getTotalBytes() {
    return totalBytes;
  }

  long getStartNanos() {
    return startNanos;
  }

  synchronized long getTransferredBytes() {
    return transferredBytes;
  }

  /** Returns the time of the last {@link #addBytes}. */
  synchronized long getProgressNanos() {
    return progressNanos;
  }

  /** If this is false for a PUT that has ended, the server cannot have created the object. */
  synchronized boolean isBodyComplete() {
    return transferredBytes >= totalBytes;
  }

  synchronized boolean isAborted() {
    return isAborted;
  }

  synchronized void setAbortAction(Runnable action) {
    abortAction = action;
  }

  /** Counts bytes that were just received, or that are about to be sent. */
  synchronized void addBytes(long byteCount, long nowNanos) throws IOException {
    if (isAborted) {
      throw new IOException("the request was aborted, because it lagged");
    }
    transferredBytes += byteCount;
    progressNanos = nowNanos;
  }

  /**
   * Has no effect once the body is complete: such a PUT could still create its object after the
   * job's cleanup.
   */
  void abortTransfer() {
    Runnable action;
    synchronized (this) {
      action = isBodyComplete() ? null : abortAction;
      isAborted |= action != null;
    }
    if (action != null) {
      action.run();
    }
  }
}
