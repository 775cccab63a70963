package io.lineal.shuffle.format.read;

import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.Frames;
import io.lineal.core.codec.PageCodec;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.task.Cancellation;
import io.lineal.core.task.TaskRange;
import io.lineal.shuffle.format.SegmentFile;
import io.lineal.shuffle.format.memory.ByteRange;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads many partitions of more slices than have room for their cursors. It decodes the slices in
 * passes over a few of them, and writes each pass's pages to a file in the order of their
 * partitions. Those pages describe themselves, so a pass then needs only a file offset, whatever
 * its slices and columns.
 */
final class SpillingReader implements PartitionSource {
  /** The unread frames of one pass. Each has a partition, and then a page. */
  private static final class SpilledPass {
    final SegmentFile file;
    long offset;
    long endOffset;

    /** No unread frame has a lower partition. */
    int minPartition;

    SpilledPass(Extent.OnDisk firstFrame) {
      file = firstFrame.file();
      offset = firstFrame.offset();
    }
  }

  private record PartitionPage(int partition, Page page) {}

  /** Opens each reader when it is requested. */
  private final Iterator<PartitionReader> passes;

  private final TaskRange partitions;
  private final Function<ByteRange, Extent.OnDisk> spiller;
  private final Deque<SpilledPass> spilledPasses = new ArrayDeque<>();

  SpillingReader(
      Iterator<PartitionReader> passes,
      TaskRange partitions,
      Function<ByteRange, Extent.OnDisk> spiller) {
    this.passes = passes;
    this.partitions = partitions;
    this.spiller = spiller;
  }

  @Override
  public @Nullable Page readPage(int partition) {
    PartitionPage next = readSpilledPage(partition, partition + 1);
    return next == null ? null : next.page();
  }

  @Override
  public @Nullable Page readBroadcast() {
    throw new IllegalStateException("A broadcast has one partition, not " + partitions);
  }

  @Override
  public @Nullable Page readPartitions(int start, int end) {
    PartitionPage next = readSpilledPage(start, end);
    if (next == null) {
      return null;
    }
    long[] values = new long[next.page().rowCount()];
    Arrays.fill(values, next.partition());
    return next.page().appendColumns(new LongColumn(values.length, values, null));
  }

  @Override
  public long getRetainedBytes() {
    return 0;
  }

  private @Nullable PartitionPage readSpilledPage(int start, int end) {
    while (passes.hasNext()) {
      spillPass(passes.next(), start);
    }
    for (int count = spilledPasses.size(); count > 0; count--) {
      PartitionPage next = readFrames(spilledPasses.element(), start, end);
      if (next != null) {
        return next;
      }
      spilledPasses.add(spilledPasses.remove());
    }
    return null;
  }

  private void spillPass(PartitionReader reader, int firstPartition) {
    ByteWriter output = new ByteWriter();
    SpilledPass pass = null;
    for (int partition = firstPartition; partition < partitions.end(); partition++) {
      for (Page page = reader.readPage(partition);
          page != null;
          page = reader.readPage(partition)) {
        Cancellation.checkCancelled();
        output.setSize(0);
        int frameOffset = Frames.beginFrame(output);
        output.writeInt(partition);
        PageCodec.writePage(page, output);
        Frames.endFrame(output, frameOffset);
        Extent.OnDisk frame = spiller.apply(new ByteRange(output.getBytes(), 0, output.getSize()));
        if (pass == null) {
          pass = new SpilledPass(frame);
          spilledPasses.add(pass);
        }
        pass.endOffset = frame.offset() + frame.length();
      }
    }
  }

  /** Returns the pass's next page if it is in {@code start .. end)}, and skips earlier ones. */
  private static @Nullable PartitionPage readFrames(SpilledPass pass, int start, int end) {
    while (pass.offset < pass.endOffset && pass.minPartition < end) {
      int maxLength = Math.clamp(pass.endOffset - pass.offset, 0, Integer.MAX_VALUE);
      ByteRange frame = new Extent.OnDisk(pass.file, pass.offset, maxLength).loadFrame(0);
      pass.minPartition = new ByteReader(frame.bytes(), Frames.HEADER_BYTES).readInt();
      if (pass.minPartition < end) {
        pass.offset += frame.length();
        if (pass.minPartition >= start) {
          int pageOffset = Frames.HEADER_BYTES + Integer.BYTES;
          return new PartitionPage(
              pass.minPartition,
              PageCodec.decodePage(frame.bytes(), pageOffset, frame.length() - pageOffset));
        }
      }
    }
    return null;
  }
}
