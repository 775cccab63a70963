package io.lineal.shuffle.transport.fetch;

import io.lineal.core.message.WorkerAddress;
import io.lineal.shuffle.transport.network.ShuffleClient;
import io.lineal.shuffle.transport.network.StallPolicy;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * One read's requests to one worker. However slow, they last until the leader lists another source.
 */
final class Transfer implements StallPolicy {
  final WorkerAddress source;
  final long startNanos = System.nanoTime();
  private final BooleanSupplier isListed;
  private long checkNanos = startNanos;
  private volatile long arrivalNanos = startNanos;

  /** The bytes of the current segment in the current try, and in the longest failed one. */
  private long receivedBytes;

  private long maxFailedBytes;
  private int failureCount;

  /** {@code isListed} says whether the source is still listed for all segments yet to arrive. */
  Transfer(WorkerAddress source, BooleanSupplier isListed) {
    this.source = source;
    this.isListed = isListed;
  }

  boolean isListed() {
    return isListed.getAsBoolean();
  }

  long getArrivalNanos() {
    return arrivalNanos;
  }

  @Override
  public Duration getTimeout() {
    return isListed() ? ShuffleClient.CONNECTION_TIMEOUT : Duration.ZERO;
  }

  /**
   * A segment that fails at the same offset again and again delivers nothing, so from its third try
   * on, only bytes beyond the earlier tries end a silence.
   */
  void recordProgress(int byteCount) {
    receivedBytes += byteCount;
    if (failureCount < 2 || receivedBytes > maxFailedBytes) {
      arrivalNanos = System.nanoTime();
    }
  }

  void recordFailure() {
    failureCount++;
    maxFailedBytes = Math.max(maxFailedBytes, receivedBytes);
    receivedBytes = 0;
  }

  void recordCompleteSegment() {
    failureCount = 0;
    maxFailedBytes = 0;
    receivedBytes = 0;
    arrivalNanos = System.nanoTime();
  }

  @Override
  public void recordRelayWait() {
    arrivalNanos = System.nanoTime();
  }

  @Override
  public void recordArrival(int byteCount) throws SocketTimeoutException {
    recordProgress(byteCount);
    long nowNanos = System.nanoTime();
    if (nowNanos - checkNanos >= CHECK_INTERVAL.toNanos()) {
      checkNanos = nowNanos;
      if (!isListed()) {
        throw new SocketTimeoutException("Worker " + source + " is no longer listed");
      }
    }
  }
}
