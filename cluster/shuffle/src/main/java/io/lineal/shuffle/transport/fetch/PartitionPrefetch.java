package io.lineal.shuffle.transport.fetch;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.WorkerAddress;
import io.lineal.shuffle.format.Selection;
import io.lineal.shuffle.routing.FetchPlanner;
import io.lineal.shuffle.routing.PrefetchPart;
import io.lineal.shuffle.routing.PrefetchRoute;
import io.lineal.shuffle.routing.SegmentList;
import io.lineal.shuffle.routing.SegmentLocation;
import io.lineal.shuffle.routing.SlotLoad;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a range of partitions from the accepted segments of one stage attempt into a cache: for
 * their owner, for a relay, or for one batch that reads through relays. It reports no failure and
 * repeats no failed request, because a batch fetches whatever is missing by itself. See
 * journal/one-exchange.md. Thread-safe.
 */
public final class PartitionPrefetch implements AutoCloseable {
  public enum Outcome {
    /** The selection of every producer task is on this worker. */
    COMPLETE,
    /** The disk cannot take the rest, or not in time. */
    ABANDONED
  }

  private static final System.Logger LOG = System.getLogger(PartitionPrefetch.class.getName());

  /** No event tells that a batch waits for the store, or that a slot has stayed free. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** The segments that no request has asked one peer for, and the one request in flight to it. */
  private static final class Peer {
    /** The workers whose segments the peer has: itself, or a relay's column. */
    final Set<WorkerAddress> sources = new HashSet<>();

    final Set<BatchId> ids = new LinkedHashSet<>();
    long taskCount;
    @Nullable PrefetchRequest request;

    void addSegment(BatchId id) {
      taskCount += ids.add(id) ? id.tasks().getTaskCount() : 0;
    }

    void removeSegment(BatchId id) {
      taskCount -= ids.remove(id) ? id.tasks().getTaskCount() : 0;
    }
  }

  final SliceCache cache;

  private final PrefetchEnvironment environment;
  private final SegmentList segmentList;
  private final Selection selection;
  private final PrefetchRoute route;

  /** The size of the selection in the output of all producer tasks. */
  private final long estimatedBytes;

  private final Map<WorkerAddress, Peer> peers = new HashMap<>();
  private final RequestDelays delays = new RequestDelays(System::nanoTime);

  /** The tasks that are in the cache or in a local segment. */
  private final BitSet presentTasks = new BitSet();

  private final Wakeup wakeup = new Wakeup();
  private int appliedChangeCount;

  /** Why the cache has refused a page, after which no request starts. */
  private volatile PageStore.@Nullable Refusal refusal;

  private volatile boolean behind;

  /** The prefetch sends only demanded requests until {@link #followSegmentList}. */
  public PartitionPrefetch(
      PrefetchEnvironment environment, PrefetchPart part, List<Integer> columns) {
    this.environment = environment;
    segmentList = environment.segmentList();
    selection = new Selection(part.partitions(), columns);
    route = part.route();
    estimatedBytes = part.estimatedBytes();
    long storedBytes = (long) (part.sourceShare() * (double) estimatedBytes);
    cache =
        new SliceCache(
            new PageStore(
                part.partitions(),
                storedBytes,
                environment.mayRetain(),
                environment.reads().pool(),
                environment.throttle().budget,
                new OverflowFile(environment.reads().segments(), storedBytes, System::nanoTime)),
            columns);
  }

  /**
   * Fetches the listed segments in the background. {@code listener} runs at most once.
   *
   * @param shared whether several stages or workers read each page
   */
  public void followSegmentList(boolean shared, Consumer<Outcome> listener) {
    // For one reader, a second write and read of each byte pay only if they overlap the producer.
    boolean needsOverlap = !shared && !cache.pages.retainsChunks();
    Thread.ofVirtual().name("prefetch").start(() -> requestListedSegments(needsOverlap, listener));
  }

  public boolean covers(Selection part) {
    return selection.partitions().contains(part.partitions())
        && selection.columns().containsAll(part.columns());
  }

  public boolean usesDisk() {
    return cache.pages.usesDisk();
  }

  boolean isRelayed() {
    return route.getRelayCount() > 0;
  }

  /** Precedes each batch that reads an owner's prefetch, and each request of one on disk. */
  synchronized void stopIfBehind() {
    applyChanges();
    double taskCount = segmentList.getAllTasks().end();
    double listedShare = segmentList.countListedTasks() / taskCount;
    behind |=
        PrefetchPart.isTooFarBehind(
            estimatedBytes, listedShare, listedShare - presentTasks.cardinality() / taskCount);
    if (behind) {
      wakeup.run();
    }
  }

