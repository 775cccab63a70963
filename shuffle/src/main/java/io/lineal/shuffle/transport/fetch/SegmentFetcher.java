package io.lineal.shuffle.transport.fetch;

import io.lineal.core.codec.CorruptFrameException;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.message.WorkerMessage.FetchError;
import io.lineal.core.task.TaskRange;
import io.lineal.shuffle.format.SegmentBytes;
import io.lineal.shuffle.format.SegmentIndex;
import io.lineal.shuffle.format.Selection;
import io.lineal.shuffle.format.SliceReader;
import io.lineal.shuffle.format.read.Slice;
import io.lineal.shuffle.routing.FetchPlanner;
import io.lineal.shuffle.routing.PrefetchedSegments;
import io.lineal.shuffle.routing.SegmentList;
import io.lineal.shuffle.routing.SegmentLocation;
import io.lineal.shuffle.transport.network.SegmentCopier;
import io.lineal.shuffle.transport.network.ShuffleRequest;
import io.lineal.shuffle.transport.network.ShuffleResponse;
import io.lineal.shuffle.transport.network.StallPolicy;
import io.lineal.shuffle.transport.store.LocalSegment;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the selected slices of each producer task exactly once. It reads the copies that {@link
 * FetchPlanner} chooses, and consults the current segment list again after each failure. Complete
 * segments are kept, whatever happens to the others.
 */
final class SegmentFetcher {
  private static final System.Logger LOG = System.getLogger(SegmentFetcher.class.getName());

  /** Bounds the size of a heartbeat. */
  private static final int MAX_REPORTED_WAIT_COUNT = 8;

  /**
   * A local read is reported only after this many silent intervals, which a busy CPU does not
   * cause.
   */
  private static final int LOCAL_SILENCE_INTERVALS = 4;

  private record FetchedSegment(TaskRange tasks, List<Slice> slices) {}

  private final ReadEnvironment environment;
  private final ReadRequest request;
  private final Selection selection;
  private final FetchBuffer buffer;
  private final FetchGroup group;
  private final FetchPlanner planner;
  private final Queue<FetchedSegment> fetched = new ConcurrentLinkedQueue<>();
  private final Set<Transfer> transfers = ConcurrentHashMap.newKeySet();

  /** The segments that wait for {@link #loadCachedSegments}, which reads them in one pass. */
  private final List<PrefetchedSegments.Entry<List<SliceCache.CachedSlice>>> cachedSegments =
      Collections.synchronizedList(new ArrayList<>());

  private final AtomicLong checkpointReadCount = new AtomicLong();
  private final long startNanos = System.nanoTime();
  private volatile long lastArrivalNanos = startNanos;

  /** Null if no prefetch has the partitions, or its cache has failed. */
  private volatile @Nullable PartitionPrefetch prefetch;

  SegmentFetcher(
      ReadEnvironment environment,
      ReadRequest request,
      @Nullable PartitionPrefetch prefetch,
      FetchBuffer buffer,
      FetchGroup group) {
    this.environment = environment;
    this.request = request;
    this.buffer = buffer;
    this.group = group;
    selection = request.createSelection();
    this.prefetch = prefetch;
    planner =
        new FetchPlanner(environment.self(), id -> environment.segments().findSegment(id) != null);
  }

  void startFetching() {
    group.addStep(
        () -> {
          PartitionPrefetch current = prefetch;
          if (current != null && current.isRelayed()) {
            current.awaitSegments(listLocations(), _ -> !group.hasFailed());
          }
          scheduleFetches(listLocations());
        });
    group.addFinalStep(this::loadCachedSegments);
  }

  private List<SegmentLocation> listLocations() {
    return request.segmentList().listSegments(request.producerTasks());
  }

  /** Returns the slices in the order of their producer tasks, once the group has succeeded. */
  List<Slice> collectSlices() {
    List<FetchedSegment> segments = new ArrayList<>(fetched);
    segments.sort(Comparator.comparingInt(segment -> segment.tasks().start()));
    SegmentList.checkCoverage(
        segments.stream().map(FetchedSegment::tasks).toList(), request.producerTasks());
    if (prefetch == null) {
      environment
          .transferCost()
          .recordFetch(buffer.getFetchedBytes(), lastArrivalNanos - startNanos);
    }
    return segments.stream().flatMap(segment -> segment.slices().stream()).toList();
  }

