package io.lineal.shuffle.transport.fetch;

import io.lineal.core.codec.CorruptFrameException;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.message.WorkerMessage.FetchError;
import io.lineal.shuffle.format.SegmentBytes;
import io.lineal.shuffle.format.SliceReader;
import io.lineal.shuffle.format.read.FetchedSlice;
import io.lineal.shuffle.routing.FetchPlanner;
import io.lineal.shuffle.routing.PrefetchedSegments;
import io.lineal.shuffle.routing.SegmentLocation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the selected slices of each producer task exactly once. It reads the copies that {@link
 * FetchPlanner} chooses, and consults the current segment list again after each failure. Complete
 * segments are kept, whatever happens to the others.
 */
final class SegmentFetcher {
  private final FetchState state;
  private final WorkerFileReader workerReader;
  private final ReadEnvironment environment;
  private final ReadRequest request;
  private final FetchPlanner planner;

  /** The segments that wait for {@link #loadCachedSegments}, which reads them in one pass. */
  private final List<PrefetchedSegments.Entry<List<SliceCache.CachedSlice>>> cachedSegments =
      Collections.synchronizedList(new ArrayList<>());

  private final AtomicLong checkpointReadCount = new AtomicLong();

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
    this.prefetch = prefetch;
    state = new FetchState(environment, request, buffer, group);
    planner = state.planner;
    workerReader = new WorkerFileReader(state, this::scheduleFetches);
  }

  void startFetching() {
    state.group.addStep(
        () -> {
          PartitionPrefetch current = prefetch;
          if (current != null && current.isRelayed()) {
            current.awaitSegments(listLocations(), _ -> !state.group.hasFailed());
          }
          scheduleFetches(listLocations());
        });
    state.group.addFinalStep(this::loadCachedSegments);
  }

  private List<SegmentLocation> listLocations() {
    return request.segmentList().listSegments(request.producerTasks());
  }

  /** Returns the slices in the order of their producer tasks, once the group has succeeded. */
  List<FetchedSlice> collectSlices() {
    if (prefetch == null) {
      environment
          .transferCost()
          .recordFetch(state.buffer.getFetchedBytes(), state.getElapsedNanos());
    }
    return state.collectSlices();
  }

  long countSlices() {
    return state.countSlices();
  }

  long getCheckpointReadCount() {
    return checkpointReadCount.get();
  }

  List<BatchProgress.SourceWait> listWaits(int stageId, Duration interval) {
    return state.transfers.listWaits(stageId, interval);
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
    steps.forEach(state.group::addStep);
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
          .loadSegments(cachedSegments, state.selection, state.buffer)
          .forEach(state::addSegment);
    } catch (IOException | CorruptFrameException e) {
      prefetch = null;
      scheduleFetches(
          state.findCurrentLocations(
              cachedSegments.stream().map(PrefetchedSegments.Entry::id).toList()));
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
          .divideSegments(state.findCurrentLocations(ids))
          .prefetched()
          .isEmpty();
    }
    state.transfers.runTransfer(
        pending.transfer, () -> pending.awaitEnd(() -> state.isListed(worker, ids)));
    return true;
  }

  private void readFromWorker(WorkerAddress worker, List<BatchId> ids) {
    if (worker.equals(environment.self())) {
      ids.forEach(workerReader::readLocalFile);
      return;
    }
    if (tryAwaitPrefetch(worker, ids)) {
      scheduleFetches(state.findCurrentLocations(ids));
      return;
    }
    workerReader.readFromPeer(worker, ids);
  }

  /** While the step waited, the leader may have restored the segment onto a worker. */
  private void readCheckpointOrCopy(BatchId id) {
    List<SegmentLocation> locations = state.findCurrentLocations(List.of(id));
    if (planner.planFetches(locations).checkpointIds().equals(List.of(id))) {
      readCheckpoint(id);
    } else {
      scheduleFetches(locations);
    }
  }

  private void readCheckpoint(BatchId id) {
    SegmentBytes source = request.checkpoints().openCheckpoint(id);
    try (LargeReadPermit permit =
            new LargeReadPermit(environment.largeCheckpointReads(), state.group);
        SliceReader reader = state.createReader()) {
      SliceCollector collector = state.createCollector();
      reader.readSlices(id, source, collector, permit);
      state.addSegment(id, collector.finishSlices());
      checkpointReadCount.incrementAndGet();
    } catch (IOException | CorruptFrameException e) {
      planner.recordFailure(new FetchPlanner.Replica(id, null), e.toString());
      state.reportFailure(id, null, FetchError.CHECKPOINT_DAMAGED, e.toString());
      // Each damaged checkpoint needs a quorum of reports. A read that failed at the first one
      // would cost a quorum of failed batches and a repair per checkpoint.
      state.group.deferStep(() -> scheduleFetches(state.findCurrentLocations(List.of(id))));
    }
  }
}
