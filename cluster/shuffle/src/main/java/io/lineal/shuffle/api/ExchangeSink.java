package io.lineal.shuffle.api;

import io.lineal.core.column.Page;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.PartitionSizes;
import io.lineal.core.task.PageSink;
import io.lineal.shuffle.format.write.SegmentWriter;
import io.lineal.shuffle.transport.store.LocalSegment;
import io.lineal.shuffle.transport.store.LocalSegments;
import io.lineal.shuffle.transport.store.MemoryCopies;
import org.jspecify.annotations.Nullable;

/** Takes the rows of one batch with their partitions, and stores them as one segment. */
public final class ExchangeSink implements PageSink, AutoCloseable {
  /**
   * A complete segment that no reader can see yet.
   *
   * @param publisher makes the worker serve and list the segment
   */
  public record FinishedSegment(
      long byteCount, PartitionSizes partitionSizes, Runnable publisher) {}

  private final BatchId id;
  private final SegmentWriter writer;
  private final LocalSegments segments;
  private final MemoryCopies memoryCopies;

  ExchangeSink(
      BatchId id, SegmentWriter writer, LocalSegments segments, MemoryCopies memoryCopies) {
    this.id = id;
    this.writer = writer;
    this.segments = segments;
    this.memoryCopies = memoryCopies;
  }

  @Override
  public void beginTask() {
    writer.beginTask();
  }

  @Override
  public void addPage(Page page, int @Nullable [] partitions) {
    writer.addPage(page, partitions);
  }

  @Override
  public boolean retainsPages() {
    return writer.retainsPages();
  }

  /** Returns the size that the segment has reached. */
  public long getByteCount() {
    return writer.getByteCount();
  }

  public FinishedSegment finishSegment() {
    SegmentWriter.Result result = writer.finishSegment();
    LocalSegment segment = new LocalSegment(id, result.file(), result.byteCount());
    memoryCopies.copyIfNeeded(segment);
    return new FinishedSegment(
        result.byteCount(), result.partitionSizes(), () -> segments.addOriginal(segment));
  }

  /** Releases memory, and deletes the segment unless it is finished. */
  @Override
  public void close() {
    writer.close();
  }
}