  long getCheckpointReadCount() {
    return checkpointReadCount.get();
  }

  /**
   * Returns the oldest transfers that have lasted for {@code interval}. A broadcast is as slow as
   * its readers are many, so there only silence counts.
   */
  List<BatchProgress.SourceWait> listWaits(int stageId, Duration interval) {
    long thresholdNanos = System.nanoTime() - interval.toNanos();
    long localThresholdNanos = System.nanoTime() - LOCAL_SILENCE_INTERVALS * interval.toNanos();
    List<Transfer> current =
        transfers.stream()
            .filter(
                transfer ->
                    !transfer.source.equals(environment.self())
                        || transfer.getArrivalNanos() - localThresholdNanos < 0)
            .toList();
    return current.stream()
        .filter(
            transfer ->
                (request.isBroadcast() ? transfer.getArrivalNanos() : transfer.startNanos)
                        - thresholdNanos
                    < 0)
        .sorted(Comparator.comparingLong(transfer -> transfer.startNanos))
        .limit(MAX_REPORTED_WAIT_COUNT)
        .map(
            transfer ->
                new BatchProgress.SourceWait(
                    stageId,
                    transfer.source.workerId(),
                    current.size(),
                    transfer.getArrivalNanos() - thresholdNanos < 0))
        .toList();
  }

  private void scheduleFetches(List<SegmentLocation> locations) {
    FetchPlanner.Plan plan = planner.planFetches(takePrefetchedSegments(locations));
    List<Runnable> steps = new ArrayList<>();
    plan.checkpointIds().forEach(id -> steps.add(() -> readCheckpointOrCopy(id)));
    plan.idsByWorker().forEach((worker, ids) -> steps.add(() -> readFromWorker(worker, ids)));
    plan.idsByWorker().keySet().stream()
        .filter(worker -> !worker.equals(environment.self()))
        .forEach(environment.client()::connectEarly);
    // In list order, all readers would load the same worker at the same time.
    Collections.shuffle(steps, ThreadLocalRandom.current());
    steps.forEach(group::addStep);
  }

  /** Notes the segments that are in the cache, and returns the others. */
  private List<SegmentLocation> takePrefetchedSegments(List<SegmentLocation> locations) {
    PartitionPrefetch current = prefetch;
    if (current == null) {
      return locations;
    }
    var division = current.cache.segments.divideSegments(locations);
    cachedSegments.addAll(division.prefetched());
    return division.remaining();
  }

  private void loadCachedSegments() {
    PartitionPrefetch current = prefetch;
    if (current == null || cachedSegments.isEmpty()) {
      return;
    }
    try {
      current
          .cache
          .loadSegments(cachedSegments, selection, buffer)
          .forEach(
              (id, slices) ->
                  fetched.add(
                      new FetchedSegment(
                          id.tasks(),
                          slices.stream().map(SliceCache.LoadedSlice::createSlice).toList())));
    } catch (IOException | CorruptFrameException e) {
      prefetch = null;
      scheduleFetches(
          findCurrentLocations(cachedSegments.stream().map(PrefetchedSegments.Entry::id).toList()));
    }
  }

  /**
   * Lets the prefetch get the segments, for all batches at once. Returns false at once if it will
   * not, and otherwise when its request has ended or the segments are listed elsewhere.
   */
  private boolean tryAwaitPrefetch(WorkerAddress worker, List<BatchId> ids) {
    PartitionPrefetch current = prefetch;
    if (current == null || current.isRelayed()) {
      return false;
    }
    PrefetchRequest pending = current.demandSegments(worker, ids);
    if (pending == null) {
      return !current
          .cache
          .segments
          .divideSegments(findCurrentLocations(ids))
          .prefetched()
          .isEmpty();
    }
    transfers.add(pending.transfer);
    try {
      pending.awaitEnd(() -> isListed(worker, ids));
    } finally {
      transfers.remove(pending.transfer);
    }
    return true;
  }

