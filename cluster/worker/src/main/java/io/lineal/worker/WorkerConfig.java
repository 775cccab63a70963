package io.lineal.worker;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.rpc.TransportSecurity;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one worker.
 *
 * @param coordinators the control addresses of all coordinators
 * @param bindAddress of the shuffle server; port 0 picks a free one
 * @param advertisedHost the host under which peers reach this worker; null derives it from {@code
 *     bindAddress} or the route to the leader
 * @param memoryBytes the heap that the worker divides into budgets
 * @param drainTimeout the longest time from a request to drain until the worker stops
 */
public record WorkerConfig(
    List<InetSocketAddress> coordinators,
    InetSocketAddress bindAddress,
    @Nullable String advertisedHost,
    Path dataDirectory,
    int coreCount,
    long memoryBytes,
    TransportSecurity security,
    Duration drainTimeout) {
  /** Fits in the shortest common preemption notice, which is 30 seconds. */
  public static final Duration DEFAULT_DRAIN_TIMEOUT = Duration.ofSeconds(25);

  private static final long MIN_MEMORY_BYTES = 48 << 20;

  /**
   * Keeps a slot's 21 MiB of unaccounted buffers within the part of the heap that has no budget.
   */
  private static final long MIN_BYTES_PER_SLOT = 96 << 20;

  public WorkerConfig {
    if (coordinators.isEmpty()) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT, "A worker needs the address of at least one coordinator");
    }
    if (coreCount < 1 || memoryBytes < MIN_MEMORY_BYTES) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "A worker needs at least 1 core and %d MiB of heap, but has %d cores and %d MiB"
              .formatted(MIN_MEMORY_BYTES >> 20, coreCount, memoryBytes >> 20));
    }
  }

  /** Returns the number of batches that run at once: one per core, if the heap suffices. */
  public static int computeSlotCount(int coreCount, long heapBytes) {
    return Math.clamp(heapBytes / MIN_BYTES_PER_SLOT, 1, coreCount);
  }

  int getSlotCount() {
    return computeSlotCount(coreCount, memoryBytes);
  }

  /** Returns the settings of a worker that serves only on the loopback interface. */
  public static WorkerConfig createLocal(
      List<InetSocketAddress> coordinators,
      Path dataDirectory,
      int coreCount,
      long memoryBytes,
      TransportSecurity security) {
    InetSocketAddress loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return new WorkerConfig(
        coordinators,
        loopback,
        null,
        dataDirectory,
        coreCount,
        memoryBytes,
        security,
        DEFAULT_DRAIN_TIMEOUT);
  }
}
