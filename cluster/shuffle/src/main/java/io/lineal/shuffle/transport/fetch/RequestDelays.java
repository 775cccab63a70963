package io.lineal.shuffle.transport.fetch;

import io.lineal.core.message.WorkerAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The durations of one prefetch's requests, of which each peer has at most one in flight. A delay
 * that all peers have is no reason to bypass one: on an overloaded cluster, every reader would then
 * ask every source. Thread-safe.
 */
final class RequestDelays {
  private record EndedRequest(long endNanos, long durationNanos) {}

  /** Requests differ in size, so an ordinary one may take a multiple of the faster ones' time. */
  private static final int COMMON_DELAY_FACTOR = 2;

  private final LongSupplier clockNanos;
  private final Map<WorkerAddress, Long> startTimesNanos = new HashMap<>();
  private final Map<WorkerAddress, EndedRequest> lastEndedRequests = new HashMap<>();

  RequestDelays(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
  }

  synchronized void recordStart(WorkerAddress peer) {
    startTimesNanos.put(peer, clockNanos.getAsLong());
  }

  synchronized void recordEnd(WorkerAddress peer) {
    long nowNanos = clockNanos.getAsLong();
    Long startNanos = startTimesNanos.remove(peer);
    if (startNanos != null) {
      lastEndedRequests.put(peer, new EndedRequest(nowNanos, nowNanos - startNanos));
    }
  }

  /** Returns whether a request to {@code peer} is in flight and late by {@code timeoutNanos}. */
  synchronized boolean isLate(WorkerAddress peer, long timeoutNanos) {
    Long startNanos = startTimesNanos.get(peer);
    if (startNanos == null) {
      return false;
    }
    long nowNanos = clockNanos.getAsLong();
    long excessNanos = nowNanos - startNanos - timeoutNanos;
    return excessNanos > 0
        && excessNanos > COMMON_DELAY_FACTOR * computeCommonNanos(peer, startNanos, nowNanos);
  }

  /**
   * Returns the lower quartile of the other peers' durations since {@code startNanos}. The median
   * would be that of a silent peer after the loss of most workers.
   */
  private long computeCommonNanos(WorkerAddress peer, long startNanos, long nowNanos) {
    Map<WorkerAddress, Long> durations = new HashMap<>();
    startTimesNanos.forEach((other, otherNanos) -> durations.put(other, nowNanos - otherNanos));
    lastEndedRequests.forEach(
        (other, request) -> {
          if (request.endNanos() - startNanos >= 0) {
            durations.merge(other, request.durationNanos(), Math::max);
          }
        });
    durations.remove(peer);
    return durations.values().stream().sorted().skip(durations.size() / 4).findFirst().orElse(0L);
  }
}
