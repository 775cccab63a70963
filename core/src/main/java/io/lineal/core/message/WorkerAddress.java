package io.lineal.core.message;

/**
 * A worker process and its shuffle endpoint.
 *
 * @param workerId random and new for each start of the process
 */
public record WorkerAddress(String workerId, String host, int port) {
  @Override
  public String toString() {
    return workerId + " (" + host + ":" + port + ")";
  }
}