  /**
   * Returns the request for which a reader of {@code ids} should wait, and starts it if necessary.
   * Returns null if the prefetch will get no more of them from {@code peer}.
   */
  synchronized @Nullable PrefetchRequest demandSegments(WorkerAddress peer, List<BatchId> ids) {
    return ids.stream().anyMatch(id -> isMissing(peer, id)) ? startRequest(peer, ids) : null;
  }

  /** Demands segments from all their peers, and waits for each request while it is needed. */
  void awaitSegments(List<SegmentLocation> locations, Predicate<PrefetchRequest> isNeeded) {
    Map<WorkerAddress, List<BatchId>> idsByPeer = new LinkedHashMap<>();
    for (SegmentLocation location : locations) {
      WorkerAddress peer = findPeer(location);
      if (peer != null) {
        idsByPeer.computeIfAbsent(peer, _ -> new ArrayList<>()).add(location.id());
      }
    }
    while (!idsByPeer.isEmpty()) {
      List<PrefetchRequest> requests = new ArrayList<>();
      for (WorkerAddress peer : List.copyOf(idsByPeer.keySet())) {
        PrefetchRequest request = demandSegments(peer, Objects.requireNonNull(idsByPeer.get(peer)));
        if (request != null && isNeeded.test(request)) {
          requests.add(request);
        } else {
          idsByPeer.remove(peer);
        }
      }
      requests.forEach(request -> request.awaitEnd(() -> isNeeded.test(request)));
    }
  }

  @Override
  public void close() {
    cache.close();
    wakeup.run();
  }

