package io.lineal.shuffle.transport.fetch;

import io.lineal.core.error.LinealException;
import io.lineal.core.message.BatchId;
import io.lineal.shuffle.format.PageFrames;
import io.lineal.shuffle.format.Selection;
import io.lineal.shuffle.format.SliceSink;
import io.lineal.shuffle.format.memory.ByteRange;
import io.lineal.shuffle.format.read.Slice;
import io.lineal.shuffle.routing.PrefetchedSegments;
import io.lineal.shuffle.routing.SegmentList;
import io.lineal.shuffle.routing.SegmentLocation;
import io.lineal.shuffle.transport.network.SliceRelay;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Serves a prefetch to other workers. It sends only whole slices of exactly the requested
 * executions, so a reader gets what their sources would have sent. Thread-safe.
 */
public final class PrefetchRelay implements SliceRelay {
  private record Response(Map<BatchId, List<Slice>> slicesById, FetchBuffer buffer)
      implements LoadedSegments {
    @Override
    public boolean tryReadSlices(BatchId id, SliceSink sink) throws IOException {
      for (Slice slice : slicesById.getOrDefault(id, List.of())) {
        List<ByteRange> pages = slice.extents().stream().map(page -> page.loadFrame(0)).toList();
        sink.beginSlice(
            slice.header().loadFrame(0), pages.stream().mapToLong(PageFrames::verifyFrames).sum());
        for (ByteRange page : pages) {
          sink.addPages(page);
        }
      }
      return slicesById.containsKey(id);
    }

    @Override
    public void close() {
      buffer.close();
    }
  }

  private final PrefetchEnvironment environment;
  private final PartitionPrefetch prefetch;

  public PrefetchRelay(PrefetchEnvironment environment, PartitionPrefetch prefetch) {
    this.environment = environment;
    this.prefetch = prefetch;
  }

  @Override
  public LoadedSegments loadSegments(List<BatchId> ids, Selection selection)
      throws InterruptedException {
    if (!prefetch.covers(selection)) {
      return NO_SEGMENTS;
    }
    prefetch.awaitSegments(awaitLocations(ids), request -> !request.isOverdue());
    List<PrefetchedSegments.Entry<List<SliceCache.CachedSlice>>> entries =
        ids.stream().map(prefetch.cache.segments::findSegment).filter(Objects::nonNull).toList();
    ReadEnvironment reads = environment.reads();
    FetchBuffer buffer = new FetchBuffer(reads.pool(), reads.budget(), reads.segments());
    try {
      return new Response(prefetch.cache.loadSegments(entries, selection, buffer), buffer);
    } catch (IOException | LinealException e) {
      buffer.close();
      return NO_SEGMENTS;
    }
  }

  /** Returns the current entries that start with the same tasks, once the list has them. */
  private List<SegmentLocation> awaitLocations(List<BatchId> ids) throws InterruptedException {
    SegmentList segmentList = environment.segmentList();
    List<SegmentLocation> locations = new ArrayList<>();
    long deadlineNanos = System.nanoTime() + COMMAND_TIMEOUT.toNanos();
    Wakeup wakeup = new Wakeup();
    segmentList.addChangeListener(wakeup);
    try {
      for (BatchId id : ids) {
        SegmentLocation location = segmentList.findSegment(id.tasks().start());
        while (location == null
            && wakeup.awaitEvent(Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
          location = segmentList.findSegment(id.tasks().start());
        }
        if (location != null) {
          locations.add(location);
        }
      }
    } finally {
      segmentList.removeChangeListener(wakeup);
    }
    return locations;
  }
}