  private void readFromWorker(WorkerAddress worker, List<BatchId> ids) {
    if (worker.equals(environment.self())) {
      ids.forEach(this::readLocalFile);
      return;
    }
    if (tryAwaitPrefetch(worker, ids)) {
      scheduleFetches(findCurrentLocations(ids));
      return;
    }
    Deque<BatchId> remaining = new ArrayDeque<>(ids);
    Transfer transfer = new Transfer(worker, () -> isListed(worker, remaining));
    transfers.add(transfer);
    try {
      if (request.isBroadcast()) {
        copyBroadcast(worker, ids, transfer);
        List<BatchId> copiedIds = ids.stream().filter(planner::hasUsableLocalFile).toList();
        copiedIds.forEach(remaining::remove);
        copiedIds.forEach(id -> group.addStep(() -> readLocalFile(id)));
      }
      readRemoteFiles(transfer, remaining);
    } finally {
      transfers.remove(transfer);
    }
    scheduleFetches(findCurrentLocations(remaining));
  }

  private void copyBroadcast(WorkerAddress owner, List<BatchId> ids, StallPolicy policy) {
    try {
      SegmentCopier.copySegments(
          environment.client(), environment.segments(), owner, ids, environment.self(), policy);
    } finally {
      if (request.segmentList().isDropped()) {
        ids.forEach(environment.segments()::deleteSegment);
      }
    }
  }

  /**
   * A file that is blocked, or unreadable without being damaged, is a wait for this worker like any
   * other source's: it lasts until the leader lists another copy or gives the segment up.
   */
  private void readLocalFile(BatchId id) {
    WorkerAddress self = environment.self();
    Transfer transfer = new Transfer(self, () -> isListed(self, List.of(id)));
    transfers.add(transfer);
    try {
      while (!tryReadLocalFile(id, transfer)) {
        transfer.recordFailure();
        LockSupport.parkNanos(Transfer.CHECK_INTERVAL.toNanos());
      }
    } finally {
      transfers.remove(transfer);
    }
  }

  /** Returns false if the read failed and must be repeated, because no other copy is listed. */
  private boolean tryReadLocalFile(BatchId id, Transfer transfer) {
    try (SliceReader reader = new SliceReader(selection)) {
      LocalSegment segment = environment.segments().findSegment(id);
      if (segment == null) {
        throw new NoSuchFileException(SegmentIndex.formatId(id));
      }
      SliceCollector collector =
          new SliceCollector(
              buffer,
              byteCount -> {
                group.checkFailure();
                transfer.recordProgress(byteCount);
              });
      segment.readSlices(reader, collector);
      addSegment(id, collector);
    } catch (IOException | CorruptFrameException e) {
      boolean damaged = LocalSegment.isDamage(e);
      if (!damaged
          && transfer.isListed()
          && findCurrentLocations(List.of(id)).stream().noneMatch(planner::hasUsableCheckpoint)) {
        return false;
      }
      FetchError error = damaged ? FetchError.SEGMENT_DAMAGED : FetchError.WORKER_UNREACHABLE;
      handleFailure(id, environment.self(), error, e.toString());
    }
    return true;
  }

  /** Leaves in {@code remaining} the segments that are now listed elsewhere. */
  private void readRemoteFiles(Transfer transfer, Deque<BatchId> remaining) {
    WorkerAddress worker = transfer.source;
    boolean failureReported = false;
    while (!remaining.isEmpty() && transfer.isListed()) {
      try {
        environment
            .client()
            .sendRequest(
                worker,
                () ->
                    new ShuffleRequest.ReadSlices(
                        worker.workerId(), List.copyOf(remaining), selection),
                transfer,
                response -> receiveSegments(transfer, remaining, response));
      } catch (CorruptFrameException e) {
        handleFailure(remaining.remove(), worker, FetchError.SEGMENT_DAMAGED, e.toString());
      } catch (IOException e) {
        transfer.recordFailure();
        if (transfer.isListed()) {
          if (!failureReported) {
            reportFailure(remaining.element(), worker, FetchError.WORKER_UNREACHABLE, e.toString());
          }
          failureReported = true;
          switchToCheckpoints(worker, remaining, e.toString());
          LockSupport.parkNanos(remaining.isEmpty() ? 0 : Transfer.CHECK_INTERVAL.toNanos());
        }
      }
    }
  }

