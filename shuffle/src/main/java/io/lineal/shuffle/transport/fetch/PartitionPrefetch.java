package io.lineal.shuffle.transport.fetch;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.WorkerAddress;
import io.lineal.shuffle.format.Selection;
import io.lineal.shuffle.format.SliceSink;
import io.lineal.shuffle.routing.FetchPlanner;
import io.lineal.shuffle.routing.PrefetchRoute;
import io.lineal.shuffle.routing.PrefetchedSegments;
import io.lineal.shuffle.routing.SegmentList;
import io.lineal.shuffle.routing.SegmentLocation;
import io.lineal.shuffle.transport.network.ShuffleClient;
import io.lineal.shuffle.transport.network.ShuffleRequest;
import io.lineal.shuffle.transport.network.ShuffleResponse;
import io.lineal.shuffle.transport.network.SliceRelay;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the partitions that this worker owns from the accepted segments of one stage attempt,
 * while that stage still runs. It reports no failure and repeats no request: a batch fetches
 * whatever is missing by itself. See journal/owner-prefetch.md. Thread-safe.
 */
public final class PartitionPrefetch implements SliceRelay, AutoCloseable {
  private static final System.Logger LOG = System.getLogger(PartitionPrefetch.class.getName());

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** The one request in flight to a source. */
  record Request(Transfer transfer, CountDownLatch end) {
    void awaitEnd(BooleanSupplier isNeeded) {
      try {
        boolean ended = false;
        while (!ended && isNeeded.getAsBoolean()) {
          ended = end.await(Transfer.CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new LinealException(ErrorCode.CANCELLED, "Interrupted while awaiting a prefetch", e);
      }
    }
  }

  /** All that the choice of the next requests depends on. */
  private record Conditions(
      long listVersion, long endedRequestCount, long minRequestBytes, boolean room) {}

  private final ReadEnvironment environment;
  private final PrefetchThrottle throttle;
  private final SegmentList segmentList;
  private final Selection selection;
  private final PrefetchRoute route;
  private final long estimatedBytes;
  private final SliceCache cache;
  private final Map<WorkerAddress, Request> requests = new HashMap<>();
  private final Set<FetchPlanner.Replica> failedReplicas = ConcurrentHashMap.newKeySet();
  private final AtomicLong endedRequestCount = new AtomicLong();

  /** Set once a batch has fetched by itself for lack of room, so that nothing moves twice. */
  private volatile boolean stopped;

  /**
   * @param estimatedBytes the size of {@code selection} in all segments together
   * @param completionListener runs once the selection of every producer task is on this worker
   */
  public PartitionPrefetch(
      ReadEnvironment environment,
      PrefetchThrottle throttle,
      SegmentList segmentList,
      Selection selection,
      PrefetchRoute route,
      long estimatedBytes,
      Runnable completionListener) {
    this.environment = environment;
    this.throttle = throttle;
    this.segmentList = segmentList;
    this.selection = selection;
    this.route = route;
    this.estimatedBytes = estimatedBytes;
    cache = new SliceCache(environment.pool(), throttle.budget);
    Thread.ofVirtual().name("prefetch").start(() -> followSegmentList(completionListener));
  }

  boolean covers(Selection part) {
    return selection.partitions().contains(part.partitions())
        && selection.columns().containsAll(part.columns());
  }

  PrefetchedSegments.Division<CachedSegment> divideSegments(List<SegmentLocation> locations) {
    return cache.divideSegments(locations);
  }

  /**
   * Returns the request for which a batch that needs {@code ids} should wait, and starts it if
   * necessary. Returns null if the prefetch will get no more of them from {@code source}.
   */
  synchronized @Nullable Request demandSegments(WorkerAddress source, List<BatchId> ids) {
    WorkerAddress peer = route.findPeer(source);
    if (peer == null || ids.stream().noneMatch(id -> isMissing(peer, id))) {
      return null;
    }
    boolean widened = isRelayed() && !requests.containsKey(peer);
    Request request =
        startRequest(
            peer, widened ? groupByPeer(listMissingSegments()).getOrDefault(peer, ids) : ids);
    stopped |= request == null && ids.stream().anyMatch(id -> isMissing(peer, id));
    return request;
  }

  /** A relay may be waiting for any of its sources, so a wait says nothing about one worker. */
  boolean isRelayed() {
    return route instanceof PrefetchRoute.FromGroup;
  }

  @Override
  public boolean requestSegments(List<BatchId> ids) {
    List<@Nullable SegmentLocation> listed =
        ids.stream().map(id -> segmentList.findSegment(id.tasks().start())).toList();
    boolean pending = listed.stream().anyMatch(Objects::isNull);
    for (Map.Entry<WorkerAddress, List<BatchId>> peer :
        groupByPeer(listed.stream().filter(Objects::nonNull).toList()).entrySet()) {
      pending |= demandSegments(peer.getKey(), peer.getValue()) != null;
    }
    return pending;
  }

  @Override
  public boolean tryReadSlices(BatchId id, Selection part, SliceSink sink) throws IOException {
    for (PrefetchedSegments.Entry<CachedSegment> entry :
        divideSegments(List.of(new SegmentLocation(id, null, false))).prefetched()) {
      if (entry.id().equals(id) && covers(part)) {
        entry.slices().readSlices(part, sink);
        return true;
      }
    }
    return false;
  }

  @Override
  public void close() {
    cache.close();
  }

  private void followSegmentList(Runnable completionListener) {
    try {
      Conditions previous = null;
      while (cache.isOpen() && !stopped) {
        Conditions current =
            new Conditions(
                segmentList.getVersion(),
                endedRequestCount.get(),
                throttle.getMinRequestBytes(false),
                cache.hasRoom(estimatedBytes / 2));
        if (!current.equals(previous) && requestMissingSegments()) {
          completionListener.run();
          return;
        }
        previous = current;
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns true if nothing is missing. */
  private boolean requestMissingSegments() throws InterruptedException {
    boolean sealed = segmentList.isSealed();
    List<SegmentLocation> missing = listMissingSegments();
    List<Map.Entry<WorkerAddress, List<BatchId>>> sources =
        new ArrayList<>(groupByPeer(missing).entrySet());
    // In list order, all owners would load the same worker at the same time.
    Collections.shuffle(sources, ThreadLocalRandom.current());
    for (Map.Entry<WorkerAddress, List<BatchId>> source : sources) {
      environment.client().connectEarly(source.getKey());
      throttle.awaitCapacity();
      if (estimateBytes(source.getValue()) >= throttle.getMinRequestBytes(sealed)) {
        var _ = startRequest(source.getKey(), source.getValue());
      }
    }
    return sealed && missing.isEmpty();
  }

  private List<SegmentLocation> listMissingSegments() {
    return cache.divideSegments(segmentList.listAcceptedSegments()).remaining().stream()
        .filter(location -> environment.segments().findSegment(location.id()) == null)
        .toList();
  }

  private Map<WorkerAddress, List<BatchId>> groupByPeer(List<SegmentLocation> locations) {
    Map<WorkerAddress, List<BatchId>> idsByPeer = new LinkedHashMap<>();
    for (SegmentLocation location : locations) {
      WorkerAddress peer = findPeer(location);
      if (peer != null) {
        idsByPeer.computeIfAbsent(peer, _ -> new ArrayList<>()).add(location.id());
      }
    }
    return idsByPeer;
  }

  private @Nullable WorkerAddress findPeer(SegmentLocation location) {
    WorkerAddress source = location.worker();
    return source == null || source.equals(environment.self()) ? null : route.findPeer(source);
  }

  /** Returns the request in flight to {@code source}, or null if there is none and none starts. */
  private synchronized @Nullable Request startRequest(WorkerAddress source, List<BatchId> ids) {
    if (requests.containsKey(source)) {
      return requests.get(source);
    }
    Deque<BatchId> remaining =
        new ArrayDeque<>(ids.stream().filter(id -> isMissing(source, id)).toList());
    if (stopped || remaining.isEmpty() || !cache.hasRoom(estimateBytes(remaining))) {
      return null;
    }
    Transfer transfer =
        new Transfer(
            source,
            isRelayed() ? SliceRelay.TIMEOUT.multipliedBy(2) : ShuffleClient.CONNECTION_TIMEOUT,
            () -> cache.isOpen() && remaining.stream().allMatch(id -> isListed(source, id)));
    Request request = new Request(transfer, new CountDownLatch(1));
    requests.put(source, request);
    throttle.beginRequest();
    Thread.ofVirtual().name("prefetch").start(() -> runRequest(request, remaining));
    return request;
  }

  private void runRequest(Request request, Deque<BatchId> remaining) {
    WorkerAddress source = request.transfer().source;
    AtomicLong byteCount = new AtomicLong();
    try {
      environment
          .client()
          .sendRequest(
              source,
              () ->
                  isRelayed()
                      ? new ShuffleRequest.RelaySlices(
                          source.workerId(), List.copyOf(remaining), selection)
                      : new ShuffleRequest.ReadSlices(
                          source.workerId(), List.copyOf(remaining), selection),
              request.transfer(),
              response -> receiveSegments(source, remaining, response, byteCount));
    } catch (IOException | RuntimeException e) {
      LOG.log(System.Logger.Level.DEBUG, "Cannot prefetch from worker " + source, e);
      // A source that was only unlisted may be listed again.
      if (request.transfer().isListed()) {
        remaining.forEach(id -> failedReplicas.add(new FetchPlanner.Replica(id, source)));
      }
    } finally {
      throttle.endRequest(byteCount.get());
      synchronized (this) {
        requests.remove(source);
      }
      endedRequestCount.incrementAndGet();
      request.end().countDown();
    }
  }

  private void receiveSegments(
      WorkerAddress source, Deque<BatchId> remaining, ShuffleResponse response, AtomicLong bytes)
      throws IOException {
    while (!remaining.isEmpty()) {
      CachedSegment segment = new CachedSegment(cache, selection.columns());
      if (response.readSlices(segment)) {
        segment.finishSlice();
        bytes.addAndGet(segment.getByteCount());
        cache.addSegment(remaining.element(), segment);
      } else {
        failedReplicas.add(new FetchPlanner.Replica(remaining.element(), source));
      }
      remaining.remove();
    }
  }

  private boolean isMissing(WorkerAddress source, BatchId id) {
    return !cache.overlaps(id.tasks())
        && !failedReplicas.contains(new FetchPlanner.Replica(id, source))
        && isListed(source, id);
  }

  private boolean isListed(WorkerAddress source, BatchId id) {
    SegmentLocation location = segmentList.findSegment(id.tasks().start());
    return location != null && location.id().equals(id) && source.equals(findPeer(location));
  }

  private long estimateBytes(Collection<BatchId> ids) {
    long taskCount = ids.stream().mapToLong(id -> id.tasks().getTaskCount()).sum();
    return estimatedBytes * taskCount / segmentList.getAllTasks().getTaskCount();
  }
}
