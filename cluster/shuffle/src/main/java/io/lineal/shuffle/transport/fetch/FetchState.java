package io.lineal.shuffle.transport.fetch;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.message.WorkerMessage.FetchError;
import io.lineal.core.task.TaskRange;
import io.lineal.shuffle.format.SegmentIndex;
import io.lineal.shuffle.format.Selection;
import io.lineal.shuffle.format.SliceReader;
import io.lineal.shuffle.format.read.FetchedSlice;
import io.lineal.shuffle.routing.FetchPlanner;
import io.lineal.shuffle.routing.SegmentList;
import io.lineal.shuffle.routing.SegmentLocation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** What the concurrent steps of one {@link SegmentFetcher} share. Thread-safe. */
final class FetchState {
  private static final System.Logger LOG = System.getLogger(SegmentFetcher.class.getName());

  private record FetchedSegment(TaskRange tasks, List<FetchedSlice> slices) {}

  final ReadEnvironment environment;
  final ReadRequest request;
  final Selection selection;
  final FetchBuffer buffer;
  final FetchGroup group;
  final FetchPlanner planner;
  final ActiveTransfers transfers;
  private final Queue<FetchedSegment> fetched = new ConcurrentLinkedQueue<>();
  private final long startNanos = System.nanoTime();
  private volatile long lastArrivalNanos = startNanos;

  FetchState(
      ReadEnvironment environment, ReadRequest request, FetchBuffer buffer, FetchGroup group) {
    this.environment = environment;
    this.request = request;
    this.buffer = buffer;
    this.group = group;
    selection = request.createSelection();
    planner =
        new FetchPlanner(environment.self(), id -> environment.segments().findSegment(id) != null);
    transfers = new ActiveTransfers(environment.self(), request.isBroadcast());
  }

  /** Returns the slices in the order of their producer tasks, which they must cover. */
  List<FetchedSlice> collectSlices() {
    List<FetchedSegment> segments = new ArrayList<>(fetched);
    segments.sort(Comparator.comparingInt(segment -> segment.tasks().start()));
    SegmentList.checkCoverage(
        segments.stream().map(FetchedSegment::tasks).toList(), request.producerTasks());
    List<FetchedSlice> slices = new ArrayList<>();
    segments.forEach(segment -> slices.addAll(segment.slices()));
    return slices;
  }

  long countSlices() {
    return fetched.stream().mapToLong(segment -> segment.slices().size()).sum();
  }

  /** Returns the time from the start of the read to the arrival of its latest segment. */
  long getElapsedNanos() {
    return lastArrivalNanos - startNanos;
  }

  boolean isListed(WorkerAddress worker, Collection<BatchId> ids) {
    group.checkFailure();
    for (BatchId id : ids) {
      SegmentLocation location = request.segmentList().findSegment(id.tasks().start());
      if (location == null || !location.id().equals(id) || !worker.equals(location.worker())) {
        return false;
      }
    }
    return true;
  }

  SliceReader createReader() {
    return new SliceReader(selection, environment.segments().getIndexCache());
  }

  SliceCollector createCollector() {
    return new SliceCollector(buffer, _ -> group.checkFailure());
  }

  void addSegment(BatchId id, List<FetchedSlice> slices) {
    buffer.chargeSlices(slices.size());
    fetched.add(new FetchedSegment(id.tasks(), slices));
    lastArrivalNanos = System.nanoTime();
  }

  void reportFailure(BatchId id, @Nullable WorkerAddress worker, FetchError error, String reason) {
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

  List<SegmentLocation> findCurrentLocations(Collection<BatchId> ids) {
    List<SegmentLocation> locations = new ArrayList<>(ids.size());
    for (BatchId id : ids) {
      SegmentLocation location = request.segmentList().findSegment(id.tasks().start());
      if (location != null && location.id().tasks().equals(id.tasks())) {
        locations.add(location);
      } else {
        locations.addAll(request.segmentList().listSegments(id.tasks()));
      }
    }
    return locations;
  }
}
