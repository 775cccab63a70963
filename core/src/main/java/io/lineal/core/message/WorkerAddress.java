package io.lineal.core.message;

import org.jspecify.annotations.Nullable;

/**
 * A worker process and its shuffle endpoint.
 *
 * @param workerId random and new for each start of the process
 */
public record WorkerAddress(String workerId, String host, int port) {
  /** Explicit for the reason that {@link BatchId#equals} gives. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof WorkerAddress that
        && workerId.equals(that.workerId)
        && host.equals(that.host)
        && port == that.port;
  }

  @Override
  public int hashCode() {
    return 31 * (31 * workerId.hashCode() + host.hashCode()) + port;
  }

  @Override
  public String toString() {
    return workerId + " (" + host + ":" + port + ")";
  }
}
