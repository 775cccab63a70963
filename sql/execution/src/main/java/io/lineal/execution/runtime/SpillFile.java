package io.lineal.execution.runtime;

import io.lineal.core.DiskSpace;
import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.CorruptFrameException;
import io.lineal.core.codec.PageCodec;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.task.BatchContext;
import io.lineal.core.task.PageFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A temporary file of checksummed pages, created on the first append. Not thread-safe. */
public final class SpillFile implements PageFile {
  private final Path path;
  private final ByteWriter buffer;
  private final BatchContext context;
  private final Consumer<SpillFile> onDelete;
  private @Nullable FileChannel channel;
  private long[] pageOffsets = new long[8];
  private int pageCount;
  private long rowCount;
  private long deletedBytes;

  SpillFile(Path path, ByteWriter buffer, BatchContext context, Consumer<SpillFile> onDelete) {
    this.path = path;
    this.buffer = buffer;
    this.context = context;
    this.onDelete = onDelete;
  }

  /** Creates a file that can outlive a task, and that its owner deletes. */
  public static SpillFile createForInput(BatchContext context) {
    Path path = context.getSpillDirectory().resolve("input-" + UUID.randomUUID());
    return new SpillFile(path, new ByteWriter(), context, _ -> {});
  }

  public long getRowCount() {
    return rowCount;
  }

  @Override
  public int getPageCount() {
    return pageCount;
  }

  @Override
  public void appendPage(Page page) {
    context.checkCancelled();
    buffer.setSize(0);
    PageCodec.writePage(page, buffer);
    long offset = pageOffsets[pageCount];
    try {
      ByteBuffer bytes = ByteBuffer.wrap(buffer.getBytes(), 0, buffer.getSize());
      DiskSpace.checkTemporaryWrite(path, buffer.getSize());
      while (bytes.hasRemaining()) {
        openChannel().write(bytes, offset + bytes.position());
      }
    } catch (IOException e) {
      throw createWriteFailure(e);
    }
    if (++pageCount == pageOffsets.length) {
      pageOffsets = Arrays.copyOf(pageOffsets, 2 * pageCount);
    }
    pageOffsets[pageCount] = offset + buffer.getSize();
    rowCount += page.rowCount();
    context.recordSpilledBytes(buffer.getSize());
  }

  @Override
  public Page readPage(int pageIndex) {
    context.checkCancelled();
    long offset = pageOffsets[pageIndex];
    int length = (int) (pageOffsets[pageIndex + 1] - offset);
    buffer.setSize(0);
    ByteBuffer bytes = ByteBuffer.wrap(buffer.reserveBytes(length), 0, length);
    FileChannel source;
    try {
      source = openChannel();
    } catch (IOException e) {
      // Opening creates the file, so it fails for the causes of a write, such as no descriptor.
      throw createWriteFailure(e);
    }
    try {
      while (bytes.hasRemaining()) {
        if (source.read(bytes, offset + bytes.position()) < 0) {
          throw new EOFException("the file ends before byte " + (offset + length));
        }
      }
      return PageCodec.decodePage(buffer.getBytes(), 0, length);
    } catch (IOException | CorruptFrameException e) {
      throw createFailure("read", e);
    }
  }

  /** Returns the pages from the beginning. */
  public PageSource readPages() {
    return PageSource.slice(pageCount, 1, (pageIndex, _) -> readPage(pageIndex));
  }

  /** Returns the pages from the beginning, and deletes the file after the last one. */
  public PageSource consumePages() {
    return readPages().runAtEnd(this::delete);
  }

  /** Releases the file descriptor until the next read, because many files wait to be read. */
  public void finishWriting() {
    try {
      closeChannel();
    } catch (IOException e) {
      throw createWriteFailure(e);
    }
  }

  @Override
  public void delete() {
    onDelete.accept(this);
    context.recordDeletedSpill(pageOffsets[pageCount] - deletedBytes);
    deletedBytes = pageOffsets[pageCount];
    try {
      if (channel != null || pageCount > 0) {
        closeChannel();
        Files.deleteIfExists(path);
      }
    } catch (IOException e) {
      throw createFailure("delete", e);
    }
  }

  private FileChannel openChannel() throws IOException {
    if (channel == null) {
      Files.createDirectories(path.getParent());
      channel =
          FileChannel.open(
              path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    }
    return channel;
  }

  private void closeChannel() throws IOException {
    FileChannel openChannel = channel;
    channel = null;
    if (openChannel != null) {
      openChannel.close();
    }
  }

  /** Cancellation can interrupt the thread, which fails the I/O; it is then reported as such. */
  private LinealException createWriteFailure(IOException cause) {
    context.checkCancelled();
    return DiskSpace.createWriteFailure(path, cause);
  }

  private LinealException createFailure(String verb, Exception cause) {
    context.checkCancelled();
    return new LinealException(
        ErrorCode.DISK_FAILED,
        "Cannot %s spill file %s: %s. Check the worker's disk".formatted(verb, path, cause),
        cause);
  }
}
