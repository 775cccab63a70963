package io.lineal.shuffle.transport.fetch;

import io.lineal.shuffle.routing.FetchPlanner;
import io.lineal.shuffle.routing.SegmentList;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What the prefetches of one stage attempt share on a worker.
 *
 * @param mayRetain false to keep no prefetched pages in memory
 * @param failedReplicas the peers that are not asked again for a segment
 */
public record PrefetchEnvironment(
    ReadEnvironment reads,
    PrefetchThrottle throttle,
    SegmentList segmentList,
    boolean mayRetain,
    Set<FetchPlanner.Replica> failedReplicas) {
  public PrefetchEnvironment(
      ReadEnvironment reads,
      PrefetchThrottle throttle,
      SegmentList segmentList,
      boolean mayRetain) {
    this(reads, throttle, segmentList, mayRetain, ConcurrentHashMap.newKeySet());
  }
}
