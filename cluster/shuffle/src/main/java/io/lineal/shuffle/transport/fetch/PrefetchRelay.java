package io.lineal.shuffle.transport.fetch;

import io.lineal.core.error.LinealException;
import io.lineal.core.message.BatchId;
import io.lineal.shuffle.format.PageFrames;
import io.lineal.shuffle.format.Selection;
import io.lineal.shuffle.format.SliceSink;
import io.lineal.shuffle.format.memory.ByteRange;
import io.lineal.shuffle.format.read.Extent;
import io.lineal.shuffle.format.read.FetchedSlice;
import io.lineal.shuffle.routing.PrefetchedSegments;
import io.lineal.shuffle.routing.SegmentList;
import io.lineal.shuffle.routing.SegmentLocation;
import io.lineal.shuffle.transport.network.SliceRelay;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Serves a prefetch to other workers. It sends only whole slices of exactly the requested
 * executions, so a reader gets what their sources would have sent. Thread-safe.
 */
public final class PrefetchRelay implements SliceRelay {
  private record Response(Map<BatchId, List<FetchedSlice>> slicesById, FetchBuffer buffer)
      implements LoadedSegments {
    @Override
    public boolean tryReadSlices(BatchId id, SliceSink sink) throws IOException {
      List<FetchedSlice> slices = slicesById.get(id);
      if (slices == null) {
        return false;
      }
      for (FetchedSlice slice : slices) {
        List<ByteRange> pages = new ArrayList<>(slice.extents().size());
        long rowCount = 0;
        for (Extent extent : slice.extents()) {
          for (int position = 0; position < extent.length(); position += pages.getLast().length()) {
            pages.add(extent.loadFrame(position));
            rowCount += PageFrames.readRowCount(pages.getLast());
          }
        }
        sink.beginSlice(slice.header().loadFrame(0), rowCount);
        for (ByteRange page : pages) {
          sink.addPages(page);
        }
      }
      return true;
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
    List<PrefetchedSegments.Entry<List<SliceCache.CachedSlice>>> entries = new ArrayList<>();
    List<BatchId> missingIds = collectEntries(ids, entries);
    if (!missingIds.isEmpty()) {
      prefetch.awaitSegments(awaitLocations(missingIds), request -> !request.isOverdue());
      var _ = collectEntries(missingIds, entries);
    }
    ReadEnvironment reads = environment.reads();
    FetchBuffer buffer = new FetchBuffer(reads.pool(), reads.budget(), reads.segments());
    try {
      return new Response(prefetch.cache.loadSegments(entries, selection, buffer), buffer);
    } catch (IOException | LinealException e) {
      buffer.close();
      return NO_SEGMENTS;
    }
  }

  /** Adds the cached segments to {@code entries}, and returns those that are not on this worker. */
  private List<BatchId> collectEntries(
      List<BatchId> ids, List<PrefetchedSegments.Entry<List<SliceCache.CachedSlice>>> entries) {
    List<BatchId> missingIds = new ArrayList<>();
    for (BatchId id : ids) {
      var entry = prefetch.cache.segments.findSegment(id);
      if (entry != null) {
        entries.add(entry);
      } else if (environment.reads().segments().findSegment(id) == null) {
        missingIds.add(id);
      }
    }
    return missingIds;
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