  /**
   * The other segments stay in {@code remaining}: only the leader knows what else has their rows.
   */
  private void switchToCheckpoints(WorkerAddress worker, Deque<BatchId> remaining, String reason) {
    List<SegmentLocation> checkpointed =
        findCurrentLocations(remaining).stream()
            .filter(
                location ->
                    planner.hasUsableCheckpoint(location) && remaining.contains(location.id()))
            .toList();
    for (SegmentLocation location : checkpointed) {
      remaining.remove(location.id());
      planner.recordFailure(new FetchPlanner.Replica(location.id(), worker), reason);
    }
    scheduleFetches(checkpointed);
  }

  private void receiveSegments(
      Transfer transfer, Deque<BatchId> remaining, ShuffleResponse response) throws IOException {
    while (!remaining.isEmpty()) {
      SliceCollector collector = createCollector();
      if (response.readSlices(collector)) {
        addSegment(remaining.element(), collector);
      } else {
        handleFailure(
            remaining.element(),
            transfer.source,
            FetchError.SEGMENT_DAMAGED,
            "the file is missing or corrupt");
      }
      remaining.remove();
      transfer.recordCompleteSegment();
    }
  }

  /** While the step waited, the leader may have restored the segment onto a worker. */
  private void readCheckpointOrCopy(BatchId id) {
    List<SegmentLocation> locations = findCurrentLocations(List.of(id));
    if (planner.planFetches(locations).checkpointIds().equals(List.of(id))) {
      readCheckpoint(id);
    } else {
      scheduleFetches(locations);
    }
  }

  private void readCheckpoint(BatchId id) {
    Map<BatchId, SegmentIndex> indexes = request.checkpointIndexes();
    SegmentBytes source = request.checkpoints().openCheckpoint(id);
    try (SliceReader reader = new SliceReader(selection)) {
      SegmentIndex index = indexes.get(id);
      if (index == null) {
        index = SegmentIndex.readIndex(source, id);
        indexes.put(id, index);
      }
      SliceCollector collector = createCollector();
      reader.readSlices(index, source, collector);
      addSegment(id, collector);
      checkpointReadCount.incrementAndGet();
    } catch (IOException | CorruptFrameException e) {
      planner.recordFailure(new FetchPlanner.Replica(id, null), e.toString());
      reportFailure(id, null, FetchError.CHECKPOINT_DAMAGED, e.toString());
      // Each damaged checkpoint needs a quorum of reports. A read that failed at the first one
      // would cost a quorum of failed batches and a repair per checkpoint.
      group.deferStep(() -> scheduleFetches(findCurrentLocations(List.of(id))));
    }
  }

  private boolean isListed(WorkerAddress worker, Collection<BatchId> ids) {
    group.checkFailure();
    List<SegmentLocation> locations = findCurrentLocations(ids);
    return locations.stream().allMatch(location -> worker.equals(location.worker()))
        && locations.stream().map(SegmentLocation::id).toList().equals(List.copyOf(ids));
  }

  private SliceCollector createCollector() {
    return new SliceCollector(buffer, _ -> group.checkFailure());
  }

  private void addSegment(BatchId id, SliceCollector collector) {
    fetched.add(new FetchedSegment(id.tasks(), collector.finishSlices()));
    lastArrivalNanos = System.nanoTime();
  }

  /** Reports a failed copy, then fetches the same producer tasks from wherever they now are. */
  private void handleFailure(BatchId id, WorkerAddress worker, FetchError error, String reason) {
    planner.recordFailure(new FetchPlanner.Replica(id, worker), reason);
    reportFailure(id, worker, error, reason);
    scheduleFetches(findCurrentLocations(List.of(id)));
  }

  private void reportFailure(
      BatchId id, @Nullable WorkerAddress worker, FetchError error, String reason) {
    group.checkFailure();
    LOG.log(
        System.Logger.Level.INFO,
        "Cannot read %s from %s: %s"
            .formatted(
                SegmentIndex.formatId(id),
                new FetchPlanner.Replica(id, worker).describeLocation(),
                reason));
    environment
        .failureListener()
        .accept(
            new WorkerMessage.FetchFailed(
                request.reader(), id, worker == null ? null : worker.workerId(), error));
  }

  private List<SegmentLocation> findCurrentLocations(Collection<BatchId> ids) {
    return ids.stream()
        .flatMap(id -> request.segmentList().listSegments(id.tasks()).stream())
        .toList();
  }
}
