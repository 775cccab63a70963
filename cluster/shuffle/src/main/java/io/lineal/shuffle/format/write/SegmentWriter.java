package io.lineal.shuffle.format.write;

import io.lineal.core.DiskSpace;
import io.lineal.core.column.Page;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.PartitionSizes;
import io.lineal.core.task.PageSink;
import io.lineal.shuffle.format.memory.BlockArena;
import io.lineal.shuffle.format.memory.BlockPool;
import io.lineal.shuffle.format.memory.SortArrays;
import io.lineal.storage.file.Deletions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes the output of one batch as one segment, with a new sorted run whenever its buffer is full.
 */
public final class SegmentWriter implements PageSink, AutoCloseable {
  /** A finished segment, whose file the caller now owns. */
  public record Result(Path file, long byteCount, PartitionSizes partitionSizes) {}

  private final BatchId id;
  private final ShuffleOutput shuffle;

  private final long memoryLimitBytes;
  private final BlockPool pool;
  private final BlockArena arena;
  private final BlockArena chunkArena;
  private final SortArrays sortArrays;
  private final Path path;
  private final FrameOutput output;
  private final IndexWriter index;
  private final long[] partitionBytes;
  private final PageCoalescer coalescer;
  private RunGeometry geometry;
  private RunBuffer buffer;
  private int startedTaskCount;
  private boolean finished;
  private boolean closed;

  public SegmentWriter(
      BatchId id, ShuffleOutput shuffle, Path path, BlockPool pool, long memoryLimitBytes) {
    this.id = id;
    this.path = path;
    this.shuffle = shuffle;
    this.memoryLimitBytes = memoryLimitBytes;
    geometry = shuffle.createGeometry(id.tasks(), 0);
    this.pool = pool;
    arena = new BlockArena(pool);
    chunkArena = new BlockArena(pool);
    sortArrays = pool.takeSortArrays();
    buffer = new RunBuffer(shuffle, arena, chunkArena, sortArrays);
    coalescer = new PageCoalescer(shuffle.getTypes(), this::bufferPage);
    partitionBytes = new long[shuffle.getPartitionCount()];
    try {
      output = new FrameOutput(path);
      index = new IndexWriter(output);
    } catch (IOException e) {
      throw DiskSpace.createWriteFailure(path, e);
    }
  }

  @Override
  public void beginTask() {
    startedTaskCount++;
  }

  @Override
  public void addPage(Page page, int @Nullable [] partitions) {
    Objects.requireNonNull(partitions, "partitions");
    if (memoryLimitBytes >= PageCoalescer.MIN_WRITER_BYTES) {
      coalescer.addPage(page, partitions);
    } else {
      bufferPage(page, partitions);
    }
  }

  private void bufferPage(Page page, int[] partitions) {
    buffer.appendPage(page, partitions);
    if (buffer.getRowCount() >= geometry.getMaxRunRows()
        || buffer.estimatePeakBytes() > memoryLimitBytes) {
      flushRun();
    }
  }

  @Override
  public boolean retainsPages() {
    return false;
  }

  /** Returns the size that the file has reached. */
  public long getByteCount() {
    return output.getOffset();
  }

  public Result finishSegment() {
    coalescer.flushRows();
    flushRun();
    try (output) {
      index.writeTail(id, shuffle.getColumnCount());
    } catch (IOException e) {
      throw DiskSpace.createWriteFailure(path, e);
    }
    Result result = new Result(path, output.getOffset(), PartitionSizes.summarize(partitionBytes));
    finished = true;
    return result;
  }

  /** Releases memory, and deletes the file unless it is finished. */
  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    arena.releaseBlocks();
    chunkArena.releaseBlocks();
    pool.returnSortArrays(sortArrays);
    if (!finished) {
      Deletions.deleteTree(path);
      try {
        output.close();
      } catch (IOException e) {
        throw DiskSpace.createWriteFailure(path, e);
      }
    }
  }

  private void flushRun() {
    if (buffer.getRowCount() == 0) {
      return;
    }
    long startOffset = output.getOffset();
    long startWriteNanos = output.getWriteNanos();
    geometry =
        shuffle.createGeometry(
            id.tasks(), (startOffset + buffer.getBufferedBytes()) / Math.max(1, startedTaskCount));
    try {
      buffer.writeRun(geometry, output, index, partitionBytes);
    } catch (IOException e) {
      throw DiskSpace.createWriteFailure(path, e);
    }
    shuffle
        .getTransferCost()
        .recordWrite(output.getOffset() - startOffset, output.getWriteNanos() - startWriteNanos);
    arena.releaseBlocks();
    buffer = new RunBuffer(shuffle, arena, chunkArena, sortArrays);
  }
}
