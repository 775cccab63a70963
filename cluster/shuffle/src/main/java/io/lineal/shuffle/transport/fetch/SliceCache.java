package io.lineal.shuffle.transport.fetch;

import io.lineal.core.message.BatchId;
import io.lineal.shuffle.format.PageFrames;
import io.lineal.shuffle.format.Selection;
import io.lineal.shuffle.format.SliceSink;
import io.lineal.shuffle.format.memory.ByteRange;
import io.lineal.shuffle.format.memory.ScratchBuffer;
import io.lineal.shuffle.format.read.Extent;
import io.lineal.shuffle.format.read.FetchedSlice;
import io.lineal.shuffle.routing.PrefetchedSegments;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The slices that one prefetch has received. They are verified on arrival, and count only once
 * their whole segment has arrived (invariant 3). Thread-safe.
 */
final class SliceCache implements AutoCloseable {
  /** The pages of the slice are those with this index in the {@link PageStore}. */
  record CachedSlice(int index, byte[] header) {}

  /** Consecutive pages of one slice, of which the last has {@code index}. */
  private record LoadedPage(int index, Extent extent) {}

  /** The pages of one slice that a read has selected. */
  private static final class LoadedPages {
    private final List<LoadedPage> pages = new ArrayList<>(1);
    private boolean isSorted = true;

    /** Joins the pages that it can: the objects of an extent take a fifth of a small page. */
    void addPage(int index, ByteRange frame, FetchBuffer buffer) {
      Extent extent = buffer.storePages(frame);
      LoadedPage last = pages.isEmpty() ? null : pages.getLast();
      Extent joined =
          last != null && last.index() + 1 == index ? buffer.tryJoin(last.extent(), extent) : null;
      if (joined != null) {
        pages.set(pages.size() - 1, new LoadedPage(index, joined));
      } else {
        isSorted &= last == null || last.index() < index;
        pages.add(new LoadedPage(index, extent));
      }
    }

    List<Extent> listExtents() {
      if (!isSorted) {
        pages.sort(Comparator.comparingInt(LoadedPage::index));
      }
      List<Extent> extents = new ArrayList<>(pages.size());
      for (LoadedPage page : pages) {
        extents.add(page.extent());
      }
      return extents;
    }
  }

  /** Receives the slices of one segment, on one thread. */
  final class Receiver implements SliceSink {
    private final List<CachedSlice> slices = new ArrayList<>();
    private long missingRowCount;
    private int pageCount;
    private long byteCount;

    @Override
    public void beginSlice(ByteRange header, long rowCount) {
      SliceCollector.checkRowCount(missingRowCount);
      pages.reserveBytes(header.length() + SLICE_OVERHEAD_BYTES);
      slices.add(new CachedSlice(sliceCount.getAndIncrement(), SliceCollector.copyFrame(header)));
      missingRowCount = rowCount;
    }

    @Override
    public void addPages(ByteRange frames) throws IOException {
      for (int position = 0; position < frames.length(); ) {
        PageFrames.Directory directory = PageFrames.readDirectory(frames, position);
        pages.addPage(
            slices.getLast().index(),
            pageCount++,
            directory,
            new ByteRange(frames.bytes(), frames.offset() + position, directory.frameLength()));
        missingRowCount -= directory.rowCount();
        position += directory.frameLength();
      }
      byteCount += frames.length();
    }

    /** Makes the segment readable, and returns the size of its pages. */
    long finishSegment(BatchId id) {
      SliceCollector.checkRowCount(missingRowCount);
      segments.addSegment(id, List.copyOf(slices));
      return byteCount;
    }
  }

  /** The objects that list a slice and its segment. */
  private static final int SLICE_OVERHEAD_BYTES = 200;

  final PrefetchedSegments<List<CachedSlice>> segments = new PrefetchedSegments<>();
  final PageStore pages;

  private final List<Integer> columns;
  private final AtomicInteger sliceCount = new AtomicInteger();

  /** {@code columns} are the producer's columns that the arriving pages have. */
  SliceCache(PageStore pages, List<Integer> columns) {
    this.pages = pages;
    this.columns = columns;
  }

  Receiver createReceiver() {
    return new Receiver();
  }

  /**
   * Copies a part of some segments into {@code buffer}, in one pass over the store.
   *
   * @return for each entry, its slices that have a page in {@code selection}
   */
  Map<BatchId, List<FetchedSlice>> loadSegments(
      List<PrefetchedSegments.Entry<List<CachedSlice>>> entries,
      Selection selection,
      FetchBuffer buffer)
      throws IOException {
    List<Integer> indexes = selection.columns().stream().map(columns::indexOf).toList();
    // Null for the slices of other segments, which may also arrive during the pass.
    @Nullable LoadedPages[] pagesBySlice = new LoadedPages[sliceCount.get()];
    for (PrefetchedSegments.Entry<List<CachedSlice>> entry : entries) {
      for (CachedSlice slice : entry.slices()) {
        pagesBySlice[slice.index()] = new LoadedPages();
      }
    }
    try (ScratchBuffer scratch = new ScratchBuffer()) {
      UnaryOperator<ByteRange> projection =
          frame ->
              indexes.size() == columns.size()
                  ? frame
                  : PageFrames.projectFrames(frame, indexes, scratch.getWriter());
      pages.readPages(
          selection.partitions(),
          (sliceIndex, pageIndex, frame) -> {
            LoadedPages loaded = sliceIndex < pagesBySlice.length ? pagesBySlice[sliceIndex] : null;
            if (loaded != null) {
              loaded.addPage(pageIndex, projection.apply(frame), buffer);
            }
          });
      Map<BatchId, List<FetchedSlice>> result = HashMap.newHashMap(entries.size());
      for (PrefetchedSegments.Entry<List<CachedSlice>> entry : entries) {
        List<FetchedSlice> slices = new ArrayList<>(entry.slices().size());
        result.put(entry.id(), slices);
        for (CachedSlice slice : entry.slices()) {
          List<Extent> extents = Objects.requireNonNull(pagesBySlice[slice.index()]).listExtents();
          if (!extents.isEmpty()) {
            ByteRange header = new ByteRange(slice.header(), 0, slice.header().length);
            slices.add(
                new FetchedSlice(
                    indexes.size() == columns.size()
                        ? new Extent.InMemory(header)
                        : buffer.storeHeader(projection.apply(header)),
                    extents));
          }
        }
      }
      return result;
    }
  }

  @Override
  public void close() {
    pages.close();
  }
}
