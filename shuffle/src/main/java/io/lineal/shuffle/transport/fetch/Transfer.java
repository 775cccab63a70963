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
  private final Duration timeout;
  private long checkNanos = startNanos;
  private volatile long arrivalNanos = startNanos;

  /** {@code isListed} says whether the source is still listed for all segments yet to arrive. */
  Transfer(WorkerAddress source, BooleanSupplier isListed) {
    this(source, ShuffleClient.CONNECTION_TIMEOUT, isListed);
  }

  Transfer(WorkerAddress source, Duration timeout, BooleanSupplier isListed) {
    this.timeout = timeout;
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
    return isListed() ? timeout : Duration.ZERO;
  }

  @Override
  public void recordArrival() throws SocketTimeoutException {
    long nowNanos = System.nanoTime();
    arrivalNanos = nowNanos;
    if (nowNanos - checkNanos >= CHECK_INTERVAL.toNanos()) {
      checkNanos = nowNanos;
      if (!isListed()) {
        throw new SocketTimeoutException("Worker " + source + " is no longer listed");
      }
    }
  }
}
