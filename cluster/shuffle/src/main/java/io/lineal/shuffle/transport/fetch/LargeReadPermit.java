package io.lineal.shuffle.transport.fetch;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.shuffle.format.SliceReader;
import io.lineal.shuffle.transport.network.LargePageReceiver;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Makes one read of a checkpoint wait before its first large slice, so that the buffers of a
 * batch's 128 reads do not all grow to megabytes. The holders wait only for the store, which the
 * others need too.
 */
final class LargeReadPermit implements SliceReader.SliceListener, AutoCloseable {
  private final Semaphore permits;
  private final FetchGroup group;
  private boolean isAcquired;

  LargeReadPermit(Semaphore permits, FetchGroup group) {
    this.permits = permits;
    this.group = group;
  }

  @Override
  public void beforeSlice(long startOffset, long endOffset) {
    try {
      while (!isAcquired && endOffset - startOffset >= LargePageReceiver.MIN_PAGE_BYTES) {
        group.checkFailure();
        isAcquired = permits.tryAcquire(Transfer.CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LinealException(ErrorCode.CANCELLED, "Interrupted while awaiting a read buffer", e);
    }
  }

  @Override
  public void close() {
    if (isAcquired) {
      permits.release();
    }
  }
}