  private void requestListedSegments(boolean needsOverlap, Consumer<Outcome> listener) {
    segmentList.addChangeListener(wakeup);
    environment.throttle().addLoadListener(wakeup);
    try {
      while (cache.pages.isOpen() && refusal == null && !behind) {
        boolean sealed = segmentList.isSealed();
        applyChanges();
        if (sealed && isComplete()) {
          listener.accept(Outcome.COMPLETE);
          return;
        }
        for (WorkerAddress peer : listReadyPeers(getMinRequestBytes(sealed))) {
          environment.throttle().awaitCapacity();
          if (needsOverlap) {
            stopIfBehind();
          }
          requestIfReady(peer, getMinRequestBytes(sealed));
        }
        long minWaitingBytes =
            Math.max(environment.throttle().getMinWaitingBytes(sealed), getMinRelayedBytes());
        if (hasReadyPeer(minWaitingBytes)) {
          var _ = wakeup.awaitEvent(POLL_INTERVAL);
        } else {
          wakeup.awaitEvent();
        }
      }
      if ((behind && needsOverlap) || (refusal != null && refusal != PageStore.Refusal.NO_MEMORY)) {
        listener.accept(Outcome.ABANDONED);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      segmentList.removeChangeListener(wakeup);
      environment.throttle().removeLoadListener(wakeup);
    }
  }

  private long getMinRequestBytes(boolean sealed) {
    return Math.max(environment.throttle().getMinRequestBytes(sealed), getMinRelayedBytes());
  }

  private long getMinRelayedBytes() {
    double listedShare = (double) segmentList.countListedTasks() / segmentList.getAllTasks().end();
    return route.getMinRequestBytes(estimatedBytes, listedShare);
  }

  private synchronized void applyChanges() {
    for (SegmentLocation location : segmentList.listChanges(appliedChangeCount)) {
      appliedChangeCount++;
      WorkerAddress peer = findPeer(location);
      if (isLocal(location.id())) {
        markPresent(location.id());
      } else if (peer != null && isMissing(peer, location.id())) {
        environment.reads().client().connectEarly(peer);
        getPeer(peer).addSegment(location.id());
        getPeer(peer).sources.add(location.worker());
      }
    }
  }

  private synchronized boolean isComplete() {
    return presentTasks.nextClearBit(0) >= segmentList.getAllTasks().end();
  }

  private synchronized List<WorkerAddress> listReadyPeers(long minBytes) {
    List<WorkerAddress> readyPeers = new ArrayList<>();
    peers.forEach(
        (address, peer) -> {
          if (isReady(peer, minBytes)) {
            readyPeers.add(address);
          }
        });
    // In one order, all owners would load the same worker at the same time.
    Collections.shuffle(readyPeers, ThreadLocalRandom.current());
    return readyPeers;
  }

  private synchronized boolean hasReadyPeer(long minBytes) {
    for (Peer peer : peers.values()) {
      if (isReady(peer, minBytes)) {
        return true;
      }
    }
    return false;
  }

  private boolean isReady(Peer peer, long minBytes) {
    if (peer.request != null || peer.ids.isEmpty()) {
      return false;
    }
    long byteCount = estimateBytes(peer.taskCount);
    // A source with further batches must be asked again, and the stage waits for its core.
    return byteCount >= minBytes
        && (byteCount >= SlotLoad.MIN_WAITING_BYTES || !segmentList.isAnyProducing(peer.sources));
  }

  private synchronized void requestIfReady(WorkerAddress address, long minBytes) {
    Peer peer = getPeer(address);
    if (isReady(peer, minBytes)) {
      var _ = startRequest(address, List.copyOf(peer.ids));
    }
  }

  /** Returns the request in flight to {@code address}, or null if there is none and none starts. */
  private synchronized @Nullable PrefetchRequest startRequest(
      WorkerAddress address, List<BatchId> ids) {
    Peer peer = getPeer(address);
    if (peer.request != null || refusal != null || behind) {
      return peer.request;
    }
    ids.forEach(peer::removeSegment);
    List<BatchId> missingIds = ids.stream().filter(id -> isMissing(address, id)).toList();
    if (missingIds.isEmpty()) {
      return null;
    }
    PrefetchRequest request =
        new PrefetchRequest(
            address,
            isRelayed(),
            missingIds,
            estimateBytes(missingIds.stream().mapToLong(id -> id.tasks().getTaskCount()).sum()),
            delays,
            id -> isListed(address, id));
    peer.request = request;
    environment.throttle().beginRequest();
    Thread.ofVirtual().name("prefetch").start(() -> runRequest(request, missingIds));
    return request;
  }

  private void runRequest(PrefetchRequest request, List<BatchId> ids) {
    WorkerAddress peer = request.transfer.source;
    Consumer<BatchId> failureListener =
        id -> environment.failedReplicas().add(new FetchPlanner.Replica(id, peer));
    try {
      request.receiveSegments(environment.reads().client(), selection, cache, failureListener);
    } catch (PageStore.RefusedException e) {
      LOG.log(System.Logger.Level.DEBUG, "Cannot store a prefetch", e);
      refusal = e.reason;
      if (e.reason == PageStore.Refusal.NO_SPACE) {
        cache.close();
      }
    } catch (IOException | RuntimeException e) {
      LOG.log(System.Logger.Level.DEBUG, "Cannot prefetch from worker " + peer, e);
      // A source that was only unlisted may be listed again.
      if (isRelayed() || request.transfer.isListed()) {
        request.remaining.forEach(failureListener);
      }
    } finally {
      environment.throttle().endRequest(request.getReceivedBytes());
      finishRequest(peer, ids);
      request.markEnded();
    }
  }

  private synchronized void finishRequest(WorkerAddress address, List<BatchId> ids) {
    Peer peer = getPeer(address);
    peer.request = null;
    delays.recordEnd(address);
    for (BatchId id : ids) {
      if (cache.segments.findSegment(id) != null) {
        markPresent(id);
      } else if (isMissing(address, id)) {
        peer.addSegment(id);
      }
    }
    if (!peer.ids.isEmpty() || refusal != null || isComplete()) {
      wakeup.run();
    }
  }

  private void markPresent(BatchId id) {
    presentTasks.set(id.tasks().start(), id.tasks().end());
  }

  private Peer getPeer(WorkerAddress address) {
    return peers.computeIfAbsent(address, _ -> new Peer());
  }

  private @Nullable WorkerAddress findPeer(SegmentLocation location) {
    WorkerAddress source = location.worker();
    return source == null || source.equals(environment.reads().self())
        ? null
        : route.findPeer(source);
  }

  private boolean isLocal(BatchId id) {
    return environment.reads().segments().findSegment(id) != null;
  }

  private boolean isMissing(WorkerAddress peer, BatchId id) {
    return !cache.segments.overlaps(id.tasks())
        && !isLocal(id)
        && (environment.failedReplicas().isEmpty()
            || !environment.failedReplicas().contains(new FetchPlanner.Replica(id, peer)))
        && isListed(peer, id);
  }

  private boolean isListed(WorkerAddress peer, BatchId id) {
    SegmentLocation location = segmentList.findSegment(id.tasks().start());
    return location != null
        && location.id().equals(id)
        && peer.equals(findPeer(location))
        && cache.pages.isOpen()
        && !segmentList.isBypassed(peer)
        && !(isRelayed() && segmentList.wasReplaced(peer));
  }

  private long estimateBytes(long taskCount) {
    return (long) ((double) estimatedBytes * (double) taskCount / segmentList.getAllTasks().end());
  }
}
